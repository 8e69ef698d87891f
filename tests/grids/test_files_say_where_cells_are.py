"""What a grid file says about itself is used or checked, so that no cell is put elsewhere."""

import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.regrid.weights import weights
from tests.support.grids.gridfiles import EAST, NORTH, axes, quads, refusal, sheared, write
from tests.support.grids.shapes import REAL_GRIDS, integrate

TRAP_FILES = REAL_GRIDS.with_name("trap-files")
real = pytest.mark.skipif(not TRAP_FILES.is_dir(), reason="the published files are absent")


def mean_over(grid, values, lon, lat):
    """The mean in one box, and the share of the box that is covered."""
    rows = weights("conservative", grid.cells(), Grid.rectilinear(lon, lat).cells())
    cover = rows.sums()[0]
    return integrate(rows, np.ravel(values).astype(float))[0] / max(cover, 1e-300), cover


def curvilinear(lon, lat, corners=None, **data):
    variables = {"lon": ("y x", lon, EAST), "lat": ("y x", lat, NORTH)}
    if corners:
        variables |= {"lon_bnds": ("y x v", corners[0]), "lat_bnds": ("y x v", corners[1])}
    return variables | {name: ("y x", values) for name, values in data.items()}


# Masks from another file


def about_a_pole(rlat, pole=40.0, rlon=(0, 1.0, 2), **data):
    variables = {
        "rlon": ("rlon", rlon, {"units": "degrees", "standard_name": "grid_longitude"}),
        "rlat": ("rlat", np.array(rlat, float), {"units": "degrees"}),
    }
    if pole is not None:
        mapping = {"grid_north_pole_longitude": -170.0, "grid_north_pole_latitude": pole}
        variables["pole"] = ("", 0, {"grid_mapping_name": "rotated_latitude_longitude"} | mapping)
    return variables | {name: ("rlat rlon", values) for name, values in data.items()}


ROWS = np.repeat([[0], [1], [1]], 3, axis=1)


@pytest.mark.parametrize(
    "other",
    [
        about_a_pole([2, 1, 0], wet=ROWS),
        about_a_pole([2, 1, 0], pole=None, wet=ROWS),
        about_a_pole([1, 2, 3], wet=ROWS),
        about_a_pole([1, 2, 3], pole=None, wet=ROWS),
        about_a_pole([0, 1, 2], rlon=(2, 1.0, 0), wet=ROWS),
        about_a_pole([0, 1, 2], pole=45.0, wet=ROWS),
    ],
)
def test_a_mask_on_other_rotated_axes_is_refused(tmp_path, other):
    path = write(tmp_path / "g.nc", about_a_pole([0, 1, 2]))
    message = refusal(path, mask_file=write(tmp_path / "m.nc", other), mask="wet")
    assert "not on this grid" in message or "where their pole is" in message


@pytest.mark.parametrize("pole", [40.0, None])
def test_a_mask_on_the_same_rotated_axes_is_taken(tmp_path, pole):
    path = write(tmp_path / "g.nc", about_a_pole([0, 1, 2]))
    other = write(tmp_path / "m.nc", about_a_pole([0, 1, 2], pole, wet=ROWS))
    assert (Grid.from_file(path, mask_file=other, mask="wet").mask == ROWS).all()


@pytest.mark.parametrize("lat", [[2, 1.0, 0], [1, 2.0, 3], [0, 2.0, 1]])
def test_a_mask_is_held_to_its_rows_however_wide_the_cells(tmp_path, lat):
    lon = [0, 30.0, 60]
    path = write(tmp_path / "g.nc", axes(lon, [0, 1.0, 2]))
    other = write(tmp_path / "m.nc", axes(lon, lat) | {"wet": ("lat lon", ROWS)})
    assert "not on this grid" in refusal(path, mask_file=other, mask="wet")


