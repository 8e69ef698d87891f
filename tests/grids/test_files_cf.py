"""CF files as tools write them: each gives the clean file's grid, or says what is unclear."""

import numpy as np
import pytest
import xarray

from gridlink.grids.grid import Grid
from gridlink.grids.polygons import vectors
from tests.support.grids.gridfiles import (
    EAST,
    LAT,
    LAT_EDGES,
    LON,
    LON_EDGES,
    NORTH,
    SEA,
    axes,
    pairs,
    quads,
    refusal,
    sheared,
    write,
)

SST = np.where(SEA, 280.0, np.nan)


@pytest.fixture
def read(tmp_path):
    return lambda variables, **options: Grid.from_file(
        write(tmp_path / "grid.nc", variables), **options
    )


@pytest.fixture
def refused(tmp_path):
    return lambda variables, **options: refusal(write(tmp_path / "grid.nc", variables), **options)


def bounded(lon_bounds, lat_bounds, dimensions="{} nv", lon=LON, lat=LAT):
    return {
        "lon": ("lon", lon, EAST | {"bounds": "xb"}),
        "lat": ("lat", lat, NORTH | {"bounds": "yb"}),
        "xb": (dimensions.format("lon"), lon_bounds),
        "yb": (dimensions.format("lat"), lat_bounds),
    }


SAME_GRID = {
    "no bounds": axes(),
    "float32": axes(LON.astype("f4"), LAT.astype("f4")),
    "integers": axes(LON.astype("i2"), LAT.astype("i2")),
    "bounds": bounded(pairs(LON_EDGES), pairs(LAT_EDGES)),
    "bounds high first": bounded(pairs(LON_EDGES)[:, ::-1], pairs(LAT_EDGES)[:, ::-1]),
    "bounds modulo 360": bounded(pairs(LON_EDGES) % 360, pairs(LAT_EDGES)),
    "bounds transposed": bounded(pairs(LON_EDGES).T, pairs(LAT_EDGES).T, "nv {}"),
    "bounds with time": bounded([pairs(LON_EDGES)] * 3, [pairs(LAT_EDGES)] * 3, "time {} nv"),
    "bounds as edges": bounded(LON_EDGES, LAT_EDGES, "{}_edges"),
    "bounds dropped": axes() | {"lon": ("lon", LON, EAST | {"bounds": "gone"})},
    "stale valid range": axes() | {"lon": ("lon", LON, EAST | {"valid_range": [-180.0, 180]})},
    "unit spellings": {
        "a": ("a", LON, {"units": "degreesE"}),
        "b": ("b", LAT, {"units": "degree_N"}),
    },
    "names only": {"Longitude": ("i", LON), "Latitude": ("j", LAT)},
    "radians": {
        "a": ("a", np.radians(LON), {"units": "radian", "standard_name": "longitude"}),
        "b": ("b", np.radians(LAT), {"units": "radian", "standard_name": "latitude"}),
    },
    "packed": axes()
    | {
        "lon": ("lon", np.arange(12, dtype="i2"), EAST | {"scale_factor": 30.0, "add_offset": 15.0})
    },
    "meshgrid": {
        "lon": ("y x", np.meshgrid(LON, LAT)[0], EAST),
        "lat": ("y x", np.meshgrid(LON, LAT)[1], NORTH),
    },
}


@pytest.mark.parametrize("kind", SAME_GRID)
def test_one_rectilinear_grid_however_it_is_written(read, kind):
    grid = read(SAME_GRID[kind])
    np.testing.assert_allclose(grid.lon, LON_EDGES, atol=1e-12)
    np.testing.assert_allclose(grid.lat, LAT_EDGES, atol=1e-12)


def test_rows_run_north_to_south_if_the_file_does(read):
    for variables in (
        axes(lat=LAT[::-1]),
        bounded(pairs(LON_EDGES), pairs(LAT_EDGES)[::-1], lat=LAT[::-1]),
    ):
        grid = read(variables | {"sst": ("lat lon", SST[::-1])})
        assert grid.lat.tolist() == LAT_EDGES[::-1].tolist()
        assert (grid.mask == SEA[::-1]).all()


def test_longitudes_may_wrap_in_mid_axis(read):
    assert read(axes(lon=np.roll(LON, 6))).lon.tolist() == (LON_EDGES + 180).tolist()


def test_float32_tenth_degree_ring_closes_exactly(read):
    grid = read(axes(lon=(0.05 + 0.1 * np.arange(3600)).astype("f4")))
    assert grid.area.sum() == pytest.approx(4 * np.pi, rel=1e-14)


