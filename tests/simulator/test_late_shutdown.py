"""A broker that hears late of the end is elected, after the coordinator has finished and left."""

from dataclasses import replace

from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import OCEAN, after, expect, holding, one_way
from tests.simulator.world import World
from tests.support.simulator.drains import ON_SEEDS, _coordinator


def stop_unheard_by(world, late):
    def unheard(end, _):
        """Only the late broker can answer the command."""
        to_it = end.other.process is late or end.other.machine == "login"
        return to_it and end.process is not late and world.records("run").run.stopping

    for rank in world.ranks.values():
        rank.kill()
    first = world.brokers[_coordinator(world)]
    with holding(world, m.Okay | m.Shutdown, unheard):
        admin.stop(world.folder)
    assert not first.alive


def test_down_does_not_take_those_that_have_left_for_lost_copies():
    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        late = next(name for name in world.brokers if name != _coordinator(world))
        stop_unheard_by(world, world.brokers[late])

    World(replace(one_way(brokers=3), homes=ON_SEEDS), seed=0).play(script)


def test_its_longer_log_does_not_make_the_other_holders_disk_seem_old():
    def script(world):
        world.start()
        after(world, OCEAN, "put", 2)
        far = world.placements()["b0"].far.name
        with holding(world, m.LogEntry, lambda _, entry: entry.shard == "b0") as held:
            expect(lambda: held)
            stop_unheard_by(world, world.brokers[far])
        sleep(1)
        shorter, longer = (faults._log_index(world.disks[name], "b0") for name in ("b0", far))
        assert world.placements()["b0"].closed_at == shorter < longer
        world.disks[far].become("empty")
        faults._next_job(world, 1, None)
        world.finish()

    scenario = one_way(ocean={"checkpoint_every": 4}, brokers=3)
    World(replace(scenario, homes=ON_SEEDS), seed=0).play(script)
