"""A large run's brokers get the records of their own neighbourhood, and ask for any others."""

from collections import Counter

import pytest

from gridlink.cluster import broadcast, membership
from gridlink.cluster.election import Candidate
from gridlink.cluster.metadata import unpack
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from tests.simulator import faults, nemesis, variety
from tests.simulator.broker import Peer
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.scripting import AIR, after, expect, play
from tests.simulator.world import World
from tests.support.simulator.subscriptions import MACHINES, coordinator, ring


@pytest.fixture(autouse=True)
def shared_among_machines(monkeypatch):
    """As under `--share`, where each broker knows the size of the run from the start."""
    monkeypatch.setattr(BrokerInfo, "machines", MACHINES)


@pytest.fixture
def updates(monkeypatch):
    """Each one's receiver, and the keys of its records."""
    sent, send = [], Peer.send

    def spy(peer, message, body=None):
        if isinstance(message, m.Update):
            sent.append(
                (peer._end.other.process.name, [*message.records, *(unpack(body) if body else ())])
            )
        send(peer, message, body)

    monkeypatch.setattr(Peer, "send", spy)
    return sent


def test_a_broker_knows_only_the_shards_around_its_own():
    world = play(ring(), lambda _: None)
    views = [broker.node.view for broker in world.brokers.values()]
    assert len(world.placements()) == 24
    assert max(len(view.placements) for view in views) <= 8
    assert max(sum(map(len, view.footprints.values())) for view in views) <= 8


def test_a_budget_leaves_most_brokers_few_partners_through_a_failover():
    def story(world):
        after(world, AIR, "get", 3)
        faults.destroy_broker(world, coordinator(world))
        after(world, AIR, "get", 8)
        faults.crash_broker(world, "b23", 0.5)

    world = play(ring(budget=True), story)
    views = [broker.node.view for broker in world.brokers.values() if broker.alive]
    told = [each for view in views for each in view.neighbourhoods.values()]
    assert len(told) > 18 and max(len(each.senders) for each in told) <= 6
    assert max(len(each.readers) for each in told) <= 3


def test_a_move_is_told_only_to_the_shard_s_neighbours_even_by_a_new_coordinator(updates):
    def story(world):
        after(world, AIR, "get", 3)
        faults.destroy_broker(world, coordinator(world))
        after(world, AIR, "get", 20)
        expect(world.whole)
        sleep(3)
        before = world.placements()["b10"]
        updates.clear()
        faults.crash_broker(world, "b10", 0.5)
        expect(lambda: world.placements()["b10"].epoch > before.epoch and world.whole())
        sleep(1)
        told = {name for name, records in updates if "placement/b10" in records}
        assert "b23" in told and len(told) <= 6

    play(ring(steps=120), story)


def test_a_checkpoint_reaches_every_broker_without_the_list_of_shards(updates):
    def story(world):
        after(world, AIR, "get", 3)
        updates.clear()

    world = play(ring(steps=9), story)
    assert {key for _, records in updates for key in records} == {"checkpoint/ocean"}
    for broker in world.brokers.values():
        assert broker.node.view.components == world.records("component/").components


def test_a_tunnel_leads_through_a_broker_that_had_not_heard_of_its_end():
    asked = []

    def story(world):
        after(world, AIR, "get", 3)
        world.network.taps.append(lambda _, sent: isinstance(sent, m.Follow) and asked.append(sent))
        for air in range(6):
            faults.partition(world, [f"m{4 + 3 * air}"], [f"m{21 + air}"], 1000)

    play(ring(steps=30), story)
    assert asked


def seekers(world):
    dialled = Counter()

    def note(end, sent):
        if isinstance(sent, m.FindLeader) and not sent.seed:
            dialled[end.process.name] += 1

    world.network.taps.append(note)
    return dialled


def test_a_broker_dials_one_seed_until_there_is_a_coordinator(monkeypatch):
    def script(world):
        dialled = seekers(world)
        with monkeypatch.context() as patch:
            patch.setattr(Candidate, "_observe", lambda candidate, _: candidate._idle())
            for name in world.names:
                world.start_broker(name)
            sleep(5)
        assert list(dialled.values()) == [1] * (MACHINES - 3)
        brokers = [world.brokers[name].node for name in world.names[3:]]
        expect(lambda: all(node._context.coordinator for node in brokers), 1)
        sleep(1.5)
        assert set(dialled.values()) == {3}

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(BrokerInfo, "machines", 1000)
        World(ring(), seed=0).play(script)


def test_brokers_whose_first_seed_is_dead_find_the_coordinator():
    def script(world):
        for name in world.names[1:]:
            world.start_broker(name)
        brokers = [world.brokers[name].node for name in world.names[3:]]
        expect(lambda: all(node._context.coordinator for node in brokers), 7)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(BrokerInfo, "machines", 1000)
        World(ring(), seed=0).play(script)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("source", [nemesis, variety])
def test_faults_are_survived_though_no_broker_gets_all_records(source, seed, monkeypatch):
    monkeypatch.setattr(membership, "FEW", 2)
    monkeypatch.setattr(broadcast, "MUCH", 100)
    monkeypatch.setattr(BrokerInfo, "machines", 4)
    assert source.simulate(seed).referee.results


def test_a_machine_s_claims_reach_the_coordinator_together(monkeypatch):
    monkeypatch.setattr(BrokerInfo, "machines", 1000)
    components = {"ocean": component(8), "air": component(1, "ocean", produces=False)}
    homes = {("ocean", rank): "b3" for rank in range(8)} | {AIR: "b4"}
    sent = []

    def script(world):
        def note(end, message):
            if isinstance(message, m.RegisterRank) and end.process.name == "b3":
                sent.append(world.clock.now)

        world.network.taps.append(note)
        for name in world.names:
            world.start_broker(name)
        sleep(5)
        for key in homes:
            world.start_rank(key)
            sleep(0.005)
        world.finish()

    World(Scenario(RunSpec(components=components), homes, 5, steps=2), seed=0).play(script)
    assert len(sent) == 8 and len(set(sent)) <= 2
