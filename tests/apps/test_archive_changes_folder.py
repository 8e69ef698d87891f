"""The archiver's next job has another folder, though one rank was days behind the other."""

import shutil

from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_histories import NO_LAND, means, put_daily
from tests.apps.test_what_an_edit_inherits import TWO_RANKS, half_written
from tests.harness import results


def next_job(run, out):
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(4, 6))
    return ranks


def test_the_days_are_finished_in_the_old_folder(start_run, tmp_path):
    run = half_written(start_run, TWO_RANKS, 1).up()
    results(next_job(run, tmp_path / "new"))
    assert means(run.dir / "archive") == [0, 1, 2, 3]
    assert means(tmp_path / "new")[-2:] == [4, 5]


def test_it_fails_and_names_a_day_if_the_old_folder_has_gone(start_run, tmp_path):
    run = half_written(start_run, TWO_RANKS, 1).up()
    shutil.rmtree(run.dir / "archive")
    ranks = next_job(run, tmp_path / "new")
    assert 1 in [rank.wait() for rank in ranks]
    assert any("1980-01-02.nc cannot be finished" in rank.output for rank in ranks)
