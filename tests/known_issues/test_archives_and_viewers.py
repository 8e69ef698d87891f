"""Open bugs of the archiver, recordings and the viewer."""

import re
import shutil
import sys
from pathlib import Path

from gridlink import DataLost
from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_fences_replaced_ranks import frozen_in_taking_back
from tests.apps.test_archive_files_moved_away import MEANS, to_tape
from tests.apps.test_archive_follows_the_present_history import at_cut, back_up
from tests.apps.test_archive_histories import (
    DAILY,
    NORTHERN,
    SEA,
    daily_job,
    means,
    put_daily,
    rewind,
)
from tests.apps.test_viewer_is_truthful import AIR, VIEWER
from tests.harness import gridlink_command, wait_until
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import test_recording_keeps_each_jobs_past as recordings
from tests.runs.test_edits import edit

air = recordings.air
RENAMED = MEANS.replace("inputs.sea", "inputs.top")
TWO_DAYS = """
import gridlink
from tests.apps.test_viewer_is_truthful import GRID, put
with gridlink.join("air", grid=GRID) as link:
    day = link.restart_time // 86400
    put(link, day), put(link, day + 1), link.checkpoint((day + 2) * 86400)
"""


@open_bug("lab-11-a-staying-viewer-bars-the-next-job")
def test_the_next_job_starts_while_the_run_files_viewer_stays(start_run):
    text = AIR.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} air.py"')
    run = start_run(f'{text}{VIEWER}command = "gridlink view --stay --grid 12x6"', up=False)
    (run.path / "air.py").write_text(TWO_DAYS)

    def job():
        started = run.start(gridlink_command("run", run.file, "--dir", run.dir))
        wait_until(lambda: "viewer stays" in started.output or not started.alive)
        return started

    assert job().alive
    promised("Another `gridlink run`" not in (said := job().output), said)


@open_bug("archive-09-files-of-a-renamed-input")
def test_a_rewind_takes_back_the_files_in_a_folder_that_the_archiver_leaves(start_run, tmp_path):
    run = start_run(DAILY.format(ranks=1, archiver=SEA), up=False)
    daily_job(run, range(4)).result()
    rewind(run, "2d")
    daily_job(run, [2, 3], "--out", tmp_path / "new", value=100).result()
    promised((left := means(run.dir / "archive")) == [0, 1], left)


@open_bug("parts9-04-no-totals-at-a-new-cut")
def test_a_month_has_a_mean_though_its_totals_and_its_files_are_gone(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(3), *options).result()
    back_up(run, tmp_path)
    daily_job(run, range(3, 25), *options).result()
    to_tape(out)
    said = daily_job(restore(run, tmp_path), range(3, 31), *options, value=100).result()
    promised(means(out / "monthly"), said)


@open_bug("archive21-11-a-frozen-rank-kept-the-lock")
def test_a_rank_that_freezes_over_a_removed_inputs_files_holds_up_no_successor(start_run):
    frozen_in_taking_back(run := start_run(MEANS, up=False), RENAMED)
    second = start_archiver(run)
    waiting = re.compile(rf"-> FLOCK +ADVISORY +WRITE +{second.pid} \S+:(\d+)")
    inode = str(next(run.dir.glob("archive/.gridlink/sea.writers/*.lock")).stat().st_ino)
    locks = Path("/proc/locks")
    wait_until(lambda: not second.alive or inode in waiting.findall(locks.read_text()))
    promised(not second.alive, "it waits for the lock")


@open_bug("archive21-01-a-valid-day-taken-back")
def test_a_rewind_leaves_the_last_valid_day_of_a_guest_of_0_6_0(start_run):
    run = start_run(MEANS)
    with run.join("ocean", grid=NORTHERN) as ocean:
        guest = run.start(gridlink_command("archive", "--every", "1d", "--lag", "1d"))
        wait_until(lambda: any("get" in each.call for each in run.status().ranks))
        rank = start_archiver(run)
        put_daily(ocean, range(4))
    guest.result(), rank.result(), run.down()
    (run.dir / "archive/.gridlink/ocean_surface.writers/ends").unlink()
    rewind(run, "2d")
    daily_job(run, [2]).result()
    promised((left := means(run.dir / "archive", "ocean_surface")) == [0, 1], left)


@open_bug("archive21-09-an-input-returns-after-a-backup")
def test_an_input_that_returns_after_a_backup_keeps_no_day_that_0_6_0_wrote(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, range(2), *options).result()
    back_up(at_cut(run, 2), tmp_path)
    daily_job(run, range(2, 6), *options).result()
    for signature in out.glob(".gridlink/*/*.life"):
        signature.write_text("")
    daily_job(edit(restore(run, tmp_path), RENAMED), [2, 3], *options, value=100).result()
    daily_job(edit(at_cut(run, 4), MEANS), [4, 5], *options, value=100).result()
    promised(means(out) == [0, 1, 104, 105], means(out))


@open_bug("archive21-03-a-return-to-a-newer-backup")
def test_a_return_to_a_newer_backup_replays_no_frame_of_a_trial(start_run, air, tmp_path):
    run = start_run(recordings.TEXT)
    recordings.recorded_job(run, air, 0, 8), back_up(run, tmp_path)
    live = recordings.recorded_job(run.up(), air, 8, 16)
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    recordings.recorded_job(restore(run, tmp_path).up(), air, 8, 16, value=100)
    (tmp_path / "newer").rename(tmp_path / "backup")
    recordings.recorded_job(restore(run, tmp_path).up(), air, 16, 24)
    replayed = outcome(recordings.read, air(since=8), 8, 16)
    promised(replayed == live or isinstance(replayed, DataLost), replayed)
