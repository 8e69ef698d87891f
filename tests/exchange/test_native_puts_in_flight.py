"""Puts that do not wait, and puts that wait for credit, are made in C too."""

import os
from itertools import count

import numpy as np
import pytest

import gridlink
from tests.harness import PATIENCE, wait_until
from tests.support.native import TOGETHER, planned_pair, until_native
from tests.support.stories import INDEX, Pending, check, globe, put, read, table, values

deliveries = pytest.mark.parametrize("delivery", ["bundled", "direct"])
LONG = globe(320, 160)
"""Its pieces may be kept back."""


def linked(story, text="", grid=None, **input):
    run, where = story(text + planned_pair(**input)), {"grid": grid} if grid else {}
    return run, run.link("ocean", broker="b0", **where), run.link("air", broker="b1", **where)


def begin(link, t, cells=INDEX):
    array = values(t, cells)
    receipt = link.put("out", t, {"x": array}, wait=False)
    array[...] = -1
    return receipt


def until_one_begins_natively(ocean, air, cells=INDEX, lag=0):
    """Gives the time and the receipt of that put. The reads of all earlier ones are made."""
    times, begun = count(ocean.next_time("out"), 10), []

    def is_native():
        if begun:
            t, receipt = begun.pop()
            check(air.get("ocean", t + lag, PATIENCE), t, cells)
            receipt.wait()
        before = ocean._native_calls[0]
        begun.append((t := next(times), begin(ocean, t, cells)))
        return ocean._native_calls[0] > before

    wait_until(is_native)
    return begun[0]


@deliveries
@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
@pytest.mark.parametrize("lag", [0, 10], ids=["sent at once", "kept back"])
def test_a_put_is_saved_and_read_while_its_model_makes_no_call(story, delivery, tls, lag):
    _, ocean, air = linked(story, table("network", tls=tls), LONG, delivery=delivery, lag=lag)
    cells = np.asarray(LONG.index)
    for python_call in int, lambda: ocean.explain(""), int:
        t, receipt = until_one_begins_natively(ocean, air, cells, lag)
        python_call()  # Python then adopts the put.
        check(air.get("ocean", t + lag, PATIENCE), t, cells)
        receipt.wait()
        assert ocean.next_time("out") == t + 10


@deliveries
@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("then", ["nothing", "wait", "put", "close"])
def test_a_put_in_flight_outlives_a_holder(story, delivery, holder, then):
    run, ocean, air = linked(story, delivery=delivery)
    t, receipt = until_one_begins_natively(ocean, air)
    receipt.wait(), read(air, t)
    lost = run.holders("ocean")[holder]
    run.pause_broker(lost) if holder else run.kill_broker(lost)
    receipt = begin(ocean, t + 10)
    ways = {"wait": receipt.wait, "put": lambda: put(ocean, t + 20), "close": ocean.close}
    ways.get(then, int)()
    read(air, t + 10)
    receipt.wait()


def test_a_receipt_raises_for_a_put_that_was_in_flight_at_an_abort_or_a_fork(story):
    run, ocean, air = linked(story)
    t, receipt = until_one_begins_natively(ocean, air)
    receipt.wait(), read(air, t)
    for name in ("b0", "b1", "b2"):  # So that no failover saves it.
        run.pause_broker(name)
    receipt = begin(ocean, t + 10)
    if not (child := os.fork()):
        try:
            receipt.wait()
        except gridlink.UsageError:
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    ocean.abort(), air.abort()
    with pytest.raises(gridlink.UsageError, match="closed"):
        receipt.wait()


@deliveries
def test_models_that_wait_for_each_other_have_several_puts_in_flight(story, delivery):
    names, text = ["a", "b", "c"], TOGETHER
    for model, partner in ("ocean", "air"), ("air", "ocean"):
        text += table(f"components.{model}", ranks=1, checkpoint_every=10**6)
        for name in names:
            source = {"from": f"{partner}.{name}", "delivery": delivery}
            text += table(f"components.{model}.outputs.{name}", every=10, fields=["x"])
            text += table(f"components.{model}.inputs.from_{name}", **source)
    run, times = story(text), count(0, 10)
    links = run.link("ocean", broker="b0"), run.link("air", broker="b1")

    def step(link, t):
        before = link._native_calls
        for k, name in enumerate(names):
            link.put(name, t, {"x": values(t + k)}, wait=False)
        for k, name in enumerate(names):
            check(link.get(f"from_{name}", t, PATIENCE), t + k)
        return link._native_calls == (before[0] + 3, before[1] + 3)

    def is_all_native():
        t = next(times)
        ocean, air = [Pending(step, link, t) for link in links]
        return ocean.result() & air.result()

    for _ in range(5):
        wait_until(is_all_native)


def test_long_packets_between_unlike_grids_are_made_natively(story):
    run, fine, coarse = story(planned_pair(delivery="direct")), globe(640, 320), LONG
    ocean = run.link("ocean", grid=fine, broker="b0")
    air = run.link("air", grid=coarse, broker="b1")

    def step(ocean, air, t):
        ocean.put("out", t, {"x": np.full(fine.shape, float(t))})
        np.testing.assert_allclose(air.get("ocean", t, PATIENCE)["x"], t)

    def is_native_from_a_ring():
        until_native(ocean, air, step)
        return any(route.ring for route in ocean._outputs["out"].routes)

    for _ in range(10):
        wait_until(is_native_from_a_ring)


def test_a_held_put_is_named_and_goes_on_with_its_reader(story):
    run, ocean, air = linked(story, max_behind=2)
    t = next(until_native(ocean, air))
    put(ocean, t, t + 10)
    held = Pending(put, ocean, t + 20)
    wait_until(lambda: f'put("out", t={t + 20})' in [rank.call for rank in run.status().ranks])
    read(air, t), held.result(), read(air, t + 10, t + 20)
    wait_until(lambda: not any(rank.call for rank in run.status().ranks))
