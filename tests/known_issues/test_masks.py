"""Open bugs of masks that two arrays share."""

import numpy as np

from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("clients1/13")
def test_a_get_into_a_view_leaves_the_array_that_its_mask_was_made_from_alone(start_run):
    land, run = np.zeros((6, 10), bool), run_of(start_run, '["t"]')
    big = np.ma.array(np.zeros(land.shape), mask=land)
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        outcome(b.get, "in", 0, out={"t": big[1:-1]})
    promised(not land.any(), "land has the read's mask")
