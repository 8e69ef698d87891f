"""A large backlog is copied behind the new puts, and spills while there is memory to spare."""

import numpy as np

from tests.harness import cli, wait_until
from tests.support.stories import Pending, globe, pair, put, read, table

GRID = globe(256, 128)
CELLS = np.asarray(GRID.index)

HELD_COPY = """
import os
from gridlink.broker.replication.backlog import BacklogCopy

ask = BacklogCopy._ask

def ask_once_let(copy, digests, urgent):
    if urgent or not os.path.exists(os.environ["HOLD"]):
        return ask(copy, digests, urgent)
    copy._epoch.retry(lambda: ask_once_let(copy, digests, urgent))

BacklogCopy._ask = ask_once_let
"""
SHORT_MEMORY = """
import psutil

real = psutil.virtual_memory
psutil.virtual_memory = lambda: real()._replace(available=150 << 20)
"""


def customize(source, tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=":")


def test_puts_go_on_while_a_backlog_is_copied_and_a_checkpoint_waits(story, tmp_path, monkeypatch):
    customize(HELD_COPY, tmp_path, monkeypatch)
    (hold := tmp_path / "hold").touch()
    monkeypatch.setenv("HOLD", str(hold))
    text = table("storage", memory="8MiB") + pair({"checkpoint_every": 1200}, max_behind=1000)
    run = story(text, brokers=4)
    ocean, air = run.link("ocean", broker="b3", grid=GRID), run.link("air", broker="b2", grid=GRID)
    put(ocean, *range(0, 1000, 10), cells=CELLS)
    own, partner = run.holders("ocean")
    run.kill_broker(partner)

    put(ocean, *range(1000, 1200, 10), cells=CELLS)
    rank = wait_until(lambda: next((r for r in run.status().ranks if r.one_copy), None))
    assert (rank.component, rank.holders, rank.one_copy) == ("ocean", [own], {"out": (0, 980)})
    told = 'Steps of ocean\'s "out" from t=0 to t=980 have one'
    wait_until(lambda: told in " ".join(cli("status", "--dir", run.dir).stdout.split()))
    checkpoint = Pending(ocean.checkpoint, 1200).still_waits()

    hold.unlink()
    checkpoint.result()
    run.holders("ocean")
    run.holders("air")
    run.kill_broker(own)
    read(air, *range(0, 1200, 10), cells=CELLS)


def test_a_backlog_spills_before_its_holders_run_out_of_memory(story, tmp_path, monkeypatch):
    customize(SHORT_MEMORY, tmp_path, monkeypatch)
    run = story(pair(max_behind=2000))
    ocean, air = run.link("ocean", broker="b0", grid=GRID), run.link("air", broker="b2", grid=GRID)
    put(ocean, *range(0, 8000, 10), cells=CELLS)

    def has_spilled(broker):
        return broker.memory_bytes < 100 << 20 < broker.disk_bytes

    wait_until(lambda: sum(map(has_spilled, run.status().brokers)) >= 2)
    read(air, *range(0, 8000, 10), cells=CELLS)
