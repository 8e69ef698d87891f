"""A month's totals were not kept for the time at which the run goes on, and its files are away."""

import shutil

import pytest

from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_files_moved_away import MEANS, to_tape
from tests.apps.test_archive_follows_the_present_history import OCEAN, back_up
from tests.apps.test_archive_histories import NORTHERN, daily_job, means, put_daily
from tests.apps.test_archive_that_nobody_goes_on_with import guest_job
from tests.harness import wait_until


def backup_without_totals(start_run, tmp_path):
    """As 0.6.0 made it, after three days. All the days have since gone to tape."""
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(3), *options).result()
    shutil.rmtree(run.dir / "archive-folders"), back_up(run, tmp_path)
    daily_job(run, range(3, 25), *options).result()
    (tmp_path / "tape").mkdir()
    for file in out.glob("*.nc"):
        shutil.move(file, tmp_path / "tape")
    return restore(run, tmp_path), options


def test_the_month_has_its_mean_if_they_come_back_during_the_job(start_run, tmp_path):
    run, options = backup_without_totals(start_run, tmp_path)
    rank = start_archiver(run.up(), *options)
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, [3, 4], 31)
        wait_until((tmp_path / "out/sea_1980-01-04.nc").exists)
        said = rank.output
        for file in sorted(tmp_path.glob("tape/*"))[:3]:
            shutil.move(file, tmp_path / "out")
        put_daily(ocean, range(5, 31), 31)
    rank.result()
    assert means(tmp_path / "out/monthly") == pytest.approx([15 + 28])
    assert "sea_1980-01-03.nc is gone" in said


def test_otherwise_the_gap_is_told_when_it_is_found_and_at_the_months_end(start_run, tmp_path):
    run, options = backup_without_totals(start_run, tmp_path)
    said = daily_job(run, range(3, 31), *options, value=100).result()
    assert (said.count("is gone"), said.count("no mean for 1980-01")) == (1, 1)


def test_none_is_asked_for_while_the_reads_agree_with_the_later_totals(start_run, tmp_path):
    run, options = backup_without_totals(start_run, tmp_path)
    assert "gone" not in daily_job(run, range(3, 31), *options).result()
    assert means(tmp_path / "out/monthly") == pytest.approx([15])


def test_a_guest_finds_the_totals_that_its_last_job_left_in_a_backup(start_run, tmp_path):
    run, out = start_run(OCEAN, up=False), tmp_path / "out"
    options = "--lag", "1d", "--monthly", "--out", out
    guest_job(run, range(4), *options), back_up(run, tmp_path)
    guest_job(run, range(4, 36), *options), to_tape(out)
    guest_job(restore(run, tmp_path), range(4, 31), *options)
    assert means(out / "monthly", "ocean_surface") == pytest.approx([15])
    assert len([*run.dir.glob("archive-folders/*")]) == 2
