"""A run is copied to another file system, and the original is put away before the copy starts."""

import tempfile
from pathlib import Path

import pytest

import gridlink
from gridlink.wire.folder import RunFolder
from tests.runs.stories import pair, put, read
from tests.runs.test_identity import copy, stopped, swap_in
from tests.runs.test_recording_is_faithful import tape  # noqa: F401


@pytest.mark.parametrize("put_in", ["old/run", "far/away/elsewhere"])
def test_their_disks_cannot_be_mixed(story, put_in):
    run, branch = stopped(story), story(pair(), up=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        branch.dir = Path(place, "copy")
        branch.folder = RunFolder(branch.dir)
        copy(run.dir, branch.dir)
        (run.path / put_in).parent.mkdir(parents=True)
        run.dir = run.dir.rename(run.path / put_in)
        run.folder = RunFolder(run.dir)
        for _ in range(2):
            air = branch.up().link("air")
            branch.down()
        assert air.run_id != run.id or put_in != "old/run"
        read(run.up().link("air"), 0, 10)
        run.down()
        swap_in(branch.folder.data_dir("b1"), run, "b1")
        with pytest.raises(gridlink.ConfigError, match="belongs to another run"):
            run.up()


def test_a_recording_does_not_take_frames_from_both_in_turn(story, tape):  # noqa: F811
    def job(run, *times):
        put(run.up().link("ocean"), *times)
        read(tape.record(run), *times)
        run.down()

    run, branch = story(pair()), story(pair(), up=False)
    job(run, 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        branch.dir = Path(place, "copy")
        branch.folder = RunFolder(branch.dir)
        copy(run.dir, branch.dir)
        (run.path / "far/away").mkdir(parents=True)
        run.dir = run.dir.rename(run.path / "far/away/elsewhere")
        run.folder = RunFolder(run.dir)
        job(branch, 10)
        with pytest.raises(gridlink.ConfigError, match="a copy of this run"):
            job(run, 10)
        job(branch, 20)
    read(tape.replay(), 0, 10, 20)
