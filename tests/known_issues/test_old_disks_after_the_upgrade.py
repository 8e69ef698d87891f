"""Machines share no folder, and a guest ran under 0.6.0, whose lives noted no start or reads."""

from tests.support.archive.apart import restore
from tests.support.archive.guests import days
from tests.support.upgrade.archives_apart import guest_of_a_job, two_jobs_of_0_6_0
from tests.support.verdict import open_bug, promised


@open_bug("archive43/06")
def test_a_guest_goes_on_though_its_machine_has_an_old_disk(start_run):
    restore(run := two_jobs_of_0_6_0(start_run), "old")
    guest = guest_of_a_job(run, 4)
    promised("has since gone back" not in guest.output, guest.output)
    assert days(run.path / "out", "ocean_surface") == [*range(5)]
