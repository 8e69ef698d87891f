"""Many machines arrive at once, and the store takes a while over their records."""

from functools import partial

import msgspec

from gridlink.cluster import broadcast
from gridlink.cluster.broadcast import Broadcaster
from gridlink.config.spec import RunSpec
from gridlink.wire.folder import BrokerInfo
from tests.simulator.broker import Broker
from tests.simulator.clock import sleep
from tests.simulator.scenario import Scenario, component
from tests.simulator.world import World

MACHINES = 18


def crowd():
    components = {"ocean": component(9), "air": component(6, "ocean")}
    ranks = [(name, rank) for name, spec in components.items() for rank in range(spec.ranks)]
    homes = {rank: f"b{3 + n}" for n, rank in enumerate(ranks)}
    return Scenario(RunSpec(components=components), homes, brokers=MACHINES, steps=3)


def test_no_shard_is_placed_away_from_a_home_whose_record_is_being_committed(monkeypatch):
    work = Broker.work

    def slow_commits(broker, pool, job, *then):
        broker.later(
            1.0 * (getattr(job, "__name__", "") == "swap"), partial(work, broker, pool, job, *then)
        )

    def script(world):
        for name in world.names[:3]:
            world.start_broker(name)
        sleep(3)
        world.start()
        world.finish()
        assert {placement.epoch for placement in world.placements().values()} == {1}

    monkeypatch.setattr(Broker, "work", slow_commits)
    World(crowd(), seed=0).play(script)


def test_a_thousand_brokers_seldom_dial_a_seed_that_is_late(monkeypatch):
    dial, dials = Broker.dial, []

    def counted(broker, address):
        dials.append(broker.card.name)
        return dial(broker, address)

    def script(world):
        for name in world.names:
            world.start_broker(name)
        sleep(1)
        world.brokers["b2"].kill()
        dials.clear()
        sleep(10)
        assert 9 <= dials.count("b9") <= 11
        world.start()
        world.finish()

    monkeypatch.setattr(Broker, "dial", counted)
    monkeypatch.setattr(BrokerInfo, "machines", 1000)
    scenario = crowd()
    scenario.fixed_ports = True
    World(scenario, seed=0).play(script)


def test_holders_hear_of_their_shard_though_its_empty_placement_waits_to_be_told(monkeypatch):
    """The first brokers get all records. Here each batch also has urgent news for everyone."""
    publish = Broadcaster.publish

    def with_news(broadcaster, batch):
        committed, view = broadcaster._records.committed, broadcaster._view
        if any(key.partition("/")[2] in view.placements for key in batch if "placement/" in key):
            batch = batch | {"run": committed.get("run", msgspec.msgpack.encode(view.run))}
        return publish(broadcaster, batch)

    def script(world):
        for name in world.names:
            world.start_broker(name)
            sleep(0.3)
        sleep(3)
        world.start()
        world.finish()

    monkeypatch.setattr(Broadcaster, "publish", with_news)
    monkeypatch.setattr(broadcast, "REST_A_BROKER", 0.05)
    World(crowd(), seed=0).play(script)
