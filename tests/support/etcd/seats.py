"""Jobs in which a voter's seat moves to another machine."""

import shutil

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.etcd.voters import voters
from tests.support.launch.jobs_apart import Job as Brokers
from tests.support.launch.jobs_apart import start
from tests.support.stories import pair, put


def restored(start_run, drained):
    """The seeds' folders go back to before a job in which those gave their seats away."""
    run = start_run(pair(ocean={"checkpoint_every": 10}, max_behind=8), up=False)
    disks = [run.path / f"disk{index}" for index in range(3)]
    for machines, t in (3, 0), (3 + len(drained), 10):
        job = Brokers(run, machines)
        job.folder = RunFolder(disks[2])
        for name in drained if t else ():
            voters(disks[2]), admin.drain(job.folder, name), voters(disks[2], without=[name])
        with job.join("ocean", 2) as ocean:
            put(ocean, t), ocean.checkpoint(t + 10)
        job.stop()
        for disk in () if t else disks:
            shutil.make_archive(disk, "tar", disk)
    restore(disks)
    return job


def restore(disks):
    for disk in disks:
        shutil.rmtree(disk)
        shutil.unpack_archive(disk.with_suffix(".tar"), disk)


def restart_of(job):
    with job.join("ocean", 2) as ocean:
        return ocean.restart_time, ocean.next_time("out")


def outvoted(job, seeds):
    """Two voters of the undone job, and the restored one that they have taken for an old disk."""
    brokers = [start(job.run, seeds, index) for index in (2, 3, 4)]
    wait_until(lambda: job.folder.card("m2").pid == brokers[0].pid)
    assert voters(job.folder.path) == {"m2", "m3", "m4"}
    return brokers
