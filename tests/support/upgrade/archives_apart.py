"""Jobs of 0.6.0 with a guest, on machines that share no run folder."""

from functools import partial

from gridlink.client import admin
from tests.harness import PATIENCE, wait_until
from tests.support.archive.adoption import as_left_by
from tests.support.archive.apart import archiver, back_up, guest_job, ocean_of
from tests.support.archive.backups import OCEAN
from tests.support.archive.histories import put_daily
from tests.support.launch.jobs_apart import Job


def as_0_6_0_left_it(run):
    as_left_by("0.6.0", run.path / "disk3", run.path / "out")


def two_jobs_of_0_6_0(start_run, machines=(3,)):
    """Those machines are backed up in between."""
    guest_job(job := Job(run := start_run(OCEAN, up=False)), [0, 1]), job.stop()
    as_0_6_0_left_it(run), back_up(run, "old", machines)
    guest_job(job := Job(run), [2, 3]), job.stop()
    as_0_6_0_left_it(run)
    return run


def guest_of_a_job(run, day):
    """It has ended, and may have been refused."""
    with ocean_of(job := Job(run)) as ocean:
        guest, status = archiver(run, 3, "--lag", "1d"), partial(admin.status, job.folder, PATIENCE)
        wait_until(
            lambda: not guest.alive or any(r.pid == guest.pid and r.call for r in status().ranks)
        )
        put_daily(ocean, [day])
    guest.wait(), job.stop()
    return guest