def test_gaussian_rows_reach_the_poles_but_a_band_does_not(read):
    gaussian = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(32)[0]))
    assert read(axes(lat=gaussian)).lat[[0, -1]].tolist() == [-90, 90]
    assert read(axes(lat=np.arange(-80.0, 81, 10))).lat[[0, -1]].tolist() == [-85, 85]


def test_centres_on_the_poles_make_half_cells(read):
    assert read(axes(lat=[-90.0, 0, 90])).lat.tolist() == [-90, -45, 45, 90]


def test_bounds_with_a_gap_are_refused_unless_ignored(read, refused):
    variables = bounded(pairs(LON_EDGES), pairs(LAT_EDGES) + np.array([0, -5]))
    assert "bounds = false" in refused(variables)
    assert read(variables, bounds=False).lat.tolist() == LAT_EDGES.tolist()


@pytest.mark.parametrize(
    ("variables", "cause"),
    [
        (axes(lat=[0.0, 20, 10]), "neither rises nor falls"),
        (axes(lat=[0.0]), "one point and no bounds"),
        (axes(lat=[0.0, np.nan, 20]), "missing values"),
        (axes(lat=LON), "latitude of 345"),
        ({"lon": ("x", [0.1, 0.2]), "lat": ("y", [0.1, 0.2])}, 'units = "degrees" or "radians"'),
        ({"lon": ("n", LAT, EAST), "lat": ("n", LAT, NORTH)}, "no corners"),
        ({"x": ("x", LON, {"units": "m"}), "y": ("y", LAT, {"units": "m"})}, 'lon = "NAME"'),
        ({"rlon": ("rlon", LON, EAST), "rlat": ("rlat", LAT, NORTH)}, "where their pole is"),
    ],
)
def test_unusable_coordinates_are_named(refused, variables, cause):
    assert cause in refused(variables)


def test_two_grids_need_an_option(read, refused):
    variables = axes() | {"lon2": ("lon2", LON[:5], EAST), "a": ("lat lon", SST)}
    variables["b"] = ("lat lon2", SST[:, :5])
    assert 'variable = "NAME"' in refused(variables)
    assert read(variables, variable="b").shape == (6, 5)
    assert read(variables, lon="lon", lat="lat").shape == (6, 12)
    assert 'Did you mean "lon2"' in refused(variables, lon="lon_2", lat="lat")


def test_a_c_grid_gives_its_cells_not_its_faces(read):
    variables = axes() | {"slon": ("slon", LON - 15, EAST), "slat": ("slat", LAT[1:] - 15, NORTH)}
    variables |= {"u": ("lat slon", SST), "v": ("slat lon", SST[1:]), "t": ("lat lon", SST)}
    grid = read(variables)
    assert (grid.lon.tolist(), grid.lat.tolist()) == (LON_EDGES.tolist(), LAT_EDGES.tolist())


def stored(fill, dtype):
    return np.where(SEA, 7, fill).astype(dtype)


LAND = {
    "NaN": ("lat lon", SST),
    "fill": ("lat lon", stored(1e20, "f4"), {"_FillValue": np.float32(1e20)}),
    "double missing_value": ("lat lon", stored(1e20, "f4"), {"missing_value": 1e20}),
    "text missing_value": ("lat lon", stored(-999, "f4"), {"missing_value": "-999."}),
    "default fill": ("lat lon", stored(9.969209968386869e36, "f4")),
    "packed": ("lat lon", stored(-32768, "i2"), {"_FillValue": -32768, "scale_factor": 0.1}),
    "valid range": ("lat lon", stored(-99, "f4"), {"valid_min": -2.0}),
    "single missing_value": ("lat lon", stored(1e20, "f8"), {"missing_value": np.float32(1e20)}),
    "widened data": ("lat lon", stored(1e20, "f4").astype("f8"), {"missing_value": 1e20}),
    "transposed": ("lon lat", SST.T),
    "time and depth": ("time z lat lon", [[SST, SST * np.nan]] * 2),
    "surface last": ("z lat lon", [SST * np.nan, SST]),
    "zero area": ("lat lon", stored(0, "f4") * 1e9, {"standard_name": "cell_area", "units": "m2"}),
}


@pytest.mark.parametrize("kind", LAND)
def test_missing_data_is_the_mask(read, kind):
    variables = axes() | {"field": LAND[kind]}
    assert (read(variables).mask == SEA).all()
    assert (read(variables, mask="field").mask == SEA).all()
    assert read(variables, mask=False).mask.all()


