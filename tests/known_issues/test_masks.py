"""Open bugs of masks that two arrays share, and of invalid cells under a second-order map."""

import numpy as np

from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.test_negative_weights import read_across_the_edit


@open_bug("clients1/13")
def test_a_get_into_a_view_leaves_the_array_that_its_mask_was_made_from_alone(start_run):
    land, run = np.zeros((6, 10), bool), run_of(start_run, '["t"]')
    big = np.ma.array(np.zeros(land.shape), mask=land)
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        outcome(b.get, "in", 0, out={"t": big[1:-1]})
    promised(not land.any(), "land has the read's mask")


@open_bug("values7/01")
def test_a_get_into_slices_of_values_and_mask_leaves_that_mask_alone(start_run):
    land, run = np.zeros((6, 10), bool), run_of(start_run, '["t"]')
    sst = np.ma.array(np.zeros(land.shape)[1:-1], mask=land[1:-1])
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        outcome(b.get, "in", 0, out={"t": sst})
    promised(not land.any(), "land has the read's mask")


@open_bug("core8/04")
def test_a_get_into_a_view_masks_an_array_that_had_no_mask(start_run):
    big, run = np.ma.zeros((6, 10)), run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        outcome(b.get, "in", 0, out={"t": big[1:-1]})
    promised(np.isfinite(big.compressed()).all(), "missing cells are NaN, but not masked")


@open_bug("reports/12")
def test_a_read_that_a_second_order_map_refused_has_one_order_at_all_ranks(story, tmp_path):
    halves = read_across_the_edit(story, tmp_path)
    promised(len({np.ma.allclose(half[::2], half[1::2]) for half in halves}) == 1, halves)
