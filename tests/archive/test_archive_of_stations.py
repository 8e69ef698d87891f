"""Stations are archived as CF time series, and other levels with their coordinate."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray

import gridlink
from tests.harness import cli, gridlink_command, results
from tests.support.edits.editing import edit
from tests.support.stories import GRID, pair
from tests.support.values.columns import STEP
from tests.support.values.soundings import (
    DAILY,
    DAY,
    FIELDS,
    LAT,
    LON,
    NAMES,
    POINTS,
    at_stations,
    put,
    text,
    write_stations,
)


def archive(run, *options):
    ranks = range(run.spec.components["reader"].ranks)
    command = gridlink_command("archive", "--component", "reader", *options)
    results([run.start(command, rank=rank) for rank in ranks])


def series(folder, format):
    if format == "zarr":
        return xarray.open_zarr(folder / "in.zarr").load()
    parts = [xarray.load_dataset(file) for file in sorted(folder.glob("*.nc"))]
    return xarray.concat(parts, "time", data_vars="minimal", coords="minimal", compat="equals")


def cf_report(file):
    checker = Path(sys.executable).with_name("compliance-checker")
    said = subprocess.run([checker, "--test=cf:1.8", file], capture_output=True, text=True)
    return said.stdout + said.stderr


def assert_means(found, windows):
    for name in "ab":
        right = np.array([at_stations(range(*window, STEP))[name] for window in windows])
        np.testing.assert_allclose(found[name], right[:, 0], rtol=1e-7)
        np.testing.assert_allclose(found[f"{name}_fraction"], right[:, 1], atol=1e-7)


@pytest.mark.parametrize(
    ("format", "names"), [("netcdf4", NAMES), ("netcdf3", None), ("zarr", NAMES)]
)
def test_two_jobs_write_time_series_and_a_months_mean(start_run, tmp_path, format, names):
    run = start_run(
        text(DAILY).replace("01-30", "02-01").replace("ranks = 1", "ranks = 4"), up=False
    )
    run = edit(run, run.file.read_text().replace("max_behind = 20", "max_behind = 30"))
    options = "--grid", write_stations(tmp_path / "stations.nc", names), "--format", format
    for begin, end in (0, 6 * STEP), (6 * STEP, 28 * DAY):
        put(run.up(), begin, end)
        archive(run, *options, "--monthly")
        run.down()
    found = series(run.dir / "archive", format)
    assert_means(found, [(t, t + DAY) for t in range(0, 28 * DAY, DAY)])
    assert_means(series(run.dir / "archive/monthly", format), [(0, 28 * DAY)])
    assert found.featureType == "timeSeries" and "cell_area" not in found
    assert (found.lon.values.tolist(), found.lat.values.tolist()) == (LON, LAT)
    assert found["station_name" if names else "station"].values.tolist() == (names or [0, 1, 2])
    (_, levels, station), layers = found.a.dims, found.b.dims[1]
    assert station == "station" and found[levels].values.tolist() == [850, 500]
    assert found[f"{layers}_bnds"].values.tolist() == [[1050, 700], [700, 0]]
    assert found.b.cell_methods == f"{layers}: mean time: mean"
    if format != "zarr":
        file = run.dir / "archive/in_2030-02-01.nc"
        assert gridlink.Grid.from_file(file).digest == POINTS.digest
        # The checker prefers another order of dimensions than CF's own for profiles, in H.5.1.
        assert re.findall(r"^§.*", cf_report(file), re.MULTILINE) == ["§2.4 Dimensions"]


@pytest.mark.parametrize("names", [NAMES, None])
def test_time_series_pass_a_cf_checker(start_run, tmp_path, names):
    run = start_run(pair().replace("components.air", "components.reader"))
    with run.join("ocean", grid=GRID) as ocean:
        ocean.put("out", 0, {"x": np.ones(GRID.shape)})
    archive(run, "--grid", write_stations(tmp_path / "stations.nc", names))
    (file,) = run.dir.glob("archive/*.nc")
    assert "All tests passed" in (report := cf_report(file)), report


def test_other_levels_under_a_new_name_get_an_axis_of_their_own(start_run, tmp_path):
    run = start_run(text(DAILY, f'grid = "{write_stations(tmp_path / "stations.nc")}"'))
    put(run, 0, 6 * STEP)
    archive(run, "--region", "100,300,0,90")
    run.down()
    higher = FIELDS.replace("fields.a", "fields.c").replace("850, 500", "500, 400")
    edit(run, run.file.read_text().replace(FIELDS, higher))
    put(run.up(), 6 * STEP, 3 * DAY)
    archive(run, "--region", "100,300,0,90")
    first, second, third = map(xarray.load_dataset, sorted(run.dir.glob("archive/*.nc")))
    assert first.station_name.values.tolist() == NAMES[1:]
    assert first.a.dims == second.a.dims != third.c.dims and first.b.dims == third.b.dims
    assert third[third.c.dims[1]].values.tolist() == [500, 400]
    right = [at_stations(range(t, t + DAY, STEP))["a"][0][1, 1:] for t in (DAY, 2 * DAY)]
    np.testing.assert_allclose([second.a[0, 1], third.c[0, 0]], right, rtol=1e-13)


@pytest.mark.parametrize(
    ("program", "words"), [("archive", "cannot have `budget`"), ("view", "the viewer draws maps")]
)
def test_check_knows_the_stations_in_a_command(start_run, program, words):
    run = start_run(text("budget = true", f'command = "gridlink {program} --grid s.nc"'), up=False)
    write_stations(run.path / "s.nc")
    done = cli("check", run.file)
    assert done.returncode == 1 and words in done.stderr
