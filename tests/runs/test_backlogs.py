"""A lost copy of a large backlog is made behind the new puts."""

import numpy as np

from tests.harness import cli, wait_until
from tests.runs.stories import Pending, globe, pair, put, read, table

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


def test_puts_go_on_while_a_backlog_is_copied_and_a_checkpoint_waits(story, tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(HELD_COPY)
    (hold := tmp_path / "hold").touch()
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=":")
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
