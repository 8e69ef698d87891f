"""The referee lets no error come before its timeout, whatever the shard has been through."""

from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import (
    AIR,
    ARCHIVE,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    holding,
    one_way,
    play,
)
from tests.support.simulator.listening import listen


def away_from(world, shard):
    """For each broker that reports the ocean's rank as away, for how long."""
    ages = []

    def note(_, sent):
        if isinstance(sent, m.WaitReport):
            ages.extend(r.away for r in sent.ranks if r.component == "ocean" and r.away)

    world.network.taps.append(note)
    return ages


def test_a_broker_that_gets_a_shard_back_says_nothing_of_how_its_ranks_once_left():
    def story(world):
        after(world, OCEAN, "put", 2)
        first = world.brokers[far_holder(world)]
        first.pause()
        expect(lambda: far_holder(world) != first.name and world.whole())
        first.resume()
        sleep(30)
        ocean, ages = world.ranks[OCEAN], away_from(world, HOME)
        ocean.pause()
        for name in sorted(set(world.names[3:]) - {HOME, first.name}):
            faults.destroy_broker(world, name)
        while far_holder(world) != first.name:
            faults.crash_broker(world, far_holder(world), 6)
            sleep(4)
        sleep(4)
        assert max(ages, default=0) < 30
        ocean.resume()

    play(one_way(brokers=5, steps=400, pace=0.1, run={"lost": 60.0}), story)


def test_a_producer_that_was_held_for_long_is_not_called_stalled_while_its_shard_moves():
    def story(world):
        archive = after(world, ARCHIVE, "get", 2, pause=True)
        sleep(80)
        ocean, near = world.ranks[OCEAN], world.brokers[HOME]
        ocean.pause(), near.pause()
        sleep(6)
        near.resume(), ocean.resume()
        sleep(3)
        archive.resume()

    world = play(one_way(archive={"every": 1, "reduce": "instant"}, run={"lost": 30.0}), story)
    assert not world.ranks[AIR].error


def test_a_new_life_s_put_is_shown_though_it_overtook_one_that_waited_for_the_disks():
    def story(world):
        after(world, OCEAN, "put", 2, pause=True)
        memory = world.brokers[far_holder(world)].node._context.memory
        budget, memory.budget = memory.budget, 0
        entries = listen(world, m.LogEntry)
        with holding(world, m.Synced):
            world.disks[HOME].stuck = True
            world.ranks[OCEAN].resume()
            faults.on_message(world, lambda _, sent: isinstance(sent, m.LogEntry) and sent.sync)
        memory.budget = budget
        faults.crash_rank(world, OCEAN, 0)
        hidden = next(entry.write for entry in entries if entry.sync)
        after(world, OCEAN, "put", hidden.time + 1)
        world.disks[HOME].stuck = False

    play(one_way(air={"delivery": "bundled"}), story)
