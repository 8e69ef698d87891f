"""A run is copied to another file system, and the original is put away before the copy starts."""

import tempfile
from pathlib import Path

import pytest

import gridlink
from gridlink.wire.folder import RunFolder
from tests.support.archive.adoption import adopted
from tests.support.archive.backups import back_up
from tests.support.archive.restored_jobs import restore
from tests.support.copies.folders import contents, copy, stopped, swap_in
from tests.support.copies.recorded import recorded_job
from tests.support.recordings.tape import tape  # noqa: F401
from tests.support.stories import pair, read


def copy_and_hide(run, branch, place, put_in="far/away/elsewhere"):
    branch.dir = Path(place, "copy")
    branch.folder = RunFolder(branch.dir)
    copy(run.dir, branch.dir)
    (run.path / put_in).parent.mkdir(parents=True)
    run.dir = run.dir.rename(run.path / put_in)
    run.folder = RunFolder(run.dir)


@pytest.mark.parametrize("jobs", [0, 1, 3], ids="the original has had {} jobs since".format)
def test_their_disks_cannot_be_mixed(story, jobs):
    run, branch = stopped(story), story(pair(), up=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy_and_hide(run, branch, place)
        for _ in range(2):
            branch.up().link("air")
            branch.down()
        for _ in range(jobs):
            run.up().link("air")
            run.down()
        swap_in(branch.folder.data_dir("b1"), run, "b1")
        before = contents(disk := run.folder.data_dir("b1"))
        with pytest.raises(gridlink.GridlinkError, match="b1 is refused"):
            run.up()
        assert contents(disk) == before and any(disk.glob("*.shard"))
        disk.rename(run.path / "away")
        read(run.up().link("air"), 0, 10)


def test_a_recording_does_not_take_frames_from_both_in_turn(story, tape):  # noqa: F811
    run, branch = story(pair()), story(pair(), up=False)
    recorded_job(tape, run, 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy_and_hide(run, branch, place)
        recorded_job(tape, branch, 10)
        with pytest.raises(gridlink.ConfigError, match="such as a copy of this one"):
            recorded_job(tape, run, 10)
        recorded_job(tape, branch, 20)
    read(tape.replay(), 0, 10, 20)


def test_a_copy_takes_over_no_recording_that_its_original_has_gone_on_with(story, tape):  # noqa: F811
    run, branch = story(pair()), story(pair(), up=False)
    recorded_job(tape, run, 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy_and_hide(run, branch, place)
        recorded_job(tape, run, 10, 20)
        with pytest.raises(gridlink.ConfigError, match="such as a copy of this one"):
            tape.record(branch.up())
    recorded_job(tape, run, 30)
    read(tape.replay(), 0, 10, 20, 30)


def test_a_backup_from_just_after_a_move_goes_on_with_its_recording(story, tape, tmp_path):  # noqa: F811
    recorded_job(tape, run := story(pair()), 0)
    run.dir = run.dir.rename(run.path / "control")
    run.folder = RunFolder(run.dir)
    back_up(run, tmp_path), recorded_job(tape, run, 10)
    recorded_job(tape, adopted(restore(run, tmp_path, adopts=False), tape.path), 10)
    read(tape.replay(), 0, 10)
