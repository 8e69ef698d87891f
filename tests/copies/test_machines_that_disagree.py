"""Machines with folders of their own must be of one run, with the same settings and maps."""

import subprocess
from contextlib import closing
from functools import partial
from unittest.mock import Mock

import pytest

import gridlink
from gridlink.client import admin
from gridlink.cluster.agreement import Agreement
from gridlink.cluster.coordinator import Coordinator
from gridlink.cluster.store.embedded_etcd.process import EtcdProcess
from gridlink.cluster.store.etcd_tenancy import Tenancy
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.wire import messages as m
from gridlink.wire import stamp
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.report import Health
from tests.harness import PATIENCE, cli, wait_until
from tests.support.copies.folders import contents
from tests.support.edits.map_files import write_map
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.jobs_apart import Job, start
from tests.support.launch.machines import start_etcd
from tests.support.launch.runs import free_seeds
from tests.support.stories import GRID, pair, put, read, table


@pytest.fixture(autouse=True)
def _etcd():
    etcd_or_skip()


def test_a_broker_left_running_from_the_last_run_is_refused_by_the_next(start_run):
    first = start_run(pair(), up=False)
    second = start_run(table("timeouts", lost="4s") + pair(), up=False)  # It waits for `recover`.
    job = Job(first)
    with job.join("ocean", 3) as ocean:
        put(ocean, 0)
    disk, leftover = first.path / "disk3/data/m3", job.brokers[3]
    wait_until(lambda: stamp.read(disk).identity.run == ocean.run_id)
    for seed in job.brokers[:3]:
        seed.popen.terminate()
        seed.wait()
    for index in range(3):
        start(second, job.seeds, index)
    assert leftover.wait() == 1 and "belongs to another run" in leftover.output
    assert stamp.read(disk).identity.run == ocean.run_id


def test_a_machine_that_keeps_other_cuts_is_refused(start_run):
    job = Job(start_run(table("storage", keep_checkpoints=6) + pair(), up=False), machines=3)
    odd = start(start_run(table("storage", keep_checkpoints=1) + pair(), up=False), job.seeds, 3)
    assert odd.wait() == 1 and "storage.keep_checkpoints differs" in odd.output


@pytest.mark.parametrize("odd", [0, 2])
def test_a_seed_with_another_map_is_refused_whoever_is_elected(start_run, tmp_path, odd):
    runs, seeds = [], free_seeds()
    for index in range(3):
        (file := tmp_path / f"maps{index}" / "map.nc").parent.mkdir()
        write_map(file, shift=int(index == odd))
        runs.append(start_run(pair(weights=str(file)), up=False))
    brokers = [start(run, seeds, index) for index, run in enumerate(runs)]
    assert brokers[odd].wait() == 1 and "map file of air.ocean differs" in brokers[odd].output
    status = cli("status", "--dir", runs[1].path / "disk1")
    assert status.returncode == 0 and sum(broker.alive for broker in brokers) == 2


def test_an_elected_seed_gives_way_only_to_two_that_agree():
    def seed(name, digest):
        card = BrokerInfo(name=name, life=1, address="", machine=name, seed=True)
        return m.RegisterBroker(card, {}, Health(), "run", {"map": digest})

    def after(*digests):
        agreement = Agreement(seed("a", "own").card, "run", {"map": "own"}, sure=False)
        for name, digest in zip("abc", ("own", *digests), strict=False):
            agreement.hear(seed(name, digest))
        return agreement.confirmed, bool(agreement.why_outvoted())

    assert after() == after("x") == after("x", "y") == (False, False)
    assert after("own") == after("x", "own") == (True, False)
    assert after("x", "x") == (False, True)


def test_an_outvoted_seed_stays_until_the_others_have_a_quorum_without_it():
    cards = [BrokerInfo(name=n, life=ord(n), address="", machine=n, seed=True) for n in "abc"]
    agreement = Agreement(cards[0], "odd", {}, sure=False)
    elected, peers = Mock(_held=[], _card=cards[0], _agreement=agreement), []
    elected._leave_if_outvoted = partial(Coordinator._leave_if_outvoted, elected)
    for card, run in zip(cards, ("odd", "run", "run"), strict=True):
        peers.append(Mock(closed=False))
        health = Health(votes=card.name != "c")
        Coordinator.receive(elected, peers[-1], m.RegisterBroker(card, {}, health, run, {}))
    peers[0].send.assert_not_called()
    Coordinator.receive(elected, peers[2], m.Heartbeat(Health(votes=True), False))
    assert "run file differs" in peers[0].send.call_args.args[0].refusal


