"""An edit removes only what it made, keeps that private and durable, and trusts no file's date."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from gridlink import ConfigError
from gridlink.apps.choices import regular_grid
from gridlink.edits import handover
from gridlink.launch.preview import preview
from gridlink.launch.rewind import rewind
from tests.harness import cli
from tests.support.edits.map_files import job, write_map
from tests.support.edits.owed_reads import edit
from tests.support.stories import model, pair

CUTS = {"checkpoint_every": 40}
FIRST, EDITED = pair(CUTS, CUTS), pair(CUTS, CUTS, delivery="bundled")


def write(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("a long spin-up")
    return path


def test_files_whose_names_are_like_an_edits_are_left_alone(story):
    run = story(FIRST, up=False)
    names = "before-edit-restarts/a", "before-edit-0.keep/run.json", "before-edit-0.tar"
    files = [write(run.dir / name) for name in (*names, "before-edit-7/a", "cluster.sqlite-old")]
    job(run.up(), 40, 0)
    edit(run, EDITED)
    files.append(write(run.dir / "before-edit-0" / "restart"))
    job(run, 200, 0)
    job(run.up(), 240, 0)
    assert {file.read_text() for file in files} == {"a long spin-up"}


@pytest.mark.parametrize("name", ["handover", "handover.draft", "before-edit-0", "inheritance/x"])
def test_a_folder_in_an_edits_way_stays_until_its_user_moves_it(story, name):
    file = write((run := story(FIRST, up=False)).dir / name / "notes.txt")
    job(run.up(), 40, 0)
    with pytest.raises(ConfigError, match=r"did not make .*notes\.txt"):
        edit(run, EDITED)
    assert "did not make" in cli("check", run.file, "--dir", run.dir).stderr
    file.parent.rename(run.path / "notes")
    job(run.up(), 80, 0)


def test_the_steps_from_before_an_edit_stay_private(story):
    job(run := story(FIRST), 40, 0)
    edit(run, EDITED)
    kept = run.dir / "before-edit-0"
    assert not kept.stat().st_mode & 0o077
    run.down()
    kept.chmod(0o755)  # As 0.6.0 left it.
    run.up()
    assert not kept.stat().st_mode & 0o077


def test_steps_are_durable_on_another_file_system_before_they_leave_their_own(story, monkeypatch):
    job(run := story(FIRST), 40, 0)
    synced, moved, rename, unlink, fsync = set(), [], os.rename, os.unlink, os.fsync

    def across(source, target, **options):
        if str(source).endswith(".shard"):
            raise OSError(errno.EXDEV, "another file system")
        rename(source, target, **options)

    def sync(descriptor):
        fsync(descriptor)
        synced.add(os.fstat(descriptor).st_ino)

    def remove(file, **options):
        if (file := Path(file)).suffix == ".shard":
            copy = run.dir / "before-edit-0" / "data" / file.parent.name / file.name
            moved.append({copy.stat().st_ino, copy.parent.stat().st_ino} <= synced)
        unlink(file, **options)

    with monkeypatch.context() as patch:
        for name, function in {"rename": across, "fsync": sync, "unlink": remove}.items():
            patch.setattr(os, name, function)
        edit(run, EDITED)
    assert moved and all(moved)
    job(run, 80, 0)
    rewind(run.folder, 40)
    job(run.up(), 80, 0)


def test_another_map_of_the_same_size_and_date_is_noticed(story, tmp_path):
    for shift in 0, 1:
        write_map(tmp_path / f"{shift}.nc", shift)
        os.utime(tmp_path / f"{shift}.nc", (0, 1.7e9))
    shutil.copy2(tmp_path / "0.nc", path := tmp_path / "map.nc")
    job(run := story(pair(CUTS, CUTS, weights=str(path))), 40, 0)
    shutil.copy2(tmp_path / "1.nc", path)
    assert "other contents" in cli("check", run.file, "--dir", run.dir).stdout
    job(run.up(), 80, 1)
    path.unlink(), path.symlink_to("0.nc")
    job(run.up(), 120, 0)


def test_a_rewind_past_an_edit_needs_no_map_where_it_was(story, tmp_path):
    (here := tmp_path / "here").mkdir()
    write_map(here / "map.nc", 1)
    job(run := story(pair(CUTS, CUTS, weights=f"{here}/map.nc")), 40, 1)
    edit(run, text := pair(CUTS, CUTS, weights=f"{here}/map.nc", delivery="bundled"))
    job(run, 80, 1)
    here.rename(tmp_path / "there")
    rewind(run.folder, 40)
    edit(run, text.replace("/here/", "/there/"))
    job(run, 80, 1)


def test_check_calls_an_interrupted_edit_so_and_not_damage(story, monkeypatch):
    job(run := story(FIRST), 40, 0)
    move_steps = handover.earlier_states.move_steps

    def then_fail(*arguments):
        move_steps(*arguments)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(ConfigError, match="No space") as caught:
        patch.setattr(handover.earlier_states, "move_steps", then_fail)
        edit(run, EDITED)
    assert "different run" not in str(caught.value)
    with pytest.raises(ConfigError, match="was interrupted"):
        list(preview(run.spec, run.folder))
    job(run.up(), 80, 0)


def test_a_store_that_cannot_be_written_ends_a_rewind_in_one_line(story):
    job(run := story(FIRST), 40, 0)
    script = (
        "from gridlink.cli.main import main\n"
        "from gridlink.cluster.store.sqlite_store import SqliteStore, StoreUnavailable\n"
        "def swap(*_): raise StoreUnavailable('database or disk is full')\n"
        "SqliteStore.swap = swap\n"
        "main()"
    )
    process = run.script(script, "rewind", "--dir", run.dir)
    assert (process.wait(), process.output) == (1, "gridlink: database or disk is full\n")


def test_another_grid_in_an_archivers_command_is_refused_before_the_job(story):
    def text(grid, name="air"):
        command = f"gridlink archive --out {name} --grid {grid}"
        return model("ocean", puts=True) + model(name, reads={"ocean": {}}, command=command)

    (run := story(text("6x4"))).link("air", grid=regular_grid(6, 4)).close()
    run.down()
    run.file.write_text(text("12x6"))
    for command in "check", "run":
        assert "give the component a new name" in cli(command, run.file, "--dir", run.dir).stderr
    assert run.folder.stopped_file.exists()
    for right in text("12x6", "finer"), text("6x4 --region 0,360,-90,90"):
        run.file.write_text(right)
        assert cli("check", run.file, "--dir", run.dir).returncode == 0
