"""Ordinary grids that resemble another kind: history files, ICON, POP's pole and ORCA2's gulfs."""

from itertools import product

import numpy as np
import pytest

from gridlink.grids.grid import Grid
from tests.support.grids import shapes
from tests.support.grids.gridfiles import EAST, NORTH, SEA, quads, refusal, sheared, write
from tests.support.grids.overlapping import octahedral

ORCA2 = shapes.REAL_GRIDS / "cf_orca2_tripolar_votemper.nc"


def history(time="", described=True, without=(), **more):
    variables, own = {}, {"coordinates": "TLON TLAT"} if described else {}
    for point, offset in ("T", 0), ("U", 0.5):
        lon, lat = sheared(*SEA.shape, offset=offset)
        variables |= {f"{point}LON": ("nj ni", lon, EAST), f"{point}LAT": ("nj ni", lat, NORTH)}
    data, filled = np.where(SEA, 0.8, 1e30), own | {"_FillValue": 1e30}
    variables |= {"tmask": ("nj ni", SEA * 1.0, own), "HTN": ("nj ni", data, filled)}
    variables["aice"] = (f"{time} nj ni", data[None] if time else data, filled)
    return {name: each for name, each in (variables | more).items() if name not in without}


@pytest.mark.parametrize("without", [(), ("tmask",)])
@pytest.mark.parametrize("options", [{}, {"variable": "aice"}])
def test_a_history_file_has_the_same_grid_without_its_time(tmp_path, options, without):
    grids = [
        Grid.from_file(write(tmp_path / f"h{time}.nc", history(time, without=without)), **options)
        for time in ("", "time")
    ]
    assert (grids[0].mask == SEA).all() and grids[0].digest == grids[1].digest


@pytest.mark.parametrize("without", [("aice",), ("tmask",)])
def test_a_history_file_with_no_attributes_keeps_its_land(tmp_path, without):
    path = write(tmp_path / "h.nc", history(described=False, without=without))
    assert (Grid.from_file(path).mask == SEA).all()


def test_a_variable_of_a_history_file_with_kmt_can_be_chosen(tmp_path):
    path = write(tmp_path / "h.nc", history(KMT=("nj ni", SEA * 5)))
    for options in ({}, {"variable": "aice"}):
        assert (Grid.from_file(path, **options).mask == SEA).all()


WEST = np.arange(8) * 10.0
TRIANGLES = np.c_[WEST, WEST + 10, WEST + 5], np.tile([0, 0, 9.0], (8, 1))


def icon(names=("clon", "clat"), units=("radian", "radian"), prefix="grid_", **area):
    variables = {}
    for name, unit, kind, corners in zip(names, units, ("long", "lat"), TRIANGLES, strict=True):
        corners = np.radians(corners) if unit == "radian" else corners
        own = {"units": unit, "standard_name": f"{prefix}{kind}itude", "bounds": f"{name}_vertices"}
        variables[name] = ("cell", corners.mean(axis=1), own)
        variables[f"{name}_vertices"] = ("cell nv", corners)
    area |= {"units": "m2", "coordinates": " ".join(names)}
    return variables | {"cell_area": ("cell", np.full(8, 5.6e11), area)}


@pytest.mark.parametrize(
    "variables",
    [
        icon(),
        icon(units=("degrees", "degrees")),
        icon(("lon", "lat")),
        icon(("lon", "lat"), ("degrees_east", "degrees_north")),
    ],
)
def test_true_coordinates_that_are_called_grid_longitude_are_read(tmp_path, variables):
    path = write(tmp_path / "icon.nc", variables)
    grid = Grid.from_file(path)
    np.testing.assert_allclose([grid.lon, grid.lat], TRIANGLES, atol=1e-12)
    output = write(tmp_path / "output.nc", icon(prefix=""))
    areas = Grid.from_file(output, area_file=path, area="cell_area").cells().model_area
    np.testing.assert_allclose(areas, 5.6e11 / 6371e3**2)


