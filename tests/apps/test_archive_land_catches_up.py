"""A job ends while the archiver's rank over land is days behind the others."""

import signal

import pytest
import xarray

from tests.apps.test_archive_land_left_behind import SEA, archivers, put, text
from tests.harness import results, wait_until


@pytest.mark.parametrize("terminated", [False, True])
def test_it_finishes_their_days_and_their_month_before_it_goes(start_run, terminated):
    run = start_run(text(4))
    out, (land, *sea) = run.dir / "archive", archivers(run)
    with run.join("ocean", grid=SEA) as ocean:
        put(ocean, range(2))
        wait_until((out / "sea_2030-02-02.nc").exists)
        land.pause()
        put(ocean, range(2, 28))
    results(sea)
    if terminated:
        land.signal(signal.SIGTERM)
    else:
        run.down()
    land.resume()
    assert land.wait() == (-signal.SIGTERM if terminated else 0), land.output
    assert len(list(out.glob("*.nc"))) == 28
    assert (out / "monthly/sea_2030-02.nc").exists()


@pytest.mark.parametrize("stop", [12, 30])
def test_the_next_job_gives_it_those_reads_again_and_nothing_is_lost(start_run, stop):
    run = start_run(text(4).replace('"28d"', '"59d"'))
    out, (land, *sea) = run.dir / "archive", archivers(run)
    with run.join("ocean", grid=SEA) as ocean:
        put(ocean, range(2))
        wait_until((out / "sea_2030-02-02.nc").exists)
        land.pause()
        put(ocean, range(2, stop))
    results(sea)
    land.signal(signal.SIGTERM)
    land.resume()
    land.wait()
    run.down()
    with run.up().join("ocean", grid=SEA) as ocean:
        ranks = archivers(run)
        put(ocean, range(stop, 59))
    results(ranks)
    assert len(list(out.glob("*.nc"))) == 59
    for month, mean in (("02", 13.5), ("03", 43)):
        found = xarray.load_dataset(out / f"monthly/sea_2030-{month}.nc").x
        assert (float(found.mean()), int(found.count())) == (pytest.approx(mean), 18)
