"""Open bugs of archives that lack the notes of today's archiver."""

import shutil

from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_files_moved_away import MEANS
from tests.apps.test_archive_follows_the_present_history import back_up
from tests.apps.test_archive_histories import daily_job, means
from tests.known_issues.verdict import open_bug, promised


@open_bug("archive21-09-an-input-returns-after-a-backup")
def test_a_return_to_a_newer_backup_keeps_no_day_of_a_trial_by_0_6_0(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, [0, 1], *options).result(), back_up(run, tmp_path)
    daily_job(run, [2, 3], *options).result()
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    daily_job(restore(run, tmp_path), [2, 3], *options, value=100).result()
    for signature in out.glob(".gridlink/*/*.life"):
        signature.write_text("")
    (tmp_path / "newer").rename(tmp_path / "backup")
    rank = daily_job(restore(run, tmp_path), [4], *options)
    promised(rank.wait() or not {102, 103} & {*means(out)}, means(out))
