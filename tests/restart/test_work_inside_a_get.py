"""A rank is killed while a recorder or the bindings are still at work on a read."""

import os
import signal

import pytest

import gridlink
from gridlink.apps.embedding import joined
from gridlink.client.offline import recording_file
from tests.support.stories import GRID, pair, put


def die(*_):
    os.kill(os.getpid(), signal.SIGKILL)


def dies_in_the_recordings_sync(tape):
    os.environ["GRIDLINK_RECORD"] = str(tape)
    link = gridlink.join("air", rank=0, grid=GRID)
    link.get("ocean", 0)
    recording_file.os.fsync = die
    link.get("ocean", 10)


def dies_in_the_bindings(_):
    link = joined.Joined(gridlink.join("air", rank=0, grid=GRID), 0)
    link.get("ocean", 0, [], None)
    joined.id = die  # With nothing to copy, this is what delivers the frame.
    link.get("ocean", 10, [], None)


@pytest.mark.parametrize("rank", [dies_in_the_recordings_sync, dies_in_the_bindings])
def test_its_next_life_is_offered_that_read(story, tmp_path, rank):
    run = story(pair())
    put(run.link("ocean"), 0, 10)
    assert run.spawn(rank, tmp_path / "tape").wait() == -signal.SIGKILL
    assert run.link("air").next_time("ocean") == 10
