"""A run is copied to another file system, and the original is put away before the copy starts."""

import tempfile
from pathlib import Path

import pytest

import gridlink
from gridlink.wire.folder import RunFolder
from tests.runs.stories import pair, read
from tests.runs.test_identity import copy, stopped, swap_in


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
