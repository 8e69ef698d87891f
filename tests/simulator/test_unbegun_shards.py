from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME, OCEAN, after, expect, holding, one_way
from tests.simulator.world import World


def test_a_shard_that_never_served_has_forgotten_nothing_when_the_brokers_start_anew():
    """Its ranks would otherwise be allowed to skip reads, as after a power cut."""

    def script(world):
        joined = []
        world.network.taps.append(
            lambda _, sent: isinstance(sent, m.Joined) and joined.append(sent)
        )
        with holding(world, m.Ready):
            for name in world.names:
                world.start_broker(name)
            world.start_rank(OCEAN)
            expect(lambda: HOME in world.placements() and world.placements()[HOME].holders)
            sleep(0.1)
            world.brokers[HOME].pause()
            others = [name for name in world.names if name != HOME]
            for name in others:
                world.brokers[name].kill()
        for name in others:
            world.start_broker(name)
        expect(lambda: world.records("run").run.generation == 2)
        world.brokers[HOME].resume()
        after(world, OCEAN, "put", 0)
        assert [each.recovered for each in joined] == [False]

    World(one_way(), seed=0).play(script)
