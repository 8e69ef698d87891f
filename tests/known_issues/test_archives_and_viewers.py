"""Open bugs of the archiver, recordings and the viewer."""

import shutil
import sys

from gridlink import DataLost
from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_files_moved_away import MEANS
from tests.apps.test_archive_follows_the_present_history import back_up
from tests.apps.test_viewer_is_truthful import AIR, VIEWER
from tests.harness import gridlink_command, wait_until
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import test_recording_keeps_each_jobs_past as recordings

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
