"""Both holders of a shard die while the other brokers live on, and the run is rolled back."""

import pytest

from gridlink.client import admin
from tests.harness import PATIENCE, wait_until
from tests.support.stories import check, exchange, pair, put, read, values


@pytest.fixture(params=[1, 2], ids=["once", "twice"])
def rolled_back(request, story):
    keys = {"command": "model", "checkpoint_every": 20}
    run = story(pair(keys, keys, max_behind=20), brokers=5)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    ocean.checkpoint(20), air.checkpoint(20)
    exchange(ocean, air, 20, 30)
    return [lose_and_roll_back(run) for _ in range(request.param)][-1]


def lose_and_roll_back(run):
    for name in (holders := run.holders("ocean")):
        run.pause_broker(name)
    run.kill_broker(*holders)
    run.up()
    wait_until(lambda: admin.losses(run.folder, PATIENCE).replayable)
    admin.roll_back(run.folder, run.status().generation, PATIENCE)
    return run.link("ocean", broker="b1"), run.link("air", broker="b2")


def test_the_lost_steps_are_put_and_read_again(rolled_back):
    ocean, air = rolled_back
    assert ocean.restart_time == ocean.next_time("out") == air.restart_time == 20
    put(ocean, 20, 30)
    read(air, 20, 30)


def test_a_reader_with_checkpoints_gets_only_the_replay_and_is_told_that_it_repeats(rolled_back):
    ocean, air = rolled_back
    for t in 20, 30:
        ocean.put("out", t, {"x": values(t) + 0.5})
        check(frame := air.get("ocean", t, timeout=PATIENCE), t + 0.5)
        assert frame.repeated


def test_next_time_takes_a_reader_with_checkpoints_back_before_the_lost_steps(rolled_back):
    _, air = rolled_back
    assert air.next_time("ocean") == 20
