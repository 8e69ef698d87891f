"""`down` comes while a shard is being copied, slowly, to or from a broker whose disk is stuck."""

import pytest

from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME, OCEAN, after, expect, far_holder, one_way, play
from tests.support.simulator.copies import start, start_ranks


@pytest.mark.parametrize("stuck", ["source", "newcomer"])
def test_it_leaves_two_copies_elsewhere(stuck):
    def story(world):
        after(world, OCEAN, "put", 2, pause=True)
        over, held = world.trouble("a crash, and a stuck disk"), []

        def delay(end, message):
            if isinstance(message, m.Snapshot) and message.shard == HOME and not held:
                end.held = True
                held.append(end)
                world.clock.later(8, end.release)

        world.network.taps.append(delay)
        world.brokers[far_holder(world)].kill()
        expect(lambda: held)
        disk = world.disks[HOME if stuck == "source" else far_holder(world)]
        disk.stuck, world.fenced = True, world.records("run").run.generation
        admin.stop(world.folder, timeout=60)
        sleep(1)
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
        disk.stuck = False
        disk.become("empty")
        start(world)
        over()
        start_ranks(world)

    assert not play(one_way(run={"lost": 30.0}, brokers=6), story).beyond