@pytest.mark.parametrize(
    "variables", [icon(("x", "y"), ("degrees", "degrees")), icon(grid_mapping="rotated_pole")]
)
def test_rotated_cells_that_have_lost_their_pole_are_refused(tmp_path, variables):
    assert "are rotated" in refusal(write(tmp_path / "a.nc", variables))


@pytest.mark.parametrize(
    ("across", "up", "turn"), [*product([0.2, 0.5, 0.8], [0.1, 0.45, 0.8], [0, 85, 200])]
)
def test_the_cell_that_holds_a_pole_has_the_angle_of_its_row(tmp_path, across, up, turn):
    """Its centre is the mean of its corners' degrees, and so is anywhere on a circle round it."""
    x, y = np.meshgrid(np.arange(-3, 5) - across, np.arange(-2, 4) - up)
    nodes = quads(x + 1j * 2 * y) * np.exp(1j * np.radians(turn))  # as seen from above the pole
    lon, lat = np.angle(nodes, deg=True) % 360, 90 - abs(nodes) / 4
    middles = nodes.mean(axis=-1)
    centres = [np.angle(middles, deg=True), 90 - abs(middles) / 4]
    centres[0][2, 3], centres[1][2, 3] = lon[2, 3].mean(), lat[2, 3].mean()
    variables = {"grid_dims": ("grid_rank", [7, 5])}
    for name, centre, corners in zip(("lon", "lat"), centres, (lon, lat), strict=True):
        degrees = {"units": "degrees"}
        variables[f"grid_center_{name}"] = ("grid_size", centre.ravel(), degrees)
        variables[f"grid_corner_{name}"] = ("grid_size four", corners.reshape(-1, 4), degrees)
    angle = Grid.from_file(write(tmp_path / "pop.nc", variables), angle=True).cells().angle
    heading = angle.reshape(5, 7) + centres[0] + 90
    assert abs((heading - turn + 180) % 360 - 180).max() < 1


def part_of(lon, lat, mask, own, listed):
    cells, shape = np.arange(mask.size).reshape(mask.shape)[own], mask.shape
    return Grid.polygons(
        lon[own], lat[own], mask[own], cells=cells, shape=mask.size if listed else shape
    )


@pytest.mark.parametrize("listed", [False, True])
def test_boxes_on_either_side_of_land_are_no_reduced_grid(listed):
    x, y = np.meshgrid(np.arange(20.0, 61, 2), np.arange(0.0, 21, 2))
    x[6:, 11:16] = 41, 42.5, 44.1, 46.5, 49.2
    is_sea = np.ones((10, 20), bool)
    is_sea[5, 10:16] = False
    for own in np.s_[:, 10:], np.s_[3:8, 11:14], np.s_[:, :]:
        assert not part_of(quads(x), quads(y), is_sea, own, listed).parallels


@pytest.mark.skipif(not ORCA2.exists(), reason="the published file is absent")
@pytest.mark.parametrize("layout", [(1, 16), (7, 7), (12, 18), (20, 36)])
def test_no_block_of_orca2_is_a_reduced_grid(layout):
    grid = Grid.from_file(ORCA2)
    lon, lat = (corners.reshape(*grid.shape, 4) for corners in (grid.lon, grid.lat))
    spans = (np.array_split(np.arange(n), k) for n, k in zip(grid.shape, layout, strict=True))
    for rows, columns in product(*spans):
        assert not part_of(lon, lat, grid.mask, np.ix_(rows, columns), False).parallels


def test_rows_of_a_reduced_grid_that_lie_apart_or_in_two_dimensions_are_known():
    grid = octahedral(4)
    own = np.flatnonzero(np.isin(grid.lat[:, 0], np.unique(grid.lat[:, 0])[::2]))
    assert Grid.polygons(grid.lon[own], grid.lat[own], cells=own, shape=grid.size).parallels
    assert Grid.polygons(grid.lon.reshape(8, -1, 4), grid.lat.reshape(8, -1, 4)).parallels