def test_a_mask_with_only_a_projections_axes_is_held_to_their_order(tmp_path):
    y = np.array([0, 5e3, 1e4])
    path = write(tmp_path / "g.nc", curvilinear(*sheared(3, 3)) | {"y": ("y", y)})
    flipped = write(tmp_path / "f.nc", {"y": ("y", y[::-1]), "wet": ("y x", ROWS[::-1])})
    assert '"y" runs from 10000 to 0' in refusal(path, mask_file=flipped, mask="wet")
    turned = write(tmp_path / "t.nc", {"y": ("y", y / 1e3), "wet": ("x y", ROWS.T)})
    assert (Grid.from_file(path, mask_file=turned, mask="wet").mask == ROWS).all()


def test_cells_that_are_missing_only_in_some_seasons_are_no_mask(tmp_path):
    values = np.ones((13, 6, 12))
    values[[0, 12], 0] = np.nan
    path = write(tmp_path / "g.nc", axes() | {"sst": ("time lat lon", values)})
    assert "change with time" in refusal(path)


def test_every_variable_has_a_say_in_the_mask(tmp_path):
    sea = np.where(np.arange(72).reshape(6, 12) % 5, 1, np.nan)
    data = {f"v{n}": ("lat lon", sea) for n in range(40)} | {"z": ("lat lon", sea[::-1])}
    assert "the mask is unclear" in refusal(write(tmp_path / "g.nc", axes() | data))


# Coordinates that are not true longitudes and latitudes


def test_a_list_of_rotated_cells_is_turned_to_the_true_pole(tmp_path):
    lattice = Grid.from_file(write(tmp_path / "a.nc", about_a_pole([0, 1, 2]))).cells()
    x, y = (quads(nodes).reshape(9, 4) for nodes in np.meshgrid(*[np.arange(4) - 0.5] * 2))
    variables = {"pole": about_a_pole([0])["pole"]}
    for name, corners in (("rlon", x), ("rlat", y)):
        variables[name] = ("cell", corners.mean(axis=1), {"units": "degrees"})
        variables[f"{name}_bnds"] = ("cell four", corners)
    listed = Grid.from_file(write(tmp_path / "b.nc", variables)).cells()
    np.testing.assert_allclose(listed.corners(), lattice.corners(), atol=1e-14)


DEGREES, FIELD = {"units": "degrees"}, np.ones((2, 2))


@pytest.mark.parametrize(
    ("lon", "lat", "field", "cause"),
    [
        ({"units": "degrees_west"}, NORTH, {}, "degrees_west"),
        (EAST, {"units": "degrees_S"}, {}, "degrees_S"),
        (EAST, NORTH | {"long_name": "h point nominal latitude"}, {}, "called nominal"),
        (EAST, NORTH, {"coordinates": "geolon_t geolat_t"}, "which the file lacks"),
        (DEGREES, DEGREES, {"grid_mapping": "rotated_pole"}, "are rotated"),
        (
            DEGREES | {"long_name": "rotated lon"},
            DEGREES | {"long_name": "rotated lat"},
            {},
            "are rot",
        ),
    ],
)
def test_axes_that_say_they_are_something_else_are_refused(tmp_path, lon, lat, field, cause):
    variables = {"lon": ("lon", [10, 20.0], lon), "lat": ("lat", [60, 70.0], lat)}
    assert cause in refusal(write(tmp_path / "g.nc", variables | {"f": ("lat lon", FIELD, field)}))


def test_true_axes_with_a_rotated_pole_left_over_are_refused(tmp_path):
    variables = axes([10, 20.0], [60, 70.0]) | {"pole": about_a_pole([0])["pole"]}
    variables["lon"] = ("lon", [10, 20.0], EAST | {"standard_name": "longitude"})
    variables["f"] = ("lat lon", FIELD, {"grid_mapping": "pole"})
    assert "Remove its grid_mapping" in refusal(write(tmp_path / "g.nc", variables))


# Holes in an axis

POLAR = np.array([-55, -45, -35, 35, 45, 55.0])


