"""A disk that is full or cannot write gives its copies up, and does not get them straight back."""

import errno
from unittest.mock import patch

import pytest

from gridlink.broker.replication import replica
from gridlink.client import admin
from tests.simulator import faults, sickness
from tests.simulator.clock import sleep
from tests.simulator.scripting import AIR, HOME, OCEAN, after, expect, far_holder, one_way, play

EVERY = {"checkpoint_every": 4}


def holders(world):
    return [holder.name for holder in world.placements()[HOME].holders]


def test_copies_leave_a_full_disk_before_any_write_fails():
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.fill_disk(world, far := far_holder(world), 30)
        expect(lambda: far not in holders(world), 5)

    play(one_way(), story)


@pytest.mark.parametrize("fault", [faults.fill_disk, sickness.stick_disk])
def test_a_holder_that_cannot_write_passes_the_only_copy_on(fault):
    def story(world):
        ocean = after(world, OCEAN, "put", 5, pause=True)
        sleep(1)
        fault(world, far := far_holder(world), 50)
        faults.crash_broker(world, HOME, 1)
        expect(lambda: world.whole() and far not in holders(world))
        ocean.resume()
        after(world, OCEAN, "put", 10)
        expect(lambda: world.calm, 60)

    assert not play(one_way(EVERY, EVERY), story).beyond


def test_a_shard_stays_off_its_ranks_full_disk_until_that_has_room():
    def story(world):
        after(world, OCEAN, "put", 2)
        faults.fill_disk(world, HOME, 30)
        expect(lambda: world.whole() and HOME not in holders(world))
        epoch = world.placements()[HOME].epoch
        sleep(20)
        assert world.placements()[HOME].epoch == epoch
        assert any(b.disk_error for b in admin.status(world.folder).brokers if b.name == HOME)
        expect(lambda: HOME in holders(world))

    play(one_way(run={"durability": "disk"}), story)


def test_a_shard_returns_ever_more_rarely_to_a_disk_that_cannot_write():
    def story(world):
        after(world, OCEAN, "put", 2)
        over = world.trouble("failing disk")
        with patch.object(world.disks[HOME], "write", side_effect=OSError(errno.EROFS, "no")):
            sleep(50)
        over()
        assert world.placements()[HOME].epoch <= 10
        expect(lambda: HOME in holders(world), 30)

    play(one_way(run={"durability": "disk"}), story)


def test_an_epoch_that_cannot_begin_is_followed_by_another():
    def story(world):
        after(world, AIR, "get", 2)
        with patch.object(replica.Joiner, "tick", side_effect=OSError(errno.EMFILE, "no")) as tick:
            faults.destroy_broker(world, far_holder(world))
            expect(lambda: tick.called)

    assert not play(one_way(), story).beyond
