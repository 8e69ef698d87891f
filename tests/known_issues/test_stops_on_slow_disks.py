"""A disk counts as failing once a small write has taken 10 s, and a stop does not wait for it."""

from gridlink.client import admin
from tests.support.simulator.slow_syncs import play, set_sync
from tests.support.verdict import open_bug, outcome, promised


@open_bug("specs/03")
def test_a_stop_waits_for_disks_that_are_all_slow_but_sound():
    errors = []

    def story(world, exchange):
        exchange(3)
        for name in world.brokers:
            set_sync(world, name, 15)
        errors.append(outcome(admin.stop, world.folder))

    play(story, "memory")
    promised(errors == [None], errors)
