"""Open bugs of archives and recordings whose run may have gone on in a folder out of sight."""

import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from gridlink import RunHandle, run_handle
from gridlink.apps.archive.folders import has_written
from gridlink.wire import identity
from gridlink.wire.folder import RunFolder
from tests.apps.test_archive_drafts_of_other_histories import restore
from tests.apps.test_archive_follows_the_present_history import OCEAN, back_up
from tests.apps.test_archive_histories import rewind
from tests.apps.test_archive_that_nobody_goes_on_with import days, guest_job, moved
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.launch import test_archives_of_machines_apart as apart
from tests.runs.stories import pair
from tests.runs.test_copy_on_another_file_system import recorded_job
from tests.runs.test_recording_is_faithful import tape

__all__ = ["tape"]


@open_bug("archive-09-files-of-a-renamed-input")
@pytest.mark.parametrize("is_moved", [False, True], ids=["restored", "moved to another disk"])
def test_a_rewind_reaches_an_archive_whose_writer_is_deleted(start_run, tmp_path, is_moved):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := tmp_path / "out")
    back_up(run, tmp_path)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        rewind(moved(run, place) if is_moved else restore(run, tmp_path), "2d")
    promised((left := days(out, "ocean_surface")) == [0, 1], left)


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


@open_bug("links41/01")
def test_a_copy_with_the_writers_freed_inode_has_not_written_where_inodes_have_no_generation(
    start_run, tmp_path, monkeypatch
):
    """As on NFS. No test can make a file system use an inode again, so all folders have one."""

    def home_at(path, nonce):
        return replace(identity.home_at(path, nonce), inode=1, inode_generation=0)

    guest_job(run := start_run(OCEAN, up=False), range(2), "--out", out := tmp_path / "out")
    monkeypatch.setattr(run_handle, "home_at", home_at)
    (mark,) = run.dir.glob("archive-folders/*/*.inode")
    mark.rename(mark.with_name(f"{mark.name.partition('.')[0]}.{RunHandle(run.dir).inode}.inode"))
    assert has_written(RunHandle(run.dir), out)
    back_up(run, tmp_path)
    promised(
        not has_written(RunHandle(restore(run, tmp_path).dir), out), "a rewind would move days"
    )


@open_bug("clients40/09")
def test_a_backup_from_just_after_a_move_goes_on_with_its_recording(story, tape, tmp_path):
    recorded_job(tape, run := story(pair()), 0)
    run.dir = run.dir.rename(run.path / "control")
    run.folder = RunFolder(run.dir)
    back_up(run, tmp_path), recorded_job(tape, run, 10)
    error = outcome(recorded_job, tape, restore(run, tmp_path), 10)
    assert error is None or "a recording of another run" in str(error), error
    promised(error is None, error)


@open_bug("archive41/02")
def test_a_guest_on_another_machine_heeds_a_restore_from_a_jobs_last_interval(start_run):
    run, job = apart.copied_in_mid_job(start_run, range(4), [2, 3])
    job.stop(), apart.restore(run, "live"), apart.unwatched_job(run, [2, 3])
    apart.guest_job(apart.Job(run), [4], machine=1)
    promised((left := apart.guests_days(run)) == [0, 1, 4], left)
