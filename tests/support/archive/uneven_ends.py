"""Archived jobs whose ranks end at different steps."""

from tests.support.archive.archiver import start_archiver
from tests.support.archive.histories import DAILY, HALVES, NO_LAND, means, put_daily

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
