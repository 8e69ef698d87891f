"""A guest begins where `next_time` says, whatever its producers' holders have heard of it."""

from gridlink import errors
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    holding,
    one_way,
    play,
)
from tests.simulator.world import World
from tests.support.simulator.guests import GUEST, reads_to_the_end, with_a_guest


def test_the_producer_s_far_holder_hears_late_of_a_guest():
    def story(world):
        after(world, OCEAN, "put", 2)
        late = world.brokers[far_holder(world)]
        with holding(world, m.Update, lambda end, _: end.other.process is late) as held:
            world.start_rank(GUEST)
            after(world, OCEAN, "put", 10)
            assert held

    reads_to_the_end(play(with_a_guest(), story))


def test_the_producer_s_far_holder_dies_before_its_near_holder_has_heard_of_a_guest():
    def wires(_, entry):
        return entry.shard == HOME and isinstance(entry.write, m.SetCouplings)

    def story(world):
        after(world, OCEAN, "put", 2)
        with holding(world, m.LogEntry, wires) as held:
            world.start_rank(GUEST)
            expect(lambda: held)
            sleep(0.5)
            faults.destroy_broker(world, far_holder(world))
            sleep(1)

    reads_to_the_end(play(with_a_guest(), story))


def test_a_detached_consumer_that_starts_again_is_told_that_it_is_detached():
    def story(world):
        air = after(world, AIR, "get", 3, pause=True)
        world.referee.drops("air")
        world.detached.add("air")
        admin.detach(world.folder, "air")
        sleep(1)
        faults.crash_rank(world, AIR, 0)
        expect(lambda: world.ranks[AIR] is not air and world.ranks[AIR].error)
        assert world.ranks[AIR].error is errors.StepReleased

    play(one_way(resumes=("next",)), story)


def test_a_consumer_that_has_closed_and_come_back_loses_no_read_to_a_power_cut():
    closed = set()

    class Dawdler(Rank):
        def _first_get(self, name):
            first = super()._first_get(name)
            sleep(10 if self.key in closed else 0)
            return first

        def _get(self, name, time):
            super()._get(name, time)
            if self.key == AIR and not closed:
                closed.add(AIR)
                self.link.close()
                sleep(1000)

    def script(world):
        world.start()
        expect(lambda: closed)
        sleep(2)
        world.ranks[AIR].kill()
        world.start_rank(AIR)
        sleep(1)
        faults.power_cut(world, 1, spare_ranks=True)
        world.finish()

    scenario = one_way(air={"produces": False}, run={"durability": "disk"}, steps=30)
    world = World(scenario, seed=0, model=Dawdler).play(script)
    assert world.referee.made[(*AIR, INPUT)] == {*range(30)}
