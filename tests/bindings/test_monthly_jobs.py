"""Months in C and Fortran, in a stand-in, and in a recording."""

import re
import sys

import netCDF4
import numpy as np
import pytest

from tests.harness import gridlink_command
from tests.support.compiling import build
from tests.support.launch.calendar_run import ends_with, job

COMPILED = """
run = { start = "2000-01-01", end = "2000-05-01" }

[components.model]
ranks = 1
command = "PROGRAM"
checkpoint_every = "1month"
outputs.out = { every = "1year", scalars = true, fields = ["x"] }
"""
FORCED = """
run = { start = "2000-01-01", calendar = "noleap", begin = "YEAR-01-01" }

[components.data]
ranks = 1
command = "gridlink stand-in data sst.nc --cycle 1y --stamped instant --until YEAR-12-01"
outputs.out = { every = "1month", fields.sst = "K" }

[components.model]
ranks = 1
command = "gridlink record tape -- python model.py"
checkpoint_every = "1month"
inputs.in = { from = "data.out", every = "2months", reduce = "mean", lag = "1month" }
"""
READER = """
import gridlink

with gridlink.join("model", grid=gridlink.Grid.rectilinear([0, 180, 360], [-90, 90])) as link:
    for t in link.times("1d"):
        if link.due("in", t):
            print("mean", link.get("in", t)["sst"].mean())
        if link.checkpoint_due(t + 86400):
            link.checkpoint(t + 86400)
"""


@pytest.mark.parametrize("source", ["monthly.c", "monthly.f90"])
def test_a_compiled_model_takes_its_checkpoints_at_month_ends(start_run, tmp_path, source):
    run = start_run(COMPILED.replace("PROGRAM", str(build(source, tmp_path))), up=False)
    for status, days in [(75, ["31", "60"]), (0, ["91", "121"])]:
        assert re.findall(r"day (\d+)", ends_with(status, job(run, "--for", "2months"))) == days


@pytest.mark.parametrize("year", ["2000", "400000"])
def test_a_stand_in_s_months_are_recorded_through_two_jobs(start_run, year):
    run = start_run(FORCED.replace("YEAR", year), up=False)
    (run.path / "model.py").write_text(READER)
    with netCDF4.Dataset(run.path / "sst.nc", "w") as file:
        days = np.cumsum([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30])
        for name, values, units in [
            ("time", days, "days since 2000-01-01"),
            ("lat", [-45, 45], "degrees_north"),
            ("lon", [45, 135, 225, 315], "degrees_east"),
        ]:
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", name)[:] = values
            file[name].units = units
        file.createVariable("sst", "f8", ("time", "lat", "lon"))[:] = np.indices((12, 2, 4))[0]
        file["time"].calendar, file["sst"].units = "noleap", "K"

    def means(said):
        return [float(each) for each in re.findall(r"mean (\S+)", said)]

    expected = [28 / 59, 2 + 30 / 61]
    said = "".join(ends_with(75, job(run, "--for", "3months")) for _ in range(2))
    assert means(said) == pytest.approx(expected)
    replay = "replay", "tape", "--from", f"{year}-04-01", "--", sys.executable, "model.py"
    assert means(run.start(gridlink_command(*replay)).result()) == means(said)[1:]
