"""Seeds that come back without their disks, one after the other."""

import os
import shutil
import signal

import psutil
import pytest

from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.process import REFUSAL
from gridlink.launch.strays import send
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.etcd.seeded import _STAYS_A_LEARNER, Seeded, seeded  # noqa: F401
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.stories import Pending, pair, put, read, table


def nothing_saved_is_lost(seeded):  # noqa: F811
    seeded.await_votes(3)
    with seeded.join("ocean") as ocean, seeded.join("air") as air:
        assert ocean.restart_time == 20
        read(air, 0, 10)


def test_status_says_whether_a_seed_may_be_lost(seeded):  # noqa: F811
    assert (
        "3 of 3 seeds vote, so one may be lost" in cli("status", "--dir", seeded.folder(4)).stdout
    )
    assert "the seeds have a quorum" in cli("recover", "--dir", seeded.folder(0)).stderr
    seeded.kill(1)
    seeded.await_votes(2)
    assert "Only 2 of 3 seeds vote" in cli("status", "--dir", seeded.folder(4)).stdout


@pytest.mark.parametrize("restarted", [False, True], ids=["live", "after a restart of all"])
def test_the_one_seed_with_a_disk_recovers_the_run(seeded, restarted):  # noqa: F811
    seeded.kill(0, 1, emptied=True)
    if restarted:
        seeded.kill(2, 3, 4)
        seeded.start(2, 3, 4)
    assert "does not answer" in cli("recover", "--dir", seeded.folder(2)).stderr
    seeded.start(0, 1)
    assert "the one that has kept its disk" in cli("recover", "--dir", seeded.folder(0)).stderr
    recovery = cli("recover", "--dir", seeded.folder(2), "--go-back")
    assert recovery.returncode == 0, recovery.stderr
    seeded.await_votes(3)
    seeded.kill(2, emptied=True)
    seeded.start(2)
    nothing_saved_is_lost(seeded)


_STARTS_LATE = """
import os, time
from gridlink.cluster.store.embedded_etcd.proxy import TlsProxy

def start(self, listen, real=TlsProxy.start):
    while not os.path.exists(os.environ["GATE"]):
        time.sleep(0.05)
    real(self, listen)

TlsProxy.start = start
"""


def test_recover_waits_for_a_seed_whose_member_is_still_starting(seeded, tmp_path):  # noqa: F811
    (tmp_path / "sitecustomize.py").write_text(_STARTS_LATE)
    seeded.kill(0, 1, emptied=True)
    seeded.start(0, 1, env={"PYTHONPATH": str(tmp_path), "GATE": str(gate := tmp_path / "gate")})
    recovery = seeded.run.start(gridlink_command("recover", "--dir", seeded.folder(2), "--go-back"))
    wait_until((seeded.folder(2) / "data/m2/etcd" / REFUSAL).exists)
    gate.touch()
    recovery.result()
    nothing_saved_is_lost(seeded)


def test_a_second_seed_may_lose_its_disk_before_the_first_votes_again(seeded, tmp_path):  # noqa: F811
    (tmp_path / "sitecustomize.py").write_text(_STAYS_A_LEARNER)
    seeded.kill(0, emptied=True)
    seeded.start(0, env={"PYTHONPATH": str(tmp_path)})
    wait_until(lambda: "rejoining as a learner" in seeded.brokers[0].output)
    seeded.kill(0, 1, emptied=True)
    seeded.start(0, 1)
    nothing_saved_is_lost(seeded)


def test_a_checkpoint_outwaits_an_etcd_that_only_stalls(start_run):
    etcd_or_skip()
    text = table("timeouts", lost=6) + pair(ocean={"checkpoint_every": 10})
    seeded = Seeded(start_run(text, up=False))  # noqa: F811
    family = (psutil.Process(each.pid).children(True) for each in seeded.brokers.values())
    members = [each for children in family for each in children if each.name() == "etcd"]
    with seeded.join("ocean") as ocean, seeded.join("air"):
        put(ocean, 0)
        send(members, signal.SIGSTOP)
        try:
            checkpoint = Pending(ocean.checkpoint, 10).still_waits(12)
        finally:
            send(members, signal.SIGCONT)
        checkpoint.result()
        assert ocean.restart_time == 10


def test_recover_asks_before_it_goes_back_to_a_voter_that_was_cut_off(seeded):  # noqa: F811
    """Behind a partition, three machines would keep the files that they have when all crash."""
    seeded.kill(*range(5))
    for index in 2, 3, 4:
        shutil.make_archive(seeded.folder(index), "tar", seeded.folder(index))
    seeded.start(*range(5))
    with seeded.join("ocean") as ocean:
        put(ocean, 20), ocean.checkpoint(30)
    seeded.kill(*range(5), emptied=True)
    for index in 2, 3, 4:
        shutil.unpack_archive(
            kept := seeded.folder(index).with_suffix(".tar"), seeded.folder(index)
        )
        kept.unlink()
    seeded.start(*range(5))
    done = cli("recover", "--dir", seeded.folder(2))
    assert done.returncode and "ocean at t=20" in done.stderr and "--go-back" in done.stderr
    assert "--go-back" in cli("recover", "--dir", seeded.folder(2)).stderr
    done = cli("recover", "--dir", seeded.folder(2), "--go-back")
    assert done.returncode == 0, done.stderr
    nothing_saved_is_lost(seeded)


def test_a_seat_is_soon_taken_from_a_newcomer_whose_etcd_does_not_start(start_run, tmp_path):
    """With this `lost`, a slow learner is given longer than the test may take."""
    etcd_or_skip()
    text = 'timeouts = { lost = "1h", stalled = "2h" }\n' + pair()
    seeded = Seeded(start_run(text, up=False))  # noqa: F811
    seeded.join("ocean").close()
    (tmp_path / "etcd").write_text("#!/bin/sh\nexit 1")
    (tmp_path / "etcd").chmod(0o700)
    seeded.kill(3)
    seeded.start(3, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    folder, back = RunFolder(seeded.folder(4)), (seeded.brokers[3].pid, "up")
    wait_until(lambda: back in [(b.pid, b.state) for b in admin.status(folder, PATIENCE).brokers])
    seeded.run.start(gridlink_command("drain", "m0", "--dir", folder.path))
    wait_until(lambda: "is no longer a voter" in seeded.brokers[3].output)
    seeded.await_votes(3)
