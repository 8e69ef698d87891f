"""A shard takes puts while its new holder copies the backlog, and that holder is never whole."""

import pytest

from gridlink import errors
from gridlink.broker.replication import backlog, state_transfer
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import backlogs, faults, sickness
from tests.simulator.clock import sleep
from tests.simulator.scenario import OUTPUT
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    holding,
    play,
    rot_everything,
)
from tests.support.simulator.backlogs import copying, lagging, placement
from tests.support.simulator.listening import listen


@pytest.fixture(autouse=True)
def any_backlog_is_large(monkeypatch):
    monkeypatch.setattr(backlog, "LARGE", 0)


def status_of_the_ocean(world):
    return next(rank for rank in admin.status(world.folder).ranks if rank.component == "ocean")


@pytest.mark.parametrize("durability", ["auto", "disk"])
def test_puts_go_on_and_status_names_the_steps_with_one_copy(durability):
    def story(world):
        with copying(world):
            after(world, OCEAN, "put", 30)
            ocean = status_of_the_ocean(world)
            assert ocean.holders == [HOME]
            assert ocean.one_copy == {OUTPUT: (2, 12)}, "the archive's mean needs 13 to 15 at once"
        expect(world.whole)
        ocean = status_of_the_ocean(world)
        assert len(ocean.holders) == 2 and not ocean.one_copy
        faults.destroy_broker(world, HOME)

    play(lagging(run={"durability": durability}), story)


def test_the_put_that_waited_through_the_failover_goes_out_before_the_copy_takes_its_link():
    def story(world):
        air, events = after(world, AIR, "get", 2, pause=True), []
        after(world, OCEAN, "put", 15)

        def tap(end, message):
            if isinstance(message, m.GetBlobs) and backlogs.is_backlog_line(end):
                events.append("copy")
            elif isinstance(message, m.Put) and end.rank == OCEAN and message.epoch > epoch:
                events.append("put")

        epoch = placement(world).epoch
        world.network.taps.append(tap)
        sickness.slow_links(world, [world.brokers[HOME].machine], 5)
        faults.destroy_broker(world, far_holder(world))
        expect(lambda: {"put", "copy"} <= set(events))
        assert events[0] == "put"
        air.resume()

    play(lagging(), story)


def test_a_partial_near_holder_serves_old_steps_before_their_turn():
    def story(world):
        air = after(world, AIR, "get", 2, pause=True)
        after(world, OCEAN, "put", 15)
        faults.destroy_broker(world, HOME)
        expect(lambda: world.whole() and placement(world).near.name != HOME)
        with holding(world, m.GetBlobs, backlogs.is_backlog_line):
            world.start_broker(HOME)
            expect(lambda: placement(world).partial == HOME)
            air.resume()
            after(world, AIR, "get", 20)

    play(lagging(), story)


def test_a_false_suspicion_and_the_loss_of_the_whole_holder_lose_nothing():
    def story(world):
        with copying(world, faults.suspect):
            after(world, OCEAN, "put", 25)
            faults.destroy_broker(world, HOME)
            after(world, OCEAN, "put", 35)

    assert not play(lagging(), story).beyond


def test_a_partial_holder_without_its_lender_waits_for_the_whole_one():
    def story(world):
        with copying(world):
            faults.pause(world, world.brokers[HOME], 6)
            sleep(5)
            assert HOME in placement(world).awaits

    play(lagging(), story)


def test_a_partial_holder_whose_lender_has_rotted_waits_for_the_whole_one():
    def story(world):
        with copying(world, faults.suspect) as lender:
            rot_everything(world, lender)
            faults.pause(world, world.brokers[HOME], 6)
            sleep(5)
            assert HOME in placement(world).awaits

    play(lagging(run={"memory": 500}), story)


def test_a_second_loss_before_the_copy_is_made_is_told_as_the_loss_of_both_holders():
    def story(world):
        with copying(world) as earlier:
            faults.crash_broker(world, HOME, 0.1)
            world.start_broker(earlier)
            expect(lambda: "lost their copies" in placement(world).lost)

    play(lagging(), story)


def test_a_checkpoint_waits_for_the_copy_however_long_that_takes():
    def story(world):
        with copying(world):
            sleep(20)
            assert world.records("component/").components["ocean"].checkpoint == 0

    play(lagging(ocean={"checkpoint_every": 20}, run={"lost": 6.0}), story)


@pytest.mark.parametrize("durability", ["auto", "disk"])
@pytest.mark.parametrize("victim", ["whole", "partial", "lender"])
def test_a_power_cut_in_the_midst_of_a_move_may_take_any_one_disk(victim, durability):
    def story(world):
        with copying(world, faults.suspect) as lender:
            after(world, OCEAN, "put", 18)
            name = {"whole": HOME, "partial": far_holder(world), "lender": lender}[victim]
            for broker in world.brokers.values():
                broker.pause()
        faults.power_cut(world, 0.5, bad_disk=(name, "empty"))

    play(lagging(ocean={"checkpoint_every": 10}, run={"durability": durability}), story)


def test_a_power_cut_passes_over_a_partial_disk_that_names_steps_which_no_disk_has():
    def story(world):
        failures = listen(world, m.EpochFailed)
        with copying(world):
            world.ranks[OCEAN].pause()  # Its next put would be synced, and reach both disks.
            (partial := world.brokers[placement(world).partial]).memory_limit = 0
            expect(lambda: partial.node.replicas[HOME].store.disk_state)
            for broker in world.brokers.values():
                broker.pause()
        faults.power_cut(world, 0.5)
        expect(lambda: any(failure.cause == state_transfer.UNCOPIED for failure in failures))

    play(lagging(ocean={"checkpoint_every": 1000}), story)


def test_down_does_not_count_a_partial_disk():
    def story(world):
        with copying(world):
            world.fenced = 1
            with pytest.raises(errors.NotSaved, match="has yet to copy the older ones"):
                admin.stop(world.folder, timeout=60)
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
        world.start()

    play(lagging(), story)


def test_a_drained_broker_stays_until_its_backlog_has_been_copied():
    def drain(world, name):
        with pytest.raises(errors.Timeout):
            admin.drain(world.folder, name, timeout=3)

    def story(world):
        with copying(world, drain) as drained:
            assert world.brokers[drained].alive
        expect(lambda: not world.brokers[drained].alive)

    play(lagging(), story)


@pytest.mark.parametrize("seed", range(12))
def test_faults_are_survived_while_backlogs_are_copied(seed):
    """See one with: python -m tests.simulator --first SEED --trace --behind"""
    assert backlogs.simulate(seed).referee.results
