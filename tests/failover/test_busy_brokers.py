"""A broker that computes for seconds in one turn, as on a huge shard, keeps that shard."""

import pytest

from gridlink.broker.health.long_turns import LongTurns
from tests.harness import wait_until
from tests.support.stories import exchange, pair, table

_BUSY = """
import os, time
from gridlink.broker.replication.near import NearHolder

def begin(*arguments, real=NearHolder.__init__):
    end = time.thread_time() + 2 * os.path.exists({!r})
    while time.thread_time() < end:
        pass
    real(*arguments)

NearHolder.__init__ = begin
"""
_ENCODING = """
import os, time
from gridlink.broker.node import Node
from gridlink.broker.state.shard_state import freeze

class Piece:
    size = 1
    def __init__(self, seconds):
        self.seconds = seconds
    @property
    def digest(self):
        self.seconds and time.sleep(self.seconds)
        return b""

def tend(node, ticks, real=Node._tend):
    if os.path.exists(marker := {marker!r} + node._card.name):
        freeze([Piece({seconds} * (n % 1000 == 0)) for n in range(200_000)])
        os.unlink(marker)
    return real(node, ticks)

Node._tend = tend
"""


@pytest.fixture
def encoding(story, tmp_path, monkeypatch):
    """A run in which a near holder encodes 200,000 pieces, in these seconds for each thousand."""

    def start(seconds, leads=False):
        patch = _ENCODING.format(marker=f"{tmp_path}/encode-", seconds=seconds)
        (tmp_path / "sitecustomize.py").write_text(patch)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        run = story(table("timeouts", lost=24) + pair())
        name = next(each.name for each in run.status().brokers if each.coordinator == leads)
        links = run.link("ocean", broker=name), run.link("air", broker=name)
        exchange(*links, 0)
        before = moves(run)
        (marker := tmp_path / f"encode-{name}").touch()
        return links, marker, lambda: moves(run) - before

    return start


def moves(run):
    logs = (run.folder.log_file(f"b{n}").read_text() for n in range(3))
    return {line for log in logs for line in log.splitlines() if " moves to " in line}


@pytest.mark.parametrize("leads", [False, True])
def test_a_broker_keeps_a_shard_that_takes_a_third_of_lost_to_encode(encoding, leads):
    links, marker, new_moves = encoding(0.04, leads)
    wait_until(lambda: not marker.exists())
    exchange(*links, 10)
    assert not new_moves()


def test_one_that_hangs_in_it_is_replaced(encoding):
    links, marker, new_moves = encoding(999)
    wait_until(new_moves)
    exchange(*links, 10)
    assert marker.exists()


def test_a_failover_ends_though_each_new_holder_is_busy_for_long(story, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_BUSY.format(str(marker := tmp_path / "huge")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run = story(table("timeouts", lost=60) + pair(), brokers=6)
    ocean, air = run.link("ocean", broker="b3"), run.link("air", broker="b3")
    exchange(ocean, air, 0)
    marker.touch()
    run.kill_broker("b3")
    exchange(ocean, air, *range(10, 200, 10))


def test_only_work_counts_and_only_for_a_while():
    def after(seconds, computed):
        clocks[:] = clocks[0] + seconds, clocks[1] + computed
        return turns.look()

    clocks = [0, 0]
    turns = LongTurns(lambda: clocks[0], lambda: clocks[1])
    assert [after(30, 0), after(0.25, 4), after(3, 2), after(2, 2), after(301, 0)] == [
        0,
        0,
        3,
        3,
        0,
    ]
