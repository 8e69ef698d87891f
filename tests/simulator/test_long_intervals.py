"""Large pieces, and so many between two checkpoints that they outgrow memory.

At each put, the audit compares every holder's steps and disk with `gridlink plan`.
"""

from unittest.mock import patch

import pytest

from gridlink.broker.storage.shard_store import ShardStore
from tests.simulator import faults
from tests.simulator.clock import Breach, sleep
from tests.simulator.scenario import Geometry
from tests.simulator.scripting import (
    AIR,
    HOME,
    OCEAN,
    after,
    expect,
    far_holder,
    one_way,
    play,
    waiting_in_mpi,
)

INTERVAL = 20
_PIECE = 8 * 9 * 2000


def _hoarding(steps=8 * INTERVAL, **run):
    air = {"checkpoint_every": INTERVAL, "delivery": "bundled"}
    return one_way(air=air, run=run, steps=steps, pace=0.02, geometry=Geometry(2000))


@pytest.mark.parametrize("run", [{}, {"memory": 8 * _PIECE}, {"durability": "disk"}], ids=str)
def test_storage_follows_the_plan_with_a_checkpoint_overdue_and_both_holders_replaced(run):
    def story(world):
        after(world, AIR, "checkpoint", INTERVAL)
        air, referee = world.ranks[AIR], world.referee
        with patch.object(air.link, "checkpoint"), patch.object(referee, "checkpointed"):
            after(world, AIR, "get", 4 * INTERVAL - 2, pause=True)
        for name in (far_holder(world), HOME):
            faults.crash_broker(world, name, 0.5, "empty")
            sleep(1)
            expect(world.whole)
        air.resume()

    play(_hoarding(**run), story)


@pytest.mark.parametrize("reads", [{"lag": 1}, {"every": 2, "reduce": "mean"}], ids=str)
def test_storage_follows_the_plan_while_a_reader_rests_just_after_its_checkpoint(reads):
    """The checkpoint gives the producer credit at once, while the last reads are still kept."""

    def story(world):
        with waiting_in_mpi(world, AIR, "checkpoint", 8):
            after(world, OCEAN, "put", 8 + 3 * 4)

    air = {"checkpoint_every": 4, "max_behind": 30, "delivery": "bundled"} | reads
    play(one_way(air=air, archive={"max_behind": 30}, steps=30, pace=0.02), story)


def test_a_disk_that_gives_nothing_back_is_found(monkeypatch):
    monkeypatch.setattr(ShardStore, "_remove", lambda *_: None)
    with pytest.raises(Breach, match=r"^unbounded: .* on disk"):
        play(_hoarding(16 * INTERVAL, durability="disk"), lambda _: None)
