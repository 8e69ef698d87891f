"""A grid of points gets the cell that holds each, or what its method makes of those round it."""

import numpy as np
import pytest
import xarray

from gridlink import ConfigError, Grid
from gridlink.config.runfile import parse
from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan.file_check import check_files
from tests.support.plan.exchange import Exchange, bits, couple, dealt, globe, tripolar

RANDOM = np.random.default_rng(0)
LON, LAT = RANDOM.uniform(-400, 400, 500), np.degrees(np.arcsin(RANDOM.uniform(-1, 1, 500)))


def holders(source, lon, lat, **settings):
    """Each point's cell, or -1."""
    points = Grid.points(lon, lat)
    pair = Exchange(couple(**settings), source, points, dealt(source, 5, 0), dealt(points, 3))
    values, fractions = pair.read({"f": np.arange(source.size, dtype=float)})["f"]
    assert settings or (fractions == ~values.mask).all()
    return values.filled(-1).astype(int).tolist()


def as_polygons(grid, **keys):
    corners = (each.reshape(*grid.shape, 4) for each in grid.cells().corner_degrees())
    return Grid.polygons(*corners, grid.mask, **keys)


@pytest.mark.parametrize("kind", ["lattice", "falling", "boxes"])
def test_a_point_gets_the_box_that_holds_it(kind):
    sea = np.arange(18 * 36).reshape(18, 36) % 7 > 0
    source, row, column = globe(36, 18, sea), (LAT + 90) // 10, LON % 360 // 10
    if kind == "falling":
        source = Grid.rectilinear(np.linspace(180, -180, 37), np.linspace(90, -90, 19), sea)
        row, column = 17 - row, (17 - column) % 36
    source = as_polygons(source, parallels=True) if kind == "boxes" else source
    index = (row * 36 + column).astype(int)
    assert holders(source, LON, LAT) == np.where(sea.ravel()[index], index, -1).tolist()


def test_a_point_gets_the_polygon_that_holds_it():
    source, points = tripolar(), Grid.points(LON, LAT).cells().points()
    corners = source.cells().corners()
    sides = np.cross(corners, np.roll(corners, -1, 1)) @ points.T
    inside = (sides >= -1e-15).all(1)
    assert holders(source, LON, LAT) == np.where(inside.any(0), inside.argmax(0), -1).tolist()
    assert not inside.any(0).all()


def test_a_notch_and_the_far_side_of_the_sphere_are_outside_a_polygon():
    arrow = Grid.polygons([[-70, 0, 70, 0]], [[-40, 0, -40, 60]])
    assert holders(arrow, [0, 0, 180, 180, 0], [20, -20, -20, 0, 0]) == [0, -1, -1, -1, 0]


@pytest.mark.parametrize("parallels", [None, False, True], ids=["lattice", "polygons", "boxes"])
def test_on_an_edge_a_corner_or_a_pole_the_lowest_index_holds(parallels):
    source = globe(8, 4)
    source = source if parallels is None else as_polygons(source, parallels=parallels)
    lon, lat = [45, 100, 90, 360, 0, -315, 200, 200, 45], [20, 0, 0, 20, -20, 20, 90, -90, 20]
    assert holders(source, lon, lat) == [16, 10, 9, 16, 8, 16, 24, 0, 16]


def test_single_precision_leaves_no_gap_at_the_seam():
    """The last edge is rounded to 360.04999, and the first to a little over 0.05."""
    source = Grid.rectilinear(np.linspace(0.05, 360.05, 9, dtype=np.float32), [-90, 90])
    assert holders(source, [0.05, 360.05, 0.049995, 0.06], [0, 0, 0, 0]) == [7, 7, 7, 0]


def test_names_may_be_an_xarray_coordinate():
    assert Grid.points([1, 2], [3, 4], names=xarray.DataArray(["a", "b"])).names == ("a", "b")


def test_a_point_on_a_coast_gets_the_sea_and_one_outside_needs_a_fill():
    source = Grid.rectilinear([350, 360, 370], [0, 10], [[False, True]])
    lon, lat = [0, -5, 100, 10], [5, 5, 5, 10]
    assert holders(source, lon, lat) == [1, -1, -1, 1]
    assert holders(source, lon, lat, fill="nearest") == [1, 1, 1, 1]


@pytest.mark.parametrize("source", [globe(48, 24), tripolar()], ids=["lattice", "polygons"])
@pytest.mark.parametrize(
    ("method", "error"),
    {
        "conservative": 0.2,
        "conservative2": 0.06,
        "bilinear": 0.03,
        "patch": 0.03,
        "nearest": 0.2,
        "distance(4)": 0.1,
        "gaussian(4, 1)": 0.1,
    }.items(),
)
def test_every_method_follows_a_smooth_field_with_the_same_bits_on_any_split(source, method, error):
    inland = abs(LAT) < 50
    points = Grid.points([*LON[inland], 7, 7], [*LAT[inland], 3, 3])
    coupling = couple(reads={"f": ReadField(source="f", method=method)})
    put = {"f": source.cells().points()[:, 0].copy()}
    got = Exchange(coupling, source, points).read(put)
    assert 0 < abs(got["f"][0].filled(9) - points.cells().points()[:, 0]).max() < error
    split = Exchange(coupling, source, points, dealt(source, 6, 1), dealt(points, 4, 2))
    assert bits(split.read(put)) == bits(got)


