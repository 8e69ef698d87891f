"""What a new holder must have before it takes puts, and how it gets that from a lender."""

from unittest.mock import patch

import pytest

from gridlink import Timeout
from gridlink.broker.replication import backlog, replica
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.simulator import backlogs, faults
from tests.simulator.clock import sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import OUTPUT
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
from tests.simulator.world import World
from tests.support.simulator.backlogs import copying, lagging, placement
from tests.support.simulator.listening import listen
from tests.support.simulator.slow_bodies import slow_down


@pytest.fixture(autouse=True)
def any_backlog_is_large(monkeypatch):
    monkeypatch.setattr(backlog, "LARGE", 0)


def play_means(script, every=2, **run):
    def begin(world):
        ocean, _, archive = (joined(world, key) for key in (OCEAN, AIR, ARCHIVE))
        script(world, ocean, archive)

    slack = {"max_behind": 100}
    World(one_way(air=slack, archive=slack | {"every": every}, run=run), 0, model=Puppet).play(
        begin
    )


def test_totals_that_both_holders_have_made_are_copied_behind_the_puts():
    def script(world, ocean, archive):
        result(ocean.put(*range(31), varying=True))
        sleep(1)
        with holding(world, m.GetBlobs, backlogs.is_backlog_line):
            copied = listen(world, m.BlobData)
            faults.destroy_broker(world, far_holder(world))
            result(ocean.put(31))
            assert len([each for each in copied if each.shard == HOME]) <= 3

    play_means(script)


def test_a_total_that_the_lender_never_made_is_copied_first():
    def script(world, ocean, archive):
        result(ocean.put(*range(5), varying=True))
        sleep(1)
        far = world.brokers[far_holder(world)]
        far.node.replicas[HOME].role._reducer._fold = lambda *_: None
        result(ocean.put(*range(5, 11), varying=True))
        sleep(1)
        with holding(world, m.GetBlobs, backlogs.is_backlog_line):
            faults.suspect(world, far.name)
            expect(lambda: placement(world).active and placement(world).partial)
            faults.destroy_broker(world, HOME)
            expect(lambda: placement(world).active and placement(world).near.name != HOME)
        assert result(archive.get(*range(2, 11, 2))) == [*range(2, 11, 2)]

    play_means(script)


def test_a_window_is_folded_though_the_next_life_puts_before_its_last_put_is_written():
    def script(world, ocean, archive):
        result(ocean.put(0, 1, 2))
        world.disks[far_holder(world)].seconds_a_call = 2
        world.brokers[far_holder(world)].node._disk_watch.look = list  # Its size explains the time.
        ocean.put(3)
        sleep(0.2)
        near = world.brokers[HOME].node.replicas[HOME]
        stream = near.state.member(*OCEAN).streams[OUTPUT]
        ocean.kill()
        world.start_rank(OCEAN)
        expect(lambda: world.ranks[OCEAN].link)
        put = world.ranks[OCEAN].put(4)
        expect(lambda: stream.next == 5)
        assert result(put) and result(archive.get(3)) == [3]

    def short_of_memory(world, *ranks):
        sleep(5)
        memory = world.brokers[far_holder(world)].node._context.memory
        memory.budget = memory._most = 1
        script(world, *ranks)

    play_means(short_of_memory, every=3)


def drain(world, name):
    with pytest.raises(Timeout):
        admin.drain(world.folder, name, timeout=1)


def test_a_lender_goes_through_its_shard_once(monkeypatch):
    def story(world):
        with copying(world, drain):
            after(world, OCEAN, "put", 25)
            faults.destroy_broker(world, HOME)
            after(world, OCEAN, "put", 35)

    indexes, at_hand = [], replica.at_hand
    monkeypatch.setattr(replica, "at_hand", lambda blobs: indexes.append(1) or at_hand(blobs))
    play(lagging(), story)
    assert len(indexes) == 1


def test_a_new_holder_goes_round_a_partition_to_its_lender():
    def story(world):
        def cut(end, message):
            borrows = type(message) is m.GetBlobs and end.other.machine == world.machine(lender)
            if borrows and message.shard == HOME and not pairs:
                pairs.extend([(end.machine, end.other.machine), (end.other.machine, end.machine)])
                world.network.cut(pairs)

        pairs = []
        with copying(world, drain) as lender:
            after(world, OCEAN, "put", 25)
            world.network.taps.append(cut)
            faults.destroy_broker(world, HOME)
            after(world, OCEAN, "put", 35)
        assert pairs
        world.network.mend(pairs)

    play(lagging(brokers=8, run={"lost": 60.0}), story)


def test_the_copy_makes_no_way_for_puts_once_the_ranks_have_closed():
    def script(world, ocean, archive):
        result(ocean.put(*range(20), varying=True)), ocean.close()
        sleep(2)
        slow_down(world, m.BlobData, 1)
        copied, began = listen(world, m.BlobData), world.clock.now
        faults.destroy_broker(world, far_holder(world))
        expect(world.whole, 100)
        assert 20 < world.clock.now - began < 1.3 * len(copied)

    with patch.object(backlog, "WINDOW", 1):
        play_means(script)
