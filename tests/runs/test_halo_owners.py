"""Where ranks give only their own corners, a halo may differ from its owner's cells."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from tests.bindings.test_arrays_as_meant import curvilinear
from tests.runs.test_redecompose import resume

WHOLE = curvilinear()
RUN = """
components.a = { ranks = 3, outputs.out = { every = 1, fields = ["t"] } }
components.b = { ranks = 1, inputs.in = "a.out" }
"""
MASKED = "Hoooh.....", "..........", "...hOoo.oo"
"""Each rank's ten columns: `o`wned, `h`alo, and in capitals also masked."""
BROKERS = pytest.mark.parametrize("brokers", ["000", "012", "210", "011"])


def join(run, rank, picture, broker="0"):
    kinds = np.tile(list(picture), 4)
    cells = np.flatnonzero(kinds != ".")
    mask, halo = np.char.islower(kinds[cells]), np.char.lower(kinds[cells]) == "h"
    own = Grid.polygons(WHOLE.lon[cells], WHOLE.lat[cells], mask, cells=cells, shape=WHOLE.shape)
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
        links.append((run.link("a", rank, grid=own, cells=cells, halo=halo), i))
    for link, i in links:
        link.put("out", 0, {"t": 1.0 * i})
    for link, i in links:
        frame = link.get("in", 0)
        assert np.allclose(frame["t"].filled(-1), i)
        assert np.allclose(frame.fraction("t"), 1)
