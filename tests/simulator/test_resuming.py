"""Where a reader with checkpoints may begin after a loss. `resuming.py` has the rules."""

import pytest

from gridlink.client.getting.read_cursor import ReadCursor
from gridlink.wire import messages as m
from tests.simulator import resuming
from tests.simulator.clock import Breach, sleep
from tests.simulator.lost_holders import lose_both_holders, roll_back, supervised
from tests.simulator.mutations import around
from tests.simulator.scripting import AIR, HOME, OCEAN, after, holding, one_way


@around(ReadCursor, "lost_before")
def any_beginning(real, *_):
    pass


@pytest.mark.parametrize("first", range(0, 20, 10))
def test_no_reader_keeps_a_lost_step(first):
    """See one with: python -m tests.simulator --first SEED --trace --resuming"""
    for seed in range(first, first + 10):
        resuming.simulate(seed)


def test_the_seeds_find_the_missing_rule(monkeypatch):
    any_beginning(monkeypatch)
    with pytest.raises(Breach, match=r"^versions"):
        for seed in range(200):
            resuming.simulate(seed)


def test_nor_does_one_whose_last_note_was_lost_with_its_machine():
    """Its own shard goes on. Only far's confirmation shows the read of the lost put."""

    def script(world):
        world.start()
        first = world.ranks[AIR]
        with holding(world, m.Noted, lambda end, sent: end.process is first and sent.time == 4):
            after(world, AIR, "get", 4, pause=True)
            world.brokers[world.scenario.homes[AIR]].kill(), first.kill()
            sleep(3)
        assert world.referee.checkpoints[OCEAN[0]] == 4
        roll_back(world, lose_both_holders(world, HOME).generation, differs=True)
        world.start_broker(world.scenario.homes[AIR])
        world.finish()

    air = {"checkpoint_every": 100, "max_behind": 1, "delivery": "bundled"}
    resuming.world_of(supervised(one_way(air=air, steps=8, brokers=7)), ["own file"]).play(script)
