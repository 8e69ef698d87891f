"""A run is rewound, and something fails at one of the messages from the command's first on.

The tests take a sample of the messages. Run this file for each of them.
"""

import pytest

from gridlink.broker.state import cuts
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import FAULTS, Experiment, play, sweep, sweep_every_message


def with_its_ranks_at_work(world, fault, point):
    world.run_past_two_cuts()
    world.in_background(cut := 8 if point % 2 else 4)
    return world.strike_and_finish(fault, point, (cut,))


def through_brokers_that_have_just_started(world, fault, point):
    world.run_past_two_cuts()
    world.stop()
    for name in world.names:
        world.start_broker(name)
    world.in_background(cut := 8 if point % 2 else 4)
    return world.strike_and_finish(fault, point, (cut,))


STORIES = with_its_ranks_at_work, through_brokers_that_have_just_started


@pytest.mark.parametrize("durability", ["auto", "disk"])
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("story", STORIES)
def test_no_fault_at_any_message_of_a_rewind_lets_two_histories_mix(story, fault, durability):
    messages, breaches = sweep(story, fault, durability, stride=13 if story is STORIES[0] else 47)
    assert not breaches and messages > 100


def test_a_shard_that_kept_the_abandoned_steps_would_be_noticed(monkeypatch):
    monkeypatch.setattr(cuts, "rewind", lambda *_: None)
    with pytest.raises(Breach, match=r"value|ReplayMismatch|StepReleased"):
        play(with_its_ranks_at_work, "pause", "auto", 1)


def test_a_rewind_does_not_wait_for_the_disks_to_be_read_back():
    def script(world):
        world.run_past_two_cuts()
        world.stop()
        for name in world.names:
            world.disks[name].stuck = True
            world.start_broker(name)
        world.in_background(4)
        assert until(lambda: world.records("run").run.history, 20)
        sleep(1)
        for disk in world.disks.values():
            disk.stuck = False
        world.strike_and_finish("pause", 0, (4,))

    Experiment("auto", 0).play(script)


if __name__ == "__main__":
    sweep_every_message(*STORIES)
