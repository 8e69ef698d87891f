"""The check of room leaves out a log's slack, so a holder takes little of it on a small disk."""

from tests.simulator.scripting import OCEAN
from tests.support.simulator.room import finishes, hoarding, on_disks

ROOM = 4 << 20
"""It lets the run in. The usual slack of 16 steps would be most of it."""


def test_a_run_that_is_let_in_leaves_the_room_for_a_failover():
    used = []

    def story(world):
        def measure(rank, call, _):
            if (rank.key, call) == (OCEAN, "put"):
                used.extend(ROOM - disk.free() for disk in world.disks.values())

        world.watchers.append(measure)
        finishes(world)

    on_disks(ROOM, hoarding(2, steps=60), story)
    assert 0 < max(used) <= ROOM // 2
