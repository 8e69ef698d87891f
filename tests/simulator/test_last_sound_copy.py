"""No copy is given up for a damaged one, nor on an error that may pass."""

import errno
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from gridlink.broker.exchange import reduction
from gridlink.broker.planning import registry
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import audit, broker, faults
from tests.simulator.clock import sleep
from tests.simulator.scripting import (
    AIR,
    ARCHIVE,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    one_way,
    play,
)
from tests.support.simulator.copies import (
    BUNDLED,
    STEP,
    SYNCED,
    rot,
    start,
    start_ranks,
    stop,
    unread_step,
)


@contextmanager
def failing_reads(world, name):
    over, world.rotted = world.trouble(f"read errors on {name}"), True
    world.disks[name].unreadable = True
    yield
    world.disks[name].unreadable = False
    over()


@pytest.mark.parametrize("damaged", [0, 1], ids=["near", "far"])
def test_after_down_a_damaged_disk_waits_for_the_sound_one_that_is_late(damaged):
    def story(world):
        _, piece = unread_step(world)
        holders = [HOME, far_holder(world)]
        stop(world)
        rot(world, holders.pop(damaged), piece)
        start(world, without=holders[0])
        sleep(40)
        assert world.placements()[HOME].awaits == (holders[0],)
        start(world)
        expect(world.whole)
        sleep(2)
        pair = world.placements()[HOME].holders
        assert all(audit.readable(world.brokers[holder.name], HOME) for holder in pair)
        assert not world.placements()[HOME].damaged
        start_ranks(world)

    assert not play(one_way(air=BUNDLED), story).beyond


def test_a_damaged_copy_waits_for_the_disk_of_a_broker_that_is_known_to_have_crashed():
    def story(world):
        air, piece = unread_step(world)
        far = far_holder(world)
        rot(world, HOME, piece)
        over = world.trouble("crash")
        world.brokers[far].kill()
        sleep(10)
        assert world.placements()[HOME].awaits == (far,)
        world.start_broker(far)
        over()
        air.resume()

    assert not play(one_way(air=BUNDLED, run={"memory": 100}, one_machine=True), story).beyond


def test_a_lender_whose_connection_breaks_is_asked_again():
    def story(world):
        air, piece = unread_step(world)
        faults.crash_broker(world, HOME, 30, "empty")  # It will have to borrow from a third.
        sleep(10)
        rotten, sound = (holder.name for holder in world.placements()[HOME].holders)
        rot(world, rotten, piece)
        over = world.trouble("crash")
        world.brokers[sound].kill()
        sleep(25)
        broken = []

        def cut_once(end, message):
            lender = world.brokers[sound]
            if isinstance(message, m.BlobData) and end.process is lender and not broken:
                broken.append(end)
                end.held = True
                world.clock.later(0.1, end.other.reset)

        world.network.taps.append(cut_once)
        world.start_broker(sound)
        expect(lambda: broken)
        over()
        air.resume()

    run = SYNCED | {"memory": 100}
    assert not play(one_way(air=BUNDLED, run=run, brokers=7), story).beyond


def test_read_errors_during_a_failover_only_delay_the_second_copy():
    def story(world):
        unread_step(world)
        stop(world)
        start(world)
        expect(world.whole)
        sleep(2)
        with failing_reads(world, HOME):
            over = world.trouble("loss")
            world.brokers[far := far_holder(world)].kill()
            world.disks[far].become("empty")
            world.start_broker(far)
            sleep(5)
            (home,) = (b for b in admin.status(world.folder).brokers if b.name == HOME)
            assert "I/O error" in home.disk_error
        expect(world.whole)
        assert audit.readable(world.brokers[far_holder(world)], HOME)
        over()
        start_ranks(world)

    assert not play(one_way(air=BUNDLED), story).beyond


def test_read_errors_on_both_holders_only_delay_a_read():
    def story(world):
        air, _ = unread_step(world)
        with failing_reads(world, HOME), failing_reads(world, far_holder(world)):
            air.resume()
            sleep(8)

    assert not play(one_way(air=BUNDLED, run={"memory": 100}), story).beyond


def test_a_disk_that_can_never_be_read_is_left_for_the_other():
    def story(world):
        air, _ = unread_step(world)
        with failing_reads(world, HOME):
            air.resume()
            after(world, AIR, "get", STEP)

    assert not play(one_way(air=BUNDLED, run={"memory": 100}), story).beyond


def test_the_only_disk_is_not_taken_for_empty_while_its_log_cannot_be_read():
    def story(world):
        unread_step(world)
        far = far_holder(world)
        stop(world)
        world.disks[far].become("empty")
        with failing_reads(world, HOME):
            start(world)
            sleep(40)
            assert world.placements()[HOME].awaits == (HOME,)
        expect(world.whole)
        start_ranks(world)

    assert not play(one_way(air=BUNDLED), story).beyond


def test_a_log_that_can_never_be_read_is_replaced_from_the_other_disk():
    def story(world):
        unread_step(world)
        stop(world)
        disk, bad = world.disks[HOME], set(world.disks[HOME].content)

        def read(shard, number, *span, read=disk.read):
            if (shard, number) in bad & disk.content.keys():
                raise OSError(errno.EIO, "I/O error")
            return read(shard, number, *span)

        disk.read = read
        start(world)
        start_ranks(world)

    assert not play(one_way(air=BUNDLED), story).beyond


@pytest.mark.parametrize("bad", [0, 1], ids=["near", "far"])
def test_after_a_power_cut_a_synced_shard_goes_on_without_a_log_that_is_never_read(bad):
    def story(world):
        unread_step(world)
        disk = world.disks[[HOME, far_holder(world)][bad]]
        faults._end_generation(world, spare_ranks=False)
        unreadable = set(disk.content)

        def read(shard, number, *span, read=disk.read):
            if (shard, number) in unreadable & disk.content.keys():
                raise OSError(errno.EIO, "I/O error")
            return read(shard, number, *span)

        disk.read = read
        start(world)
        sleep(world.scenario.run.lost / 2)
        expect(world.whole)
        start_ranks(world)

    assert not play(one_way(air=BUNDLED, run=SYNCED), story).beyond


@pytest.fixture
def _memory_may_run_out(monkeypatch):
    monkeypatch.setattr(broker, "_EXPECTED", (*broker._EXPECTED, MemoryError))


@pytest.mark.usefixtures("_memory_may_run_out")
def test_a_fold_that_is_short_of_memory_keeps_its_pieces():
    def story(world):
        with patch.object(reduction, "fold_grafting", side_effect=MemoryError) as fold:
            expect(lambda: fold.call_count >= 2)
        after(world, ARCHIVE, "get", 6)

    assert not play(one_way(), story).beyond


@pytest.mark.usefixtures("_memory_may_run_out")
def test_a_broker_that_is_short_of_memory_does_not_blame_the_component():
    def story(world):
        after(world, OCEAN, "put", 2)
        with patch.object(registry, "footprint", side_effect=MemoryError) as measure:
            faults.crash_broker(world, far_holder(world), 1)
            expect(lambda: measure.called)
        sleep(2)
        assert not world.records("component/").components["ocean"].fault

    assert not play(one_way(), story).beyond
