"""Open bugs of copies of a run whose archive is outside its folder."""

import shutil
import tempfile
from pathlib import Path

import pytest

from gridlink.wire.folder import RunFolder
from tests.apps.test_archive import assert_daily_means, dataset, with_archiver
from tests.apps.test_archive_jobs import copy_of, job
from tests.harness import results
from tests.known_issues.verdict import open_bug, promised


@open_bug("tools50/01")
@pytest.mark.parametrize("is_noted", [True, False], ids=["anywhere", "beside it, after 0.6.0"])
def test_a_copy_goes_on_with_its_own_copy_of_an_outside_archive(start_run, tmp_path, is_noted):
    run = start_run(text := with_archiver(2))
    results(job(run, 0, 2, "--out", out := run.path / "out"))
    if not is_noted:
        shutil.rmtree(run.dir / "archive-folders")
    copy = copy_of(start_run, run, text)
    own = shutil.copytree(out, tmp_path / "own" if is_noted else copy.path / "out")
    for each, folder, last in (copy, own, 3), (run, out, 4):
        ranks = job(each, 2, last, "--out", folder)
        promised(each is run or not any("the one in" in r.output for r in ranks), ranks[0].output)
        results(ranks)
        assert_daily_means(dataset(folder), range(last))


@open_bug("links51/02")
def test_a_copy_on_another_file_system_of_a_run_just_restored_is_a_run_of_its_own(start_run):
    results(job(run := start_run(with_archiver(1)), 0, 1, "--out", run.path / "out"))
    shutil.copytree(removed := run.dir.rename(run.path / "removed"), run.dir, symlinks=True)
    shutil.rmtree(removed)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy = shutil.copytree(run.dir, Path(place, "copy"), symlinks=True)
        own, far = (RunFolder(each).identify()[0].run for each in (run.dir, copy))
    promised(own != far, "either may take the archive")
