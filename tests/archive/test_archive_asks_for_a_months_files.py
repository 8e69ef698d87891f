"""A month's totals were not kept for the time at which the run goes on, and its files are away."""

import shutil

import netCDF4
import pytest

from tests.harness import results, wait_until
from tests.support.archive.archiver import start_archiver
from tests.support.archive.backups import OCEAN, back_up
from tests.support.archive.guests import days, guest_job
from tests.support.archive.histories import NO_LAND, NORTHERN, daily_job, means, put_daily, rewind
from tests.support.archive.restored_jobs import restore
from tests.support.archive.tape import MEANS, to_tape


def backup_without_totals(start_run, tmp_path):
    """As 0.6.0 made it, after three days. All the days have since gone to tape."""
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(3), *options).result()
    shutil.rmtree(run.dir / "archive-folders/archiver.totals"), back_up(run, tmp_path)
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


def from_tape(tmp_path, out, count):
    for file in sorted(tmp_path.glob("tape/*"))[:count]:
        shutil.move(file, out)


@pytest.mark.parametrize("later", [[], range(33, 62)], ids=["with no read", "a month later"])
def test_or_else_in_the_first_later_job_that_finds_them(start_run, tmp_path, later):
    run, options = backup_without_totals(start_run, tmp_path)
    said = daily_job(run, range(3, 31), *options, value=31).result()
    assert (said.count("is gone"), said.count("no mean for 1980-01 yet")) == (1, 1)
    to_tape(out := tmp_path / "out"), from_tape(tmp_path, out, 2)
    daily_job(run, [31, 32], *options).result()
    assert means(out / "monthly") == []
    from_tape(tmp_path, out, 1), daily_job(run, later, *options).result()
    assert means(out / "monthly") == pytest.approx([15 + 28, 45][: 1 + bool(later)])
    assert not [*out.glob(".gridlink/*/awaiting/*")]


def test_also_after_a_rewind_to_a_cut_whose_totals_were_not_kept(start_run, tmp_path):
    def job(put, value):
        ranks = [start_archiver(run.up(), "--monthly", rank=rank) for rank in range(2)]
        with run.join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, put, value)
        results(ranks), run.down()

    run = start_run(MEANS.replace("r]\nranks = 1", "r]\nranks = 2"), up=False)
    job(range(5), 0), (tmp_path / "tape").mkdir()
    for copy in run.dir.rglob("*.cut"):
        copy.unlink()  # Earlier releases kept none for a time that only an edit made a cut.
    for file in (out := run.dir / "archive").glob("*.nc"):
        shutil.move(file, tmp_path / "tape")
    rewind(run, "2d"), job(range(2, 32), 999)
    rewind(run, "28d"), job(range(28, 31), 31)
    to_tape(out), from_tape(tmp_path, out, 2), job([31], 0)
    assert means(out / "monthly") == pytest.approx([15 + (26 * 999 + 3 * 31) / 31])


def test_a_file_that_comes_back_changed_is_not_counted(start_run, tmp_path):
    run, options = backup_without_totals(start_run, tmp_path)
    daily_job(run, range(3, 31), *options, value=31).result()
    from_tape(tmp_path, out := tmp_path / "out", 3)
    with netCDF4.Dataset(out / "sea_1980-01-02.nc", "r+") as file:
        file["x"][:] += 1
    daily_job(run, [31], *options).result()
    assert means(out / "monthly") == []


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
    assert len([*run.dir.glob("archive-folders/*.totals")]) == 1


def test_a_late_month_displaces_no_later_one_in_a_store(start_run, tmp_path):
    run, out = start_run(MEANS, up=False), tmp_path / "out"
    options = "--monthly", "--format", "zarr", "--out", out
    daily_job(run, range(3), *options).result()
    for totals in [*out.rglob("*.totals"), *run.dir.glob("archive-folders/*/*/*.totals")]:
        totals.unlink()
    (out / "sea.zarr").rename(tmp_path / "tape")
    daily_job(run, range(3, 60), *options).result()
    (out / "sea.zarr").rename(out / "sea.2.zarr"), (tmp_path / "tape").rename(out / "sea.zarr")
    daily_job(run, [60], *options).result()
    assert sorted(days(out / "monthly") + days(out / "monthly", "sea.2")) == [15, 45]
