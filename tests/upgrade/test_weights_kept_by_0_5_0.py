"""Runs of 0.4.0 in which a job of 0.5.0 kept the old weights, and stored that verdict.

Never write the archives anew to make this pass. They are what `store` wrote under 0.5.0.
"""

import os
import re
import sys
import tempfile
from pathlib import Path

from tests.harness import Run
from tests.support import stored
from tests.support.upgrade import between_checkpoints as upgrade
from tests.support.upgrade import choice_of_weights as choice


def with_files_in(folder):
    (folder / "sitecustomize.py").write_text(choice.AS_IF_LARGE)
    return re.sub(r"\w+\.nc", lambda name: str(folder / name[0]), choice.TEXT)


def store(archive):
    """The sea has half made another read. The air has not made the last one that lacks cells."""
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["PYTHONPATH"] = scratch
        stored.unpack("two_shards_0.4.0.tar.gz", scratch)
        run = Run(scratch, with_files_in(Path(scratch)), choice.BROKERS)
        stored.unpack("two_shards_0.4.0.tar.gz", run.dir)
        assert choice.read(run.up(), "sea", 2, 3) == [[25.71], [25.71]]
        assert choice.read(run, "air", 2, 1) == [[1], []]
        choice.put(run, 2, 3)
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "maps.json", "../[oam]*.nc"))


def store_a_replay(archive):
    with tempfile.TemporaryDirectory() as scratch:
        stored.unpack("between_checkpoints_0.4.0.tar.gz", (run := Run(scratch, upgrade.TEXT)).dir)
        assert upgrade.job(run, 5) == [25.71] * 3
        stored.pack(run.dir, archive)


def test_only_the_reads_that_it_began_have_the_old_weights(start_run, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    stored.unpack("kept_weights_0.5.0.tar.gz", tmp_path)
    run = start_run(with_files_in(tmp_path), brokers=choice.BROKERS, up=False)
    stored.unpack("kept_weights_0.5.0.tar.gz", run.dir)
    assert choice.read(run.up(), "sea", 3, 3) == [[25.71], []]
    assert choice.read(run, "air", 4, 4) == [[1, 1], [-1, 3, 3]]


def test_only_a_replay_of_its_reads_has_the_old_weights(start_run):
    run = start_run(upgrade.TEXT, up=False)
    stored.unpack("kept_weights_in_a_replay_0.5.0.tar.gz", run.dir)
    assert upgrade.job(run, 7) == [25.71, 26, 26]


if __name__ == "__main__":
    (store_a_replay if "replay" in sys.argv[1] else store)(sys.argv[1])
