"""The coordinator's choice of voters, and whom its stop waits for, without processes."""

import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from gridlink.cluster.election import Candidate
from gridlink.cluster.store import etcd_store
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.util import mounts
from gridlink.wire import messages as m
from gridlink.wire import seal
from gridlink.wire.records import DiskState, Placement
from gridlink.wire.report import Health
from gridlink.wire.seating import Seating
from tests.support.etcd.coordinator import Cluster
from tests.support.etcd.members import seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import eventually


def test_a_rack_that_has_been_away_gets_a_seat_back():
    cluster = Cluster("abcabc")
    for index in 2, 5:
        cluster.brokers.closed(cluster.all[index].peer)
    assert len(away := cluster.settle(31)) == 3 and "c" not in away
    cluster.enlist(2, life=2)
    assert cluster.settle() == ["a", "b", "c"]


@pytest.mark.parametrize(("domains", "voting"), [("aaabc", "abc"), ("aaabb", "aaa")])
def test_seats_are_spread_one_at_a_time_and_only_if_that_parts_them_all(domains, voting):
    assert Cluster(domains).settle(5) == [*voting]


@pytest.mark.parametrize("rejoins", [True, False])
def test_a_finished_job_waits_for_a_late_voter_and_does_not_fail_for_it(rejoins):
    cluster = Cluster("abc", stopping=True, finished=True)
    cluster.all[0].health = Health(votes=False)
    assert not cluster.stop_is_over(1)
    cluster.all[0].health = Health(votes=rejoins)
    assert cluster.stop_is_over(1 if rejoins else 60) and not cluster.stopping.failure


@pytest.mark.parametrize("wakes", [True, False])
@pytest.mark.parametrize("shares", [True, False])
def test_a_holder_that_is_paused_as_the_job_ends_may_still_show_its_copy(wakes, shares):
    cluster = Cluster("abc", stopping=True, finished=shares)
    sound, paused = holders = cluster.all[:2]
    complete = sound.holder, paused.holder
    cluster.view.placements["m0"] = Placement(shard="m0", generation=1, complete=complete)
    for holder in holders:
        holder.disks = {"m0": DiskState((1, 1), {})}
    if not shares:
        cluster.stopping.flushed(paused, m.Flushed("m0", (1, 0)))
    paused.silent, paused.stored = True, False
    cluster.stop_is_over(0), cluster.stop_is_over(8)
    paused.silent, paused.stored = not wakes, wakes
    assert cluster.stop_is_over(1 if wakes else 60) and bool(cluster.stopping.failure) != wakes


def test_a_machines_next_command_is_kept_out_of_the_job_that_is_stopping():
    cluster = Cluster("abc", stopping=True, finished=True)
    assert cluster.stop_is_over(1)
    assert cluster.stopping.is_of_next_job(cluster.card(0, 2, "second"))
    assert not cluster.stopping.is_of_next_job(cluster.card(0, 2))


def test_a_seed_that_has_found_the_store_slow_gives_the_coordinator_longer():
    clock, pulse = SimpleNamespace(now=0.0), msgpack.encode((1, msgpack.encode((1, "m1", 1)), 0))

    def slow_swap(*_):
        clock.now += 1.5
        return False

    store = Mock(get=lambda _: pulse, swap=Mock(side_effect=slow_swap))
    env = Mock(now=lambda: clock.now, work=lambda _pool, job, done, _failed: done(job()))
    candidate = Candidate(env, Mock(lost=60), Cluster("a").card(0), store, {}, Seating, 0)
    for beat in range(1, 6):  # The coordinator's pulse takes 3 s.
        for _ in range(3):
            clock.now += 1
            candidate._poll()
        pulse = pulse[:-1] + bytes([beat])
    assert store.swap.call_count == 1


@pytest.mark.parametrize(("kind", "is_same"), [("nfs4", True), ("nfs4", False), ("ext4", False)])
def test_a_cloned_volume_is_not_a_second_mount(monkeypatch, tmp_path, kind, is_same):
    class Mounted(type(tmp_path)):
        def stat(self, **how):
            """A snapshot keeps inodes and times."""
            is_root = self.parent == tmp_path
            return (
                Mock(st_ino=7, st_dev=self.name, st_ctime_ns=9) if is_root else super().stat(**how)
            )

    one, other = folders = [Mounted(tmp_path, name) for name in ("one", "other")]
    one.mkdir()
    other.symlink_to(one) if is_same else other.mkdir()
    table = dict.fromkeys(folders, mounts.Mount(os.sep, kind, []))
    monkeypatch.setattr(mounts, "mounts_of", lambda _: table)
    assert seal.is_same_folder(*folders) == is_same
    assert not any(other.iterdir())


def test_three_sound_disks_all_resume_and_none_is_erased(seeds):  # noqa: F811
    """A third that is frozen for the whole roll call cannot tell, and rejoins as a learner."""
    seeds.write("key", b"kept")
    members = seeds.members()
    seeds.kill(0, 1, 2)
    first, second, third = sorted(range(3), key=lambda index: -seeds.marked_revision(index))
    seeds.start(third)
    eventually(lambda: "waiting for" in seeds.log(third))
    seeds.start(first, second)
    seeds.serving(0, 1, 2)
    assert seeds.members() == members and seeds.read(third) == {"key": b"kept"}


def test_the_last_seed_is_not_drained():
    cluster = Cluster("aaabcc")
    cluster.settle(5)
    for seed in cluster.all[1:3]:
        cluster.brokers.closed(seed.peer)
    assert "last of the seeds" in cluster.brokers.needs("m0")


def test_a_swap_that_slow_disks_have_outlasted_is_given_longer(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)

    def call(_method, request, timeout=3):
        took = 4 if "compare" in request else 0
        clock.now += min(took, timeout)
        if timeout < took:
            raise StoreUnavailable
        return {"succeeded": True, "responses": [{"response_range": {}}] * 2}

    monkeypatch.setattr(etcd_store, "time", clock)
    monkeypatch.setattr(etcd_store, "Gateway", lambda *_: Mock(call=call))
    store = etcd_store.EtcdStore([], "run")
    with pytest.raises(StoreUnavailable):
        store.swap("guard", None, {"key": b"value"})
    assert store.swap("guard", None, {"key": b"value"})
