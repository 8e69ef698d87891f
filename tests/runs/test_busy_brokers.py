"""A broker that computes for seconds in one turn, as on a huge shard, is not given up for good."""

import pytest

from tests.harness import wait_until
from tests.runs.stories import exchange, pair, table

_BUSY = """
import importlib, os, time

def busy(real):
    def call(*arguments):
        end = time.thread_time() + 2 * os.path.exists({marker!r})
        while time.thread_time() < end:
            pass
        return real(*arguments)
    return call

kind = getattr(importlib.import_module("gridlink.broker.replication.{module}"), "{kind}")
kind.{method} = busy(kind.{method})
"""


@pytest.mark.parametrize(
    ("module", "kind", "method"),
    [("state_transfer", "Joiner", "_snapshot"), ("near", "NearHolder", "__init__")],
    ids=["many pieces", "many inputs"],
)
def test_a_failover_ends(story, tmp_path, monkeypatch, module, kind, method):
    marker = tmp_path / "huge"
    patch = _BUSY.format(marker=str(marker), module=module, kind=kind, method=method)
    (tmp_path / "sitecustomize.py").write_text(patch)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    run = story(table("timeouts", lost=60) + pair(), brokers=6)
    ocean, air = run.link("ocean", broker="b3"), run.link("air", broker="b3")
    exchange(ocean, air, 0)
    marker.touch()
    run.kill_broker("b3")
    exchange(ocean, air, *range(10, 200, 10))
    wait_until(lambda: "b3" not in run.holders("ocean"))
