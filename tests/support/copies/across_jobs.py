"""A copy that takes several jobs to make."""

from msgspec.structs import replace

from gridlink.folder.stored_run import StoredRun
from tests.support.copies.backups import RECORDS, STEPS, copy, copy_live
from tests.support.stories import exchange


def job(run, cut, copied=None):
    """Each rank has several lives."""
    for _ in range(3):
        run.link("ocean").close()
    with run.link("ocean") as ocean, run.link("air") as air:
        exchange(ocean, air, *range(ocean.restart_time, cut, 10))
        ocean.checkpoint(cut), air.checkpoint(cut)
        if copied:
            copy_live(run, copied)
    run.down()


def copy_over_many_jobs(run):
    job(run, 40, RECORDS)
    job(run.up(), 80), job(run.up(), 120), job(run.up(), 160)
    copy(run, *STEPS, "stopped")


def read_disks_as_of_0_6_0(monkeypatch):
    """They do not say how often the run had been edited."""

    def uncounted(stored_run):
        return [
            (path, shard, replace(disk, witnessed=replace(disk.witnessed, edits=None)))
            for path, shard, disk in disk_states(stored_run)
        ]

    disk_states = StoredRun.disk_states
    monkeypatch.setattr(StoredRun, "disk_states", uncounted)
