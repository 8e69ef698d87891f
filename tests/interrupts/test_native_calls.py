"""Signals and kills in the calls that C makes. The simulator strikes at their other points."""

import signal
import sys
from contextlib import suppress

import pytest

import gridlink
from tests.harness import wait_until
from tests.support.interrupts import raising, signalling
from tests.support.native import planned_pair, until_native
from tests.support.stories import GRID, Pending, check, exchange, put, read, values


@pytest.fixture(params=["bundled", "direct"])
def linked(story, request):
    run = story(planned_pair(delivery=request.param))
    yield run, run.link("ocean", broker="b0"), run.link("air", broker="b1")
    sys.setprofile(None)


def at_the_end_of_a_native_call(call, handler):
    """Repeats the call for later times until it is made in C. Then the handler runs in it."""
    ran = []

    def when(name, event, _):
        return event == "call" and name in ("PutPlan.account", "GetPlan.account")

    def is_struck():
        signalling(when, lambda: (ran.append(True), handler()), natively=True)
        try:
            call()
        finally:
            sys.setprofile(None)
        return ran

    wait_until(is_struck)


def read_one_more(ocean, air):
    t = air.next_time("ocean")
    Pending(put, ocean, t).result()  # The hook is only this thread's.
    read(air, t)


def test_a_get_that_is_interrupted_after_its_note_is_unread(linked):
    _, ocean, air = linked
    until_native(ocean, air)
    with pytest.raises(KeyboardInterrupt):
        at_the_end_of_a_native_call(lambda: read_one_more(ocean, air), raising(KeyboardInterrupt))
    t = ocean.next_time("out") - 10
    assert air.next_time("ocean") == t
    read(air, t)
    until_native(ocean, air)


def test_a_close_after_its_note_leaves_the_read_unread(linked):
    run, ocean, air = linked
    until_native(ocean, air)
    with pytest.raises(gridlink.UsageError, match="closed"):
        at_the_end_of_a_native_call(lambda: read_one_more(ocean, air), air.close)
    t = ocean.next_time("out") - 10
    wait_until(lambda: [r.inputs for r in run.status().ranks if r.inputs] == [{"ocean": t}])


def test_a_handler_s_call_is_refused_inside_a_native_one_which_goes_on(linked):
    _, ocean, air = linked
    until_native(ocean, air)

    def call_inside(link):
        with pytest.raises(gridlink.UsageError, match="inside another call"):
            link.next_time("out")

    at_the_end_of_a_native_call(lambda: read_one_more(ocean, air), lambda: call_inside(air))

    def put_one_more():
        put(ocean, t := ocean.next_time("out"))
        Pending(read, air, t).result()

    at_the_end_of_a_native_call(put_one_more, lambda: call_inside(ocean))
    until_native(ocean, air)


def test_a_put_that_is_interrupted_once_it_is_saved_may_be_repeated(linked):
    _, ocean, air = linked
    times, made = until_native(ocean, air), []

    def put_one_more():
        made.append(next(times))
        put(ocean, made[-1])
        Pending(read, air, made[-1]).result()

    with pytest.raises(KeyboardInterrupt):
        at_the_end_of_a_native_call(put_one_more, raising(KeyboardInterrupt))
    exchange(ocean, air, made[-1], next(times))


def steps_under_a_timer():
    """Each call is repeated until it returns, as a model's own loop would."""

    def interrupt(_, frame):
        while frame and frame.f_code not in calls:
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt

    def until_it_returns(call, *arguments):
        for delay in delays:
            with suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, delay)
                return call(*arguments)

    calls = gridlink.Link.get.__code__, gridlink.Link.put.__code__
    delays = (1e-5 * 1.7 ** (k % 23) for k in range(10**9))
    ocean, air = (gridlink.join(name, rank=0, grid=GRID) for name in ("ocean", "air"))
    signal.signal(signal.SIGALRM, interrupt)
    with ocean, air:
        for _ in range(40):
            signal.setitimer(signal.ITIMER_REAL, 0)
            t = next(until_native(ocean, air))
            until_it_returns(ocean.put, "out", t, {"x": values(t)})
            check(until_it_returns(air.get, "ocean", t), t)
        signal.setitimer(signal.ITIMER_REAL, 0)


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_no_step_is_lost_to_a_timer_that_strikes_at_any_moment(story, delivery):
    story(planned_pair(delivery=delivery)).spawn(steps_under_a_timer).result()
