"""Reads between puts, over several jobs. A put's value shows its time and its history."""

import json
import re
import shlex
from bisect import bisect_right

import numpy as np
import pytest
import xarray as xr

from tests.harness import REPOSITORY, cli
from tests.support.launch.between_model import value

MODEL = f"python {shlex.quote(str(REPOSITORY / 'tests/support/launch/between_model.py'))}"
HOUR, DAY = 3600, 86400
RUN = f"""
[run]
start = "2031-01-01"
end = "2d"

[storage]
keep_checkpoints = 9

[components.air]
ranks = 1
command = "{MODEL} early"
checkpoint_every = "1d"
outputs.state = {{ every = "6h", fields = ["x"] }}

[components.sea]
ranks = 2
command = "{MODEL}"
checkpoint_every = "24h"

[components.sea.inputs.air]
from = "air.state"
every = "2h"
fields.linear = {{ from = "x", between = "linear" }}
fields.hold = {{ from = "x", between = "hold" }}
fields.next = {{ from = "x", between = "next" }}
"""
PUTS = range(0, 4 * DAY, 6 * HOUR)
TOGETHER = "[storage]", '[storage]\nrecover = "together"'


class Experiment:
    def __init__(self, path):
        self.path, self._file = path, path / "run.toml"
        self._file.write_text(RUN)

    def edit(self, old, new):
        assert old in self._file.read_text()
        self._file.write_text(self._file.read_text().replace(old, new))

    def command(self, *words, status=0):
        result = cli(*words, cwd=self.path)
        assert result.returncode == status, result.stdout + result.stderr
        return result.stdout + result.stderr

    def job(self, *options, status=0):
        return self.command("run", "run.toml", "--dir", "run", *options, status=status)

    def rewind(self, cut):
        self.command("rewind", "--dir", "run", "--to", cut)


@pytest.fixture
def experiment(tmp_path):
    return Experiment(tmp_path)


def check(output, start, stop, put=value, puts=PUTS, step=2 * HOUR, lag=0):
    lines = [*map(json.loads, re.findall(r"got (\[.*)", output))]
    assert {t for t, _, _ in lines} == {*range(start, stop, step)}
    for t, window, got in lines:
        before, after = puts[bisect_right(puts, t - lag) - 1 :][:2]
        linear = np.interp(t - lag, [before, after], [put(before), put(after)])
        assert window == [before, after]
        assert got == pytest.approx({"linear": linear, "hold": put(before), "next": put(after)})


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("hours", [24, 8])
def test_a_rewind_keeps_the_put_that_was_read_before_its_cut(experiment, together, early, hours):
    if together:
        experiment.edit(*TOGETHER)
    experiment.edit(" early", " early" * early)
    experiment.edit('"1d"', f'"{hours}h"')
    experiment.edit('"24h"', f'"{hours}h"')
    cut = hours * HOUR
    check(experiment.job("--for", f"{hours}h", status=75), 0, cut)
    check(experiment.job(), cut, 2 * DAY)
    experiment.rewind(cut)
    check(experiment.job(), cut, 2 * DAY, lambda t: value(t, t >= cut + 6 * HOUR))


def test_a_rewind_to_the_beginning_keeps_no_put(experiment):
    experiment.job()
    experiment.rewind(0)
    check(experiment.job(), 0, 2 * DAY, lambda t: value(t, 1))


@pytest.mark.parametrize("hours", [24, 8])
def test_the_ranks_and_other_fields_may_be_edited_and_then_rewound(experiment, hours):
    experiment.edit(*TOGETHER)
    experiment.edit('"1d"', f'"{hours}h"')
    experiment.edit('"24h"', f'"{hours}h"')
    experiment.job("--for", f"{hours}h", status=75)
    experiment.edit("ranks = 1", "ranks = 3")
    experiment.edit("ranks = 2", "ranks = 1")
    experiment.edit('["x"]', '["x", "y"]')
    check(experiment.job(), cut := hours * HOUR, 2 * DAY)
    experiment.rewind(cut)
    check(experiment.job(), cut, 2 * DAY, lambda t: value(t, t >= cut + 6 * HOUR))


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("hours", [18, 20])
def test_a_lagged_reader_leaves_a_seldom_put_output_its_ordinary_cuts(experiment, together, hours):
    if together:
        experiment.edit(*TOGETHER)
    experiment.edit(" early", "")
    experiment.edit('"2h"', '"2h"\nlag = "6h"')
    experiment.edit('"1d"', '"2h"')
    experiment.edit('"24h"', '"2h"')
    cut, lag = hours * HOUR, 6 * HOUR
    check(experiment.job("--for", f"{hours}h", status=75), lag, cut, lag=lag)
    experiment.edit("ranks = 1", "ranks = 3")
    experiment.edit("ranks = 2", "ranks = 1")
    check(experiment.job("--for", "8h", status=75), cut, cut + 8 * HOUR, lag=lag)
    experiment.rewind(cut)
    check(experiment.job(), cut, 2 * DAY, lambda t: value(t, t >= cut), lag=lag)