UNSIGNED = {"_Unsigned": "true"}


@pytest.mark.parametrize(
    ("dtype", "sea", "land", "attributes"),
    [
        ("u1", 200, 251, UNSIGNED | {"valid_range": np.int8([0, -6])}),
        ("u1", 200, 251, UNSIGNED | {"valid_range": np.int16([0, 250])}),
        ("u1", 200, 3, UNSIGNED | {"valid_min": np.int8(-100)}),
        ("u1", 20, 251, UNSIGNED | {"valid_range": np.int16([-1, 100])}),
        ("u1", 200, 255, UNSIGNED | {"_FillValue": np.int8(-1)}),
        ("u1", 200, 255, UNSIGNED | {"missing_value": np.int16(255)}),
        ("u2", 32769, 65535, UNSIGNED),  # The first has the bits of a signed short's default fill.
        ("u1", 200, 251, {"valid_min": np.int16(0), "valid_max": np.int16(250)}),
        ("u2", 40000, 65531, {"valid_range": np.int16([0, -6])}),
    ],
)
def test_unsigned_values_in_a_signed_type(read, dtype, sea, land, attributes):
    bits = np.where(SEA, sea, land).astype(dtype).view(dtype.replace("u", "i"))
    variables = axes() | {"field": ("lat lon", bits, attributes)}
    assert (read(variables).mask == SEA).all()
    assert (read(variables, mask="field", mask_keep=sea).mask == SEA).all()


@pytest.mark.parametrize("packing", [{"scale_factor": 40.0}, {"add_offset": 273.0}])
def test_a_valid_range_in_unpacked_units_masks_only_what_lies_outside(read, packing):
    attributes = packing | {"_FillValue": np.int16(-1), "valid_range": [200.0, 350.0]}
    assert (read(axes() | {"sst": ("lat lon", stored(-1, "i2"), attributes)}).mask == SEA).all()
    assert (read(axes() | {"sst": ("lat lon", stored(999, "i2"), attributes)}).mask == SEA).all()


@pytest.mark.parametrize(
    ("spanned", "kept"),
    [("lat lon", SEA), ("lon lat", SEA.T), ("z lat lon", [SEA & SEA[::-1], SEA])],
)
def test_gathered_data_exists_at_the_listed_points(read, refused, spanned, kept):
    points = np.flatnonzero(kept)
    variables = axes() | {"z": ("z", [0.0, 1.0]), "soil": ("point", np.ones(points.size))}
    assert (read(variables | {"point": ("point", points, {"compress": spanned})}).mask == SEA).all()
    assert "from 0" in refused(variables | {"point": ("point", points + 1, {"compress": spanned})})


def test_variables_that_disagree_about_the_mask_need_an_option(read, refused):
    variables = axes() | {"sst": ("lat lon", SST), "tas": ("lat lon", np.ones((6, 12)))}
    assert "the mask is unclear" in refused(variables)
    assert (read(variables, variable="sst").mask == SEA).all()
    assert read(variables, variable="tas").mask.all()


def test_clouds_are_not_a_mask(read, refused):
    variables = axes() | {"cloudy": ("time lat lon", [SST, SST[::-1]])}
    assert "change with time" in refused(variables)
    assert read(variables | {"tas": ("lat lon", np.ones((6, 12)))}).mask.all()


def test_a_variable_called_mask_is_neither_guessed_nor_ignored(read, refused):
    variables = axes() | {"mask": ("lat lon", SEA.astype("i1"))}
    assert "which way round" in refused(variables)
    assert (read(variables, mask="mask").mask == SEA).all()
    assert (read(variables, mask="mask", mask_keep=0).mask == ~SEA).all()


def test_classes_and_fractions_need_a_rule(read, refused):
    classes = np.arange(72).reshape(6, 12) % 4
    variables = axes() | {"kind": ("lat lon", classes), "land": ("lat lon", classes / 3)}
    assert "mask_keep" in refused(variables, mask="kind")
    assert "mask_below" in refused(variables, mask="land")
    assert (read(variables, mask="kind", mask_keep=[0, 1]).mask == (classes < 2)).all()
    assert (read(variables, variable="kind", mask_drop=3).mask == (classes < 3)).all()
    assert (read(variables, mask="land", mask_below=0.5).mask == (classes < 2)).all()
    assert (read(variables, mask="land", mask_above=0).mask == (classes > 0)).all()
    assert "every cell is masked" in refused(variables, mask="kind", mask_keep=9)


