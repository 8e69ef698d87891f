"""A handler's error comes out of a call also in places that few calls go through."""

import errno
import sys
from itertools import count

import pytest

from tests.support.interrupts import signalling
from tests.support.stories import pair, put, read, values

ALARMS = {
    "interrupt": KeyboardInterrupt,
    "exit": SystemExit,
    "value": ValueError,
    "timeout": lambda: TimeoutError(errno.ETIMEDOUT, "the watchdog"),
}
PLACES = {
    "a consumer's message is decoded": ("InputSpec.__post_init__", "call"),
    "a broker is greeted": ("CallerChannel.flush", "c_return"),
    "the progress thread is told": ("Waker.arm", "c_return"),
}


def broken_off(place, alarm, call, *arguments):
    """False if the call did not come to the place."""
    strikes = []

    def handler():
        strikes.append(alarm)
        raise alarm

    signalling(lambda name, event, _: (name, event) == place, handler)
    try:
        call(*arguments)
    except type(alarm) as error:
        assert error is alarm
        return True
    finally:
        sys.setprofile(None)
    assert not strikes, "it was swallowed"
    return False


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("alarm", ALARMS)
def test_no_put_swallows_a_handlers_error(story, alarm, place):
    run = story(pair(delivery="direct"))
    ocean, air = run.link("ocean"), run.link("air")
    with ocean._lock:  # Or the progress thread might go there first.
        assert broken_off(("Output.begin", "call"), KeyboardInterrupt(), put, ocean, 0)
        ocean._poller.hang_up()  # So the next put has to dial its brokers.
        for t in count(0, 10):
            assert t < 10_000, "no put came to the place"
            step = "out", t, {"x": values(t)}, False
            if broken_off(PLACES[place], ALARMS[alarm](), ocean.put, *step):
                break
            if t:
                read(air, t - 10)
    put(ocean, t, t + 10)
    read(air, *range(max(t - 10, 0), t + 20, 10))


def test_a_put_that_skips_saved_steps_may_be_made_again_after_an_interrupt(story):
    run = story(pair(max_behind=20))
    air = run.link("air")
    put(first := run.link("ocean"), 0, 10, 20)
    first.abort()
    put(ocean := run.link("ocean"), 0)
    assert broken_off(("Output.finish", "call"), KeyboardInterrupt(), put, ocean, 30)
    put(ocean, 30, 40)
    read(air, 0, 10, 20, 30, 40)
