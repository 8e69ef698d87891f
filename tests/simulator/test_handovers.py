"""A guest's place changes hands, or holders fail, at moments that real processes seldom reach."""

import pytest

from gridlink import errors
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import Thread, sleep
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    after,
    after_each,
    expect,
    far_holder,
    holding,
    one_way,
    play,
)
from tests.simulator.world import World
from tests.support.simulator.guests import GUEST, reads_to_the_end, with_a_guest


@pytest.mark.parametrize("first", [m.Detach, m.RegisterRank])
def test_a_guest_takes_the_place_of_one_that_is_closing(first):
    """The old one's detach reaches the coordinator before the new one's claim, or after it."""

    def story(world):
        after(world, OCEAN, "put", 2)
        world.start_rank(GUEST)
        old = after(world, GUEST, "get", 8)
        with holding(world, m.Detach) as detaches:
            old._get = lambda *_: (old.link.close(), sleep(1000))
            expect(lambda: detaches)
            world.referee.made.pop((*GUEST, INPUT))
            with holding(world, m.RegisterRank, lambda *_: first is m.Detach) as claims:
                world.start_rank(GUEST)
                expect(lambda: claims or world.ranks[GUEST].link)
                for end in detaches:
                    end.release()
                sleep(0.2)
        old.kill()

    world = play(with_a_guest(), story)
    reads_to_the_end(world)
    made = world.referee.made[(*GUEST, INPUT)]
    assert made == set(range(min(made), 40))


@pytest.mark.parametrize(
    ("durability", "writes_since"), [("disk", False), ("auto", False), ("auto", True)]
)
def test_a_holder_that_dies_as_the_run_stops_counts_only_if_its_disk_lacks_nothing(
    durability, writes_since
):
    """Where puts are answered directly, only a disk that was written at the halt can show that."""

    def script(world):
        world.start()
        _, ocean = after_each(world, (AIR, "get", 0), (OCEAN, "put", 1), pause=True)
        sleep(3)
        victim = world.brokers[far_holder(world)]

        def strike():
            with holding(world, m.Flushed, lambda _, sent: sent.shard == HOME) as flushed:
                expect(lambda: len(flushed) == 2)
                if writes_since:
                    ocean.resume()
                    after(world, OCEAN, "put", 2)
                with holding(world, m.Update, lambda end, _: end.other.process is victim):
                    for end in flushed:
                        end.release()
                    expect(lambda: world.records("run").run.stopping)
                    victim.kill()

        Thread(world.brokers[HOME], strike)
        if durability == "auto":
            with pytest.raises(errors.NotSaved, match=f"on {HOME} have one, on broker {HOME}"):
                admin.stop(world.folder)
        else:
            admin.stop(world.folder)
        assert not victim.alive

    world = World(one_way(run={"durability": durability}), seed=0)
    world.foreseen = errors.RunStopped
    world.play(script)


def test_two_brokers_restart_while_the_third_is_cut_off_for_long():
    """The referee would notice an acknowledged put that was dropped, or a rank that was fenced."""

    def story(world):
        after(world, OCEAN, "put", 5)
        faults.partition(world, ["m0"], ["m1", "m2", "store"], 40)
        for name in ("b1", "b2"):
            faults.crash_broker(world, name, 0.1)
        sleep(35)
        assert world.records("run").run.generation == 1

    scenario = one_way(brokers=3, run={"lost": 6.0})
    scenario.homes = dict.fromkeys(scenario.homes, "b0")
    assert not play(scenario, story).beyond
