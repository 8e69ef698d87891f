"""Open bugs of gets, guests and replays, on real brokers."""

import os
import signal
import sys
import time
from concurrent.futures import wait

import psutil

import gridlink
from tests.harness import PATIENCE, wait_until
from tests.support.interrupts import after_the_read_is_noted, striking
from tests.support.stories import GRID, INDEX, Pending, exchange, model, pair, put, read
from tests.support.verdict import open_bug, promised

OCEAN = {"ocean": {"from": "ocean.out"}}


@open_bug("core2/05")
def test_a_second_guest_of_one_name_replaces_all_ranks_of_the_first_or_none(story):
    run = story(model("ocean", puts=True))
    run.link("ocean")
    names = [
        run.guest("probe", OCEAN, cells=INDEX[row], rank=rank, ranks=2).component
        for rows in ((0, 1), (0, 2))
        for rank, row in enumerate(rows)
    ]
    promised(names[2] == names[3], f"the four ranks are {names}")


@open_bug("known/01")
def test_an_interrupted_get_with_no_segment_lets_no_held_put_through(story):
    run = story(pair(max_behind=2))
    ocean, air = run.link("ocean"), run.link("air", broker="elsewhere")
    exchange(ocean, air, 0)
    put(ocean, 10, 20)
    held = Pending(put, ocean, 30).still_waits()

    def interrupt():
        wait([held], PATIENCE)
        raise KeyboardInterrupt

    striking(after_the_read_is_noted, interrupt)
    try:
        air.get("ocean", 10)
    except KeyboardInterrupt:
        pass
    finally:
        sys.setprofile(None)
    assert air.next_time("ocean") == 10
    promised(not held.done(), "three reads are unread, and max_behind is 2")


def stops_at_the_end_of_a_get():
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0, 10, 20)
    striking(after_the_read_is_noted, lambda: os.kill(os.getpid(), signal.SIGSTOP))
    link.get("ocean", 30)


def test_a_get_in_which_a_rank_dies_with_its_broker_is_unread(story):
    run = story(pair(max_behind=8), brokers=4)
    put(run.link("ocean", broker="b0"), 0, 10, 20, 30, 40)
    air = run.spawn(stops_at_the_end_of_a_get, broker="b3")
    wait_until(lambda: psutil.Process(air.pid).status() == psutil.STATUS_STOPPED)
    time.sleep(2)  # For its broker to pass the note on.
    run.kill_broker("b3"), air.kill()
    offered = run.link("air", broker="b1").next_time("ocean")
    promised(offered <= 30, f"the get of 30 never returned, and next_time is {offered}")


def test_a_get_in_which_a_rank_is_frozen_and_replaced_is_unread(story):
    run = story(pair(max_behind=8))
    put(run.link("ocean"), 0, 10, 20, 30, 40)
    air = run.spawn(stops_at_the_end_of_a_get, broker="b1")
    wait_until(lambda: psutil.Process(air.pid).status() == psutil.STATUS_STOPPED)
    offered = run.link("air", broker="b1").next_time("ocean")
    promised(offered <= 30, f"the get of 30 never returned, and next_time is {offered}")
