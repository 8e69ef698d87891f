"""Who is given a seat, and what `recover` and a start make of a folder that lacks a part."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gridlink import ConfigError
from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.recovery.roll_call import RollCall
from gridlink.cluster.recovery.voters import Voters
from gridlink.launch.broker_setup import refuse_new_host_name
from gridlink.wire import messages as m
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder
from gridlink.wire.identity import Identity
from gridlink.wire.records import ComponentRecord, RunRecord
from gridlink.wire.report import Failure, Health
from tests.support.etcd.coordinator import Cluster
from tests.support.stories import pair


def test_a_seed_takes_anothers_seat_if_nobody_else_is_free():
    cluster = Cluster("abcd")
    cluster.brokers.closed(cluster.all[0].peer)
    assert cluster.settle(31) == [*"bcd"]
    cluster.enlist(0, life=2)
    cluster.brokers.closed(cluster.all[1].peer)
    assert cluster.settle(31) == [*"acd"]


def test_no_sound_voter_makes_way_for_a_machine_without_room_for_etcd():
    cluster = Cluster("aabc")
    cluster.all[3].health = Health(disk_free=50_000_000)
    assert cluster.settle(5) == [*"aab"]


def test_a_machine_that_never_came_to_vote_unseats_nobody_again():
    cluster = Cluster("aabc")
    cluster.mute = {"m3"}
    cluster.settle(5)
    assert cluster.settle(121) == [*"aab"]
    assert cluster.settle(121) == [*"aab"] and cluster.seating.number == 2


@pytest.mark.parametrize("missed_a_job", [False, True])
def test_one_voters_records_are_enough_where_no_broker_has_a_copy(start_run, missed_a_job):
    spec, cluster = start_run(pair(), up=False).spec, Cluster("a")
    run = RunRecord(identity=Identity("run"), generation=1)
    records = {f"component/{name}": ComponentRecord(checkpoint=30) for name in spec.components}
    records["run"] = run
    doubted = {key: msgpack.encode(value) for key, value in records.items()}
    roll_call = RollCall(SimpleNamespace(spec=spec), cluster.brokers, True, Mock(doubted=doubted))
    disks = {"m0": Mock(witnessed=Mock(generation=1 + missed_a_job, stopping=False))}
    peer, card = Mock(), replace(cluster.card(0), identity=run.identity)
    roll_call.hold(peer, m.RegisterBroker(card, disks, Health(), ""))
    roll_call.hear(peer, m.KeptRecords())
    rebuilt = roll_call.rebuilt(go_back=True)
    if missed_a_job:
        assert isinstance(rebuilt, Failure)
    else:
        assert {key: rebuilt[key] for key in records} == records


def test_a_host_that_the_folder_knows_may_come_without_its_data(tmp_path, monkeypatch):
    folder = RunFolder(tmp_path)
    folder.data_dir("m1").mkdir(parents=True)
    monkeypatch.setattr(stamp, "has_data", lambda _: True)
    with pytest.raises(ConfigError, match="add --name m1"):
        refuse_new_host_name(folder, "m0")
    folder.post(Cluster("a").card(0))
    refuse_new_host_name(folder, "m0")


def next_job(cluster, absent=None):
    """Its coordinator has the last one's records."""
    written = {call.args[0]: call.args[1] for call in cluster.voters._records.write.call_args_list}
    records = cluster.voters._records
    records.load = lambda key, _: {"": written[key]} if key in written else {}
    known, cluster.brokers = cluster.brokers.known, Membership(records)
    cluster.brokers.known = known
    own = cluster.card(0)
    cluster.voters = Voters(cluster.view, cluster.brokers, records, lambda: cluster.seating, own)
    cluster.all = [cluster.enlist(index) for index in range(4) if index != absent]


def work(cluster, seconds):
    """Gives whether a seat has been given away."""
    for _ in range(seconds):
        cluster.brokers.ticks += round(1 / TICK)
        cluster.voters.review(True)
    return "seating" in (call.args[0] for call in cluster.voters._records.write.call_args_list)


@pytest.mark.parametrize(("jobs", "is_replaced"), [((2, 2, 2), True), ((2, 2, None, 2, 2), False)])
def test_a_voters_absence_adds_up_over_short_jobs_until_it_comes(jobs, is_replaced):
    cluster = Cluster("abcd")
    for absent in jobs:
        assert not work(cluster, 0)
        next_job(cluster, absent)
        work(cluster, 12)
    assert work(cluster, 0) == is_replaced


def test_a_voter_that_was_long_away_has_time_to_find_the_next_coordinator():
    cluster = Cluster("abcd")
    for seconds in 29, 2:
        next_job(cluster, absent=2)
        work(cluster, seconds)
    cluster.enlist(2)
    assert not work(cluster, 5)


@pytest.mark.parametrize("has_moved_before", [False, True])
@pytest.mark.parametrize(
    ("voteless", "left"), [("", "acd"), ("m1", "acd"), ("m0", "bcd")], ids=["none", "far", "own"]
)
def test_of_two_voters_that_are_cut_apart_one_loses_its_seat(voteless, left, has_moved_before):
    """Which of them votes depends on where etcd's leader is."""
    cluster = Cluster("abcd")
    if has_moved_before:
        cluster.seating = cluster.seating.giving({1: cluster.card(1).voter}, "run")
    cluster.mute = {voteless} - {""}
    cluster.enlist(0), cluster.enlist(1, tunnelled=True)
    assert not work(cluster, 29)
    assert cluster.settle(2) == [*left]


def test_no_seat_goes_to_a_machine_that_is_cut_from_the_coordinator():
    cluster = Cluster("abcde")
    cluster.enlist(3, tunnelled=True)
    cluster.brokers.closed(cluster.all[2].peer)
    assert cluster.settle(31) == [*"abe"]


def test_the_voter_that_joins_two_others_is_not_drained():
    cluster = Cluster("abcd")
    for tunnelled in False, True:
        cluster.enlist(1, tunnelled=tunnelled)
        for name in "m0", "m1", "m2":
            record = cluster.brokers.known[name]
            record.card = replace(record.card, seed=True)
        assert bool(cluster.brokers.needs("m2")) == tunnelled


def test_no_seat_is_moved_to_spread_the_voters_while_two_are_cut_apart():
    cluster = Cluster("abac")
    one, other = cluster.all[:2]
    one.health = replace(one.health, cut_from=(other.holder.life,))
    assert cluster.settle(5) == [*"aab"]
    one.health = replace(one.health, cut_from=())
    assert cluster.settle(5) == [*"abc"]


def test_a_stop_does_not_wait_for_the_vote_of_a_voter_that_is_cut_off():
    cluster = Cluster("abc", stopping=True)
    cluster.mute = {"m1"}
    cluster.enlist(1, tunnelled=True)
    assert cluster.stop_is_over(1) and not cluster.stopping.failure
