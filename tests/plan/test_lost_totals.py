"""Which inputs must state `strays`: those whose totals would fall on masked targets."""

import netCDF4
import numpy as np
import pytest

from gridlink import Grid
from gridlink.config.spec import FieldSpec
from gridlink.regrid.export import write_map
from tests.support.plan.exchange import couple, dealt, globe, tripolar, tripolar_corners
from tests.support.plan.losses import mesh, refusal

TOTAL = {"f": FieldSpec(extensive=True)}
IS_SEA = np.random.default_rng(0).random((12, 24)) < 0.7
LOST = '"f" is extensive, and '
UNSEEN = "may fall on cells of b that no rank has described"


def as_polygons(grid, mask):
    return Grid.polygons(*np.reshape(grid.cells().corner_degrees(), (2, *grid.shape, 4)), mask)


@pytest.mark.parametrize("target", [globe(24, 12, IS_SEA), tripolar(IS_SEA)])
def test_only_a_total_with_no_word_is_refused(target):
    source = globe(17, 9)
    assert LOST in refusal(couple(TOTAL), source, target)
    assert not refusal(couple(), source, target)
    for word in {"drops_strays": True}, {"strays": "nearest"}, {"budget": True}:
        assert not refusal(couple(TOTAL, **word), source, target)


def test_the_refusal_names_the_cell_and_its_share():
    source, target = Grid.rectilinear([0, 4], [0, 1]), Grid.rectilinear([0, 3, 4], [0, 1], [[1, 0]])
    assert "25% of cell 0 of a falls on masked cells of b" in refusal(couple(TOTAL), source, target)


@pytest.mark.parametrize("size", [1, 1e-5], ids=["a degree", "a metre"])
def test_one_small_source_on_land_is_found(size):
    source = Grid.rectilinear(10 + size * np.arange(3), [0, size])
    target = Grid.rectilinear([0, 10 + size, 20], [-5, 5], [[1, 0]])
    assert "100% of cell 1" in refusal(couple(TOTAL), source, target)


@pytest.mark.parametrize("dtype", ["f8", "f4"])
def test_equal_coasts_need_no_word(dtype):
    lon, lat = 280.1 + np.arange(49) / 70, 40.3 + np.arange(25) / 70
    fine = Grid.rectilinear(lon.astype(dtype), lat.astype(dtype), IS_SEA.repeat(2, 0).repeat(2, 1))
    coarse = Grid.rectilinear(lon[::2], lat[::2], IS_SEA)
    rounded = Grid.polygons(*(each.astype(dtype) for each in tripolar_corners()), IS_SEA)
    for grids in (fine, coarse), (coarse, fine), (tripolar(IS_SEA), rounded):
        assert not refusal(couple(TOTAL), *grids)


def test_a_region_needs_no_word_unless_it_has_a_coast():
    edges = np.linspace(10, 34, 25), np.linspace(40, 52, 13)
    assert not refusal(couple(TOTAL), globe(17, 9), Grid.rectilinear(*edges))
    assert not refusal(couple(TOTAL), globe(17, 9), globe(24, 12), [np.arange(50)])
    assert LOST in refusal(couple(TOTAL), globe(17, 9), Grid.rectilinear(*edges, IS_SEA))


def test_land_that_no_rank_has_is_found():
    cells = np.array_split(np.flatnonzero(IS_SEA), 3)
    for target in globe(24, 12, IS_SEA), tripolar(IS_SEA):
        assert LOST in refusal(couple(TOTAL), globe(17, 9), target, cells)


def test_land_that_an_earlier_release_registered_on_no_rank_is_found():
    cells = np.array_split(np.flatnonzero(IS_SEA), 3)
    for target in globe(24, 12, IS_SEA), tripolar(IS_SEA):
        assert UNSEEN in refusal(couple(TOTAL), globe(17, 9), target, cells, searched=())
        assert not refusal(couple(TOTAL), target, target, cells, searched=())


def test_the_rim_of_a_rectilinear_region_is_told_from_land_that_is_on_no_rank():
    region = Grid.rectilinear(15 * np.arange(5), [0, 15, 30], [[1, 1, 1, 1], [1, 1, 0, 1]])
    is_source = np.ones((12, 24), bool)
    is_source[7, 2] = False
    cells = [np.flatnonzero(region.mask)]
    assert not refusal(couple(TOTAL), globe(24, 12, is_source), region, cells, searched=())
    assert "100% of cell 170" in refusal(couple(TOTAL), globe(24, 12), region, cells, searched=())


def own_corners(cells, size):
    lon, lat = (each.reshape(-1, 4) for each in tripolar_corners())
    return [Grid.polygons(lon[own], lat[own], cells=own, shape=(size,)) for own in cells]


def test_land_that_ranks_with_their_own_corners_leave_out_is_found():
    cells = np.array_split(np.flatnonzero(IS_SEA), 3)
    assert UNSEEN in refusal(couple(TOTAL), globe(17, 9), own_corners(cells, 288), cells)
    assert not refusal(couple(TOTAL), tripolar(IS_SEA), own_corners(cells, 288), cells)


