"""A drain happens once, and never takes the quorum."""

import pytest

from gridlink.client import admin
from gridlink.errors import ConfigError
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.scripting import HOME, OCEAN, after, expect, one_way, play


def test_a_late_copy_of_a_finished_drain_leaves_the_brokers_next_life_alone():
    def story(world):
        after(world, OCEAN, "put", 2)
        command = m.Drain(1, HOME, command=7)
        admin._ask(world.folder, command, 30)
        expect(lambda: not world.brokers[HOME].alive)
        world.start_broker(HOME)
        sleep(3)
        admin._ask(world.folder, command, 30)
        sleep(3)
        assert world.brokers[HOME].alive

    play(one_way(), story)


def test_a_seed_is_not_drained_while_another_has_no_vote():
    def story(world):
        world.brokers["b2"]._store.votes = False
        sleep(3)
        with pytest.raises(ConfigError, match="is a seed"):
            admin.drain(world.folder, "b1")
        world.brokers["b2"]._store.votes = True
        sleep(3)
        admin.drain(world.folder, "b1")

    play(one_way(), story)
