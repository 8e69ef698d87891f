"""A model's ranks end their job at different steps, and one of them is dead just then."""

from tests.harness import wait_until
from tests.support.archive.histories import HALVES, NO_LAND, put_daily
from tests.support.archive.uneven_ends import UNEVEN, begin_job, days_after_an_even_job
from tests.support.verdict import outcome, promised


def test_an_archiver_keeps_the_days_of_a_rank_that_was_dead_as_it_ended(start_run):
    archiver, south, north = begin_job(run := start_run(UNEVEN, up=False))
    south.close()
    wait_until((run.dir / "archive/sea_1980-01-01.nc").exists)
    north.abort()
    archiver.result()
    with run.join("ocean", 1, grid=NO_LAND, cells=HALVES[1]) as north:
        outcome(put_daily, north, range(4))
    run.down()
    promised((days := days_after_an_even_job(run)) == [0, 1, 2, 3], days)
