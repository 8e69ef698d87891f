"""What supervisors say of ranks reaches the holders of those ranks' shards, and nobody else."""

import pytest

from gridlink.client import admin
from gridlink.cluster import membership
from gridlink.cluster.metadata import COMMON
from gridlink.cluster.recovery.rebuilding import Rebuilding
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import ENDED, ComponentRecord, EndedLives, Supervision
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, after, expect, play
from tests.support.simulator.subscriptions import MACHINES, coordinator, ring

SHARD, RANKS, LIFE = "b10", {"ocean": [7]}, ("ocean", 7, 1)


@pytest.fixture(params=["its neighbours' records", "all records"])
def _each_broker_follows(request, monkeypatch):
    monkeypatch.setattr(BrokerInfo, "machines", MACHINES)
    if request.param == "all records":
        monkeypatch.setattr(membership, "FEW", MACHINES)


def announce(world):
    after(world, AIR, "get", 3)
    admin.tell(world.folder, m.Exited(1, RANKS, 7, 1), 10)
    admin.tell(world.folder, m.Relaunch(1, RANKS, 7, 2), 10)
    sleep(1)


def informed(world):
    views = {name: broker.node.view for name, broker in world.brokers.items() if broker.alive}
    return {n for n, view in views.items() if view.was_replaced(*LIFE) and view.has_exited(*LIFE)}


def holders(world):
    return {holder.name for holder in world.placements()[SHARD].holders}


def lose_far_holder(world):
    faults.destroy_broker(world, lost := world.placements()[SHARD].far.name)
    expect(lambda: lost not in holders(world) and world.whole())


@pytest.mark.usefixtures("_each_broker_follows")
def test_only_its_holders_hear_of_a_rank_s_end_and_so_does_a_later_one():
    def story(world):
        announce(world)
        assert informed(world) == holders(world)
        assert not admin.browse(world.folder, 10).ended
        assert admin.browse(world.folder, 10, (*COMMON, ENDED)).has_exited(*LIFE)
        lose_far_holder(world)
        assert informed(world) == holders(world)

    play(ring(steps=60), story)


@pytest.mark.usefixtures("_each_broker_follows")
def test_the_next_coordinator_writes_what_the_last_one_left_out_of_its_batch():
    def story(world):
        announce(world)
        record = world.keys.pop(key := f"{ENDED}ocean/{SHARD}")
        faults.destroy_broker(world, coordinator(world))
        expect(lambda: world.keys.get(key) == record)

    play(ring(steps=60), story)


def test_rebuilt_records_have_the_last_lives_of_any_copy():
    components = {"air": ComponentRecord(supervision=Supervision(generation=2))}
    rebuilding = Rebuilding(ring().run, {})
    for ended in (
        EndedLives(replaced={0: 2}, exited={0: 3}, exited_in=2),
        EndedLives(replaced={0: 1}, exited={0: 2, 1: 1}, exited_in=1),
    ):
        rebuilding.add(
            m.KeptRecords((1,), components=components, ended={"ended/air/b": ended}), (), ()
        )
    ranks = rebuilding.records(())["ranks/air"]
    assert (ranks.lives[0], ranks.replaced[:2], ranks.exited[:2]) == (3, [2, 0], [3, 0])
