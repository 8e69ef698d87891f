"""The voters of the run's own etcd are spread over the job, and a lost one is replaced."""

import shutil

import psutil
import pytest

from gridlink.wire.folder import RunFolder
from tests.harness import cli, wait_until
from tests.support.etcd.seeded import seeded  # noqa: F401
from tests.support.etcd.voters import Job, voters
from tests.support.stories import put, read


def test_a_blade_with_two_seeds_is_lost_and_the_job_goes_on(start_run):
    job = Job(start_run)
    assert job.voters() == {"m0", "m3", "m7"}
    job.add(8, "spare"), job.add(9, "spare")
    job.lose(0, 1)
    assert voters(job.folder(5), without=["m0"]) > {"m3", "m7"}
    job.finish()


def test_no_two_voters_are_in_one_domain(start_run):
    job = Job(start_run, lambda index: ("--domain", "aaaabcaa"[index]))
    assert job.voters() == {"m0", "m4", "m5"}
    job.finish()


def test_the_next_job_finds_the_voters_though_all_the_seeds_disks_are_gone(start_run):
    job = Job(start_run)
    job.stop()
    for seed in range(3):
        shutil.rmtree(job.folder(seed) / f"data/m{seed}/etcd")
        (job.folder(seed) / f"data/m{seed}/voters.json").unlink()
    job.start()
    job.finish()


@pytest.mark.parametrize("lost", [(0, 3), (0, 3, 7)])
def test_recover_gives_the_seats_of_lost_voters_back_to_the_seeds(start_run, lost):
    """Their steps are left, since m3 and m7 may have both copies of some."""
    job = Job(start_run)
    job.stop()
    for index in lost:
        shutil.rmtree((disk := job.folder(index) / f"data/m{index}") / "etcd")
        (disk / "voters.json").unlink(), (disk / "records").unlink()
    survivor = RunFolder(job.folder(index := 5 if 7 in lost else 7))
    before = survivor.card(f"m{index}")
    job.start()
    wait_until(lambda: survivor.card(f"m{index}") != before)
    recovery = cli("recover", "--dir", survivor.path, *["--go-back"] * (7 in lost))
    assert recovery.returncode == 0, recovery.stderr
    job.finish()


def test_a_voter_that_was_replaced_while_frozen_wakes_with_no_vote(seeded):  # noqa: F811
    broker = psutil.Process(seeded.brokers[0].pid)
    family = [broker, *broker.children(True)]
    for process in family:
        process.suspend()
    try:
        assert voters(seeded.folder(4), without=["m0"]) == {"m1", "m2", "m3"}
        with seeded.join("ocean") as ocean:
            put(ocean, 20)
            ocean.checkpoint(30)
    finally:
        for process in reversed(family):
            process.resume()
    wait_until(lambda: not (seeded.folder(0) / "data/m0/etcd/disk").exists())
    seeded.kill(1, emptied=True)
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        assert ocean.restart_time == 30
        read(air, 0, 10, 20)
