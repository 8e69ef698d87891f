"""Open bugs of an outside archive whose run may have gone on in a folder that is out of sight."""

import tempfile
from pathlib import Path

from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_follows_the_present_history import OCEAN, back_up
from tests.apps.test_archive_histories import rewind
from tests.apps.test_archive_that_nobody_goes_on_with import days, guest_job
from tests.known_issues.verdict import open_bug, promised


@open_bug("archive-09-files-of-a-renamed-input")
def test_a_rewind_of_a_restored_run_reaches_an_archive_on_another_file_system(start_run, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := Path(place))
        back_up(run, tmp_path), rewind(restore(run, tmp_path), "2d")
        promised((left := days(out, "ocean_surface")) == [0, 1], left)


@open_bug("archive-09-files-of-a-renamed-input")
def test_so_does_that_of_a_backup_from_before_the_last_job_that_wrote_there(start_run, tmp_path):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := tmp_path / "out")
    back_up(run, tmp_path), guest_job(run, range(4, 8), "--out", out)
    rewind(restore(run, tmp_path), "2d")
    promised((left := days(out, "ocean_surface")) == [0, 1], left)
