"""The archiver does not blend 350 and 10 degrees into 180."""

import signal

import numpy as np
import pytest
import xarray

from gridlink import Grid
from tests.harness import gridlink_command, results, wait_until
from tests.support.archive.archiver import start_archiver
from tests.support.edits.editing import edit

GRID = Grid.rectilinear([0, 270, 360], [-90, 90])
LIVE = "running", "waiting"
AIR = """
run.start = "2030-02-01"
[components.air]
ranks = 1
outputs.out.every = "12h"
outputs.out.fields = { t = "K", d = { units = "degree", standard_name = "wind_from_direction" } }
"""
ARCHIVER = """
[components.archiver]
ranks = 1
inputs.wind = { from = "air.out", every = "12h", reduce = "mean", lag = "12h" }
"""


def put(link, steps, pair=(350, 30)):
    for n in steps:
        values = np.roll([pair], n).astype(float)
        link.put("out", n * 43200, {"t": values, "d": values})


@pytest.mark.parametrize(
    ("options", "file"),
    [
        ([], "air_out_2030-02-2*.nc"),
        (["--lag", "12h"], "air_out_2030-02-2*.nc"),
        (["--grid", "1x1"], "air_out_2030-02-2*.nc"),
        (["--monthly"], "monthly/air_out_2030-02.nc"),
    ],
)
def test_a_guests_means_of_directions_are_right(start_run, options, file):
    run = start_run(AIR.replace("02-01", "01-29"))
    with run.join("air", grid=GRID) as link:
        guest = run.start(gridlink_command("archive", *options))
        wait_until(lambda: any(c.guest and c.joined for c in run.status().components))
        put(link, range(64))
        wait_until(lambda: any((run.dir / "archive").glob(file)))
        guest.signal(signal.SIGINT)
        guest.wait()
    means = xarray.load_dataset(min((run.dir / "archive").glob(file)))
    assert np.allclose(means.t, 190) and np.allclose(means.d, 10)


@pytest.mark.parametrize(
    ("pair", "mean", "is_old"),
    [((350, 10), 0, False), ((-30, -10), -20, False), ((350, 30), 10, True)],
)
def test_a_months_mean_direction_is_that_of_its_vectors(start_run, pair, mean, is_old):
    def job(steps):
        run.up()
        archiver = start_archiver(run, "--monthly")
        with run.join("air", grid=GRID) as link:
            put(link, steps, pair)
        results([archiver])
        run.down()

    run = start_run(AIR + ARCHIVER, up=False)
    job(range(9))
    for file in run.dir.rglob("*.totals") if is_old else ():
        totals = {key: each[:3] if "arr" in key else each for key, each in np.load(file).items()}
        with file.open("wb") as stream:
            np.savez(stream, **totals)
    job(range(9, 56))
    month = xarray.load_dataset(run.dir / "archive/monthly/wind_2030-02.nc")
    np.testing.assert_allclose(month.d, mean, atol=1e-9)
    np.testing.assert_allclose(month.t, np.mean(pair))


@pytest.mark.parametrize("unit", ["rad", "degree"])
def test_so_is_that_of_an_expression_in_either_unit(start_run, unit):
    factor = np.pi / 180 if unit == "rad" else 1
    fields = f', fields.d = {{ expr = "d * {factor}", units = "{unit}" }} }}'
    run = start_run(AIR + ARCHIVER.replace(" }", fields))
    archiver = start_archiver(run, "--monthly")
    with run.join("air", grid=GRID) as link:
        put(link, range(56))
    results([archiver])
    month = xarray.load_dataset(run.dir / "archive/monthly/wind_2030-02.nc")
    np.testing.assert_allclose(month.d, 10 * factor)


def test_a_month_keeps_the_producers_range_and_the_number_of_bare_cells(start_run):
    run = start_run(AIR + ARCHIVER.replace(" }", ", fill = -999 }"))
    archiver = start_archiver(run, "--monthly", "--grid", "2x1")
    with run.join("air", grid=Grid.rectilinear([0, 45, 90], [-90, 90])) as link:
        for n in range(56):
            put(link, [n], [[179, 179, -170, -170, 179, 179, 179][n % 7]] * 2)
    results([archiver])
    month = xarray.load_dataset(run.dir / "archive/monthly/wind_2030-02.nc")
    np.testing.assert_allclose(np.sort(month.d, axis=None), [-999, -177.86], atol=0.01)


def test_a_month_follows_an_edit_of_its_units(start_run):
    run = start_run(AIR + ARCHIVER, up=False)
    for steps in range(10), range(10, 56):
        run.up()
        archiver = start_archiver(run, "--monthly")
        with run.join("air", grid=GRID) as link:
            put(link, steps)
        results([archiver])
        run.down()
        edit(run, AIR + ARCHIVER.replace(" }", ', fields = { t = {}, d.units = "rad" } }'))
    month = xarray.load_dataset(run.dir / "archive/monthly/wind_2030-02.nc")
    np.testing.assert_allclose(month.d, np.radians(10))


def test_a_guests_series_may_gain_monthly_means(start_run):
    run = start_run(AIR, up=False)
    for job, options in enumerate([[], ["--monthly"]]):
        run.up()
        with run.join("air", grid=GRID) as link:
            guest = run.start(gridlink_command("archive", *options))
            wait_until(lambda: sum(r.state in LIVE for r in run.status().ranks) == 2)
            put(link, range(8 * job, 8 * job + 8))
        results([guest])
        run.down()
    assert np.allclose(xarray.load_dataset(run.dir / "archive/air_out_2030-02-07.nc").d, 10)
