"""With many shards, the records of a stop take several swaps."""

from dataclasses import replace

from gridlink.client import admin
from gridlink.cluster import write_batcher
from gridlink.wire.records import NEVER
from tests.simulator import media
from tests.simulator.clock import sleep
from tests.simulator.scripting import OCEAN, after, one_way
from tests.simulator.world import World
from tests.support.simulator.drains import ON_SEEDS, _coordinator


def test_every_shard_is_closed_though_the_coordinator_dies_after_the_first(monkeypatch):
    monkeypatch.setattr(write_batcher, "MAX_WRITES", 2)
    real, dead = media.Store.swap, []

    def script(world):
        def closed():
            return [each.closed_at != NEVER for each in world.placements().values()]

        def swap(store, guard, expected, writes):
            if expected in dead and guard not in writes:
                return False
            done = real(store, guard, expected, writes)
            if not dead and any(closed()):
                dead.append(expected)
                world.clock.later(0, first.kill)
            return done

        world.start()
        after(world, OCEAN, "put", 2)
        for rank in world.ranks.values():
            rank.kill()
        first = world.brokers[_coordinator(world)]
        monkeypatch.setattr(media.Store, "swap", swap)
        admin.stop(world.folder)
        sleep(1)
        assert dead and all(closed())

    World(replace(one_way(brokers=5), homes=ON_SEEDS), seed=0).play(script)