def test_a_mask_level_can_be_chosen(read, refused):
    variables = axes() | {"tmask": ("t z lat lon", np.array([[SEA, SEA & SEA[::-1]]], "i1"))}
    assert (read(variables, mask="tmask").mask == SEA).all()
    assert (read(variables, mask="tmask", mask_level=1).mask == SEA & SEA[::-1]).all()
    assert "no level 2" in refused(variables, mask="tmask", mask_level=2)


@pytest.mark.parametrize(
    "other",
    [
        {"wet": ("ny nx", SEA.astype("f8"))},
        {"wet": ("cell", SEA.ravel().astype("i1"))},
        axes(lon=LON - 360) | {"wet": ("lon lat", SEA.T.astype("i1"))},
        {"ocn.msk": ("y x", (~SEA).astype("i4"))},
    ],
)
def test_mask_from_another_file(read, tmp_path, other):
    assert (read(axes(), mask_file=write(tmp_path / "mask.nc", other)).mask == SEA).all()


@pytest.mark.parametrize(
    ("other", "cause"),
    [
        (axes(lat=LAT[::-1]) | {"wet": ("lat lon", SST[::-1])}, "not on this grid"),
        (axes(lon=LON - 180) | {"wet": ("lat lon", SST)}, "not on this grid"),
        ({"wet": ("x y", SST.T)}, "has shape (12, 6)"),
        ({"wet": ("y x", SST), "dry": ("y x", SST)}, 'mask = "NAME"'),
    ],
)
def test_mask_file_that_does_not_fit_is_refused(refused, tmp_path, other, cause):
    assert cause in refused(axes(), mask_file=write(tmp_path / "mask.nc", other))


@pytest.mark.parametrize(
    ("units", "factor"),
    [("m2", 6371e3**2), ("m^2", 6371e3**2), ("km**2", 6371.0**2), ("square radians", 1), ("", 1)],
)
def test_model_areas_become_steradians(read, units, factor):
    area = np.full((6, 12), 0.1)
    variables = axes() | {
        "sst": ("lat lon", SST, {"cell_measures": "area: a"}),
        "a": ("lat lon", area * factor, {"units": units}),
    }
    grid = read(variables)
    np.testing.assert_allclose(grid.cells().model_area, 0.1)
    assert (grid.mask == SEA).all()


def test_a_file_from_xarray(tmp_path):
    data = xarray.Dataset(
        {"sst": (("time", "latitude", "longitude"), [SST, SST + 1])},
        {"time": np.array(["2030-01", "2030-02"], "M8[ns]"), "latitude": LAT, "longitude": LON},
    )
    packing = {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -999, "zlib": True}
    data.to_netcdf(tmp_path / "x.nc", encoding={"sst": packing})
    grid = Grid.from_file(tmp_path / "x.nc")
    assert grid.lon.tolist() == LON_EDGES.tolist()
    assert (grid.mask == SEA).all()


NODES, CENTRES = sheared(), sheared(3, 4, offset=0.5)


def curvilinear(bounds=None, dimensions="y x nv"):
    variables = {"lon": ("y x", CENTRES[0], EAST), "lat": ("y x", CENTRES[1], NORTH)}
    if bounds:
        variables |= {
            "lon_b": (dimensions, bounds(NODES[0])),
            "lat_b": (dimensions, bounds(NODES[1])),
        }
    return variables


@pytest.mark.parametrize(
    ("variables", "tolerance"),
    [
        (curvilinear(quads), 1e-15),
        (curvilinear(lambda nodes: np.moveaxis(quads(nodes), -1, 0), "nv y x"), 1e-15),
        (curvilinear(lambda nodes: nodes, "y_b x_b"), 1e-15),
        (curvilinear(quads) | {"x": ("x", LON[:4], EAST), "y": ("y", LAT[:3], NORTH)}, 1e-15),
        (curvilinear(), 1e-3),
        ({"XLONG": ("Time y x", [CENTRES[0]] * 2), "XLAT": ("Time y x", [CENTRES[1]] * 2)}, 1e-3),
    ],
)
def test_curvilinear_corners_across_the_date_line(read, variables, tolerance):
    grid = read(variables)
    assert grid.shape == (3, 4)
    expected = vectors(*map(quads, NODES)).reshape(12, 4, 3)
    np.testing.assert_allclose(vectors(grid.lon, grid.lat), expected, atol=tolerance)


