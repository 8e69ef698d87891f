"""A command's question to a shard goes round a partition, as a rank's calls do."""

from gridlink.client import admin
from tests.simulator.scripting import HOME, OCEAN, after, one_way, play


def test_a_grid_is_read_from_a_holder_that_the_asker_cannot_reach():
    def story(world):
        after(world, OCEAN, "put", 2)
        direct, machine = admin.grid(world.folder, "ocean"), world.machine(HOME)
        world.network.cut([("login", machine), (machine, "login")])
        assert admin.grid(world.folder, "ocean", timeout=20).shape == direct.shape

    play(one_way(), story)
