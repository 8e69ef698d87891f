"""A signal handler may raise at any point of a put or a get. The call is then tried again."""

import gc
import signal
import sys
from contextlib import contextmanager, suppress
from itertools import count

import numpy as np
import pytest

import gridlink
from tests.runs.stories import GRID, INDEX, check, globe, model, pair, put, read, values

READERS = (
    model("ocean", puts=True)
    + model("direct", reads={"ocean": {"delivery": "direct"}})
    + model("bundled", reads={"ocean": {"delivery": "bundled"}})
)


@contextmanager
def interrupted_at(line):
    """Raises KeyboardInterrupt at this line, counting those that Gridlink's own code runs."""
    lines, struck = count(), []

    def trace(frame, event, _):
        if "/gridlink/" not in frame.f_code.co_filename or frame.f_code.co_name == "<lambda>":
            return None
        if event == "line" and next(lines) == line:
            struck.append(f"{frame.f_code.co_filename}:{frame.f_lineno}")
            raise KeyboardInterrupt
        return trace

    with suppress(KeyboardInterrupt):
        gc.disable()  # Python drops an error in the finalizer of another test's garbage.
        sys.settrace(trace)
        try:
            yield struck
        finally:
            sys.settrace(None)
            gc.enable()


@pytest.mark.parametrize("wait", [True, False])
def test_a_put_that_is_tried_again_with_other_values_has_one_version(story, wait):
    run = story(READERS)
    ocean, readers = run.link("ocean"), [run.link("direct"), run.link("bundled")]
    times = count(0, 10)

    def quiet_step():
        put(ocean, t := next(times))
        for reader in readers:
            read(reader, t)

    for line in count():
        quiet_step(), quiet_step()  # The short ways open again.
        t, receipt = next(times), None
        with interrupted_at(line) as struck:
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
    assert line > 20


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_get_that_did_not_return_is_still_unread(story, delivery):
    run = story(pair(air={"puts": True}, delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    times = count(0, 10)
    for line in count():
        for _ in range(3):
            put(ocean, t := next(times))
            put(air, t)
            with interrupted_at(line if _ == 2 else -1) as struck:
                frame = air.get("ocean", t, timeout=60)
            if struck:
                assert air.next_time("ocean") == t, struck
                frame = air.get("ocean", t, timeout=60)
            check(frame, t)
        if not struck:
            break
    assert line > 20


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
