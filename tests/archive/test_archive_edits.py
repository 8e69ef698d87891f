"""An edit loses no saved step of the archive, and no monthly mean mixes two quantities."""

import sys

import netCDF4
import numpy as np
import xarray

from tests.harness import Run, results
from tests.support import experiment
from tests.support.edits.editing import variables
from tests.support.experiment import run_file
from tests.support.rewind.jobs import job

BOTH = 'fields = ["x", "y"]'
CELSIUS = 'fields = { x = { units = "degC" }, y = {} }'
Y = ', y = { units = "K" }'


def text(days, fields):
    plain = run_file(days, ocean="1d", ranks=1)
    plain = plain.replace(BOTH, f'fields = {{ x = {{ units = "K" }}{Y} }}')
    return plain.replace('fields = ["x"], every = "1d"', f'{fields}, max_behind = 40, every = "1d"')


def without_the_archiver(path, days):
    """A first job, which leaves the archiver all its reads."""
    run = Run(path, text(days, BOTH)).up()
    program = [sys.executable, experiment.__file__]
    ranks = ("ocean", 0), ("air", 0), ("air", 1)
    results([run.start([*program, name, str(days)], rank) for name, rank in ranks])
    run.down()
    return run


def february(run, fields):
    """After a job with these fields: its file's units and means, and the mean of its days."""
    run.file.write_text(text(36, fields))
    job(run)
    daily = []
    for name in (run.dir / "archive").glob("sea_2030-02-*.nc"):
        with netCDF4.Dataset(name) as file:
            daily.append([file[field][:].filled(np.nan) for field in "xy"])
    assert len(daily) == 28
    with netCDF4.Dataset(run.dir / "archive/monthly/sea_2030-02.nc") as file:
        means = [file[field][:].filled(np.nan) for field in "xy"]
        return file["x"].units, means, np.mean(daily, axis=0)


def test_other_units_in_mid_month_convert_the_mean_of_that_field_alone(tmp_path):
    job(run := Run(tmp_path, text(10, BOTH)))
    units, (x, y), wanted = february(run, CELSIUS)
    days = map(xarray.load_dataset, run.dir.glob("archive/sea_2030-02-*.nc"))
    in_kelvin = sum(day.x.units == "K" for day in days)
    assert units == "degC" and 0 < in_kelvin < 28
    np.testing.assert_allclose(x, wanted[0] - 273.15 * in_kelvin / 28, atol=1e-6)
    np.testing.assert_allclose(y, wanted[1], atol=1e-6)


def test_a_field_that_changes_in_mid_month_has_no_mean(tmp_path):
    fields = 'fields = { x = { from = "y" }, y = {} }'
    job(run := Run(tmp_path, text(10, BOTH)))
    _, (x, y), wanted = february(run, fields)
    assert np.isnan(x).all()
    np.testing.assert_allclose(y, wanted[1], atol=1e-6)


def test_a_month_that_was_put_before_an_edit_and_read_after_it_keeps_its_units(tmp_path):
    units, means, wanted = february(without_the_archiver(tmp_path, 32), CELSIUS)
    assert units == "K"
    np.testing.assert_allclose(means, wanted, atol=1e-6)


def test_a_field_leaves_its_output_only_when_its_saved_steps_are_archived(tmp_path):
    run = without_the_archiver(tmp_path, 6)
    run.file.write_text(text(8, 'fields = ["x"]').replace(Y, ""))
    assert '"y", which archiver.sea has yet to write' in job(run, status=1).stderr
    run.file.write_text(text(8, 'fields = ["x"]'))
    job(run)
    run.file.write_text(text(10, 'fields = ["x"]').replace(Y, ""))
    job(run)
    assert ["y" in day for _, day in sorted(variables(run.dir).items())] == [True] * 6 + [False] * 3


def test_a_field_that_is_archived_up_to_date_may_go_at_once(tmp_path):
    job(run := Run(tmp_path, text(6, BOTH)))
    run.file.write_text(text(8, 'fields = ["x"]').replace(Y, ""))
    job(run)
    assert ["y" in day for _, day in sorted(variables(run.dir).items())] == [True] * 5 + [False] * 2
