"""The tools for stopped runs do without a log that cannot be read, if the other copy is whole."""

import pytest

from gridlink.errors import ConfigError
from gridlink.folder.stored_run import StoredRun
from tests.harness import cli
from tests.support.stories import GRID, pair, put, read


@pytest.fixture
def run(start_run):
    run = start_run(pair({"checkpoint_every": 10}))
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 0)
        ocean.checkpoint(10)
    run.down()
    return run


def spoil(run, disks):
    """A link to a folder can be listed, and not read."""
    for disk in sorted({file.parent for file in run.dir.glob("data/*/*.shard")})[disks]:
        for file in list(disk.glob("*.shard")):
            file.unlink()
            file.symlink_to(run.path)


@pytest.mark.parametrize("disks", [slice(1), slice(-1, None)], ids=["first", "last"])
def test_the_other_copy_is_used(run, disks):
    spoil(run, disks)
    for command in (["branch", run.path / "branch"], ["rewind"]):
        done = cli(*command, "--dir", run.dir)
        assert done.returncode == 0, done.stderr
    with run.up().join("air", grid=GRID) as air:
        read(air, 0)


def test_with_no_other_copy_it_is_not_taken_for_empty(run):
    spoil(run, slice(None))
    with pytest.raises(ConfigError, match="cannot be read"):
        StoredRun(run.folder).lacking_cuts()
