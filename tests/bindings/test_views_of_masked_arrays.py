"""A get is not refused for the names that a model has for its own array."""

import numpy as np

from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of


def test_an_arrays_mask_or_row_may_have_a_name(start_run):
    run = run_of(start_run, '["t"]')
    haloed, bare = np.ma.array(np.zeros((6, 12)), mask=False), np.ma.zeros((4, 10))
    missing, north = haloed.mask, bare[-1]
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, array in enumerate([haloed[1:-1, 1:-1], bare]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, 3)})
            b.get("in", t, out={"t": array})
    assert missing.sum() == bare.mask.sum() == 3 and np.allclose(north, TRUTH[-1])
