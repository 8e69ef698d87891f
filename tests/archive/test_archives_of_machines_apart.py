"""Machines share no run folder, but the archive and the recording are on a shared file system."""

from contextlib import contextmanager, suppress

import psutil
import pytest

import gridlink
from gridlink import RunHandle
from gridlink.cli.abandoned_files import taking_back
from gridlink.client import admin
from tests.harness import PATIENCE, cli, results, wait_until
from tests.support.archive.adoption import adopt
from tests.support.archive.apart import archiver, back_up, guest_job, ocean_of, restore
from tests.support.archive.backups import OCEAN
from tests.support.archive.guests import days
from tests.support.archive.histories import NO_LAND, means, put_daily
from tests.support.archive.ocean import DAY
from tests.support.archive.tape import MEANS
from tests.support.launch.jobs_apart import Job


def adopting_job(run, machine=3):
    adopt((job := Job(run)).run.path / f"disk{machine}", run.path / "out")
    return job


def archived_job(run, put, value=0, start=Job):
    job = start(run)
    rank = archiver(run, 3, "--component", "archiver")
    with ocean_of(job) as ocean:
        put_daily(ocean, put, value)
    rank.result(), job.stop()


def test_one_machines_old_disk_takes_back_no_day(start_run):
    archived_job(run := start_run(MEANS, up=False), range(2))
    back_up(run, "old", [3]), archived_job(run, range(2, 6))
    restore(run, "old"), archived_job(run, [6])
    assert means(run.path / "out") == [*range(7)]


def test_nor_any_frame_of_a_recording(start_run, monkeypatch):
    def recorded_job(put):
        job = Job(run)
        with ocean_of(job) as ocean, monkeypatch.context() as patch:
            patch.setenv("GRIDLINK_RECORD", str(run.path / "tape"))
            with gridlink.join("archiver", grid=NO_LAND, run=run.path / "disk3") as reader:
                for day in put:
                    put_daily(ocean, [day])
                    reader.get("sea", (day + 1) * DAY, timeout=PATIENCE)
        job.stop()

    run = start_run(MEANS, up=False)
    recorded_job([0]), back_up(run, "old", [3]), recorded_job([1, 2])
    restore(run, "old"), recorded_job([3])
    monkeypatch.setenv("GRIDLINK_REPLAY", str(run.path / "tape"))
    with gridlink.join("archiver", rank=0, grid=NO_LAND) as replay:
        found = [replay.get("sea", (day + 1) * DAY)["x"].max() for day in range(4)]
    assert found == pytest.approx(range(4))


def test_a_return_of_all_to_a_newer_backup_keeps_no_day_of_a_trial(start_run):
    archived_job(run := start_run(MEANS, up=False), range(2))
    back_up(run, "older"), archived_job(run, [2, 3]), back_up(run, "newer")
    restore(run, "older"), archived_job(run, [2, 3], 100, adopting_job)
    restore(run, "newer"), archived_job(run, [4], 0, adopting_job)
    assert means(run.path / "out") == [0, 1, 4]


def rewound_after_a_guest(start_run):
    """Gives the guest's machine's folder, which has the status from before the rewind."""
    guest_job(job := Job(run := start_run(OCEAN, up=False)), range(4))
    handle = RunHandle(run.path / "disk3")
    admin.keep(handle._folder, handle.status())
    assert cli("rewind", "--dir", job.folder.path, "--to", "2d").returncode == 0
    job.stop()
    return run, handle


def test_a_rewind_from_another_machine_reaches_a_guests_days_at_the_next_jobs_end(start_run):
    run, handle = rewound_after_a_guest(start_run)
    with taking_back(handle):
        Job(run).stop()
    assert days(run.path / "out", "ocean_surface") == [0, 1]


def test_a_jobs_end_takes_back_no_day_that_followed_the_rewind(start_run):
    run, handle = rewound_after_a_guest(start_run)
    with taking_back(handle):
        guest_job(job := Job(run), range(2, 6)), job.stop()
    assert days(run.path / "out", "ocean_surface") == [*range(6)]


def test_nor_does_a_machine_that_has_missed_the_rewind_and_fails_to_start(start_run):
    guest_job(job := Job(run := start_run(OCEAN, up=False)), range(4))
    job.stop(), back_up(run, "old", [3])
    job = Job(run)
    assert cli("rewind", "--dir", job.folder.path, "--to", "2d").returncode == 0
    guest_job(job, range(2, 6)), job.stop(), restore(run, "old")
    with taking_back(RunHandle(run.path / "disk3")):
        pass
    assert days(run.path / "out", "ocean_surface") == [*range(6)]


