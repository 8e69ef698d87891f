"""Jobs that end at a cut, and chains that get nowhere."""

from itertools import pairwise

import pytest

from gridlink.launch.crash_report import RunFailed
from gridlink.launch.supervision.chain import require_progress
from tests.harness import cli, wait_until
from tests.support.almanac import CALENDARS, DAY, STARTS, Almanac
from tests.support.launch.calendar_run import (
    archive,
    assert_same_bits,
    ends_with,
    job,
    restart_files,
    run_file,
)
from tests.support.launch.runs import coupled, free_seeds, start_machine


@pytest.mark.parametrize(
    ("calendar", "start", "recover"),
    list(zip(CALENDARS, STARTS * 2, ["alone", "together", "together"] * 2, strict=False)),
)
def test_a_chain_with_crashes_and_a_rewind_has_the_bits_of_one_job(
    start_run, calendar, start, recover
):
    run, unbroken = (start_run(run_file(5, recover, start, calendar), up=False) for _ in range(2))
    whole, months = job(unbroken), Almanac(start, calendar).months
    for crash in ("ocean-1-17", "atmosphere-0-70", f"ice-0-{months[2] // DAY}"):
        (run.path / f"crash-{crash}").touch()
    for length, reached in [("1month", 1), ("2months", 3)]:
        ends_with(75, job(run, "--for", length))
        assert max(int(name.split(".")[2]) for name in restart_files(run)) == months[reached]
    rewind = cli("rewind", "--dir", run.dir, "--to", "2months")
    assert f"t={months[2]}" in rewind.stdout, rewind.stderr
    ends_with(0, job(run, "--for", "3months"))
    ends_with(0, whole)
    assert_same_bits(run, unbroken)
    days = [months[n] / DAY for n in range(6)]
    assert [each[:2] for each in archive(run).values()] == [
        ([first, last], pytest.approx((first + last - 1) / 2)) for first, last in pairwise(days)
    ]


@pytest.mark.parametrize("recover", ["alone", "together"])
def test_every_machine_and_spare_ends_its_job_at_the_cut(start_run, recover):
    run, unbroken = (start_run(run_file(3, recover), up=False) for _ in range(2))
    whole, seeds = job(unbroken), free_seeds()
    (run.path / "crash-ocean-1-40").touch()
    for status, files in [(75, 10), (0, 15)]:
        shares = enumerate(["0/3", "1/3", "2/3", "spare"])
        (hold := run.path / f"hold-ocean-{0 if status else 60}").touch()
        machines = [start_machine(run, seeds, *each, "--for", "2months") for each in shares]
        wait_until(lambda spare=machines[3]: "Standing by" in spare.output or not spare.alive)
        hold.unlink()
        for machine in machines:
            ends_with(status, machine)
        assert len(restart_files(run)) == files
    ends_with(0, whole)
    assert_same_bits(run, unbroken)


def test_machines_that_disagree_on_the_length_are_refused(start_run):
    run, seeds = start_run(run_file(3), up=False), free_seeds()
    lengths = enumerate(["1month", "1month", "2months"])
    machines = [start_machine(run, seeds, n, f"{n}/3", "--for", each) for n, each in lengths]
    wait_until(lambda: any("Give all the same" in machine.output for machine in machines))
    assert not restart_files(run).keys() - {f"ice.0.{31 * DAY}.npy"}


def test_a_model_that_skips_its_last_checkpoint_stops_the_chain(start_run):
    run = start_run(coupled(checkpoints=True).replace(' 12"', ' 4"'), up=False)
    assert "has exited without its checkpoint at t=4" in ends_with(1, job(run, "--for", "4"))


def test_the_third_job_in_a_row_that_gains_nothing_stops_the_chain(start_run):
    run = start_run(run_file(3), up=False)
    for _ in range(2):
        ends_with(75, job(run, "--for", "1month"))
        for _ in range(2):
            require_progress(run.spec, run.folder, finished=False)
    with pytest.raises(RunFailed, match=f"no checkpoint since t={60 * DAY}"):
        require_progress(run.spec, run.folder, finished=False)


@pytest.mark.parametrize(
    ("text", "length", "remedy"),
    [
        (run_file(3), "30d", "cuts are 1month apart"),
        (run_file(3), "0", "give a multiple"),
        (run_file(3), "1.5months", "whole number of months"),
        (run_file(3).replace("command", "#", 1), "1month", "atmosphere has no command"),
        (coupled(), "4", "Give the models checkpoint_every"),
        (coupled(checkpoints=True), "1month", "Set start"),
    ],
    ids=range(6),
)
def test_a_length_that_ends_at_no_cut_is_refused_at_once(start_run, text, length, remedy):
    run = start_run(text, up=False)
    assert remedy in ends_with(1, job(run, "--for", length))
    assert not run.dir.exists()
