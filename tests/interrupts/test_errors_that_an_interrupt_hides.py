"""An interrupt may take the place of an earlier put's error. The next call then raises that."""

import sys

import pytest

import gridlink
from tests.support.interrupts import raising, signalling
from tests.support.stories import pair, put, values

CALLS = {
    "put": lambda link: put(link, 20),
    "checkpoint": lambda link: link.checkpoint(20),
    "close": lambda link: link.close(),
}


def hide_error(call, link):
    signalling(lambda name, *_: name == "named", raising(KeyboardInterrupt))
    try:
        with pytest.raises(KeyboardInterrupt):
            CALLS[call](link)
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("call", CALLS)
def test_a_replay_that_differs_is_reported_once(story, call):
    run = story(pair({"checkpoint_every": 20}, max_behind=20))
    run.link("air")
    put(first := run.link("ocean"), 0, 10)
    first.abort()
    put(ocean := run.link("ocean"), 0)
    ocean.put("out", 10, {"x": values(10) + 1}, wait=False)
    hide_error(call, ocean), hide_error(call, ocean)
    with pytest.raises(gridlink.ReplayMismatch, match="t=10"):
        CALLS[call](ocean)
    CALLS[call](ocean)


@pytest.mark.parametrize("call", CALLS)
def test_no_close_passes_over_a_put_that_came_too_late(story, call):
    run = story(pair({"checkpoint_every": 20}, max_behind=20))
    run.link("air")
    put(ocean := run.link("ocean", broker="elsewhere"), 0)
    run.down()
    ocean.put("out", 10, {"x": values(10)}, wait=False)
    hide_error(call, ocean)
    with pytest.raises(gridlink.RunStopped, match="t=10"):
        ocean.close()


def test_nor_does_a_second_close_once_the_first_was_interrupted_as_it_ended_the_link(story):
    run = story(pair(max_behind=20))
    run.link("air")
    put(ocean := run.link("ocean", broker="elsewhere"), 0)
    run.down()
    ocean.put("out", 10, {"x": values(10)}, wait=False)
    signalling(lambda name, *_: name == "Poller.close", raising(KeyboardInterrupt))
    with pytest.raises(KeyboardInterrupt):
        ocean.close()
    with pytest.raises(gridlink.RunStopped, match="t=10"):
        ocean.close()
    ocean.close()
