"""A signal's handler uses the link in the middle of a call, and then lets that call go on."""

import atexit
import sys
from contextlib import suppress
from functools import cache, partial
from itertools import count

import pytest

import gridlink
from gridlink.client.net.session import TICK
from tests.harness import wait_until
from tests.runs.stories import GRID, Pending, check, exchange, model, pair, put, read, table, values
from tests.runs.test_calls_that_are_broken_off import striking


def struck(point, handler, call, *arguments):
    """The call's result or `UsageError`, and whether it had that many points for a handler."""
    points, ran = count(), []

    def when(name, event, _):
        return event in ("call", "c_return") and name != "striking" and next(points) == point

    striking(when, lambda: ran.append(handler()))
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


def test_a_handler_may_put_at_any_point_of_a_get(story):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {}}))
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    for point in count():
        put(ocean, t := 10 * point)
        frame, ran = struck(point, partial(put, air, t), air.get, "ocean", t)
        check(frame, t)
        if not ran:
            break
        read(plot, t, input="air")
    assert point > 20


def with_a_handler_in_its_wait(handler, call, *arguments):
    """The handler runs once the call has waited for a tick. This returns when the handler has."""
    ran = []

    def model():
        striking(lambda name, *_: name == "Session.tend", lambda: ran.append(handler()))
        call(*arguments)

    pending = Pending(model)
    wait_until(lambda: ran or pending.done())
    return pending


def test_a_held_put_goes_on_after_a_handlers_get(story):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {"max_behind": 1}}))
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    put(ocean, 0), put(air, 0)
    held = with_a_handler_in_its_wait(lambda: read(air, 0), put, air, 10)
    read(plot, 0, input="air")
    held.result()
    read(plot, 10, input="air")


def test_a_held_put_outlasts_a_timer_that_polls_at_every_tick(story):
    reader = model("plot", reads={"air": {"max_behind": 1}})
    run = story(table("timeouts", lost=10) + pair(air={"puts": True}) + reader)
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    exchange(ocean, air, 0), put(air, 0)
    polls = []

    def timer(frame, event, _):
        if (frame.f_code.co_qualname, event) == ("Session._is_forsaken", "call"):
            with suppress(gridlink.Timeout):
                air.get("ocean", 10, timeout=0)
            polls.append(True)

    held = Pending(lambda: (sys.setprofile(timer), put(air, 10)))
    wait_until(lambda: len(polls) > 20 / TICK or held.done())
    read(plot, 0, input="air")
    held.result()


def put_with_a_handler(story, place, handler):
    """The air's second put, which is then read."""
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {"delivery": "bundled"}}))
    ocean, air, plot, ran = run.link("ocean"), run.link("air"), run.link("plot"), []
    put(ocean, 0), put(air, 0), read(plot, 0, input="air")
    striking(lambda name, event, _: (name, event) == place, lambda: ran.append(handler(air)))
    put(air, 10)
    assert ran
    read(plot, 10, input="air")


@pytest.mark.parametrize("place", ["Session.submit", "Connection.send", "Connection.flush"])
def test_a_put_keeps_its_values_if_a_handlers_get_follows_a_failover(story, place):
    def handler(air):
        air._session._detach()
        read(air, 0)

    put_with_a_handler(story, (place, "call"), handler)


def test_a_handler_whose_get_was_broken_off_cannot_get_again_inside_that_put(story):
    def handler(air):
        with pytest.raises(ZeroDivisionError):
            air.get("ocean", 0, keep=lambda _: 1 / 0)
        with pytest.raises(gridlink.UsageError, match="inside another call"):
            read(air, 0)

    put_with_a_handler(story, ("Session.submit", "return"), handler)


@pytest.mark.parametrize("call", ["get", "coverage"])
def test_a_handlers_call_is_refused_while_its_rank_attaches(story, call):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {}}))
    ocean, air, plot = run.link("ocean"), run.link("air"), run.link("plot")
    put(ocean, 0)

    def handler():
        with pytest.raises(gridlink.UsageError, match="inside another call") as refusal:
            read(air, 0) if call == "get" else air.coverage("ocean")
        refusals.append(refusal)

    with air._lock:  # Or the progress thread might attach first.
        air._session.torn, refusals = True, []
        striking(lambda name, *_: name == "Poller.dial", handler)
        put(air, 0)
    assert refusals
    read(plot, 0, input="air"), read(air, 0)


def test_a_refusal_that_leaves_its_handler_is_an_interrupt_of_the_outer_get(story):
    run = story(pair())
    ocean, air, refused = run.link("ocean"), run.link("air"), 0
    strikes = []  # Python drops an error that is raised as a generator is closed.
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


def test_a_models_own_method_may_have_the_name_of_one_of_ours(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")

    class Model:
        def __eq__(self, other):
            raise ValueError("as an array's truth does")

        def reset(self):
            put(ocean, ocean.next_time("out"))

    Model().reset()
    read(air, 0)


@pytest.mark.parametrize("place", ["Session._commit", "Output._answered"])
def test_a_handler_neither_puts_nor_waits_while_a_get_hears_of_an_earlier_put(story, place):
    run = story(pair(air={"puts": True}) + model("plot", reads={"air": {}}))
    air = run.link("air", broker="b1" if place == "Session._commit" else "elsewhere")
    ocean, plot, refusals = run.link("ocean"), run.link("plot"), []

    def handler():
        for call in (partial(put, air, 10), lambda: air.next_time("out")):
            with pytest.raises(gridlink.UsageError, match="inside another call"):
                call()
            refusals.append(call)

    with air._lock:  # Or the progress thread might hear it first.
        air.put("out", 0, {"x": values(0)}, wait=False)
        striking(lambda name, *_: name == place, handler)
        while not refusals:
            with pytest.raises(gridlink.Timeout):
                air.get("ocean", 0, timeout=0.1)
    exchange(ocean, air, 0), put(air, 10)
    read(plot, 0, 10, input="air")
