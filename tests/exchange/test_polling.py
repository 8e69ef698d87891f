"""Gets with a short timeout, made again and again, end as one long get does."""

import time

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.exchange.polling import poll, polled
from tests.support.stories import (
    NORTH,
    SOUTH,
    Pending,
    blames,
    check,
    exchange,
    globe,
    model,
    pair,
    put,
    read,
    table,
)

SOON_LOST = table("timeouts", lost=3)


def test_a_poll_learns_that_its_producer_is_dead_and_then_that_it_is_back(story):
    run = story(SOON_LOST + pair())
    ocean, air = run.puppet("ocean"), run.link("air")
    exchange(ocean, air, 0)
    ocean.kill()
    with blames(gridlink.PeerLost, "ocean"):
        polled(air, 10)
    put(run.link("ocean"), 10)
    read(air, 10)


def test_a_verdict_from_between_two_polls_does_not_fail_a_get_after_the_return(story):
    run = story(SOON_LOST + pair() + model("ice", reads={"ocean": {}}))
    ocean, air, ice = run.puppet("ocean"), run.link("air"), run.link("ice")
    assert not poll(air, 0, timeout=0.3) and not poll(air, 0, timeout=0.3)
    ocean.kill()
    with blames(gridlink.PeerLost, "ocean"):
        ice.get("ocean", 0)
    again = run.link("ocean")
    pending = Pending(read, air, 0)
    pending.still_waits(0.2)
    put(again, 0)
    pending.result()


def test_a_poll_that_was_given_up_does_not_shorten_another_rank_s_wait(story):
    run = story(table("timeouts", lost=3, stalled=5) + pair() + model("ice", reads={"ocean": {}}))
    air, ice = run.link("air"), run.link("ice")
    assert not poll(air, 0, timeout=0.3) and not poll(air, 0, timeout=0.3)
    for _ in range(2):
        began = time.monotonic()
        with blames(gridlink.PeerStalled, "ocean"):
            ice.get("ocean", 0)
        assert time.monotonic() - began > 4


def test_a_life_that_was_replaced_does_not_use_an_answer_that_came_between_polls(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    assert not poll(air, 0, timeout=0.3) and not poll(air, 0, timeout=0.3)
    put(ocean, 0)
    session = air._session
    with air._lock:
        wait_until(lambda: session.poller.wait(0) >= 0 and session.polls["ocean"].late)
        successor = run.link("air")
        read(successor, 0)
        with pytest.raises(gridlink.UsageError):
            air.get("ocean", 0)


def test_nor_does_one_that_is_cut_off(story, monkeypatch):
    run = story(pair(), brokers=4)
    ocean, old = run.link("ocean", broker="b0"), run.link("air", broker="elsewhere")
    with old._lock, monkeypatch.context() as cut_off:
        assert not any(poll(old, 0, timeout=0.3) for _ in range(3))
        put(ocean, 0)
        wait_until(lambda: old._poller.wait(0) >= 0 and old._session.polls["ocean"].late)
        cut_off.setattr(old._poller, "wait", lambda *_: time.sleep(0.001))
        read(run.link("air", broker="b1"), 0)
        assert not poll(old, 0, timeout=1) and not poll(old, 0)


def test_a_poll_is_not_held_by_a_late_rank_that_it_does_not_need(story):
    run = story(pair({"ranks": 2}, {"ranks": 2}, delivery="bundled"))
    oceans = [run.link("ocean", k, "b0", cells=c) for k, c in enumerate([SOUTH, NORTH])]
    airs = [run.link("air", k, "b1", cells=c) for k, c in enumerate([SOUTH, NORTH])]
    for ocean, cells in zip(oceans, [SOUTH, NORTH], strict=True):
        put(ocean, 0, cells=cells)
    for air, cells in zip(airs, [SOUTH, NORTH], strict=True):
        read(air, 0, cells=cells)
    put(oceans[0], 10, cells=SOUTH)
    check(polled(airs[0], 10), 10, SOUTH)


def test_a_poll_finds_restarted_brokers(story):
    run = story(table("storage", durability="disk") + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    with air._lock:  # Polls that follow each other closely keep the progress thread out.
        run.kill_broker(*run.broker_processes())
        assert not poll(air, 10)
        run.up()
        put(ocean, 10)
        check(polled(air, 10), 10)


def test_a_poll_learns_that_its_brokers_are_gone(story):
    run = story(SOON_LOST + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    run.kill_broker(*run.broker_processes())
    with pytest.raises(gridlink.PeerLost, match="have not answered"):
        polled(air, 10)


def test_ranks_that_poll_for_each_other_are_in_no_deadlock(story):
    ocean = model("ocean", puts=True, reads={"air": {"lag": 10}})
    run = story(SOON_LOST + ocean + model("air", puts=True, reads={"ocean": {}}))
    ocean, air = run.link("ocean"), run.link("air")
    waiting, end = Pending(read, air, 0), time.monotonic() + 5
    while time.monotonic() < end:
        assert not poll(ocean, 10, "air", timeout=0.6)
    put(ocean, 0)
    waiting.result()


def test_a_frame_that_takes_longer_than_a_poll_is_sent_once_and_kept(story, monkeypatch):
    run, grid = story(pair(air={"lost_reads": "accept"})), globe(600, 400)
    ocean, air = run.link("ocean", grid=grid), run.link("air", grid=grid)
    field = np.arange(240_000.0).reshape(400, 600)
    ocean.put("out", 0, {"x": field})
    session, bodies, held = air._session, [], []
    answer = session._answer

    def slowly(connection, reply, body):
        """Each answer of the near holder is handed over only when its get has timed out."""
        if connection is session.holders[1]:
            return answer(connection, reply, body)
        held.append((connection, reply, body))
        while held and held[0][1].ticket not in session.calls:
            bodies.extend([held[0][2]] if type(held[0][1]).__name__ == "Delivery" else [])
            answer(*held.pop(0))

    monkeypatch.setattr(session, "_answer", slowly)
    np.testing.assert_allclose(polled(air, 0)["x"], field)
    assert sum(body is not None for body in bodies) <= 1
