"""An edit knows the archiver by what it says when it joins, and knows when it has finished."""

import netCDF4
import pytest

import gridlink
from tests.support.archive.by_hand import job, text


def written(run):
    for path in sorted(run.dir.glob("archive/sea_*.nc")):
        with netCDF4.Dataset(path) as file:
            yield {
                n: (file[n].units, round(file[n][:].mean())) for n in "xy" if n in file.variables
            }


def test_saved_steps_keep_their_units_and_their_fields(start_run):
    job(run := start_run(text(2), up=False), text(2))
    job(run, text(4), archived=False)
    with pytest.raises(gridlink.ConfigError, match=r"archiver\.sea has yet to write"):
        job(run, text(6, put='x = "K"'))
    job(run, text(6, more=', fields.x.units = "degC"'))
    assert [file["x"] for file in written(run)] == [("K", 280)] * 4 + [("degC", 7)] * 2


def test_a_field_may_go_after_a_job_that_ran_to_its_end(start_run):
    command = 'command = "gridlink archive"'
    job(run := start_run(text(2), up=False), text(2) + command)
    job(run, text(4, put='x = "K"') + command)
    assert ["".join(file) for file in written(run)] == ["xy", "xy", "x", "x"]