def test_every_machine_drops_its_own_copies_of_the_totals(start_run):
    job = Job(run := start_run(MEANS.replace("r]\nranks = 1", "r]\nranks = 2"), up=False))
    ranks = [archiver(run, 2 + n, "--component", "archiver", "--monthly", rank=n) for n in (0, 1)]
    with ocean_of(job, NO_LAND) as ocean:
        put_daily(ocean, range(30))
    results(ranks), job.stop()
    assert 0 < len([*run.path.glob("disk3/archive-folders/*/*/*.cut")]) < 15


def guests_days(run):
    return days(run.path / "out", "ocean_surface")


def unwatched_job(run, put):
    job = Job(run)
    with ocean_of(job) as ocean:
        put_daily(ocean, put)
    job.stop()


def copied_in_mid_job(start_run, machines, later):
    """The copy has days 0 and 1. The guest has then archived the `later` ones, each plus 100."""

    def await_checkpoint(day):
        wait_until(
            lambda: admin.browse(job.folder, PATIENCE).components["ocean"].checkpoint == day * DAY
        )

    def copy_and_go_on(ocean):
        wait_until(lambda: len([*(run.path / "out").glob("*.nc")]) == 2)
        ocean.checkpoint(2 * DAY), await_checkpoint(2)
        with frozen(job):
            back_up(run, "live", machines)
        put_daily(ocean, later, 100), await_checkpoint(later[-1] // 2 * 2)

    guest_job(job := Job(run := start_run(OCEAN, up=False)), [0, 1], then=copy_and_go_on)
    return run, job


@contextmanager
def frozen(job):
    """With their voters, so that a copy is as good as a snapshot."""
    brokers = [psutil.Process(each.pid) for each in job.brokers]
    processes = [each for broker in brokers for each in (broker, *broker.children(recursive=True))]
    for each in processes:
        each.suspend()
    try:
        wait_until(lambda: all(each.status() == psutil.STATUS_STOPPED for each in processes))
        yield
    finally:
        for each in processes:
            with suppress(psutil.NoSuchProcess):
                each.resume()


def refused_guest(run, machine):
    """Gives the job, in which the guest has changed no file."""
    before = guests_days(run)
    guest = archiver((job := Job(run)).run, machine, "--lag", "1d")
    assert guest.wait() == 1 and "gridlink adopt" in guest.output
    assert guests_days(run) == before
    return job


@pytest.mark.parametrize(
    ("later", "machine"),
    [(range(2, 6), 3), ([2, 3], 1)],
    ids=["past a checkpoint", "in its last interval, on another machine"],
)
def test_a_restore_of_all_from_mid_job_takes_back_what_a_guest_wrote_later(
    start_run, later, machine
):
    run, job = copied_in_mid_job(start_run, range(4), later)
    job.stop(), restore(run, "live"), unwatched_job(run, [2, 3])
    job = refused_guest(run, machine)
    adopt(run.path / f"disk{machine}", run.path / "out")
    guest_job(job, [4], machine=machine)
    assert guests_days(run) == [0, 1, 4]


def test_that_of_the_guests_machine_alone_takes_back_nothing(start_run):
    run, job = copied_in_mid_job(start_run, [3], [2, 3])
    job.stop(), restore(run, "live")
    guest_job(Job(run), [4])
    assert guests_days(run) == [0, 1, 102, 103, 4]


@pytest.mark.parametrize(
    ("machines", "left"), [(range(4), [0, 1, 4]), ([1], [0, 1, 102, 103, 4])], ids=["all", "one"]
)
def test_a_guest_on_another_machine_takes_back_a_trial_only_if_all_were_restored(
    start_run, machines, left
):
    guest_job(job := Job(run := start_run(OCEAN, up=False)), [0, 1]), job.stop()
    back_up(run, "cold", machines)
    guest_job(job := Job(run), [2, 3], 100), job.stop(), restore(run, "cold")
    if len(machines) > 1:
        unwatched_job(run, [2, 3])
    guest_job(adopting_job(run, 1) if len(machines) > 1 else Job(run), [4], machine=1)
    assert guests_days(run) == left


def test_a_detached_archivers_days_are_taken_back_where_no_status_was_kept(start_run):
    archived_job(run := start_run(MEANS, up=False), range(4))
    job = Job(run)
    admin.detach(job.folder, "archiver", PATIENCE)
    assert cli("rewind", "--dir", job.folder.path, "--to", "2d").returncode == 0
    with taking_back(RunHandle(run.path / "disk3")):
        job.stop()
    assert days(run.path / "out", "sea") == [0, 1]


def test_a_plain_broker_takes_back_a_guests_days_as_it_ends(start_run):
    guest_job(job := Job(run := start_run(OCEAN, up=False)), range(4))
    assert cli("rewind", "--dir", job.folder.path, "--to", "2d").returncode == 0
    job.stop()
    assert days(run.path / "out", "ocean_surface") == [0, 1]
