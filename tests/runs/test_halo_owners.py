"""Where ranks give only their own corners, an unmasked cell of a halo still needs an owner."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.plan.halo_owners import find_unowned, listing
from gridlink.plan.registration import register
from tests.bindings.test_arrays_as_meant import curvilinear
from tests.runs.test_redecompose import resume
from tests.simulator.scenario import component

WHOLE = curvilinear()
RUN = """
components.a = { ranks = 3, outputs.out = { every = 1, fields = ["t"] } }
components.b = { ranks = 1, inputs.in = "a.out" }
"""
SOUND = "oooh......", "..hooooh..", "......hooo"
"""Each rank's ten columns: `o`wned, `h`alo, and in capitals also masked."""
SLIPPED = "oooh......", "..hoooh...", "......hooo"
MASKED = "Hoooh.....", "..........", "...hOoo.oo"
UNOWNED = "a: cell 6 of the grid belongs to no rank"
BROKERS = pytest.mark.parametrize("brokers", ["000", "012", "210", "011"])


def join(run, rank, picture, broker="0", shape=WHOLE.shape):
    kinds = np.tile(list(picture), 4)
    cells = np.flatnonzero(kinds != ".")
    mask, halo = np.char.islower(kinds[cells]), np.char.lower(kinds[cells]) == "h"
    own = Grid.polygons(WHOLE.lon[cells], WHOLE.lat[cells], mask, cells=cells, shape=shape)
    return run.link("a", rank, f"b{broker}", grid=own, cells=cells, halo=halo), cells


def exchange(run, pictures, brokers="012", t=0):
    ranks = [join(run, rank, pictures[rank], brokers[rank]) for rank in range(3)]
    for link, cells in ranks:
        with link:
            link.put("out", t, {"t": 1.0 * cells})
    with run.link("b", grid=WHOLE) as link:
        return link.get("in", t)["t"].tolist()


def without(*columns):
    return np.ma.array(WHOLE.index, mask=np.isin(WHOLE.index % 10, columns)).tolist()


def edited(run):
    run.down()
    return resume(run, redecompose=True)


@BROKERS
def test_a_cell_that_is_only_in_halos_is_refused(story, brokers):
    with pytest.raises(ConfigError, match=UNOWNED):
        exchange(story(RUN), SLIPPED, brokers)


@BROKERS
def test_a_halo_may_be_masked_by_its_rank_or_by_its_owner(story, brokers):
    assert exchange(story(RUN), MASKED, brokers) == without(0, 4, 7)


def test_ranks_whose_grids_differ_are_told_that_first(story):
    run = story(RUN)
    with pytest.raises(ConfigError, match="differs between rank 0"):
        for rank, rows in enumerate([4, 4, 5]):
            join(run, rank, SLIPPED[rank], rank, (rows, 10))
        run.link("b", grid=WHOLE).get("in", 0)


def test_refused_cells_stay_refused_after_an_edit_until_they_are_mended(story):
    run = story(RUN)
    for _ in range(2):
        with pytest.raises(ConfigError, match=UNOWNED):
            exchange(run, SLIPPED)
        edited(run)
    assert exchange(run, SOUND) == without()


def test_a_halo_that_differs_from_its_owners_cells_passes_an_edit_unless_it_changes(story):
    run = story(RUN)
    exchange(run, MASKED)
    with pytest.raises(ConfigError, match="its mask differs"):
        join(edited(run), 0, "HoOoh.....")
    assert exchange(run, MASKED, t=1) == without(0, 4, 7)


def test_a_cell_far_into_a_huge_grid_is_named():
    spec, cells = component(1), [5, 5 + 2**30]
    grid = Grid.polygons(WHOLE.lon[:2], WHOLE.lat[:2], cells=cells, shape=(2**30 + 6,))
    ranks = {0: register(spec, {"": grid}, {"": cells}, {"": [False, True]})}
    assert f"cell {cells[1]} of the grid" in find_unowned("a", [listing(spec, ranks)])