@pytest.mark.parametrize("halo", [0, 2])
def test_inferred_corners_leave_no_seam_in_a_ring(read, halo):
    lon, lat = np.meshgrid(np.arange(36 + halo) * 10.0, [-10.0, 0, 10])
    lon, lat = lon + 3 * np.cos(np.radians(lon)), lat + 5 * np.sin(np.radians(lon))
    grid = read({"lon": ("y x", lon, EAST), "lat": ("y x", lat, NORTH)})
    corners = vectors(grid.lon, grid.lat).reshape(3, -1, 4, 3)
    np.testing.assert_allclose(corners[:, 0, [0, 3]], corners[:, 35, [1, 2]], atol=1e-14)


def test_corners_are_not_inferred_across_a_cut(refused):
    lon, lat = sheared(4, 8)
    lon[:, 4:] += 40
    assert "too uneven" in refused({"lon": ("y x", lon, EAST), "lat": ("y x", lat, NORTH)})


def test_missing_corners_are_an_error_only_where_unmasked(read, refused):
    variables = curvilinear(quads)
    variables["lon_b"][1][1, 1] = np.nan
    assert "the first is cell 5" in refused(variables)
    field = np.where(np.arange(12).reshape(3, 4) == 5, np.nan, 1)
    assert read(variables | {"sst": ("y x", field)}).mask.sum() == 11


def rotated(turn=0.0):
    return {
        "rlon": (
            "rlon",
            np.arange(-2.0, 3) + turn,
            {"standard_name": "grid_longitude", "units": "degrees"},
        ),
        "rlat": (
            "rlat",
            np.arange(-1.0, 2),
            {"standard_name": "grid_latitude", "units": "degrees"},
        ),
        "tas": ("rlat rlon", np.ones((3, 5)), {"grid_mapping": "pole"}),
        "pole": (
            "",
            0,
            {
                "grid_mapping_name": "rotated_latitude_longitude",
                "grid_north_pole_latitude": 39.25,
                "grid_north_pole_longitude": -162.0,
                "north_pole_grid_longitude": turn,
            },
        ),
    }


@pytest.mark.parametrize("turn", [0.0, 25.0])
def test_rotated_pole_without_true_coordinates(read, turn):
    cells = read(rotated(turn)).cells()
    lon, lat = cells.lon_centres.reshape(3, 5), cells.lat_centres.reshape(3, 5)
    np.testing.assert_allclose([lon[:, 2], lat[:, 2]], [[18] * 3, [49.75, 50.75, 51.75]])
    assert lon[1, 3] > 19.5


def test_angle_follows_the_rows_or_a_variable(read):
    assert read(rotated()).cells().angle is None
    angle = read(rotated(), angle=True).cells().angle.reshape(3, 5)
    # Along the rotated equator, a great circle, Clairaut's relation gives the heading.
    lat = read(rotated()).cells().lat_centres.reshape(3, 5)[1]
    heading = np.degrees(
        np.arccos(np.minimum(np.cos(np.radians(50.75)) / np.cos(np.radians(lat)), 1))
    )
    np.testing.assert_allclose(angle[1], heading * [1, 1, 0, -1, -1], atol=1e-4)
    variables = rotated() | {"a": ("rlat rlon", np.full((3, 5), np.pi / 4), {"units": "radians"})}
    np.testing.assert_allclose(read(variables, angle="a").cells().angle, 45)


@pytest.mark.parametrize(
    "rule", [{}, {"mask_keep": 1}, {"mask_drop": 0}, {"mask_above": 0.0}], ids=str
)
def test_a_packed_mask_holds_the_whole_numbers_that_were_packed(tmp_path, refused, rule):
    packing = {"scale_factor": np.float32(1 / 65533), "add_offset": np.float32(0.500008)}
    packed = ("lat lon", np.where(SEA, 32766, -32767).astype("i2"), packing | {"_FillValue": 1})
    path = write(tmp_path / "g.nc", axes() | {"sea": packed})
    assert (Grid.from_file(path, mask="sea", **rule).mask == SEA).all()
    assert "looks like a mask" in refused(axes() | {"mask": packed})


