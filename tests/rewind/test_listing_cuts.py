"""`gridlink cuts` and `RunHandle.cuts`, of a live or a stopped run."""

import pytest

import gridlink
from tests.harness import cli
from tests.support.launch.rewinding import component, job, prepare

DAY = 86400
PUTS = 'outputs.out = { every = "1d", fields = ["x"] }\n'


def after_a_job(start_run, settings, others=""):
    text = f"run = {{ end = '12d'{settings} }}\n{component('ocean', PUTS)}{others}"
    run = prepare(start_run, text, ocean="\n    for day in days(link): pass")
    assert job(run, "--for", "8d").returncode == 75
    return run


def listed(run):
    done = cli("cuts", "--dir", run.dir)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


def files(run):
    return {file: file.stat().st_mtime_ns for file in run.dir.rglob("*") if file.is_file()}


def test_a_stopped_run_lists_them_with_no_file_changed(start_run):
    before = files(run := after_a_job(start_run, ""))
    assert listed(run) == ["0", str(4 * DAY), str(8 * DAY)]
    assert gridlink.RunHandle(run.dir).cuts() == [4 * DAY, 8 * DAY]
    assert files(run) == before
    assert listed(run.up()) == ["0", str(4 * DAY), str(8 * DAY)]


@pytest.mark.parametrize(("calendar", "date"), [("standard", "03-03"), ("360_day", "03-01")])
def test_rewind_takes_the_dates_that_it_gives(start_run, calendar, date):
    run = after_a_job(start_run, f", start = '2030-02-27', calendar = '{calendar}'")
    assert listed(run)[:2] == ["0 2030-02-27 00:00", f"{4 * DAY} 2030-{date} 00:00"]
    assert cli("rewind", "--dir", run.dir, "--to", f"2030-{date} 00:00").returncode == 0
    assert gridlink.RunHandle(run.dir).cuts() == [4 * DAY]


def test_a_folder_with_no_run_is_refused(tmp_path):
    done = cli("cuts", "--dir", tmp_path)
    assert done.returncode == 1 and str(tmp_path) in done.stderr
