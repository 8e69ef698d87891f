"""Open bugs of an experiment that is copied whole, with the archive beside its run's folder."""

import shutil

import pytest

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
