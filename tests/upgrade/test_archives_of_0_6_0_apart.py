"""Machines share no folder, and a guest ran under 0.6.0, whose lives noted no start or reads."""

import re
from pathlib import Path

from tests.support.archive.apart import archiver, ocean_of, restore
from tests.support.archive.guests import days
from tests.support.launch.jobs_apart import Job
from tests.support.upgrade.archives_apart import guest_of_a_job, two_jobs_of_0_6_0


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
