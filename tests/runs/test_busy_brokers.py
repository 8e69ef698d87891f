"""A broker that computes for seconds in one turn, as on a huge shard, keeps that shard."""

from gridlink.broker.health.long_turns import LongTurns
from tests.runs.stories import exchange, pair, table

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
