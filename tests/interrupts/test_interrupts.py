"""A signal whose handler raises may come at any point of a call. The call is then tried again."""

import signal
import sys
from contextlib import contextmanager, suppress
from itertools import count

import numpy as np
import pytest

import gridlink
from tests.support.interrupts import call_in_python
from tests.support.stories import GRID, INDEX, check, globe, model, pair, put, read, values

READERS = (
    model("ocean", puts=True)
    + model("direct", reads={"ocean": {"delivery": "direct"}})
    + model("bundled", reads={"ocean": {"delivery": "bundled"}})
)


@contextmanager
def interrupted_at(point):
    """Sends SIGINT at this one of the points at which Python could run a handler in Gridlink."""
    points, struck = count(), []

    def hook(frame, event, _):
        is_point = event in ("call", "c_return") and "/gridlink/" in frame.f_code.co_filename
        if is_point and next(points) == point:
            struck.append(f"{frame.f_code.co_filename}:{frame.f_lineno}")
            signal.raise_signal(signal.SIGINT)

    usual = signal.signal(signal.SIGINT, signal.default_int_handler)
    sys.setprofile(hook)
    try:
        with suppress(KeyboardInterrupt):
            yield struck
            assert not struck, "it was swallowed"
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGINT, usual)


@pytest.mark.parametrize(("wait", "by_plans"), [(True, True), (True, False), (False, False)])
def test_a_put_that_is_tried_again_with_other_values_has_one_version(story, wait, by_plans):
    run = story(READERS)
    ocean, readers = run.link("ocean"), [run.link("direct"), run.link("bundled")]
    times = count(0, 10)
    if not by_plans:
        call_in_python(ocean)

    def quiet_step():
        put(ocean, t := next(times))
        for reader in readers:
            read(reader, t)

    for point in count():
        quiet_step(), quiet_step()  # The short ways open again.
        t, receipt = next(times), None
        with interrupted_at(point) as struck:
            receipt = ocean.put("out", t, {"x": values(t)}, wait=wait)
            wait or receipt.wait()
        stands = t
        if receipt:
            receipt.wait()
        elif struck:
            with suppress(gridlink.ReplayMismatch):
                ocean.put("out", t, {"x": values(t + 1)})
                stands = t + 1
        for reader in readers:
            check(reader.get("ocean", t, timeout=60), stands)
        if not struck:
            break
    assert point > (1 if by_plans else 20)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
@pytest.mark.parametrize("by_plans", [True, False])
def test_a_get_that_did_not_return_is_still_unread(story, delivery, by_plans):
    run = story(pair(air={"puts": True}, delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    times = count(0, 10)
    if not by_plans:
        call_in_python(air)
    for point in count():
        for _ in range(3):
            put(ocean, t := next(times))
            put(air, t)
            with interrupted_at(point if _ == 2 else -1) as struck:
                frame = air.get("ocean", t, timeout=60)
            if struck:
                assert air.next_time("ocean") == t, struck
                frame = air.get("ocean", t, timeout=60)
            check(frame, t)
        if not struck:
            break
    assert point > (1 if by_plans else 20)


def test_large_steps_go_on_under_a_hail_of_signals(story):
    run = story(model("ocean", puts=True, reads={"own": {"source": "ocean"}}))

    def ocean():
        grid, armed, strikes = globe(720, 360), [], 0

        def strike(*_):
            if armed:
                armed.clear()
                raise KeyboardInterrupt

        def insist(call):
            """After `f(*arguments)` has returned, Python may still raise in the caller."""
            nonlocal strikes
            for delay in np.random.default_rng(t).uniform(1e-5, 4e-3, 2):
                returned = False
                try:
                    armed.append(True)
                    signal.setitimer(signal.ITIMER_REAL, delay)
                    result = call()
                    returned = True
                    armed.clear()
                except KeyboardInterrupt:
                    strikes += 1
                if returned:
                    return result
            return call()

        signal.signal(signal.SIGALRM, strike)
        with gridlink.join("ocean", grid=grid) as link:
            for t in range(0, 600, 10):
                fields = {"x": values(t, grid.index)}
                insist(lambda t=t, fields=fields: link.put("out", t, fields))
                check(insist(lambda t=t: link.get("own", t)), t, grid.index)
        return strikes

    assert run.spawn(ocean).result() > 0


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_life_that_was_replaced_gets_nothing_more(story, delivery):
    run = story(pair(air={"puts": True}, delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 50, 10):
        put(ocean, t)
        put(air, t)
        if t < 40:
            read(air, t)
    successor = run.link("air", grid=GRID, cells=INDEX)
    with pytest.raises(gridlink.UsageError, match="has taken its place"):
        air.get("ocean", 40)
    assert successor.next_time("ocean") == 40
