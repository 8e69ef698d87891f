"""`lost` counts only time without progress, and `stalled` caps the whole wait."""

import sys
import traceback
from itertools import product

import pytest

from gridlink import NotSaved, PeerLost, PeerStalled
from gridlink.broker.replication.replica import Replica
from gridlink.broker.storage import shard_store
from gridlink.broker.storage.horizon_log import HorizonLog
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scripting import (
    ARCHIVE,
    HOME,
    OCEAN,
    expect,
    far_holder,
    holding,
)
from tests.simulator.world import World
from tests.support.simulator.regrid_workers import viewed
from tests.support.simulator.slow_bodies import LOST, play, slow_down


def seconds_until_done(world, outcome):
    began = world.clock.now
    expect(outcome.done, 800)
    return world.clock.now - began


def test_a_read_in_transit_fails_neither_its_get_nor_the_put_behind_it():
    def script(world, ocean, air):
        slow_down(world, m.Bundle, 3 * LOST)
        puts, gets = ocean.put(1, 2, 3), air.get(1, 2, 3)
        assert seconds_until_done(world, puts) > 3 * LOST
        seconds_until_done(world, gets)
        assert len(puts.result()) == 3 and gets.result() == [1, 2, 3]

    play(script, max_behind=1)


@pytest.mark.parametrize("advances", [True, False])
def test_a_get_that_gives_up_on_its_read_does_not_take_the_put_behind_it_along(advances):
    def script(world, ocean, air):
        slow_down(world, m.Bundle, 1000)
        with holding(world, m.Bundle, lambda *_: not advances):
            puts, get = ocean.put(1, 2, 3), air.get(1)
            due, error = (40, PeerStalled) if advances else (LOST, PeerLost)
            assert due <= seconds_until_done(world, get) < due + 5
            assert isinstance(get.exception(), error)
            sleep(LOST)
            assert not puts.done()

    play(script, stalled=40.0, max_behind=1)


@pytest.mark.parametrize("victim", [far_holder, lambda _: HOME])
def test_calls_wait_while_a_new_holder_copies_the_shard(victim):
    def script(world, ocean, air):
        slow_down(world, m.BlobData, 2 * LOST)
        faults.destroy_broker(world, victim(world))
        put, get = ocean.put(1), air.get(1)
        assert seconds_until_done(world, put) > 2 * LOST
        assert result(put) and result(get) == [1]

    play(script)


def test_a_copy_that_stops_is_given_lost_from_then_on():
    def script(world, ocean, air):
        slow_down(world, m.BlobData, 1000)
        ends = []
        world.network.taps.append(lambda end, sent: type(sent) is m.BlobData and ends.append(end))
        faults.destroy_broker(world, far_holder(world))
        put = ocean.put(1)
        sleep(3 * LOST)
        for end in ends:
            end.held = True
        assert LOST - 2 < seconds_until_done(world, put) < LOST + 3
        assert isinstance(put.exception(), NotSaved)

    play(script)


def test_a_copy_without_end_is_given_up_after_stalled_and_named():
    def script(world, ocean, air):
        slow_down(world, m.BlobData, 1000)
        faults.destroy_broker(world, far_holder(world))
        put = ocean.put(1)
        assert 38 < seconds_until_done(world, put) < 43
        with pytest.raises(NotSaved, match=r"is copying the steps.*timeouts.stalled"):
            put.result()

    play(script, stalled=40.0)


def test_a_copy_does_not_hide_a_dead_producer():
    def script(world, ocean, air):
        slow_down(world, m.BlobData, 1000)
        shards = world.placements()
        assert HOME not in (holder.name for holder in shards["b4"].holders)
        ocean.kill(), faults.destroy_broker(world, HOME)
        get = air.get(1)
        assert LOST <= seconds_until_done(world, get) < LOST + 3
        with pytest.raises(PeerLost, match="ocean rank 0, which has no process"):
            get.result()

    play(script)


@pytest.mark.parametrize("holder", [far_holder, lambda _: HOME])
def test_a_checkpoint_waits_for_one_disk_that_is_writing(holder):
    def script(world, ocean, air):
        result(ocean.put(1))
        world.disks[holder(world)].seconds_a_call = 2 * LOST
        world.brokers[holder(world)].node._disk_watch.look = list  # Its size explains the time.
        checkpoint = ocean.begin(lambda link: link.checkpoint(2))
        assert seconds_until_done(world, checkpoint) > 2 * LOST
        checkpoint.result()

    play(script, ocean={"checkpoint_every": 2})


def test_a_join_waits_while_a_resumed_run_reads_its_disk():
    def script(world, ocean, air):
        result(ocean.put(1, 2, 3))
        world.fenced = 1
        admin.stop(world.folder, timeout=60)
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
        for name in world.names:
            world.start_broker(name)
            world.disks[name].seconds_a_call = LOST
            world.brokers[name].node._disk_watch.look = list
        began = world.clock.now
        world.start_rank(OCEAN)
        expect(lambda: world.ranks[OCEAN].link, 300)
        assert world.clock.now - began > 2 * LOST

    play(script)


def test_a_get_waits_while_its_step_is_read_from_disk():
    def script(world, ocean, air):
        world.brokers[HOME].memory_limit = 0
        result(ocean.put(*range(1, 12)))
        sleep(2)
        world.disks[HOME].seconds_a_call = 2 * LOST
        world.brokers[HOME].node._disk_watch.look = list
        gets = air.get(*range(1, 12))
        assert seconds_until_done(world, gets) > 2 * LOST
        gets.result()

    play(script, max_behind=20)


def test_a_shard_begins_from_its_disk_without_reading_it_in_a_turn(monkeypatch):
    """A file server that hung just then would stop the broker's heartbeats."""

    def noting(function):
        def noted(*arguments):
            callers = {frame.f_code for frame, _ in traceback.walk_stack(sys._getframe())}
            if Replica.place.__code__ in callers:
                in_turns.append(function)
            called.add(function)
            return function(*arguments)

        return noted

    def script(world, ocean, air):
        result(ocean.put(1)), result(ocean.begin(lambda link: link.checkpoint(2)))
        result(ocean.put(2))
        for process in (*world.brokers.values(), *world.ranks.values()):
            process.kill()
        for name in world.names:
            world.start_broker(name)
        expect(lambda: len(called) == 2 and world.whole())
        assert not in_turns

    called, in_turns = set(), []
    monkeypatch.setattr(shard_store, "replay", noting(shard_store.replay))
    monkeypatch.setattr(HorizonLog, "read", noting(HorizonLog.read))
    play(script, ocean={"checkpoint_every": 2}, traces=True)


def test_a_get_waits_while_rows_reach_its_regrid_workers_and_for_lost_afterwards():
    def script(world):
        *oceans, archive = (joined(world, key) for key in [*product(["ocean"], range(3)), ARCHIVE])
        for put in [ocean.put(0) for ocean in oceans]:
            result(put)
        result(archive.get(0))
        slow_down(world, m.Bundle, 2 * LOST, lambda bundle: bundle.shard != "b5")
        with holding(world, m.Bundle, lambda _, bundle: bundle.shard == "b5"):
            for ocean in oceans:
                ocean.put(1)
            get = archive.get(1)
            sleep(2.5 * LOST)
            assert not get.done()
        assert result(get) == [1]

    World(viewed(), 0, model=Puppet).play(script)
