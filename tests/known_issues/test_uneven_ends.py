"""Open bugs that show when a model's ranks end their job at different steps."""

import pytest

from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_histories import DAILY, HALVES, NO_LAND, means, put_daily
from tests.known_issues.verdict import open_bug, promised


@pytest.mark.parametrize("max_behind", [pytest.param(1, marks=open_bug("disks9/05")), 3])
def test_an_archiver_keeps_the_days_that_only_one_rank_had_put(start_run, max_behind):
    sea = f'inputs.sea = {{ from = "ocean.surface", max_behind = {max_behind} }}'
    run = start_run(DAILY.format(ranks=1, archiver=sea).replace("ranks = 1", "ranks = 2", 1))
    archiver = start_archiver(run)
    south, north = (run.join("ocean", k, grid=NO_LAND, cells=HALVES[k]) for k in range(2))
    put_daily(south, [0]), put_daily(north, [0]), south.close()
    archiver.result()
    put_daily(north, [1, 2, 3]), north.close()
    run.down()
    south, north = (run.up().join("ocean", k, grid=NO_LAND, cells=HALVES[k]) for k in range(2))
    archiver = start_archiver(run)
    for day in range(4):
        put_daily(south, [day]), put_daily(north, [day])
    south.close(), north.close()
    archiver.wait()
    promised((days := means(run.dir / "archive")) == [0, 1, 2, 3], f"{days}\n{archiver.output}")
