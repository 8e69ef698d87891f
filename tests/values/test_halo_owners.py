"""Where ranks give only their own corners, a halo needs an owner, but may differ from it."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.broker.planning.halo_owners import Question, answer, conclude
from gridlink.plan.registration import register
from tests.simulator.scenario import component
from tests.support import stored
from tests.support.values.halos import RUN, WHOLE, edited, exchange, join

MASKED = "Hoooh.....", "..........", "...hOoo.oo"
"""Each rank's ten columns: `o`wned, `h`alo, and in capitals also masked."""
SOUND = "oooh......", "..hooooh..", "......hooo"
SLIPPED = "oooh......", "..hoooh...", "......hooo"
UNOWNED = "a: cell 6 of the grid belongs to no rank"
BROKERS = pytest.mark.parametrize("brokers", ["000", "012", "210", "011"])


def without(*columns):
    return np.ma.array(WHOLE.index, mask=np.isin(WHOLE.index % 10, columns)).tolist()


@BROKERS
def test_a_halo_may_be_masked_by_its_rank_or_by_its_owner(story, brokers):
    assert exchange(story(RUN), MASKED, brokers) == without(0, 4, 7)


def test_a_halo_that_differs_from_its_owners_cells_passes_an_edit_unless_it_changes(story):
    run = story(RUN)
    exchange(run, MASKED)
    with pytest.raises(ConfigError, match="its mask differs"):
        join(edited(run), 0, "HoOoh.....")
    assert exchange(run, MASKED, t=1) == without(0, 4, 7)


def test_a_masked_halo_cannot_become_its_ranks_own_in_an_edit(story):
    run = story(RUN)
    exchange(run, ("oooH......", "..HooooH..", "......Hooo"))
    with pytest.raises(ConfigError, match="its mask differs"):
        join(edited(run), 0, "oooO......")


@BROKERS
def test_a_cell_that_is_only_in_halos_is_refused(story, brokers):
    with pytest.raises(ConfigError, match=UNOWNED):
        exchange(story(RUN), SLIPPED, brokers)


def test_ranks_whose_grids_differ_are_told_that_first(story):
    run = story(RUN)
    with pytest.raises(ConfigError, match="differs between rank 0"):
        for rank, rows in enumerate([4, 4, 5]):
            join(run, rank, SLIPPED[rank], rank, (rows, 10))
        run.link("b", grid=WHOLE).get("in", 0)


@pytest.mark.parametrize("t", [0, 1], ids=["from the start", "by a redecomposition"])
def test_refused_cells_stay_refused_after_an_edit_until_they_are_mended(story, t):
    run = story(RUN)
    if t:
        exchange(run, SOUND)
        edited(run)
    for _ in range(2):
        with pytest.raises(ConfigError, match=UNOWNED):
            exchange(run, SLIPPED, t=t)
        edited(run)
    assert exchange(run, SOUND, t=t) == without()


def test_refused_cells_can_be_mended_though_one_rank_had_put_on_them(story):
    run = story(RUN)
    link, cells = join(run, 0, SLIPPED[0])
    link.put("out", 0, {"t": -1.0 * cells})
    links = [link, *(join(run, rank, SLIPPED[rank])[0] for rank in (1, 2))]
    with pytest.raises(ConfigError, match=UNOWNED), run.link("b", grid=WHOLE) as reader:
        reader.get("in", 0)
    for link in links:
        link.abort()
    assert exchange(edited(run), SOUND) == without()


def test_a_run_that_0_5_0_began_with_such_a_cell_goes_on_through_edits(story):
    """The archive is that release's, after one `exchange` with the ranks on three brokers."""
    run = story(RUN, up=False)
    stored.unpack("unowned_halo_0.5.0.tar.gz", run.dir)
    assert exchange(run.up(), SLIPPED, t=1) == without(6)
    for t in 2, 3:
        assert exchange(edited(run), SLIPPED, t=t) == without(6)


@pytest.mark.parametrize("owner_has_masked", [False, True])
def test_a_copy_in_another_shard_counts_however_large_the_grid(owner_has_masked):
    def shard(cells, columns, halo, mask, turn=0):
        lon, lat = (WHOLE.lon[columns] + turn).astype("f4"), WHOLE.lat[columns]
        grid = Grid.polygons(lon, lat, mask, cells=cells, shape=(2**30 + 9,))
        return {0: register(component(1), {"": grid}, {"": cells}, {"": halo})}

    copy, slip = 2**30, 2**30 + 1
    shards = [
        shard([5, copy, slip], [5, 0, 6], [False, True, True], None, turn=360),
        shard([0, 1], [0, 1], [False, False], [not owner_has_masked, True]),
    ]
    step = Question([""])
    while isinstance(step, Question):
        step = conclude("a", step, [answer(step, ranks) for ranks in shards])
    assert f"cell {slip} of the grid" in step


def test_cyclic_columns_may_be_halos_with_indices_that_no_rank_owns(story):
    run = story("""
        [components]
        a = { ranks = 2, outputs.out = { every = 1, fields = ["t"] }, inputs.in = "b.out" }
        b = { ranks = 1, outputs.out = { every = 1, fields = ["t"] }, inputs.in = "a.out" }
    """)

    def corners(j, i):
        return 45.0 * (i[:, None] + [0, 1, 1, 0]), 20.0 * (j[:, None] + [0, 0, 1, 1]) - 40

    j, i = np.divmod(np.arange(32), 8)
    links = [(run.link("b", grid=Grid.polygons(*corners(j, i))), i)]
    for rank in range(2):
        cells = WHOLE.index[:, 4 * rank : 4 * rank + 6].ravel()
        i, halo = (cells % 10 - 1) % 8, np.isin(np.arange(24) % 6, (0, 5))
        own = Grid.polygons(*corners(cells // 10, i), cells=cells, shape=WHOLE.shape)
        links.append((run.link("a", rank, f"b{rank}", grid=own, cells=cells, halo=halo), i))
    for link, i in links:
        link.put("out", 0, {"t": 1.0 * i})
    for link, i in links:
        frame = link.get("in", 0)
        assert np.allclose(frame["t"].filled(-1), i)
        assert np.allclose(frame.fraction("t"), 1)
