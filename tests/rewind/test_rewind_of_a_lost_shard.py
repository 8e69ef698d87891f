"""No rewind brings back a shard whose copies are both gone, so none says that it has."""

import shutil

import pytest

from gridlink import DataLost
from tests.support.rewind.jobs import CHECKPOINTS, advance, rewind
from tests.support.stories import pair


@pytest.mark.parametrize("through_brokers", [False, True])
def test_it_is_refused(story, through_brokers):
    run = story(pair(CHECKPOINTS))
    with run.link("ocean") as ocean, run.link("air") as air:
        advance(ocean, air, range(0, 60, 10))
    run.down()
    shutil.rmtree(run.folder.data_dir(""))
    if through_brokers:
        with pytest.raises(DataLost):
            run.up().link("ocean")
    assert "are lost" in rewind(run, "--to", 40 * through_brokers, status=1)
