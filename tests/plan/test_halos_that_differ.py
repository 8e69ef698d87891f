"""Ranks that give their own corners get values for their own cells, whatever a neighbour's halo."""

import numpy as np
import pytest

from gridlink.config.spec import ComponentSpec
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan.registration import register
from gridlink.plan.registration_set import whole_grid
from gridlink.plan.repeats import with_repeats
from gridlink.regrid.export import write_map
from tests.support.plan.exchange import Exchange, couple, globe
from tests.support.plan.halos import CELLS, HALO, LAT, LON, UNFILLED

SOURCE = globe(97, 49)
VALUES = {"f": np.random.default_rng(0).uniform(250, 300, SOURCE.size)}


def share(first, last, halo="exact"):
    """These columns of 36, and one more on either side."""
    column, row = np.meshgrid(np.arange(first - 1, last + 1), np.arange(12))
    is_halo = (column < first) | (column >= last)
    west = 10.0 * (column if halo == "shifted" else column % 36)
    lon, lat = (
        west[..., None] + [0.1, 10.1, 10.1, 0.1],
        10.0 * row[..., None] + [-60, -60, -50, -50],
    )
    if halo == "blank":
        lon[is_halo] = lat[is_halo] = 0
    cells, mask = row * 36 + column % 36, ~is_halo if halo in ("masked", "blank") else None
    return (
        Grid.polygons(lon, lat, mask, cells=cells, shape=(12, 36)),
        cells.ravel(),
        is_halo.ravel(),
    )


@pytest.mark.parametrize("halo", ["masked", "shifted", "blank"])
@pytest.mark.parametrize("by_map", [False, True])
def test_each_rank_gets_what_it_would_get_on_a_broker_of_its_own(tmp_path, halo, by_map):
    path = tmp_path / "map.nc"
    write_map(path, "conservative", SOURCE.cells(), share(0, 36)[0].cells(), 1)
    coupling = couple(weights=str(path) if by_map else "")
    grids, cells, halos = zip(*(share(n, n + 12, halo) for n in (0, 12, 24)), strict=True)
    apart, together = (
        Exchange(coupling, SOURCE, list(grids), targets=cells, shards=(1, n)).frames(VALUES)
        for n in (1, 3)
    )
    for rank, is_halo in enumerate(halos):
        assert not together[rank]["f"].mask[~is_halo].any()
        assert together[rank]["f"].tobytes() == apart[rank]["f"].tobytes()


def test_the_whole_grid_and_its_repeats_are_as_the_owners_have_them():
    spec = ComponentSpec(ranks=2, inputs={"in": couple(budget=True).input})
    ranks = [register(spec, *({"": x} for x in share(n, n + 18, "blank"))) for n in (0, 18)]
    assert (
        whole_grid(ranks, "").digest
        == Grid.polygons(
            *(corners.reshape(12, 36, 4) for corners in (share(0, 36)[0].lon, share(0, 36)[0].lat))
        ).digest
    )
    marked = with_repeats("", dict(enumerate(ranks)), [])
    assert not any(each.grids[""].repeats.any() for each in marked.values())


def test_a_ranks_masked_halo_does_not_hide_its_own_cell():
    grid = share(0, 36, "blank")[0]
    assert grid.mask.all() and grid.area.min() > 0


def band(part, joined, halo=None, **extras):
    """What a producer registers, if it gives the corners of one `part` of a periodic band."""
    extras = {name: values[part] for name, values in extras.items()}
    grid = Grid.polygons(LON[part], LAT[part], cells=CELLS[part], shape=(4, 12), **extras)
    spec = ComponentSpec(ranks=2, outputs={"out": couple().output})
    return register(spec, {"": grid}, {"": CELLS[joined]}, {"": halo}).grids[""].cells


@pytest.mark.parametrize("name", UNFILLED)
def test_a_ranks_own_halo_does_not_overrule_the_cell_that_it_owns(name):
    inner, extra = np.s_[:, 1:-1], {name: UNFILLED[name]}
    found, true = band(..., ..., HALO, **extra), band(inner, inner, **extra)
    assert getattr(found, name).tolist() == getattr(true, name).tolist()
    with pytest.raises(ConfigError, match="unclear which this rank owns"):
        band(..., inner, **extra)


def test_copies_that_are_a_turn_apart_need_no_halo():
    assert len(band(..., np.s_[:, 1:-1], angle=360.0 * HALO + 10)) == 24