@pytest.mark.parametrize("options", [{}, {"mask": "areacello"}])
def test_a_packed_area_of_zero_is_land(tmp_path, options):
    """Its 0 comes back as 1,024 m²."""
    area = Grid.rectilinear(LON_EDGES, LAT_EDGES).area * SEA * 6371e3**2
    packing = {"scale_factor": 2.0**28, "add_offset": 2.0**28 * 32766 + 1024, "units": "m2"}
    packed = ("lat lon", np.int16(np.rint(area / 2**28) - 32766), packing)
    path = write(tmp_path / "g.nc", axes() | {"areacello": packed})
    assert (Grid.from_file(path, **options).mask == SEA).all()


def test_a_formats_own_mask_may_be_packed_too(tmp_path):
    lon, lat = (quads(nodes).reshape(20, 4) for nodes in sheared(5, 6))
    packing = {"scale_factor": 1e-4, "add_offset": 1e-9}
    variables = {"grid_corner_lon": ("n c", lon, EAST), "grid_corner_lat": ("n c", lat, NORTH)}
    variables["grid_imask"] = "n", np.int16([0, 10_000] * 10), packing
    assert Grid.from_file(write(tmp_path / "g.nc", variables)).mask.tolist() == [False, True] * 10


def test_bounds_may_have_gained_a_dimension_of_one_member(tmp_path):
    edges = np.array([-90.0, -70, -30, 0, 30, 70, 90])
    straight = axes() | {"lat_bnds": ("member lat two", [pairs(edges)])}
    assert Grid.from_file(write(tmp_path / "a.nc", straight)).lat.tolist() == edges.tolist()
    (lon, lat), nodes = sheared(), sheared(5, 6, offset=-0.5)
    curved = {
        "lon": ("y x", lon, EAST),
        "lat": ("y x", lat, NORTH),
        "lon_bnds": ("member y x four", [quads(nodes[0])]),
        "lat_bnds": ("member y x four", [quads(nodes[1])]),
    }
    found = Grid.from_file(write(tmp_path / "b.nc", curved))
    np.testing.assert_array_equal(found.area, Grid.polygons(*map(quads, nodes)).area)


AREA = Grid.rectilinear(LON_EDGES, LAT_EDGES).area * 1.01


@pytest.mark.parametrize(("units", "radius"), [("m2", 6371e3), ("km^2", 6371), ("", 6371)])
def test_areas_may_come_from_a_file_of_their_own(read, tmp_path, units, radius):
    areas = axes() | {"size": ("lon lat", AREA.T * radius**2, {"units": units})}
    grid = read(axes(), area_file=write(tmp_path / "areas.nc", areas))
    np.testing.assert_allclose(grid.cells().model_area, AREA.ravel(), rtol=1e-12)


def test_a_fraction_is_not_taken_for_areas(read, refused):
    share = ("lat lon", np.full(SEA.shape, 100.0), {"units": "%"})
    assert "nowhere near" in refused(axes() | {"sftof": share}, area="sftof")
    assert read(axes() | {"cell_area": share}).cells().model_area is None


def test_true_centres_beside_rotated_axes_get_the_exact_corners(read):
    exact = read(rotated())
    lon, lat = (values.reshape(exact.shape) for values in exact.cells().centres())
    both = rotated() | {"lon": ("rlat rlon", lon, EAST), "lat": ("rlat rlon", lat, NORTH)}
    np.testing.assert_array_equal(read(both).lon, exact.lon)
    moved = read(both | {"lon": ("rlat rlon", lon + 5, EAST)})
    np.testing.assert_allclose(moved.lon.mean(axis=1), lon.ravel() + 5, atol=0.05)


def test_cells_inferred_from_centres_keep_the_total_area_though_not_each_cells(tmp_path):
    """Rows that are alternately low and high have the centres of equal rows."""
    edges = np.arange(0.0, 28, 4) + (-1) ** np.arange(7)
    lon_nodes = 8 + 4 * np.arange(7.0) + 0.01 * np.arange(7)[:, None]
    lon, lat = quads(lon_nodes), quads(edges[:, None] + 0 * lon_nodes)
    variables = {
        "lon": ("y x", lon.mean(-1), EAST | {"bounds": "lon_bnds"}),
        "lat": ("y x", lat.mean(-1), NORTH | {"bounds": "lat_bnds"}),
        "lon_bnds": ("y x corner", lon),
        "lat_bnds": ("y x corner", lat),
    }
    path = write(tmp_path / "rows.nc", variables)
    given, inferred = Grid.from_file(path).area, Grid.from_file(path, bounds=False).area
    assert np.allclose(given[::2] / inferred[::2], 0.5, rtol=0.02)
    assert inferred.sum() == pytest.approx(given.sum(), rel=0.01)
