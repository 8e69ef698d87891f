"""A model's ranks end their job at different steps."""

import pytest

from gridlink import PeerLost, RunStopped
from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_histories import DAILY, HALVES, NO_LAND, means, put_daily
from tests.runs.stories import Pending, cause

SEA = 'inputs.sea = { from = "ocean.surface", max_behind = 2 }'
UNEVEN = DAILY.format(ranks=1, archiver=SEA).replace("ranks = 1", "ranks = 2", 1)


def begin_job(run, *options):
    run.up()
    south, north = (run.join("ocean", k, grid=NO_LAND, cells=HALVES[k]) for k in range(2))
    archiver = start_archiver(run, *options)
    put_daily(south, [0]), put_daily(north, [0])
    return archiver, south, north


def days_after_an_even_job(run):
    archiver, south, north = begin_job(run)
    for day in range(1, 4):
        put_daily(south, [day]), put_daily(north, [day])
    south.close(), north.close()
    archiver.wait()
    return means(run.dir / "archive")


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