def test_one_seed_on_the_folder_of_a_copy_that_has_gone_on_harms_neither_run(start_run):
    job = Job(run := start_run(pair(), up=False))
    with job.join("ocean", 3) as ocean:
        put(ocean, 0)
    wait_until(lambda: sum(bool(b.votes) for b in admin.status(job.folder, PATIENCE).brokers) == 3)
    job.stop()
    run.id, branch = ocean.run_id, start_run(pair(), up=False)
    subprocess.run(["cp", "-a", *run.path.glob("disk?"), branch.path], check=True)
    job = Job(branch)
    with job.join("ocean", 3) as ocean:
        put(ocean, 10, 20)
    wait_until(lambda: stamp.read(branch.path / "disk0/data/m0").identity.run)
    marks = [next(each.path.glob("disk0/data/m0/etcd/disk/mark.json")) for each in (run, branch)]
    wait_until(lambda: marks[0].read_bytes() != marks[1].read_bytes())
    job.stop()

    before, seeds = contents(branch.path / "disk0/data/m0/etcd/disk"), free_seeds()
    odd, *right = (start(each, seeds, index) for index, each in enumerate((branch, run, run, run)))
    wait_until(lambda: not all(broker.alive for broker in (odd, *right)))
    assert odd.wait() == 1 and "belongs to another run" in odd.output
    assert contents(branch.path / "disk0/data/m0/etcd/disk") == before
    with gridlink.join("air", grid=GRID, run=run.path / "disk1") as air:
        assert air.run_id == run.id
        read(air, 0)


def test_one_seed_on_the_original_s_folder_in_a_copy_s_first_job_harms_neither_run(start_run):
    job = Job(run := start_run(pair(), up=False))
    with job.join("ocean", 3) as ocean:
        put(ocean, 0)
    wait_until(lambda: sum(bool(b.votes) for b in admin.status(job.folder, PATIENCE).brokers) == 3)
    job.stop()
    run.id, branch = ocean.run_id, start_run(pair(), up=False)
    subprocess.run(["cp", "-a", *run.path.glob("disk?"), branch.path], check=True)
    job = Job(run)
    with job.join("ocean", 3) as ocean:
        put(ocean, 10, 20)

    def revision(each, index):
        disk = each.path / f"disk{index}/data/m{index}/etcd"
        return mark.revision if (mark := EtcdProcess("", disk, index).answer().mark) else 0

    wait_until(lambda: revision(run, 0) > max(revision(branch, index) for index in range(3)))
    job.stop()

    before, seeds = contents(run.path / "disk0/data/m0"), free_seeds()
    folders = run, branch, branch, branch
    odd, *right = (start(each, seeds, index) for index, each in enumerate(folders))
    assert odd.wait() == 1 and "belongs to another run" in odd.output
    after = contents(run.path / "disk0/data/m0")
    assert all(after[file] == before[file] for file in before if "etcd/disk" in str(file))
    assert all(broker.alive for broker in right)
    with gridlink.join("ocean", grid=GRID, run=branch.path / "disk3") as ocean:
        assert ocean.next_time("out") == 10


def test_an_etcd_is_claimed_for_one_list_of_seeds_before_any_rank_joins(tmp_path):
    with closing(SqliteStore(tmp_path / "store")) as store:
        first, fellow = (Tenancy(store, lambda: "", ["a:1", "b:1"]) for _ in range(2))
        assert first.get("pulse") is None and fellow.get("pulse") is None
        with pytest.raises(StoreUnavailable, match="not of"):
            Tenancy(store, lambda: "", ["c:1", "d:1"]).get("pulse")


def test_a_second_run_in_one_etcd_is_kept_out_though_no_rank_has_joined_the_first(start_run):
    first, second = (start_run(pair(), up=False) for _ in range(2))
    etcd = start_etcd(first)

    def seeds_of(run):
        seeds = free_seeds()
        return [start(run, seeds, index, "--etcd", etcd) for index in range(3)]

    firsts = seeds_of(first)
    wait_until(lambda: any("is the coordinator" in broker.output for broker in firsts))
    for broker in seeds_of(second):
        wait_until(lambda broker=broker: "a token of its own" in broker.output)
        assert "is the coordinator" not in broker.output
