"""Open bugs of archives that lack the notes of today's archiver."""

import shutil

from tests.apps.test_archive_asks_for_a_months_files import backup_without_totals
from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_files_moved_away import MEANS, to_tape
from tests.apps.test_archive_follows_the_present_history import back_up
from tests.apps.test_archive_histories import daily_job, means, rewind
from tests.apps.test_archive_that_nobody_goes_on_with import come_and_go, days, guest_of_0_6_0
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


@open_bug("archive-09-files-of-a-renamed-input")
def test_a_rewind_reaches_an_outside_folder_that_only_0_6_0_wrote(start_run, tmp_path):
    daily_job(run := start_run(MEANS, up=False), range(4), "--out", tmp_path / "old").result()
    shutil.rmtree(run.dir / "archive-folders"), rewind(run, "2d")
    daily_job(run, [2], "--out", tmp_path / "new").result()
    promised((left := means(tmp_path / "old")) == [0, 1], left)


@open_bug("archive21-01-a-valid-day-taken-back")
def test_a_rewind_leaves_the_last_valid_day_of_a_forgotten_guest_on_a_masked_grid(
    start_run, tmp_path
):
    come_and_go(run := guest_of_0_6_0(start_run, tmp_path, "--lag 1d --grid FILE"), 10)
    rewind(run, "2d")
    promised((left := days(run.dir / "archive", "ocean_surface")) == [0, 1], left)


@open_bug("parts9-04-no-totals-at-a-new-cut")
def test_a_backup_by_0_6_0_gets_its_month_though_the_files_are_gone(start_run, tmp_path):
    run, options = backup_without_totals(start_run, tmp_path)
    said = daily_job(run, range(3, 31), *options, value=100).result()
    promised(means(tmp_path / "out/monthly"), said)


@open_bug("parts9-04-no-totals-at-a-new-cut")
def test_so_does_a_rewind_to_a_cut_whose_totals_were_not_kept(start_run):
    daily_job(run := start_run(MEANS, up=False), range(5), "--monthly").result()
    for copy in run.dir.rglob("*.cut"):
        copy.unlink()  # Earlier releases kept none for a time that only an edit made a cut.
    to_tape(run.dir / "archive"), rewind(run, "2d")
    said = daily_job(run, range(2, 31), "--monthly", value=100).result()
    assert "is gone" in said
    promised(means(run.dir / "archive/monthly"), said)