def test_ranks_whose_own_corners_make_up_a_whole_region_need_no_word():
    cells = np.array_split(np.arange(96), 3)
    assert not refusal(couple(TOTAL), globe(17, 9), own_corners(cells, 96), cells)


@pytest.mark.parametrize("column", [0, 7])
@pytest.mark.parametrize("clockwise", [False, True])
def test_a_mesh_with_no_cells_for_its_land_is_told_by_an_island(column, clockwise):
    is_sea = np.ones((12, 24), bool)
    is_sea[0] = is_sea[6, column] = False
    target = mesh(is_sea)
    if clockwise:
        target = Grid.polygons(*(each[:, ::-1] for each in target.cells().corner_degrees()))
    assert "falls beside the mesh of b" in refusal(couple(TOTAL), globe(17, 9), target)
    assert not refusal(couple(TOTAL, strays="nearest"), globe(17, 9), target)
    assert not refusal(couple(TOTAL), mesh(is_sea), target)


def test_a_mesh_of_a_region_or_a_channel_needs_no_word():
    apart = np.ones((4, 7), bool)
    apart[:, 3] = False
    for is_sea in np.ones((4, 6), bool), np.ones((4, 24), bool), apart:
        assert not refusal(couple(TOTAL), globe(17, 9), mesh(is_sea, -30, -15))


def test_cells_that_do_not_meet_corner_to_corner_make_no_island():
    parts = mesh(np.ones((3, 3)), 0, 40, 2), mesh(np.ones((6, 6)), 6, 40, 1)
    corners = zip(*(each.cells().corner_degrees() for each in parts), strict=True)
    assert not refusal(couple(TOTAL), globe(17, 9), Grid.polygons(*map(np.concatenate, corners)))


def test_land_with_blank_corners_is_found():
    is_sea = np.arange(288).reshape(12, 24) != 200
    corners = (np.where(is_sea[..., None], each, 0) for each in tripolar_corners())
    target = Grid.polygons(*corners, is_sea)
    assert "100% of cell 200 of a may fall" in refusal(couple(TOTAL), tripolar(), target)
    assert not refusal(couple(TOTAL), tripolar(is_sea), target)


@pytest.mark.parametrize("polygons", [False, True])
def test_a_masked_copy_of_another_shards_cell_loses_nothing(polygons):
    mask = np.tile(np.arange(26) < 24, (12, 1))
    target = Grid.rectilinear(15 * np.arange(27), np.linspace(-90, 90, 13), mask)
    target = as_polygons(target, mask) if polygons else target
    columns = np.array_split(np.arange(target.size).reshape(target.shape), 3, axis=1)
    assert not refusal(couple(TOTAL), globe(17, 9), target, columns)


@pytest.mark.parametrize("has_land", [False, True])
def test_ranks_with_their_own_corners_may_mask_their_halos_and_leave_land_blank(has_land):
    lon, lat = (each.reshape(-1, 4) for each in tripolar_corners())
    is_blank, is_land = np.arange(288) == 5, (np.arange(288) == 100) & has_land
    lon[is_blank] = lat[is_blank] = 0
    cells = np.arange(170), np.arange(120, 288)
    halos = [cells[0] >= 144, cells[1] < 144]
    grids = [
        Grid.polygons(
            lon[own], lat[own], ~(halo | (is_blank | is_land)[own]), cells=own, shape=(288,)
        )
        for own, halo in zip(cells, halos, strict=True)
    ]
    assert (
        bool(refusal(couple(TOTAL), tripolar(~is_blank.reshape(12, 24)), grids, cells, halos))
        == has_land
    )
    assert LOST in refusal(couple(TOTAL), tripolar(), grids, cells, halos)


@pytest.mark.parametrize("maker", ["", "CDO"])
def test_a_map_is_refused_unless_it_delivers_the_strays(tmp_path, maker):
    source, sea, everywhere = globe(17, 9), globe(24, 12, IS_SEA), globe(24, 12)

    def through(made_for, target, strays=0):
        write_map(
            path := tmp_path / "map.nc", "conservative", source.cells(), made_for.cells(), 1, strays
        )
        with netCDF4.Dataset(path, "a") as file:
            file.setncatts({maker: "2.1"} if maker else {})
        return refusal(couple(TOTAL, weights=str(path)), source, target)

    assert not through(everywhere, everywhere)
    for grids in (sea, sea), (everywhere, sea), (sea, everywhere):
        assert "replace `weights`" in through(*grids)
    assert bool(through(sea, sea, np.inf)) == (maker == "CDO")  # Of that, only the masks count.


def test_a_runoff_map_for_another_coast_is_refused(tmp_path):
    is_land = np.tile(np.arange(24) < 3, (12, 1))
    land, sea = globe(24, 12, is_land & (np.arange(24) == 1)), globe(24, 12, ~is_land)
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    made = couple(TOTAL, weights=str(path))
    assert not refusal(made, land, sea, dealt(sea, 3))
    wider = globe(24, 12, np.tile((np.arange(24) > 3) & (np.arange(24) < 23), (12, 1)))
    assert LOST in refusal(made, land, wider, dealt(sea, 3))
