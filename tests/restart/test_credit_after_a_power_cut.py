"""A power cut sets cursors back. They are then guessed, but never past what had been put."""

import pytest

from tests.harness import PATIENCE, wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import Pending, exchange, model, pair, put, read

ACCEPTS = {"lost_reads": "accept"}


@pytest.mark.parametrize("call", ["put", "get"])
def test_an_input_that_is_not_read_holds_its_producer(story, call):
    air = model("air", puts=True, reads={"ocean": {"max_behind": 4}, "ice": {}}, **ACCEPTS)
    run = story(model("ocean", puts=True) + model("ice", puts=True) + air, brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, *range(0, 60, 10))
    ice = run.link("ice")
    for t in range(0, 300, 10) if call == "get" else ():
        put(ice, t), read(air, t, input="ice")
    cut_power(run, [ocean, ice, air])
    ocean, ice, air = run.up().link("ocean", broker="b1"), run.link("ice"), run.link("air")
    if call == "put":
        put(air, *range(0, 300, 10))
    for t in range(air.next_time("ice"), 300, 10) if call == "get" else ():
        put(ice, t), read(air, t, input="ice")
    replay = Pending(put, ocean, *range(0, 100, 10))
    read(air, *range(air.next_time("ocean"), 60, 10)), replay.result()
    held = Pending(put, ocean, 100)
    wait_until(lambda: held.done() or any(c.kind == "behind" for c in run.status().causes))
    assert not held.done()
    read(air, 60), held.result()


@pytest.mark.parametrize("horizons", ["kept", "lost"])
def test_a_second_power_cut_does_not_lower_the_bound_below_what_the_first_took(story, horizons):
    ocean, reads = model("ocean", puts=True), {"ocean": {}, "also": {"source": "ocean"}}
    run = story(ocean + model("air", reads=reads, **ACCEPTS), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    for t in range(0, 200, 10):
        exchange(ocean, air, t), read(air, t, input="also")
    cut_power(run, [ocean, air])
    if horizons == "lost":
        for file in run.dir.glob("data/*/b2.*.horizons"):
            file.unlink()
    put(ocean := run.up().link("ocean", broker="b1"), 0)
    cut_power(run, [ocean])
    ocean, air = run.up().link("ocean", broker="b1"), run.link("air", broker="b2")
    replay = Pending(put, ocean, *range(0, 210, 10))
    for t in range(air.next_time("ocean"), 210, 10):
        for input in "ocean", "also":
            assert air.get(input, t, timeout=PATIENCE).repeated or t == 200
    replay.result()


def test_a_rank_that_only_puts_holds_its_producer_even_if_no_horizons_are_left(story):
    ocean = {"checkpoint_every": 10, "replay": "keep-first"}
    run = story(pair(ocean, ocean | {"puts": True, "checkpoint_every": 1000}), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b1")
    exchange(ocean, air, 0)
    ocean.checkpoint(10)
    cut_power(run, [ocean, air])
    for file in run.dir.glob("data/*/*.horizons"):
        file.unlink()
    ocean, air = run.up().link("ocean", broker="b1"), run.link("air", broker="b1")
    put(air, *range(0, 200, 10))
    held = Pending(put, ocean, *range(10, 60, 10))
    wait_until(lambda: held.done() or any(c.kind == "behind" for c in run.status().causes))
    assert not held.done()
    read(air, 10), held.result()