def test_a_vector_arrives_east_and_north():
    source, points = globe(36, 18, angle=np.full((18, 36), 90)), Grid.points([5, 105], [5, -45])
    coupling = couple({"u": FieldSpec(), "v": FieldSpec()}, vectors=(("u", "v"),))
    got = Exchange(coupling, source, points).read({"u": np.ones(648), "v": np.zeros(648)})
    np.testing.assert_allclose([got["u"][0], got["v"][0]], [[0, 0], [1, 1]], atol=1e-14)


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ({"lon": [], "lat": []}, "at least one point"),
        ({"lon": [1, 2], "lat": [1]}, "one number for each"),
        ({"lon": [[1]], "lat": [[1]]}, "one number for each"),
        ({"lon": [1, np.nan], "lat": [1, 2]}, "must be finite"),
        ({"lon": [50], "lat": [144]}, "longitudes first"),
        ({"lon": ["a"], "lat": [1]}, "array of numbers"),
        ({"lon": [1, 2], "lat": [1, 2], "names": ["a"]}, "each of the 2 points"),
        ({"lon": [1], "lat": [1], "names": ["a\0"]}, "cannot name a point"),
    ],
)
def test_bad_points_are_refused(arguments, words):
    with pytest.raises(ConfigError, match=words):
        Grid.points(**arguments)


def write(path, dims=("id",), names=("São Tomé", "b"), format="NETCDF4", **more):
    place = np.array([6.7, -20]), np.array([0.3, 80])
    at = slice(None) if dims else 0
    variables = {
        "x": (dims, place[0][at], {"standard_name": "longitude", "units": "degrees_east"}),
        "y": (dims, place[1][at], {"units": "degrees_north"}),
    }
    if names:
        variables["label"] = dims, np.array(names)[at], {"cf_role": "timeseries_id"}
    stations = xarray.Dataset(variables | more, attrs={"featureType": "TimeSeries"})
    stations.to_netcdf(path, format=format)
    return path


DRIFT = ("time", "id"), np.zeros((3, 2)), {"standard_name": "longitude"}


@pytest.mark.parametrize(
    ("keys", "names"),
    [
        ({}, ("São Tomé", "b")),
        ({"format": "NETCDF3_CLASSIC"}, ("São Tomé", "b")),
        ({"names": (41001, 7)}, ("41001", "7")),
        ({"names": None}, None),
        ({"precise_lon": DRIFT}, ("São Tomé", "b")),
        ({"precise_lon": DRIFT, "names": None}, None),
        ({"dims": ()}, ("São Tomé",)),
    ],
)
def test_a_file_of_time_series_gives_its_stations(tmp_path, keys, names):
    grid = Grid.from_file(write(tmp_path / "stations.nc", **keys))
    count = len(names or "ab")
    assert grid.digest == Grid.points([6.7, -20][:count], [0.3, 80][:count]).digest
    assert grid.names == names


def test_a_file_that_leaves_doubt_is_refused(tmp_path):
    path = write(tmp_path / "stations.nc", lon=("id", [1.0, 2], {"units": "degrees_east"}))
    with pytest.raises(ConfigError, match="options lon and lat"):
        Grid.from_file(path)
    assert Grid.from_file(path, lon="lon", lat="y").lon.ravel().tolist() == [1, 2]
    with pytest.raises(ConfigError, match="angle does not apply"):
        Grid.from_file(path, angle=True)


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ("inputs.in = { from = 'a.out', fields = ['x'], budget = true }", "`budget`"),
        ("inputs.in = { from = 'a.out', fields = ['x'], conserve = 'add' }", "`conserve`"),
        ("inputs.in = { from = 'a.out', fields = ['x'], normalize = 'cell' }", "normalize"),
        ("inputs.in = { from = 'a.out', fields = ['x'], areas = 'model' }", "areas"),
        ("inputs.in = { from = 'a.out', strays = 'nearest', normalize = 'covered' }", "`strays`"),
        ("inputs.in = 'a.out'", '"river", which is extensive'),
        ("outputs.out = { every = 1, fields = ['x'] }", "can only be read onto"),
    ],
)
def test_check_refuses_what_needs_an_area(tmp_path, keys, words):
    text = f"""
[components.a]
ranks = 1
outputs.out = {{ every = 1, fields = {{ x = "K", river = {{ extensive = true }} }} }}
[components.b]
ranks = 1
grid = "{write(tmp_path / "stations.nc")}"
{keys}
"""
    with pytest.raises(ConfigError, match="points") as refused:
        [*check_files(parse(text))]
    assert words in str(refused.value)
