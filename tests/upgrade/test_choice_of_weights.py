"""All ranks make a read by 0.4.0's weights or all by today's, and by today's when they can.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import os
import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

from gridlink.folder.stored_run import StoredRun
from tests.harness import Run, cli
from tests.support import stored
from tests.support.upgrade.begun_by_0_4_0 import write_files
from tests.support.upgrade.choice_of_weights import AS_IF_LARGE, BROKERS, TEXT, put, read
from tests.support.upgrade.weights_of_0_4_0 import OVERRUN


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        write_files(Path(scratch))
        Path(scratch, "sitecustomize.py").write_text(AS_IF_LARGE)
        os.environ["PYTHONPATH"] = scratch
        run = Run(scratch, TEXT, BROKERS).up()
        with run.join("land", grid=OVERRUN) as link:
            for t in range(3):
                link.put("out", t, {"x": np.ones(OVERRUN.shape)})
        put(run, 0, 1)
        assert read(run, "sea", 1, 2) == [[25.71], [25.71] * 2]
        assert read(run, "air", 1, 1) == [[1], [-1]]
        time.sleep(2)  # for the steps that nobody needs to be let go
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "../[oam]*.nc"))


@pytest.fixture
def run(start_run, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(AS_IF_LARGE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    stored.unpack("two_shards_0.4.0.tar.gz", tmp_path)
    text = re.sub(r"\w+\.nc", lambda name: str(tmp_path / name[0]), TEXT)
    run = start_run(text, brokers=BROKERS, up=False)
    stored.unpack("two_shards_0.4.0.tar.gz", run.dir)
    return run


def test_a_read_that_some_ranks_have_made_is_ended_with_their_weights(run):
    assert "only some ranks of sea" in cli("up", run.file, "--dir", run.dir, "--redecompose").stderr
    assert read(run.up(), "sea", 1, 3) == [[], [26]]
    run.down()
    assert read(run.up(), "sea", 3, 3) == [[25.71, 26], []]


@pytest.mark.parametrize("killed", [(), ("b1",)], ids=["at first", "after a failover"])
def test_all_shards_and_regrid_workers_change_over_at_the_first_read_that_was_kept(run, killed):
    stored_run = StoredRun(run.folder)
    stored_run.open_states()
    plans = stored_run.plans(stored_run.view.couplings["air.in"])
    assert stored_run.schedule(plans["b1"]).workers
    put(run.up(), 2, 3)
    run.kill_broker(*killed)
    assert read(run, "air", 2, 2) == [[1], [-1]]
    run.up().kill_broker("b1")
    assert read(run, "air", 3, 3) == [[1], [3]]
    run.up().down()
    assert read(run.up(), "air", 4, 4) == [[1], [3]]


if __name__ == "__main__":
    store(sys.argv[1])
