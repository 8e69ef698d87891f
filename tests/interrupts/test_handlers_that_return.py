"""A signal's handler uses the link in the middle of a call, and then lets that call go on."""

import atexit
import sys
from functools import cache, partial
from itertools import count

import pytest

import gridlink
from tests.support.interrupts import after_the_read_is_noted, signalling
from tests.support.stories import GRID, check, exchange, model, pair, put, read, table, values


def struck(point, handler, call, *arguments):
    """The call's result or `UsageError`, and whether it had that many points for a handler."""
    points, ran = count(), []

    def when(name, event, _):
        return (
            event in ("call", "c_return")
            and name not in ("striking", "signalling")
            and next(points) == point
        )

    signalling(when, lambda: ran.append(handler()))
    try:
        return call(*arguments), ran
    except gridlink.UsageError as error:
        return error, ran
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("broker", ["b1", "elsewhere"])
def test_after_a_close_in_a_get_the_read_is_unread_unless_the_get_has_returned(story, broker):
    run = story(pair(max_behind=2000, delivery="bundled"))
    ocean, t = run.link("ocean"), 0
    for point in count():
        air = run.link("air", broker=broker)
        assert air.next_time("ocean") == t, point
        put(ocean, *range(ocean.next_time("out"), t + 30, 10))
        read(air, t, t + 10)
        outcome, ran = struck(point, air.close, air.get, "ocean", t := t + 20)
        if not ran:
            break
        if isinstance(outcome, gridlink.Frame):
            t += 10
    check(outcome, t)
    assert point > 20


@pytest.mark.parametrize("broker", ["b1", "elsewhere"])
def test_a_cursor_whose_answer_is_lost_does_not_follow_its_reads_taking_back(story, broker):
    run = story(pair())
    put(run.link("ocean"), 0, 10, 20)
    read(air := run.link("air", broker=broker), 0, 10)

    def close_unanswered():
        air._session.holders[0].close()
        air.close()

    signalling(after_the_read_is_noted, close_unanswered)
    with pytest.raises(gridlink.UsageError, match="this read is unread"):
        air.get("ocean", 20)
    assert run.link("air", broker=broker).next_time("ocean") == 20


@pytest.mark.parametrize(("end", "wait"), [("close", True), ("close", False), ("abort", True)])
def test_after_a_close_in_a_put_the_step_is_saved_if_the_put_has_returned(story, end, wait):
    run, saved = story(pair(max_behind=2000)), 0
    for point in count():
        ocean = run.link("ocean")
        t = ocean.next_time("out")
        assert t >= saved, point
        put(ocean, t)
        fields = {"x": values(t + 10)}
        outcome, ran = struck(point, getattr(ocean, end), ocean.put, "out", t + 10, fields, wait)
        if not ran:
            break
        saved = t + (10 if isinstance(outcome, gridlink.UsageError) else 20)
    read(run.link("air"), *range(0, saved, 10))
    assert point > 20


def test_a_handler_may_look_at_the_restart_time_at_any_point_of_a_put(story):
    run = story(pair())
    ocean, air = run.link("ocean", broker="elsewhere"), run.link("air")
    exchange(ocean, air, 0)

    def report():
        run.status()  # The put's answer has had the time of a round trip to its brokers.
        return ocean.restart_time

    for point in count():
        t = 10 + 10 * point
        outcome, ran = struck(point, report, ocean.put, "out", t, {"x": values(t)})
        assert outcome is None
        read(air, t)
        if not ran:
            break
    assert point > 20


def test_a_put_by_a_handler_is_refused_inside_a_call_and_no_step_is_lost(story):
    second = table("components.ocean.outputs.two", every=10, fields=["x"])
    run = story(pair() + second + table("components.air.inputs.two", **{"from": "ocean.two"}))
    ocean, air, refusals = run.link("ocean", broker="b1"), run.link("air"), []

    def put_two(t):
        try:
            ocean.put("two", t, {"x": values(t)})
        except gridlink.UsageError as error:
            refusals.append(str(error))

    for point in count():
        t = 10 * point
        outcome, ran = struck(point, partial(put_two, t), ocean.put, "out", t, {"x": values(t)})
        assert outcome is None
        if ocean.next_time("two") == t:
            put_two(t)
        read(air, t), read(air, t, input="two")
        if not ran:
            break
    assert len(refusals) > 20 and all("inside another call" in text for text in refusals)


def test_a_lazy_array_may_get_while_it_is_put(story):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {}}))
    put(run.link("ocean"), 0)
    air = run.link("air")

    class Lazy:
        @cache  # noqa: B019
        def __array__(self, dtype=None, copy=None):
            return air.get("ocean", 0)["x"].filled()

    air.put("out", 0, {"x": Lazy()})
    read(run.link("plot"), 0, input="air")


@pytest.mark.parametrize("call", ["put", "get", "next_time", "coverage", "checkpoint", "detach"])
def test_a_handlers_call_is_refused_in_a_wait_which_then_goes_on(story, call):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {"max_behind": 1}}))
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    put(ocean, 0), put(air, 0)
    arguments = {"put": ("out", 20, {}), "get": ("ocean", 0), "checkpoint": (0,), "detach": ()}

    def handler():
        with pytest.raises(gridlink.UsageError, match=f"air rank 0: {call}.*inside another call"):
            getattr(air, call)(*arguments.get(call, ["ocean"]))
        read(plot, 0, input="air")  # Another link may be used.

    signalling(lambda name, *_: name == "Output._await_credit", handler)
    put(air, 10)
    read(plot, 10, input="air"), read(air, 0)


def test_a_refusal_that_leaves_its_handler_is_an_interrupt_of_the_outer_get(story):
    run = story(pair())
    ocean, air, refused = run.link("ocean"), run.link("air"), 0
    strikes = []
    for point in count():
        put(ocean, t := 10 * point)

        def get_inside():
            strikes.append(True)
            try:
                air.get("no such input", 0)
            except gridlink.UsageError as error:
                if "inside another call" in str(error):
                    raise

        outcome, _ = struck(point, get_inside, air.get, "ocean", t)
        if isinstance(outcome, gridlink.UsageError):
            refused += 1
            read(air, t)
        elif len(strikes) == point:
            break
    assert refused > 20


def test_a_checkpoint_and_a_close_may_be_called_with_no_python_around_them(story):
    def leave():
        link = gridlink.join("ocean", rank=0, grid=GRID)
        put(link, 0)
        atexit.register(link.close), atexit.register(link.checkpoint, 10)

    run = story(pair({"checkpoint_every": 10}))
    run.spawn(leave).result()
    status = run.status()
    assert (status.ranks[0].state, status.components[0].restart_time) == ("closed", 10)
