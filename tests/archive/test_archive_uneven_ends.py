"""A model's ranks end their job at different steps."""

import pytest

from gridlink import PeerLost, RunStopped
from tests.support.archive.histories import put_daily
from tests.support.archive.uneven_ends import UNEVEN, begin_job, days_after_an_even_job
from tests.support.stories import Pending, cause


def test_ranks_may_end_as_far_apart_as_max_behind(start_run):
    archiver, south, north = begin_job(run := start_run(UNEVEN, up=False))
    south.close(), put_daily(north, [1, 2]), north.close()
    archiver.result()
    run.down()
    assert days_after_an_even_job(run) == [0, 1, 2, 3]


def test_a_rank_that_would_go_further_is_held_and_no_day_is_lost(start_run):
    archiver, south, north = begin_job(run := start_run(UNEVEN, up=False))
    south.close(), archiver.result(), put_daily(north, [1, 2])
    held = Pending(put_daily, north, [3])
    cause(run, "closed")
    run.down()
    with pytest.raises((PeerLost, RunStopped)):
        held.result()
    assert days_after_an_even_job(run) == [0, 1, 2, 3]
