"""Several machines are lost at once: both holders of a shard, or a whole failure domain."""

from functools import partial
from itertools import count

import pytest
from msgspec.structs import replace

from gridlink import errors
from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.wire.folder import BrokerInfo
from tests.simulator import broker, faults
from tests.simulator.clock import sleep, until
from tests.simulator.histories import _QUIET
from tests.simulator.lost_holders import lose_both_holders, roll_back, supervised
from tests.simulator.nemesis import Nemesis, scenario_of
from tests.simulator.scenario import INPUT, Scenario, component
from tests.simulator.scripting import AIR, ARCHIVE, HOME, OCEAN, after, expect, one_way, play
from tests.simulator.tracing import give
from tests.simulator.world import World
from tests.support.simulator.spares import off_the_seeds


def two_way():
    components = {
        "ocean": component(2, "air", checkpoint_every=4, lag=2, delivery="direct"),
        "air": component(1, "ocean", checkpoint_every=3, every=3, reduce="mean", lag=1),
        "archive": component(1, "ocean", produces=False, every=5, reduce="mean"),
    }
    homes = {("ocean", 0): "b3", ("ocean", 1): "b0", ("air", 0): "b1", ("archive", 0): "b2"}
    return supervised(Scenario(RunSpec(components=components), homes, 6, steps=12, pace=0.02))


@pytest.mark.parametrize("shard", ["b3", "b1", "b2"])
def test_the_run_goes_back_to_its_checkpoints_whenever_both_holders_die(shard):
    def story(point, world):
        after(world, OCEAN, "put", 1)
        sent = count()
        faults.on_message(world, lambda _, m: not isinstance(m, _QUIET) and next(sent) == point)
        losses = lose_both_holders(world, shard)
        assert losses.replayable
        roll_back(world, losses.generation)

    for point in range(0, 400, 23):
        assert not play(two_way(), partial(story, point)).beyond


def test_a_reader_of_a_lost_step_is_refused_though_its_own_shard_forgot_nothing():
    def script(world):
        world.start()
        after(world, ARCHIVE, "get", 6)
        roll_back(world, lose_both_holders(world, HOME).generation, differs=True)
        expect(lambda: world.ranks[ARCHIVE].error is errors.DataLost)
        assert world.referee.made[(*ARCHIVE, INPUT)] == {6}

    give(scenario := supervised(one_way(air={"max_behind": 1})), "archive", "fail")
    World(scenario, 0).play(script)


def test_a_run_whose_producer_cannot_replay_is_not_rolled_back():
    def script(world):
        world.start()
        after(world, AIR, "get", 6)
        losses = lose_both_holders(world, HOME)
        admin.roll_back(world.folder, losses.generation, 20)
        expect(lambda: world.ranks[AIR].error is errors.DataLost)
        assert not losses.replayable and world.records("run").run.generation == losses.generation

    specs = (scenario := supervised(one_way())).run.components
    specs["ocean"] = replace(specs["ocean"], checkpoint_every=0)
    World(scenario, 0).play(script)


def test_a_new_coordinator_does_not_begin_the_wait_for_silent_holders_anew(monkeypatch):
    def story(world):
        air, holders = off_the_seeds(world)
        for name in holders:
            faults.pause(world, world.brokers[name], 45)
        air.resume()
        sleep(30)
        faults.crash_broker(world, (first := leader(world))._card.name, 8)
        expect(lambda: leader(world) not in (None, first))
        sleep(2)
        seconds = {each.card.name: each.seconds for each in admin.losses(world.folder, 5).absent}
        assert all(25 < seconds[name] < 45 for name in holders), seconds
        (since,) = (t for k, t in leader(world)._collector._unserved_since.items() if k[0] == HOME)
        assert since < -200
        expect(lambda: not leader(world)._brokers._noted)  # They are back.

    def leader(world):
        candidates = filter(None, (b.node.candidate for b in world.brokers.values() if b.alive))
        return next((each.coordinator for each in candidates if each.coordinator), None)

    monkeypatch.setattr(broker, "BrokerInfo", partial(BrokerInfo, share="0/1"))
    play(one_way(air={"delivery": "bundled"}, brokers=7), story)


def in_racks(monkeypatch, racks):
    def card(name, **rest):
        return BrokerInfo(name=name, domain=str(int(name[1:]) % racks), **rest)

    monkeypatch.setattr(broker, "BrokerInfo", card)


def are_apart(world):
    pairs = (placement.holders for placement in world.placements().values())
    return all(len({world.brokers[h.name].card.domain for h in pair}) == 2 for pair in pairs)


def test_whole_domains_are_lost_in_turn_and_no_put_with_them(monkeypatch):
    def story(world):
        air = after(world, AIR, "get", 1, pause=True)
        for rack in range(3):
            for name in world.names[rack::3]:
                faults.crash_broker(world, name, 8, "empty")
            assert not until(lambda: not are_apart(world), 12) and world.whole()
        air.resume()

    in_racks(monkeypatch, 3)
    world = play(one_way(air={"delivery": "bundled"}, brokers=6), story)
    assert not world.beyond
    assert all(each.near.name == shard for shard, each in world.placements().items())


def test_the_last_domain_holds_both_copies_only_until_another_is_back(monkeypatch):
    def story(world):
        after(world, OCEAN, "put", 2)
        for name in world.names[1::2]:
            faults.crash_broker(world, name, 15)
        after(world, OCEAN, "put", 8)
        assert not world.brokers["b1"].alive
        expect(lambda: world.whole() and are_apart(world), 30)

    in_racks(monkeypatch, 2)
    assert not play(one_way(brokers=6), story).beyond


class Demolisher(Nemesis):
    def strike_domain(self, end):
        world = self._world
        if world.calm and self._spared() and not world.rotted and are_apart(world):
            domain = self._victim(end, broker.Broker).card.domain
            for name in [n for n, each in world.brokers.items() if each.card.domain == domain]:
                faults.crash_machine(world, name, self._seconds())

    def strike_both_holders(self, _):
        world = self._world
        shards = [shard for shard, each in world.placements().items() if not each.synced]
        if shards and world.calm and self._spared() and not (world.spoiled or world.troubled()):
            over = world.trouble("both holders")
            roll_back(world, lose_both_holders(world, self._random.choice(shards)).generation)
            over()


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_among_random_faults_they_break_no_promise(first, monkeypatch):
    in_racks(monkeypatch, 3)
    for seed in range(first, first + 10):
        scenario = supervised(scenario_of(seed, harsh=False))
        scenario.brokers, scenario.one_machine = max(scenario.brokers, 5), False
        World(scenario, seed).play(lambda world: Demolisher(world).run(harsh=False))
