"""A call that is only slow outlasts `timeouts.lost`."""

import socket
import sqlite3
from contextlib import closing, contextmanager

import numpy as np
import pytest

import gridlink
from tests.support.exchange.limits import SO_MAX_PACING_RATE
from tests.support.stories import Pending, exchange, globe, pair, table


@contextmanager
def checkpoint_in_a_stall(story, **timeouts):
    run = story(table("timeouts", lost=4, **timeouts) + pair({"checkpoint_every": 20}))
    exchange(ocean := run.link("ocean"), run.link("air"), 0, 10)
    with closing(sqlite3.connect(run.folder.store_file, timeout=60)) as records:
        records.execute("BEGIN IMMEDIATE")
        yield run, Pending(ocean.checkpoint, 20)


def test_a_checkpoint_waits_out_a_stall_of_the_coordinator_s_records(story):
    with checkpoint_in_a_stall(story) as (_, held):
        assert held.still_waits(12)
    held.result()


def test_after_stalled_it_names_them(story):
    with checkpoint_in_a_stall(story, stalled=12) as (_, held):
        assert held.still_waits(6)
        with pytest.raises(gridlink.NotSaved, match="the run's records"):
            held.result()


def test_it_does_not_wait_on_for_a_coordinator_that_is_lost_meanwhile(story):
    with checkpoint_in_a_stall(story) as (run, held):
        assert held.still_waits(4)
        run.kill_broker(next(b.name for b in run.status().brokers if b.coordinator))
        with pytest.raises(gridlink.NotSaved):
            held.result()


def test_a_piece_may_take_longer_than_lost_to_reach_its_holder(story):
    run, grid = story(table("timeouts", lost=4) + pair()), globe(1000, 500)
    ocean, air = run.link("ocean", grid=grid), run.link("air")
    ocean.put("out", 0, {"x": np.zeros(grid.shape)})
    for holder in ocean._session.holders:
        holder._channel.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        holder._channel.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 400_000)
    air.get("ocean", 0)
    frame = Pending(air.get, "ocean", 10)
    ocean.put("out", 10, {"x": np.ones(grid.shape)})
    np.testing.assert_allclose(frame.result()["x"], 1)
