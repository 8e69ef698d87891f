"""Calls that other threads or a slow link hold up, but which can still succeed."""

import socket
from contextlib import suppress

import numpy as np
import pytest

from gridlink import Timeout
from gridlink.client.calls.turns import Turn
from gridlink.util import signals
from tests.harness import wait_until
from tests.support.exchange.limits import SO_MAX_PACING_RATE
from tests.support.stories import Pending, check, globe, model, pair, put, table


def test_one_thread_polls_for_the_answer_to_what_another_has_yet_to_put(story):
    run = story(
        model("ocean", puts=True, reads={"air": {}}) + model("air", puts=True, reads={"ocean": {}})
    )
    ocean, air = run.link("ocean"), run.link("air")

    def poll():
        while True:
            with suppress(Timeout):
                return air.get("ocean", 0, timeout=1)

    question, answer = Pending(ocean.get, "air", 0), Pending(poll)
    assert question.still_waits(7)
    put(air, 0)
    check(question.result(), 0)
    put(ocean, 0)
    check(answer.result(), 0)


def test_a_thread_whose_timeout_ran_out_keeps_its_place(story):
    turns, served = story(pair()).link("air")._turns, []

    def call(name, timeout=None):
        with signals.held, Turn(turns, "get", timeout=timeout):
            served.append(name)

    def poll():
        with pytest.raises(Timeout):
            call("poll", 0.1)
        later = Pending(call, "later")
        wait_until(lambda: turns.queue)
        call("poll")
        later.result()

    with signals.held, Turn(turns, "get"):
        polling = Pending(poll)
        wait_until(lambda: len(turns.queue) == 2)
    polling.result()
    assert served == ["poll", "later"]


def test_a_put_waits_while_its_piece_leaves_the_kernel_s_buffer(story):
    run, grid = story(table("timeouts", lost=4) + pair()), globe(200, 200)
    ocean, air = run.link("ocean", grid=grid), run.link("air")
    ocean.put("out", 0, {"x": np.zeros(grid.shape)})
    for holder in ocean._session.holders:  # The buffer takes the whole piece, for 10 s.
        holder._channel.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        holder._channel.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 32_000)
    air.get("ocean", 0)
    frame = Pending(air.get, "ocean", 10)
    ocean.put("out", 10, {"x": np.ones(grid.shape)})
    np.testing.assert_allclose(frame.result()["x"], 1)
