"""Machines share no folder, and a guest ran under 0.6.0, whose lives noted no start or reads."""

import re
from functools import partial
from pathlib import Path

from gridlink.client import admin
from tests.apps.adoption import as_left_by
from tests.apps.test_archive_follows_the_present_history import OCEAN
from tests.apps.test_archive_histories import put_daily
from tests.apps.test_archive_that_nobody_goes_on_with import days
from tests.harness import PATIENCE, wait_until
from tests.launch.test_archives_of_machines_apart import (
    archiver,
    back_up,
    guest_job,
    ocean_of,
    restore,
)
from tests.launch.test_identity_apart import Job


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


def test_an_old_disk_turns_away_no_guest_that_has_run_since_the_upgrade(start_run):
    guest_of_a_job(run := two_jobs_of_0_6_0(start_run), 4).result()
    restore(run, "old"), guest_of_a_job(run, 5).result()
    assert days(run.path / "out", "ocean_surface") == [*range(6)]


def test_a_restore_of_all_machines_still_does(start_run):
    guest_of_a_job(run := two_jobs_of_0_6_0(start_run, range(4)), 4).result()
    restore(run, "old")
    assert "gridlink adopt" in guest_of_a_job(run, 2).output


def test_a_guests_first_job_on_an_old_disk_says_how_to_go_on(start_run):
    restore(run := two_jobs_of_0_6_0(start_run), "old")
    with ocean_of(job := Job(run)):
        guest = archiver(run, 3, "--lag", "1d")
        assert guest.wait() == 1
    job.stop()
    Path(re.search(r"delete (\S+), and start again", guest.output)[1]).unlink()
    guest_of_a_job(run, 4).result()
    assert days(run.path / "out", "ocean_surface") == [*range(5)]
