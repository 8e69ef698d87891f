"""Rot is found while the other copy lasts, and never passes for a torn write."""

import pytest

from gridlink.broker.storage import shard_file
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, far_holder, one_way, play
from tests.support.simulator.copies import BUNDLED, SYNCED, rot, unread_step


def test_rot_on_a_running_holders_disk_is_mended_before_the_other_is_lost():
    def story(world):
        air, piece = unread_step(world)
        rot(world, far_holder(world), piece)
        sleep(25)
        faults.crash_broker(world, HOME, 1, "empty")
        air.resume()

    assert not play(one_way(air=BUNDLED, run={"memory": 100}), story).beyond


def test_a_copy_on_disk_is_written_anew_from_memory():
    def story(world):
        air, piece = unread_step(world)
        rot(world, HOME, piece)
        sleep(25)
        assert any(piece in data for data in world.disks[HOME].content.values())
        air.resume()

    play(one_way(air=BUNDLED, run=SYNCED), story)


def test_a_log_whose_records_have_rotted_is_written_anew():
    def story(world):
        air, _ = unread_step(world)
        disk, world.rotted = world.disks[HOME], True
        disk.content = {file: bytes(8) + data[8:] for file, data in disk.content.items()}
        assert not shard_file.read_log(disk, HOME, disk.files()[HOME])
        sleep(66)
        assert shard_file.read_log(disk, HOME, disk.files()[HOME])
        air.resume()

    play(one_way(air=BUNDLED, run=SYNCED | {"stalled": 200.0}), story)


@pytest.mark.parametrize("last", [3, 4, 5])
def test_rot_in_the_last_acknowledged_put_is_not_taken_for_a_torn_write(last):
    def story(world):
        after(world, AIR, "get", 0, pause=True)
        after(world, OCEAN, "put", last, pause=True)
        sleep(1)
        replica, disk = world.brokers[HOME].node.replicas[HOME], world.disks[HOME]
        feed = replica.state.member(*OCEAN).streams["out"].feeds["air.in"]
        rot(world, HOME, bytes(feed.reads[max(feed.reads)].data))
        log = shard_file.read_log(disk, HOME, disk.files()[HOME])
        raise Breach("end", str(log[-1].state.log_index == replica.store.disk_state.log_index))

    with pytest.raises(Breach, match="end: True"):
        play(one_way(air=BUNDLED, run=SYNCED, waits=(True,)), story)
