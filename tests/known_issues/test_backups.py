"""Open bugs of run folders that are restored from a backup."""

import shutil

import pytest
import xarray

from tests.apps.test_archive_drafts_of_other_histories import even_job, job, restored
from tests.apps.test_archive_histories import DAILY, SEA, daily_job
from tests.apps.test_what_an_edit_inherits import TWO_RANKS
from tests.known_issues.verdict import open_bug, promised


def with_drafts_of_0_4_0(start_run, tmp_path):
    """That release did not sign them."""
    run = restored(start_run, tmp_path)
    signatures = list((tmp_path / "a").rglob("by.*"))
    assert signatures
    for file in signatures:
        file.unlink()
    return run


def backed_up_during_the_job(start_run, tmp_path):
    """As if it were taken once the archiver had joined, and before the job's first put."""
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    shutil.copytree(run.dir, backup := tmp_path / "backup", symlinks=True)
    assert job(run, range(2, 5), tmp_path / "a", [0]) == [0]
    shutil.copytree(run.dir / "lives", backup / "lives", dirs_exist_ok=True)
    shutil.rmtree(run.dir)
    backup.rename(run.dir)
    return run


@open_bug("parts3/02")
@pytest.mark.parametrize("begun", [with_drafts_of_0_4_0, backed_up_during_the_job])
def test_half_written_days_are_not_finished_with_another_history(start_run, tmp_path, begun):
    job(begun(start_run, tmp_path), range(2, 6), tmp_path / "a", [1, 0], value=100)
    days = {file.name: xarray.load_dataset(file).x for file in (tmp_path / "a").glob("*.nc")}
    mixed = sorted(name for name, x in days.items() if x.max() - x.min() > 1)
    promised(not mixed, f"{mixed} have values of both histories")


@open_bug("edits2/02")
def test_a_file_that_was_compressed_with_loss_is_not_taken_for_another_runs(start_run, tmp_path):
    run, out = start_run(DAILY.format(ranks=1, archiver=SEA)), tmp_path / "out"
    daily_job(run, range(2), "--out", out, value=0.123).result()
    shutil.copytree(run.dir, backup := tmp_path / "backup", symlinks=True)
    daily_job(run, range(2, 4), "--out", out, value=0.123).result()
    for file in list(out.glob("*.nc")):
        data, small = xarray.load_dataset(file, decode_cf=False), file.with_suffix(".small")
        data.to_netcdf(small, encoding={"x": {"zlib": True, "least_significant_digit": 1}})
        small.replace(file)
    shutil.rmtree(run.dir)
    backup.rename(run.dir)
    again = daily_job(run, range(2, 5), "--out", out, value=0.123)
    promised(again.wait() == 0, again.output)
