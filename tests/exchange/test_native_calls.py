"""Usual puts and gets are made in C, and give what Python's give."""

import gc
import weakref

import numpy as np
import pytest

import gridlink
from gridlink.client.native.lent import template
from gridlink.wire import messages as m
from tests.harness import wait_until
from tests.support.native import TOGETHER, planned_pair, until_native
from tests.support.stories import (
    GRID,
    INDEX,
    Pending,
    check,
    exchange,
    globe,
    pair,
    put,
    read,
    table,
    values,
)

deliveries = pytest.mark.parametrize("delivery", ["bundled", "direct"])


def linked(story, text="", **input):
    run = story(text + planned_pair(**input))
    return run, run.link("ocean", broker="b0"), run.link("air", broker="b1")


@deliveries
@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
def test_usual_steps_are_native_also_after_a_call_that_python_serves(story, delivery, tls):
    _, ocean, air = linked(story, table("network", tls=tls), delivery=delivery)
    for python_call in (lambda: air.next_time("ocean"), lambda: ocean.restart_time, int):
        python_call()
        t = next(until_native(ocean, air))
        assert ocean.next_time("out") == air.next_time("ocean") == t
    assert air.timing.model_seconds == t - 10


@deliveries
def test_a_native_frame_is_as_one_that_python_makes_with_masks_that_change(story, delivery):
    _, ocean, air = linked(story, delivery=delivery)
    kept = []

    def step(ocean, air, t):
        missing = (INDEX + t // 10) % 3 == 0
        ocean.put("out", t, {"x": np.ma.array(values(t), mask=missing)})
        kept.append((air.get("ocean", t), t, missing))

    for _ in range(5):
        until_native(ocean, air, step)
    for frame, t, missing in kept:
        assert (frame.time, frame.window, frame.repeated) == (t, (t, t), False)
        np.testing.assert_array_equal(frame["x"].mask, missing)
        np.testing.assert_array_equal(frame["x"].filled(-1), np.where(missing, -1, values(t)))
        np.testing.assert_allclose(frame.fraction("x"), ~missing)
    assert kept[-1][0].to_xarray()["x"].dims == kept[0][0].to_xarray()["x"].dims


OUTS = {
    "plain": lambda: np.zeros(INDEX.shape),
    "strided": lambda: np.zeros((*INDEX.shape, 2))[..., 0],
    "masked": lambda: np.ma.array(np.zeros(INDEX.shape), mask=False),
    "pair": lambda: (np.zeros(INDEX.shape), np.zeros(INDEX.shape, bool)),
}


@deliveries
@pytest.mark.parametrize("kind", OUTS)
def test_a_native_get_fills_out(story, delivery, kind):
    _, ocean, air = linked(story, delivery=delivery)
    out = OUTS[kind]()
    array, mask = out if kind == "pair" else (np.asarray(out), None)

    def step(ocean, air, t):
        missing = (INDEX + t // 10) % 3 == 0
        ocean.put("out", t, {"x": np.ma.array(values(t), mask=missing)})
        frame = air.get("ocean", t, out={"x": out})
        np.testing.assert_array_equal(array, np.where(missing, np.nan, values(t)))
        if kind in ("masked", "pair"):
            np.testing.assert_array_equal(out.mask if mask is None else mask, missing)
        array[...] = 0  # The frame has values of its own.
        np.testing.assert_array_equal(frame["x"].filled(-1), np.where(missing, -1, values(t)))

    for _ in range(3):
        until_native(ocean, air, step)


def test_mistakes_are_refused_as_in_python_and_use_up_no_step(story):
    _, ocean, air = linked(story)
    for wrong in ({"y": values(0)}, {"x": values(0).T}, {"x": values(0), "y": 0}, [values(0)]):
        t = next(until_native(ocean, air))
        with pytest.raises(gridlink.UsageError, match=rf'ocean rank 0: put\("out", t={t}\)'):
            ocean.put("out", t, wrong)
    for wrong in ({"y": values(0)}, {"x": np.zeros(3)}, [values(0)]):
        put(ocean, t := next(until_native(ocean, air)))
        with pytest.raises(gridlink.UsageError, match=rf'air rank 0: get\("ocean", t={t}\)'):
            air.get("ocean", t, out=wrong)
        read(air, t)
    t = next(until_native(ocean, air))
    for time in (t - 10, t + 10, -1, 1 << 70):
        with pytest.raises(gridlink.UsageError):
            ocean.put("out", time, {"x": values(0)})
        with pytest.raises(gridlink.GridlinkError):
            air.get("ocean", time)
    exchange(ocean, air, t)


@pytest.mark.parametrize("hook", ["keep", "deliver"])
def test_a_read_is_unread_if_its_hook_raises(story, hook):
    _, ocean, air = linked(story)

    def fail(_):
        raise ZeroDivisionError

    put(ocean, t := next(until_native(ocean, air)))
    with pytest.raises(ZeroDivisionError):
        air.get("ocean", t, **{hook: fail})
    assert air.next_time("ocean") == t
    check(air.get("ocean", t), t)


@deliveries
def test_a_get_that_waits_long_is_named_and_then_served(story, delivery):
    run, ocean, air = linked(story, delivery=delivery)
    t = next(until_native(ocean, air))
    waiting = Pending(read, air, t)
    wait_until(lambda: f'get("ocean", t={t})' in [rank.call for rank in run.status().ranks])
    put(ocean, t)
    waiting.result()
    until_native(ocean, air)


@deliveries
@pytest.mark.parametrize("timeout", [0, 1], ids=["python", "native"])
def test_a_get_that_waits_in_vain_does_not_count_as_computing(story, delivery, timeout):
    _, ocean, air = linked(story, delivery=delivery)
    t, before = next(until_native(ocean, air)), air.timing
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", t, timeout)
    exchange(ocean, air, t)
    assert air.timing.inside > before.inside  # Or else it has waited for longer than its calls.


def test_each_checkpoint_and_a_close_tell_the_holders_of_the_native_reads_before_them(story):
    run = story(TOGETHER + pair({"checkpoint_every": 10}, {"checkpoint_every": 10}))
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    cursor = air._inputs["ocean"].cursor

    def step(ocean, air, t):
        exchange(ocean, air, t)
        for link in ocean, air:
            link.checkpoint(t + 10)
        assert cursor.carrier.message.unread == t + 10

    exchange(ocean, air, t := next(until_native(ocean, air, step)))
    air.close()
    assert cursor.carrier.message.unread == t + 10


def test_a_read_that_has_timed_out_is_no_longer_polled_once_it_is_made(story):
    _, ocean, air = linked(story, delivery="bundled")
    t = next(until_native(ocean, air))
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", t, timeout=0)
    put(ocean, t)
    wait_until(lambda: air.next_time("ocean") and not air._session.calls)  # It grants the plans.
    read(air, t)
    assert not air._session.polls


@deliveries
@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
def test_a_native_put_is_finished_across_a_failover(story, delivery, holder):
    run, ocean, air = linked(story, delivery=delivery)
    times = until_native(ocean, air)
    lost = run.holders("ocean")[holder]
    run.pause_broker(lost) if holder else run.kill_broker(lost)
    exchange(ocean, air, next(times), next(times))
    assert lost not in run.holders("ocean")


@deliveries
@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
def test_pieces_and_packets_that_are_longer_than_a_read_of_a_socket(story, delivery, tls):
    grid = globe(240, 120)
    run = story(table("network", tls=tls) + planned_pair(delivery=delivery))
    ocean, air = run.link("ocean", grid=grid, broker="b0"), run.link("air", grid=grid, broker="b1")
    cells = np.asarray(grid.index)

    for _ in range(3):
        until_native(ocean, air, lambda *call: exchange(*call, cells=cells))


def test_rows_that_are_due_only_at_some_puts_and_converted_units(story):
    text = TOGETHER + table("components.ocean", ranks=1, checkpoint_every=10**6)
    text += table("components.ocean.outputs.out", every=10) + 'fields.x = { units = "m" }\n'
    text += table("components.air", ranks=1, checkpoint_every=10**6)
    for name, every, delivery in (
        ("ocean", 10, "bundled"),
        ("a", 30, "bundled"),
        ("b", 20, "direct"),
    ):
        reads = {"from": "ocean.out", "every": every, "delivery": delivery, "reduce": "instant"}
        text += table(f"components.air.inputs.{name}", **reads)
        text += 'fields.x = { units = "cm" }\n' * (name != "ocean")
    run, coarse = story(text), globe(4, 2)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", grid=coarse, broker="b1")

    def step(ocean, air, t):
        ocean.put("out", t, {"x": np.full(INDEX.shape, float(t))})
        for name, factor in ("ocean", 1), ("a", 100), ("b", 100):
            if air.due(name, t):
                np.testing.assert_allclose(air.get(name, t)["x"], t * factor)
        return t

    times = iter(range(0, 10**6, 10))
    wait_until(lambda: step(ocean, air, next(times)) and ocean._native_calls[0] > 20)
    assert air._native_calls[1]


def test_a_closed_link_that_has_made_native_calls_is_freed(story):
    run = story(planned_pair(delivery="direct"))
    ocean = run.link("ocean")
    with gridlink.join("air", rank=0, grid=GRID, run=run.dir) as air:
        until_native(ocean, air)
        session = weakref.ref(air._session)
    del air
    wait_until(lambda: gc.collect() >= 0 and session() is None)


def test_a_template_has_a_message_s_bytes_around_its_varying_fields():
    parts = template(m.Noted("sst", 0, shard="b1", epoch=193), "time")
    assert parts == (b"\x96\xa5Noted\xa3sst", b"\xa2b1\xcc\xc1\x00")