def test_edits_of_the_input_or_its_outputs_times_are_refused(experiment):
    experiment.job("--for", "1d", status=75)
    for old, new, reason in [
        ('"2h"', '"60min"', "would mix steps"),
        ('between = "hold"', "between = 'next'", "would mix steps"),
        ('"6h"', '"12h"', "another meaning"),
        (RUN[RUN.index('every = "2h"') :], "# plain", "would mix steps"),
    ]:
        experiment.edit(old, new)
        assert reason in experiment.command("check", "run.toml", "--dir", "run", status=1)
        experiment.edit(new, old)
    check(experiment.job(), DAY, 2 * DAY)


def test_a_reader_without_checkpoints_goes_on_in_the_middle_of_a_month(experiment):
    months = [DAY * day for day in (0, 31, 59, 90)]
    experiment.edit('checkpoint_every = "24h"', "")
    experiment.edit('"1d"', '"5d"')
    experiment.edit('"6h"', '"1month"')
    experiment.edit('"2h"', '"1d"')
    experiment.edit('"2d"', '"40d"')
    check(experiment.job(), 0, 40 * DAY, puts=months, step=DAY)
    experiment.edit('"40d"', '"50d"')
    check(experiment.job(), 40 * DAY, 50 * DAY, puts=months, step=DAY)
    experiment.edit('"50d"', '"65d"')
    experiment.edit("ranks = 2", "ranks = 3")
    check(experiment.job(), 50 * DAY, 65 * DAY, puts=months, step=DAY)


def write_puts(path, times):
    values = np.multiply.outer([value(t) for t in times], np.ones((6, 6)))
    axes = {"lat": np.arange(-75.0, 90, 30), "lon": np.arange(30.0, 360, 60)}
    axes["time"] = "time", [*times], {"units": "seconds since 2031-01-01"}
    xr.Dataset({"x": (("time", "lat", "lon"), values)}, axes).to_netcdf(path)


def test_a_stand_in_puts_at_the_end_and_a_recording_replays(experiment):
    write_puts(experiment.path / "air.nc", PUTS[:9])
    experiment.edit(f"{MODEL} early", "gridlink stand-in air air.nc --stamped instant")
    experiment.edit(MODEL, f"gridlink record recording -- {MODEL}")
    check(experiment.job("--for", "1d", status=75), 0, DAY)
    check(experiment.job(), DAY, 2 * DAY)
    replay = "replay", "recording", "--", "env", "GRIDLINK_COMPONENT=sea", *shlex.split(MODEL)
    check(experiment.command(*replay, "alone"), 0, 2 * DAY)


@pytest.mark.parametrize("hours", [2, 8])
def test_a_stand_ins_checkpoints_are_cuts_when_the_run_recovers_together(experiment, hours):
    write_puts(experiment.path / "air.nc", PUTS[:9])
    experiment.edit(*TOGETHER)
    experiment.edit(f"{MODEL} early", "gridlink stand-in air air.nc --stamped instant")
    experiment.edit('"1d"', f'"{hours}h"')
    experiment.edit('"24h"', '"8h"')
    check(experiment.job("--for", "8h", status=75), 0, 8 * HOUR)
    check(experiment.job(), 8 * HOUR, 2 * DAY)


def test_an_initial_file_answers_the_gets_before_a_lag_has_passed(experiment):
    fields = dict.fromkeys(["linear", "hold", "next"], (("y", "x"), np.full((2, 6), 7.0)))
    xr.Dataset(fields).to_netcdf(experiment.path / "initial.nc")
    experiment.edit('"2h"', '"2h"\nlag = "6h"\ninitial = "initial.nc"')
    output = experiment.job("--for", "1d", status=75) + experiment.job()
    lines = [line for line in output.splitlines() if '"hold": 7.0' not in line]
    assert output.count('"hold": 7.0') == 2 * 3
    check("\n".join(lines), 6 * HOUR, 2 * DAY, lag=6 * HOUR)


def test_an_archived_mean_of_the_same_output_keeps_the_put_at_the_cut(experiment):
    archiver = """[components.archiver]
ranks = 1
command = "gridlink archive --out archive"
inputs.daily = { from = "air.state", every = "1d", reduce = "mean", lag = "6h" }
"""
    experiment.edit("[components.sea]", f"{archiver}[components.sea]")
    experiment.job()
    experiment.rewind(DAY)
    experiment.job()
    files = sorted(f for f in experiment.path.glob("archive/**/*.nc") if "rewound" not in f.parts)
    means = [float(xr.load_dataset(file)["x"].mean()) for file in files]
    wanted = np.reshape([value(t, t > DAY) for t in PUTS[:8]], (2, 4)).mean(1)
    assert means == pytest.approx(wanted)
