"""Machines share no folder, and a guest ran under 0.6.0, whose lives noted no start or reads."""

from functools import partial

from gridlink.client import admin
from tests.apps.test_archive_follows_the_present_history import OCEAN
from tests.apps.test_archive_histories import put_daily
from tests.apps.test_archive_that_nobody_goes_on_with import days
from tests.harness import PATIENCE, wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_archives_of_machines_apart import (
    archiver,
    back_up,
    guest_job,
    ocean_of,
    restore,
)
from tests.launch.test_identity_apart import Job


def as_0_6_0_left_it(run):
    for note in [*run.path.glob("out/.gridlink/**/*.seen"), run.path / "disk3/lives/starts"]:
        note.unlink()
    for life in [*run.path.glob("disk3/lives/*/*_*")]:
        plain = life.name.rpartition("_")[2]
        for file in [life, *run.path.glob(f"out/.gridlink/**/*{life.name}*")]:
            file.rename(file.with_name(file.name.replace(life.name, plain))).write_bytes(b"")


@open_bug("archive43/06")
def test_a_guest_goes_on_though_its_machine_has_an_old_disk(start_run):
    guest_job(job := Job(run := start_run(OCEAN, up=False)), [0, 1]), job.stop()
    as_0_6_0_left_it(run), back_up(run, "old", [3])
    guest_job(job := Job(run), [2, 3]), job.stop()
    as_0_6_0_left_it(run), restore(run, "old")
    with ocean_of(job := Job(run)) as ocean:
        guest, status = archiver(run, 3, "--lag", "1d"), partial(admin.status, job.folder, PATIENCE)
        wait_until(lambda: not guest.alive or any(each.call for each in status().ranks))
        put_daily(ocean, [4])
    guest.wait()
    promised("from another run" not in guest.output, guest.output)
    assert days(run.path / "out", "ocean_surface") == [*range(5)]