@pytest.mark.parametrize(
    ("lon", "lat", "jump"),
    [
        ([5, 15.0], POLAR, "-35 to 35"),
        ([5, 15.0], [0, 1, 2, 4, 5.0], "2 to 4"),
        ([5, 15.0], [0, 1, 2, 4.0], "2 to 4"),
        ([5, 15.0], [0, 1, 30, 60, 61.0], "1 to 30"),
        ([1, 3, 5, 355, 357, 359.0], [0, 1.0], "5 to 355"),
    ],
)
def test_an_axis_with_a_hole_and_no_bounds_is_refused(tmp_path, lon, lat, jump):
    message = refusal(write(tmp_path / "g.nc", axes(lon, lat)))
    assert f"jumps from {jump}" in message and "Give" not in message


@pytest.mark.parametrize(
    "lat", [[0, 1, 2, 3.5, 5.5, 7.5], [0, 1, 3, 7, 15.0], [0, 1, 2, 5, 10, 15.0]]
)
def test_a_stretched_axis_has_no_hole(tmp_path, lat):
    assert Grid.from_file(write(tmp_path / "g.nc", axes([5, 15.0], lat))).shape == (len(lat), 2)


def test_a_hole_between_bounds_is_left_uncovered(tmp_path):
    bounds = {"lat_bnds": ("lat two", POLAR[:, None] + [-5, 5])}
    path = write(tmp_path / "g.nc", axes(lat=POLAR) | bounds)
    grid = Grid.from_file(path)
    assert mean_over(grid, grid.mask, [0, 360], [-30, 30])[1] == 0
    assert mean_over(grid, grid.index // 12, [0, 360], [30, 40]) == pytest.approx((3, 1), 1e-12)
    assert "jumps from -35 to 35" in refusal(path, bounds=False)


def test_a_row_left_out_of_two_dimensional_centres_is_refused(tmp_path):
    lon, lat = (np.delete(values, 4, axis=0) for values in sheared(9, 5))
    assert "10 unmasked cells" in refusal(write(tmp_path / "g.nc", curvilinear(lon, lat)))


@real
def test_sea_ice_without_its_tropical_rows_is_refused():
    assert "from -35.6824 to 35.6824" in refusal(TRAP_FILES / "cf_sea_ice_without_tropical_rows.nc")


# Corners and centres


def band(first, count):
    x, y = np.meshgrid(first + 2.0 * np.arange(count + 1), [0, 2.0])
    return quads(x), quads(y), (x[:1, 1:] - 1, np.ones((1, count)))


@pytest.mark.parametrize(("first", "count"), [(170, 10), (178, 2)])
def test_corners_far_from_their_centre_are_refused(first, count):
    lon, lat, centres = band(first, count)
    Grid.polygons(lon, lat, centres=centres)
    with pytest.raises(ConfigError, match=r"centred on \(1(79|81), 1\).* 2 unmasked cells"):
        Grid.polygons(np.where(lon == 180, 0, lon), lat, centres=centres)


def test_one_stray_corner_is_refused_unless_its_cell_is_masked():
    lon, lat, centres = band(0, 10)
    lat[0, 4, 2] = 12
    with pytest.raises(ConfigError, match="cell 4 is centred"):
        Grid.polygons(lon, lat, centres=centres)
    Grid.polygons(lon, lat, np.arange(10) != 4, centres=centres)


@pytest.mark.parametrize("moved", [lambda x: x + 2, lambda x: x[:, ::-1], np.radians])
def test_the_centres_of_other_cells_are_refused(moved):
    lon, lat, (x, y) = band(40, 10)
    with pytest.raises(ConfigError, match="is centred on"):
        Grid.polygons(lon, lat, centres=(moved(x), y))


@real
def test_published_stray_corners_are_refused():
    assert "but has a corner" in refusal(TRAP_FILES / "cf_noresm2_sea_ice_stray_corners.nc")


# Staggering


def cice(upper=False, **more):
    lon, lat = np.radians(np.meshgrid([10, 20, 30], [10, 20, 30]))
    variables = {"ulon": (lon, {"units": "rad"}), "ulat": (lat, {"units": "rad"})}
    variables |= {"htn": (np.ones((3, 3)),), "hte": (np.ones((3, 3)),), **more}
    return {name.upper() if upper else name: ("ny nx", *rest) for name, rest in variables.items()}


@pytest.mark.parametrize(
    ("upper", "options"), [(False, {}), (True, {}), (False, {"lon": "ulon", "lat": "ulat"})]
)
def test_the_u_points_of_cice_and_pop_are_north_east_corners(tmp_path, upper, options):
    grid = Grid.from_file(write(tmp_path / "g.nc", cice(upper, kmt=(ROWS * 7,))), **options)
    assert mean_over(grid, grid.index % 3, [10, 20], [10, 20])[0] == pytest.approx(1, abs=1e-12)
    assert (grid.mask == ROWS).all()


def test_the_angle_of_cice_is_brought_from_the_corners_to_the_cells(tmp_path):
    angle = (np.radians([[160, 170, -170]] * 3), {"units": "rad"})
    grid = Grid.from_file(write(tmp_path / "g.nc", cice(angle=angle)), angle="angle")
    np.testing.assert_allclose(grid.cells().angle[4:6] % 360, [165, 180])


def mesh_mask():
    variables = {}
    for point, (east, north) in {"t": (0, 0), "u": (1, 0), "v": (0, 1), "f": (1, 1)}.items():
        lon, lat = np.meshgrid(np.arange(10.0, 16, 2) + east, np.arange(40.0, 46, 2) + north)
        variables[f"glam{point}"], variables[f"gphi{point}"] = ("y x", lon), ("y x", lat)
        variables[f"{point}mask"] = ("t z y x", ROWS.astype("i1")[None, None])
    return variables | {"nav_lon": variables["glamt"], "nav_lat": variables["gphit"]}


@pytest.mark.parametrize(
    ("options", "first"),
    [
        ({"mask": "tmask"}, (10, 40)),
        ({"mask": "umask"}, (11, 40)),
        ({"variable": "umask", "mask": "umask"}, (11, 40)),
        ({"variable": "vmask", "mask_keep": 1}, (10, 41)),
        ({"lon": "glamf", "lat": "gphif", "mask": "fmask"}, (11, 41)),
    ],
)
def test_nemos_masks_lie_on_their_own_points(tmp_path, options, first):
    grid = Grid.from_file(write(tmp_path / "mesh_mask.nc", mesh_mask()), **options)
    assert tuple(values[0] for values in grid.cells().centres()) == first
    assert (grid.mask == ROWS).all()


def test_nemos_u_mask_is_not_taken_for_the_t_points(tmp_path):
    path = write(tmp_path / "mesh_mask.nc", mesh_mask())
    assert 'mask = "umask"' in refusal(path, variable="umask")
    assert "not on this grid" in refusal(path, variable="tmask", mask="umask")
    part = {name: mesh_mask()[name] for name in ("nav_lon", "nav_lat", "tmask", "umask")}
    assert "U points" in refusal(write(tmp_path / "part.nc", part), mask="umask")


def test_a_variable_lies_on_the_coordinates_that_it_lists(tmp_path):
    (lon, lat), (x, y) = sheared(), sheared(offset=0.5)
    variables = curvilinear(lon, lat) | {"lon_u": ("y x", x), "lat_u": ("y x", y)}
    variables["u"] = ("y x", np.ones(lon.shape), {"coordinates": "lon_u lat_u"})
    grid = Grid.from_file(write(tmp_path / "g.nc", variables), variable="u")
    assert (grid.cells().centres()[0] == x.ravel()).all()


def triangles(clockwise=False):
    lon, lat = (values.ravel() for values in np.meshgrid(np.arange(5.0), np.arange(4.0)))
    squares = quads(np.arange(20).reshape(4, 5)).reshape(-1, 4)
    table = np.concatenate([squares[:, :3], squares[:, [0, 2, 3]]])
    return {
        "mesh": ("", 0, {"face_node_connectivity": "tri", "node_coordinates": "x y"}),
        "tri": ("faces three", table[:, :: -1 if clockwise else 1]),
        "x": ("nodes", lon, EAST),
        "y": ("nodes", lat, NORTH),
        "hs": ("nodes", np.ones(20), {"mesh": "mesh", "location": "node"}),
    }


@pytest.mark.parametrize("options", [{}, {"lon": "x", "lat": "y"}])
def test_a_mesh_with_data_only_on_its_nodes_is_not_taken_for_its_faces(tmp_path, options):
    assert "is on its nodes" in refusal(write(tmp_path / "g.nc", triangles()), **options)


@pytest.mark.parametrize("clockwise", [False, True])
@pytest.mark.parametrize("options", [{"location": "node"}, {"variable": "hs"}])
def test_cells_round_the_nodes_cover_the_mesh_once(tmp_path, options, clockwise):
    path = write(tmp_path / "g.nc", triangles(clockwise))
    nodes, faces = Grid.from_file(path, **options), Grid.from_file(path, location="face")
    assert (nodes.size, faces.size) == (20, 24)
    cover = weights("conservative", nodes.cells(), faces.cells()).sums()
    np.testing.assert_allclose(cover, 1, atol=1e-11)
    assert mean_over(nodes, nodes.index, [1.8, 2.2], [0.8, 1.2]) == pytest.approx((7, 1))


@real
def test_the_nodes_of_a_published_mesh_have_its_area():
    path = REAL_GRIDS / "ugrid_fesom_pi_ocean.nc"
    nodes = Grid.from_file(path, location="node")
    assert nodes.area.sum() == pytest.approx(Grid.from_file(path).area.sum(), rel=1e-12)


# The direction of the rows


def due_east(sea, blank=None, rows=slice(None), columns=slice(None)):
    x, y = np.meshgrid(np.arange(10.0, 23, 2)[columns], np.arange(50.0, 57, 2)[rows])
    corners = quads(x), quads(y)
    lon, lat = (values.mean(axis=-1) for values in corners)
    for values in (lon, lat, *corners) if blank is not None else ():
        values[~sea] = blank
    return curvilinear(lon, lat, corners, sst=np.where(sea, 1, np.nan))


@pytest.mark.parametrize("blank", [0, -1, np.nan, 15])
def test_rows_are_not_measured_through_blank_centres(tmp_path, blank):
    sea = np.array([[1, 1, 1, 1, 0, 0], [0, 1, 0, 1, 0, 0], [1, 1, 0, 1, 1, 0]], bool)
    grid = Grid.from_file(write(tmp_path / "g.nc", due_east(sea, blank)), angle=True)
    np.testing.assert_allclose(grid.cells().unmasked().angle, 0, atol=1e-3)


BACK = slice(None, None, -1)


@pytest.mark.parametrize("flipped", [{"rows": BACK}, {"columns": BACK}])
def test_axes_that_turn_clockwise_are_refused(tmp_path, flipped):
    path = write(tmp_path / "g.nc", due_east(np.ones((3, 6), bool), **flipped))
    assert "j runs south" in refusal(path, angle=True)
    assert Grid.from_file(path).cells().angle is None


def test_the_direction_of_one_dimensional_axes_counts(tmp_path):
    up, down = [1, 2.0, 3], [3, 2.0, 1]
    assert "j runs south" in refusal(write(tmp_path / "a.nc", axes(up, down)), angle=True)
    grid = Grid.from_file(write(tmp_path / "b.nc", axes(down, down)), angle=True)
    assert (grid.cells().angle == 180).all()


@real
@pytest.mark.parametrize(
    "name",
    [
        "cf_orca2_tripolar_votemper.nc",
        "cf_nemo_1deg_tripolar_tos.nc",
        "scrip_pop43_displaced_pole_radians.nc",
        "fms_c48_mosaic/horizontal_grid.tile1.nc",
    ],
)
def test_the_rows_of_published_grids_run_east_at_the_equator(name):
    cells = Grid.from_file(REAL_GRIDS / name, angle=True).cells().unmasked()
    assert abs(cells.angle[abs(cells.centres()[1]) < 2]).max() < 1
