"""Open bugs of totals through CDO's maps, and of masks that two arrays share."""

import gc

import numpy as np

from gridlink import UsageError
from tests.bindings.test_arrays_as_meant import GRID, TRUTH, run_of
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.plan.exchange import Exchange, couple, globe
from tests.plan.test_maps_keep_their_word import RUNOFF, dense, saved


@open_bug("values5/05")
def test_a_total_is_kept_though_cdo_draws_the_edges_of_cells_otherwise(tmp_path):
    """The map conserves by its own edges, by which a source misses a target that it overlaps."""
    source, target = globe(8, 1), globe(12, 1)
    matrix = dense("conservative", source.cells(), target)
    matrix[0, 0], matrix[1, 0] = matrix[0, 0] + matrix[1, 0], 0
    said = {"map_method": "Conservative remapping", "normalization": "destarea", "CDO": "2.1"}
    coupling = couple(RUNOFF, weights=saved(tmp_path, matrix, source, target, **said))
    total = Exchange(coupling, source, target).read({"f": np.full(8, 100.0)})["f"][0].sum()
    promised(abs(total - 800) < 1e-9, total)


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
