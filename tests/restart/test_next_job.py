"""What a consumer needs in its next job is still there."""

import time

import pytest

from tests.harness import wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import Pending, cause, check, exchange, pair, put, read


@pytest.mark.parametrize("producers_interval", [60, 600])
def test_a_consumer_that_closed_early_resumes_from_its_checkpoint(story, producers_interval):
    run = story(pair({"checkpoint_every": producers_interval}, {"checkpoint_every": 60}))
    with run.link("ocean") as ocean:
        with run.link("air") as air:
            exchange(ocean, air, *range(0, 60, 10))
            air.checkpoint(60)
            exchange(ocean, air, 60)
        end = max(120, producers_interval)
        put(ocean, *range(70, end, 10))
        ocean.checkpoint(end)
        time.sleep(1)
    run.down()
    air = run.up().link("air")
    assert air.restart_time == 60
    read(air, *range(60, end, 10))


def test_a_producer_is_held_before_it_leaves_a_closed_consumers_checkpoint_behind(story):
    run = story(pair(air={"checkpoint_every": 20}))
    ocean = run.link("ocean")
    with run.link("air") as air:
        exchange(ocean, air, 0)
    Pending(put, ocean, *range(10, 400, 10))
    wait_until(lambda: cause(run, "closed").time == 70)
    run.down()
    read(run.up().link("air"), *range(0, 70, 10))


def test_a_producer_may_catch_up_with_a_closed_consumer_whatever_the_lag(story):
    run = story(pair(lag=100, max_behind=2))
    putting = Pending(put, run.link("ocean"), *range(0, 150, 10))
    with run.link("air") as air:
        for t in range(100, 150, 10):
            air.get("ocean", t)
    putting.result()
    run.down()
    air = run.up().link("air")
    for t in range(150, 250, 10):
        check(air.get("ocean", t), t - 100)


@pytest.mark.parametrize("puts", [False, True])
def test_reads_in_a_synced_run_outlast_a_power_cut(story, puts):
    run = story(pair(air={"puts": puts}), simulate_machines=False)
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 40, 10):
        if puts:
            put(air, t)
        exchange(ocean, air, t)
    time.sleep(3)
    cut_power(run, [ocean, air])
    assert run.up().link("air").next_time("ocean") == 40
