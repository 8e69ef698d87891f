"""A job is told to end in the middle of a get, and its handler closes the link."""

from itertools import count

import pytest

from tests.support.interrupts import raising, signalling
from tests.support.stories import pair, put, read
from tests.support.values import merges
from tests.support.values.merges import AIR, LAND, SEA, Surfaces, merge


def break_off_at_the_end(link, t):
    """The interrupt comes when the frame is whole, and the get has only to note its time."""
    signalling(lambda name, *_: name == "Stopwatch.account", raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        link.get("ocean", t)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_the_next_life_begins_with_the_get_that_did_not_return(story, delivery):
    run = story(pair(delivery=delivery))
    ocean, times = run.link("ocean"), count(0, 10)
    air = run.link("air")
    for before in (0, 1, 3):
        for _ in range(before):
            put(ocean, t := next(times))
            read(air, t)
        put(ocean, t := next(times))
        break_off_at_the_end(air, t)
        air.close()
        air = run.link("air")
        assert air.next_time("ocean") == t
        read(air, t)
        air.close()
        air = run.link("air")
        assert air.next_time("ocean") == t + 10


def test_so_does_the_next_job(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20)
    read(air, 0)
    break_off_at_the_end(air, 10)
    air.close(), ocean.close(), run.down()
    air = run.up().link("air")
    assert air.next_time("ocean") == 10
    read(air, 10, 20)


def test_a_get_that_was_made_again_stays_read(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10)
    break_off_at_the_end(air, 0)
    read(air, 0)
    air.close()
    assert run.link("air").next_time("ocean") == 10


def test_a_merged_input_keeps_the_read_of_every_part(story):
    run = story(merges.air(merge("ocean", sea=SEA, land=LAND)))
    surfaces, air = Surfaces(run), run.link("air", grid=AIR)
    surfaces.put(0), surfaces.put(1)
    air.get("ocean", 0)
    break_off_at_the_end(air, 1)
    air.close()
    assert run.link("air", grid=AIR).next_time("ocean") == 1
