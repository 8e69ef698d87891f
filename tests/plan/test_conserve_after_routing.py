"""`conserve` keeps the integral over the overlaps, so it must not follow a map that moves flux."""

import re

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.config.runfile import parse
from gridlink.config.spec import FieldSpec
from gridlink.plan.vectors_and_totals import why_no_shares
from gridlink.regrid import mapfile
from gridlink.regrid.export import write_map
from tests.support.meanings import run_file
from tests.support.plan.conserve import coupling, integral
from tests.support.plan.exchange import Exchange, globe
from tests.support.plan.losses import refusal

IS_LAND = np.tile(np.arange(24) < 9, (12, 1))
LAND, SEA = globe(24, 12, IS_LAND), globe(24, 12, ~IS_LAND)


def checked(path, rule, more=""):
    keys = f'weights = "{path}"\nnormalize = "cell"\nconserve = "{rule}"\n{more}'
    return parse(run_file('fields = ["x"]', one=keys), why_no_shares=why_no_shares)


@pytest.mark.parametrize("rule", ["scale", "add"])
@pytest.mark.parametrize("method", ["conservative", "nearest"])
def test_a_map_from_land_to_sea_is_refused(method, rule, tmp_path):
    path = tmp_path / "map.nc"
    if method == "conservative":
        write_map(path, method, LAND.cells(), SEA.cells(), 1, strays=np.inf)
    else:  # As CDO makes it, which extrapolates from the coast.
        write_map(path, method, SEA.cells(), SEA.cells(), 1)
        with netCDF4.Dataset(path, "a") as file:
            file["col"][:] -= (file["col"][:] - 1) % 24
    with pytest.raises(ConfigError, match="Remove `conserve`"):
        checked(path, rule)
    checked(path, "none")
    checked(path, rule, 'strays = "drop"')


@pytest.mark.parametrize("method", ["conservative", "nearest", "bilinear"])
@pytest.mark.parametrize("grids", [(globe(10, 7), SEA), (LAND, globe(10, 7))])
def test_a_map_between_grids_that_overlap_is_taken_unless_it_routes(method, grids, tmp_path):
    write_map(path := tmp_path / "map.nc", method, *(grid.cells() for grid in grids), 1)
    checked(path, "scale")
    with netCDF4.Dataset(path, "a") as file:
        file.map_method = "Locally conservative remapping"
    with pytest.raises(ConfigError, match="Remove `conserve`"):
        checked(path, "scale")


def test_strays_that_fill_no_cell_are_refused_by_the_plan(tmp_path):
    land = globe(24, 12, np.tile(np.isin(np.arange(24), (5, 6)), (12, 1)))
    sea = globe(4, 2, np.tile(np.arange(4) > 0, (2, 1)))
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    assert "Remove `conserve`" in refusal(made, land, sea)


def test_a_coarse_coast_of_great_circles_may_bulge_over_fine_cells(tmp_path):
    coarse = Grid.rectilinear([0, 4, 8], [41, 45, 49], np.array([[1, 1], [0, 0]], bool))
    fine = Grid.rectilinear(np.linspace(0, 8, 33), np.linspace(44, 46, 9))
    drawn = []
    for grid in coarse, fine:
        corners = np.reshape(grid.cells().corner_degrees(), (2, *grid.shape, 4))
        drawn.append(Grid.polygons(*corners, grid.mask, parallels=False).cells())
    write_map(path := tmp_path / "map.nc", "conservative", *drawn, 1)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path))
    assert not refusal(made, coarse, fine)
    got = Exchange(made, coarse, fine).read({"f": np.ones(4)})["fixed"]
    assert integral(*got, area=fine.area) == pytest.approx(fine.area[:4].sum())


def test_the_slopes_of_a_second_order_map_move_nothing(tmp_path):
    write_map(path := tmp_path / "map.nc", "conservative2", SEA.cells(), globe(60, 30).cells(), 1)
    with netCDF4.Dataset(path, "a") as file:  # ESMF's slopes reach further than ours at a coast.
        coastal = np.flatnonzero(file["row"][:] - 1 == 12 * 60 + 22)[-1]
        file["col"][coastal] += 2
        file["S"][coastal] = -0.01
    assert "lies apart" in why_no_shares(str(path))
    checked(path, "scale")


@pytest.mark.parametrize("method", ["Conservative remapping", "Nearest neighbor", ""])
@pytest.mark.parametrize("coast", [1, 0.2], ids=["a whole source", "a fifth of one"])
def test_the_least_that_a_map_moves_is_refused(tmp_path, coast, method):
    is_land = np.tile([False, True], (100, 1))
    is_land[0, 0] = True
    land = Grid.rectilinear([0, 0.1, 0.2], np.linspace(0, 1, 101), is_land)
    sea = Grid.rectilinear([coast / 10, 0.5], [0, 1])
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    assert not refusal(made, land, sea)
    write_map(path, "conservative", land.cells(), sea.cells(), 1, np.inf)
    with netCDF4.Dataset(path, "a") as file:
        file.map_method = method
    assert re.search("100% of source cell 0.*Remove `conserve`", refusal(made, land, sea))


