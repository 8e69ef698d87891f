"""What an archive says of its cells: where they are, how large, how valid, and which way up."""

import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray

from gridlink import Grid
from tests.harness import results
from tests.support.archive.archiver import start_archiver, tool
from tests.support.grids.shapes import REAL_GRIDS

CURRENT = """
fields.u = { units = "m s-1", standard_name = "sea_water_x_velocity" }
fields.v = { units = "m s-1", standard_name = "sea_water_y_velocity" }
"""
PAIRED = CURRENT + 'vectors = [["u", "v"]]'
SCALAR = 'fields.sst = { units = "K", standard_name = "sea_surface_temperature" }'


def run_file(output, keys=""):
    return f"""
[run]
start = "2030-01-01"
[components.ocean]
ranks = 1
[components.ocean.outputs.surface]
every = "12h"
{output}
[components.archiver]
ranks = 2
[components.archiver.inputs.sea]
from = "ocean.surface"
every = "1d"
{keys or 'reduce = "mean"'}
"""


def started(start_run, output, grid, *puts, options=(), keys="", cells=None):
    run = start_run(run_file(output, keys))
    ranks = [start_archiver(run, *options, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=grid, cells=cells) as link:
        for step, fields in enumerate((puts[0], puts[0], puts[-1])):
            link.put("surface", step * 43200, fields)
    return run.dir / "archive" / "sea_2030-01-01.nc", ranks


def archived(*arguments, **options):
    file, ranks = started(*arguments, **options)
    results(ranks)
    return file, xarray.load_dataset(file).isel(time=0)


def boxes(wests, south=0.0, width=10.0):
    west = np.array(wests, float)[..., None]
    lon = west + np.array([0, width, width, 0])
    return lon, np.broadcast_to(south + np.array([0, 0, 10.0, 10]), lon.shape).copy()


def assert_is_cf(file):
    checker = Path(sys.executable).with_name("compliance-checker")
    done = subprocess.run([checker, "--test=cf:1.8", file], capture_output=True, text=True)
    assert "All tests passed" in done.stdout, done.stdout + done.stderr


def fldmean(file, name):
    return float(tool("cdo", "-s", "outputf,%.12g", "-fldmean", f"-selname,{name}", file).stdout)


def test_a_gaussian_grid_keeps_its_own_latitudes(start_run):
    lon, lat = [0.0, 180.0], [-87.16, 10.0]
    grid = Grid.rectilinear([-80, 100, 280], [-90, -85.44, 90], centres=(lon, lat))
    sst = np.array([[1.0, 2], [3, 4]])
    _, found = archived(
        start_run, SCALAR, grid, {"sst": sst}, keys='reduce = "mean"\nmethod = "bilinear"'
    )
    assert (found.lon.values.tolist(), found.lat.values.tolist()) == (lon, lat)
    np.testing.assert_allclose(found.sst, sst, rtol=1e-12)


def test_polygons_keep_their_centres_and_land_that_no_rank_has_is_nowhere(start_run):
    lon, lat = boxes([[20, 30, 40]])
    centres = np.array([[22.0, 33, 44]]), np.array([[1.0, 2, 3]])
    grid = Grid.polygons(lon, lat, [[True, False, True]], centres=centres)
    file, found = archived(start_run, SCALAR, grid, {"sst": np.array([1.0, 3])}, cells=[0, 2])
    np.testing.assert_array_equal(found.lon, [[22, np.nan, 44]])
    np.testing.assert_array_equal(found.lat, [[1, np.nan, 3]])
    with netCDF4.Dataset(file) as stored:
        assert stored["lon_bnds"][0, 1].mask.all()
    assert fldmean(file, "sst") == pytest.approx(2)
    area = tool("cdo", "-s", "output", "-fldsum", "-gridarea", file).stdout
    assert float(area) == pytest.approx(float(found.cell_area.sum()), rel=1e-5)
    assert_is_cf(file)
    again = Grid.from_file(file)
    assert again.mask.tolist() == [[True, False, True]]


def test_the_copies_in_a_fold_are_missing_rather_than_of_the_wrong_sign(start_run):
    grid = Grid.polygons(*boxes([[0, 10, 10, 0]]))
    _, found = archived(start_run, "fields.u = {}", grid, {"u": np.array([[1.0, 2, -2, -1]])})
    np.testing.assert_array_equal(found.u, [[1, 2, np.nan, np.nan]])
    assert found.u_fraction.values.tolist() == [[1, 1, 0, 0]]


def test_a_ring_with_a_halo_column_counts_it_once(start_run):
    grid = Grid.rectilinear(np.arange(6) * 90, [-90, 90])
    file, found = archived(start_run, SCALAR, grid, {"sst": np.array([[8.0, 0, 0, 0, 8]])})
    assert fldmean(file, "sst") == pytest.approx(2)
    assert found.cell_area.sum() == pytest.approx(4 * np.pi * 6371e3**2)


def test_the_seas_mean_can_be_had_from_cells_that_are_part_land(start_run):
    grid = Grid.rectilinear(np.arange(5) * 90, [-90, 90], [[1, 1, 1, 0]])
    put = {"sst": np.array([[0.0, 0, 100, 0]])}
    file, found = archived(start_run, SCALAR, grid, put, options=("--grid", "2x1"))
    weights = found.sst_fraction * found.cell_area
    assert found.sst.weighted(weights).mean() == pytest.approx(100 / 3)
    as_in_the_manual = "-fldint", "-expr,sum=sst*sst_fraction;sea=sst_fraction", file
    total, sea = tool("cdo", "-s", "outputf,%.12g", *as_in_the_manual).stdout.split()
    assert float(total) / float(sea) == pytest.approx(100 / 3)


def test_fields_may_have_the_names_of_fractions_and_areas(start_run):
    names = "ice", "ice_fraction", "cell_area"
    output = "\n".join(f"fields.{name} = {{}}" for name in names)
    put = {name: np.full((1, 2), 5.0 + k) for k, name in enumerate(names)}
    file, _ = archived(start_run, output, Grid.rectilinear([0, 1, 2], [0, 1]), put)
    with netCDF4.Dataset(file) as found:
        assert [found[name][0, 0, 0] for name in names] == [5, 6, 7]
        assert found[found["ice"].ancillary_variables][:].tolist() == [[[1, 1]]]
        assert found[found["ice"].cell_measures.split()[1]].units == "m2"


TURNED = Grid.rectilinear([0, 1, 2], [-1, 1], angle=[[90, 90]])
ALONG_X = {"u": np.ones((1, 2)), "v": np.zeros((1, 2))}


@pytest.mark.parametrize(
    ("output", "keys"),
    [(PAIRED, ""), (CURRENT, 'reduce = "mean"\nvectors = [["u", "v"]]'), (CURRENT, "")],
)
def test_a_current_on_its_own_grid_is_as_the_model_has_it(start_run, output, keys):
    file, found = archived(start_run, output, TURNED, ALONG_X, keys=keys)
    assert (found.u.values.tolist(), found.v.values.tolist()) == ([[1, 1]], [[0, 0]])
    assert found.u.standard_name == "sea_water_x_velocity"
    assert found.angle.values.tolist() == [[90, 90]]
    if output == PAIRED:
        assert_is_cf(file)


def test_a_current_on_another_grid_is_east_and_north_under_such_names(start_run):
    options = "--grid", "4x1", "--region", "0,2,-1,1"
    file, found = archived(start_run, PAIRED, TURNED, ALONG_X, options=options)
    np.testing.assert_allclose([found.u, found.v], [[[0] * 4], [[1] * 4]], atol=1e-4)
    assert found.u.standard_name == "eastward_sea_water_velocity"
    assert found.v.standard_name == "northward_sea_water_velocity"
    assert_is_cf(file)


def test_a_current_on_its_own_cells_given_without_the_angle_is_still_the_models(start_run):
    options = "--grid", "2x1", "--region", "0,2,-1,1"
    _, found = archived(start_run, PAIRED, TURNED, ALONG_X, options=options)
    np.testing.assert_allclose([found.u, found.v], [[[1, 1]], [[0, 0]]], atol=1e-14)
    assert found.u.standard_name == "sea_water_x_velocity"


def sloping():
    lon, lat = boxes([[0, 10]])
    return Grid.polygons(lon, lat + lon / 2)


@pytest.mark.parametrize(
    ("output", "grid", "cause"),
    [
        (CURRENT, TURNED, "would mix directions"),
        (PAIRED, sloping(), "rows that do not run east"),
        (PAIRED.replace("sea_water_x", "eastward_sea_water"), TURNED, "Correct the standard_name"),
    ],
)
def test_components_whose_direction_is_in_doubt_are_not_regridded(start_run, output, grid, cause):
    file, ranks = started(start_run, output, grid, ALONG_X, options=("--grid", "36x18"))
    assert [rank.wait() for rank in ranks] == [1, 1]
    assert cause in ranks[0].output
    assert not file.exists()


def test_a_rivers_flow_is_a_sum_over_area(start_run):
    output = 'fields.flow = { units = "m3 s-1", extensive = true }'
    options = "--grid", "4x4", "--region", "0,2,0,1"
    put = {"flow": np.array([[1000.0, 0]])}
    file, found = archived(
        start_run, output, Grid.rectilinear([0, 1, 2], [0, 1]), put, options=options
    )
    assert found.flow.cell_methods == "time: mean area: sum"
    assert float(found.flow.sum()) == pytest.approx(1000)
    assert_is_cf(file)


def test_a_sum_over_time_is_of_the_valid_puts(start_run):
    wet, dry = np.ones((1, 2)), np.ma.masked_array(np.ones((1, 2)), [[True, False]])
    grid, puts = Grid.rectilinear([0, 1, 2], [0, 1]), ({"rain": wet}, {"rain": dry})
    _, found = archived(start_run, "fields.rain = {}", grid, *puts, keys='reduce = "sum"')
    assert found.rain.cell_methods.startswith("time: sum")
    assert found.rain.values.tolist() == [[1, 2]]


def test_a_reduced_gaussian_grid_keeps_its_circles_of_latitude(start_run):
    south, north = boxes([0, 40], south=40, width=40), boxes([0, 20, 40, 60], south=50, width=20)
    grid = Grid.polygons(*np.concatenate([south, north], axis=1), parallels=True)
    _, found = archived(start_run, SCALAR, grid, {"sst": np.arange(6.0)})
    assert found.sst.values.tolist() == list(range(6))
    np.testing.assert_allclose(found.cell_area, grid.area * 6371e3**2)


def test_the_archive_of_orca2_is_the_models_and_serves_cdo_and_as_a_grid_file(start_run):
    source = REAL_GRIDS / "cf_orca2_tripolar_votemper.nc"
    if not source.exists():
        pytest.skip(f"{source.name} is not here")
    grid = Grid.from_file(source, angle=True)
    u = np.random.default_rng(0).random(grid.shape)
    file, found = archived(start_run, PAIRED, grid, {"u": u, "v": -u})
    counted = grid.mask & ~grid.cells().repeats().reshape(grid.shape)
    assert grid.mask.sum() - counted.sum() == 35
    np.testing.assert_array_equal(found.u, np.where(counted, u, np.nan))
    assert fldmean(file, "u") == pytest.approx(np.average(u, weights=grid.area * counted), rel=1e-9)
    area = tool("cdo", "-s", "outputf,%.12g", "-fldsum", "-gridarea", file).stdout
    assert float(area) == pytest.approx(float(found.cell_area.sum()), rel=1e-9)
    np.testing.assert_array_equal(Grid.from_file(file).mask, counted)
