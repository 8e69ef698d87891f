"""Open bugs of totals through CDO's maps, and of masks that two arrays share."""

import gc

import numpy as np

from gridlink import UsageError
from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("values5/09")
def test_a_shared_mask_is_seen_after_gc_freeze(start_run):
    land = np.zeros(TRUTH.shape, bool)
    one, other = (np.ma.array(np.zeros(land.shape), mask=land) for _ in range(2))
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, least in enumerate([0, 7]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
        b.get("in", 0, out={"t": one})
        gc.freeze()
        try:
            got = outcome(lambda: b.get("in", 1, out={"t": other}))
        finally:
            gc.unfreeze()
    promised(isinstance(got, UsageError), "the first array's mask was changed")