@pytest.mark.parametrize("lack", ["corners", "half of the stray"])
def test_a_map_that_moves_a_little_is_refused_whatever_it_lacks(tmp_path, lack):
    is_land = np.tile([False, True], (100, 1))
    is_land[0, 0] = True
    land = Grid.rectilinear([0, 0.1, 0.2], np.linspace(0, 1, 101), is_land)
    sea = Grid.rectilinear([0.1, 0.5], [0, 1])
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    with netCDF4.Dataset(path, "a") as file:
        if lack == "corners":
            for name in "xv_a", "yv_a", "xv_b", "yv_b":
                file.renameVariable(name, f"unused_{name}")
        else:
            file["S"][:] *= np.where(file["col"][:] == 1, 0.5, 1)
    settings = {"fields": {"f": FieldSpec()}, "weights": str(path), "normalize": "cell"}
    assert "`conserve` would delete" in refusal(coupling("scale", **settings), land, sea)
    made = coupling("scale", drops_strays=True, **settings)
    assert not refusal(made, land, sea)
    got = Exchange(made, land, sea).read({"f": np.ones(land.size)})["fixed"]
    assert integral(*got, "cell", sea.area) == pytest.approx(land.area[:, 1].sum(), 1e-12)


@pytest.mark.parametrize(
    "method", ["conservative", "conservative2", "bilinear", "patch", "nearest"]
)
@pytest.mark.parametrize("dtype", ["f8", "f4"])
def test_a_map_that_moves_nothing_needs_no_word(tmp_path, method, dtype):
    region = Grid.rectilinear(np.linspace(10, 50, 21), np.linspace(20, 60, 17))
    for target in SEA, region:
        write_map(path := tmp_path / "map.nc", method, globe(50, 35).cells(), target.cells(), 1)
        with netCDF4.Dataset(path, "a") as file:
            file["S"][:] = file["S"][:].astype(dtype)
        made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path))
        assert not refusal(made, globe(50, 35), target)


@pytest.mark.parametrize("moves", [False, True])
def test_a_second_order_map_is_refused_only_if_it_moves_flux(tmp_path, moves):
    is_land = np.tile(np.arange(6) > 0, (40, 1))
    is_land[0, 0] = True
    land = Grid.rectilinear(np.arange(7) / 10, np.linspace(0, 1, 41), is_land)
    sea = Grid.rectilinear([0.1, 0.13, 0.35, 0.8], [0, 0.33, 1])
    strays = np.inf if moves else 0
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, strays)
    with netCDF4.Dataset(path, "a") as file:  # A slope takes from one source what it gives another.
        first, second = np.flatnonzero(file["row"][:] == 3)[:2]
        file["S"][first] += 0.1
        file["S"][second] -= 0.1
    assert mapfile.needs_negatives(path)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    found = refusal(made, land, sea)
    assert re.search("of target cell 0.*Remove `conserve`", found) if moves else not found


def test_one_stray_on_a_coarse_sea_is_refused(tmp_path):
    is_land = np.tile(np.arange(24) == 6, (12, 1))
    is_land[1, 5] = True
    land, sea = globe(24, 12, is_land), globe(4, 2, np.tile(np.arange(4) > 0, (2, 1)))
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    assert "Remove `conserve`" in refusal(made, land, sea)


def test_a_maps_own_errors_are_corrected_and_not_refused(tmp_path):
    air = globe(50, 35)
    write_map(path := tmp_path / "map.nc", "conservative", air.cells(), SEA.cells(), 1)
    with netCDF4.Dataset(path, "a") as file:
        file["S"][:] *= np.random.default_rng(0).uniform(0.99, 1.01, len(file["S"]))
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    assert not refusal(made, air, SEA)
    got = Exchange(made, air, SEA).read({"f": np.ones(air.size)})["fixed"]
    assert integral(*got, "cell", SEA.area) == pytest.approx(SEA.area[SEA.mask].sum(), 1e-12)


@pytest.mark.parametrize("coast", [1, 1.05], ids=["between sources", "through them"])
def test_an_error_that_looks_like_a_stray_needs_the_word(tmp_path, coast):
    air = Grid.rectilinear(np.linspace(0, 2, 21), np.linspace(0, 1, 11))
    sea = Grid.rectilinear([0, 0.33, coast, 2], [0, 0.55, 1], [[1, 1, 0]] * 2)
    write_map(path := tmp_path / "map.nc", "conservative", air.cells(), sea.cells(), 1)
    with netCDF4.Dataset(path, "a") as file:
        file["S"][:] *= 1.05
    made = coupling("scale", fields={"f": FieldSpec()}, weights=str(path), normalize="cell")
    assert ('strays = "drop"' in refusal(made, air, sea)) == (coast != 1)
