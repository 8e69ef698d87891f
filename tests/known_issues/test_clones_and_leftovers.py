"""A clone, or a disk of an undone job, that looks just like a sound one."""

import shutil

from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd import hearsay
from gridlink.wire.folder import RunFolder
from tests.cluster.seeds import etcd_or_skip
from tests.harness import wait_until
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.launch.runs import free_seeds
from tests.launch.test_identity_apart import Job, start
from tests.launch.test_voters import voters
from tests.runs.stories import pair, put


@open_bug("voters-16-a-leftover-voter-undid-a-restore")
def test_a_restored_voter_that_is_alone_with_a_leftover_does_not_undo_the_restore(start_run):
    etcd_or_skip()
    run = start_run(pair(ocean={"checkpoint_every": 10}, max_behind=8), up=False)
    disks = [run.path / f"disk{index}" for index in range(3)]
    for machines, t in (3, 0), (4, 10):
        job = Job(run, machines)
        job.folder = RunFolder(disks[2])
        if t:
            voters(disks[2]), admin.drain(job.folder, "m0"), voters(disks[2], without=["m0"])
        with job.join("ocean", 2) as ocean:
            put(ocean, t), ocean.checkpoint(t + 10)
        job.stop()
        for disk in () if t else disks:
            shutil.make_archive(disk, "tar", disk)
    for disk in disks:
        shutil.rmtree(disk)
        shutil.unpack_archive(backup := disk.with_suffix(".tar"), disk)
        backup.unlink()
    seeds = free_seeds()
    brokers = {index: start(run, seeds, index) for index in (3, 2)}
    wait_until(lambda: job.folder.card("m2").pid == brokers[2].pid)
    outcome(admin.status, job.folder, 3 * hearsay.PATIENCE)  # It answers once the two agree.
    start(run, seeds, 0), start(run, seeds, 1)
    voters(disks[2])
    with job.join("ocean", 2) as ocean:
        restart = ocean.restart_time
    promised(restart == 10, f"it goes on from the undone job's checkpoint at {restart}")
