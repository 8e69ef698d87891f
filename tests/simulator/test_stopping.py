"""How a run ends, and what it costs the coordinator to find out that it should."""

import pytest
from greenlet import getcurrent

from gridlink.broker import node
from gridlink.client import admin
from gridlink.errors import Timeout
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import Thread, sleep
from tests.simulator.scenario import OUTPUT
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
from tests.support.simulator.listening import daily, listen
from tests.support.simulator.stopping import alive, with_brokers

SEEDS = {"b0", "b1", "b2"}


def retiring(world, name):
    return holding(world, m.Shutdown, lambda end, _: end.other.process is world.brokers[name])


def test_the_progress_tells_who_runs_and_how_far_without_a_survey():
    def script(world):
        world.start()
        assert admin.progress(world.folder).running == ["air", "archive", "ocean"]
        after(world, OCEAN, "put", 20)
        surveys = listen(world, m.CollectWaits)
        progress = admin.progress(world.folder)
        assert progress.running == ["air", "archive", "ocean"]
        assert 10 < progress.unput[f"ocean.{OUTPUT}"] <= 22
        assert not surveys
        world.finish()
        expect(lambda: not admin.progress(world.folder).running, 2)

    World(daily(steps=101), seed=0).play(script)


def test_a_killed_rank_does_not_count_as_running():
    def story(world):
        after(world, OCEAN, "put", 3).kill()
        expect(lambda: "ocean" not in admin.progress(world.folder).running, 2)
        world.start_rank(OCEAN)

    play(one_way(), story)


def test_the_seeds_stay_until_a_broker_on_a_slow_link_has_heard_that_it_may_go():
    def script(world):
        with retiring(world, HOME):
            admin.stop(world.folder)
            sleep(3)
            assert alive(world) == SEEDS | {HOME}
        expect(lambda: not alive(world), 1)

    with_brokers(script)


def test_the_seeds_do_not_wait_for_ever_for_a_broker_that_never_hears():
    def script(world):
        with retiring(world, HOME):
            admin.stop(world.folder)
            expect(lambda: alive(world) == {HOME}, node.LINGER + 1)

    with_brokers(script)


def test_a_run_stops_though_its_last_status_does_not_come():
    def script(world):
        with holding(world, m.GetStatus):
            admin.stop(world.folder)
        expect(lambda: not alive(world), 1)

    with_brokers(script)


def test_a_machine_stops_asking_when_another_s_request_has_ended_its_broker():
    def script(world):
        def overtake():
            expect(lambda: held)
            held[0].other.accept()  # The connection is made, but the request is late.
            admin.stop(world.folder)

        began = world.clock.now
        with holding(world, m.Stop, lambda *_: not held) as held:
            Thread(getcurrent().process, overtake)
            with pytest.raises(Timeout, match="before its end"):
                admin.stop(world.folder, via=world.folder.card("b1"))
        assert world.clock.now - began < 2

    with_brokers(script)


def test_a_holder_that_down_missed_in_a_failover_serves_if_the_other_disk_is_lost():
    """The source has stamped its copy with the new epoch, in which nothing was written."""

    def story(world):
        after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 3)
        sleep(2)
        silent, epoch = world.brokers[far_holder(world)], world.placements()[HOME].epoch + 1

        def at_the_end(_, message):
            if isinstance(message, m.Shutdown):
                world.network.taps.remove(at_the_end)
                silent.resume()
                world.clock.later(3, lambda: world.disks[HOME].become("empty"))

        with holding(world, m.Snapshot, lambda _, sent: (sent.shard, sent.epoch) == (HOME, epoch)):
            silent.pause()
            world.faults.append("pause")
            expect(lambda: world.placements()[HOME].epoch == epoch)
            sleep(0.5)
            world.network.taps.append(at_the_end)
            faults.down_and_up(world, 5)
            assert not world.referee.amnesia  # `down` may report one copy, but no other failure.

    assert not play(one_way(air={"delivery": "bundled"}), story).beyond


def test_down_leaves_two_copies_though_a_disk_is_full_for_a_moment():
    def story(world):
        after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", 3)
        sleep(2)
        faults.fill_disk(world, HOME, 1.5)
        faults.down_and_up(world, 1, missing=far_holder(world))

    assert not play(one_way(air={"delivery": "bundled"}), story).beyond
