"""A run lists its starts and rewinds, and its folder keeps a seal name until it is written anew."""

import os
import shutil
import subprocess

import pytest

import gridlink
from gridlink import RunHandle
from gridlink.apps.archive import hooks
from gridlink.folder import outside_files
from gridlink.folder.past import seal_now
from gridlink.launch import local
from gridlink.launch.rewind import branch, rewind
from gridlink.wire import seal
from gridlink.wire.folder import RunFolder
from tests.harness import cli
from tests.support.copies import folders
from tests.support.stories import pair, put, read

TEXT = pair(ocean={"checkpoint_every": 10}, max_behind=8)


def shell(command, *paths):
    subprocess.run([*command.split(), *paths], check=True)


@pytest.fixture
def run(story):
    """It is stopped, and has a cut at 10."""
    ocean = (run := story(TEXT)).link("ocean")
    put(ocean, 0), ocean.checkpoint(10), put(ocean, 10)
    run.down()
    return run


@pytest.fixture(params=["birth times", "change times"])
def times(request, monkeypatch):
    if request.param == "change times":
        monkeypatch.setattr(seal, "birth_time", lambda _: None)


def contents(folder):
    """Even a look into SQLite changes its index."""
    found = folders.contents(folder)
    return {path: text for path, text in found.items() if not path.name.endswith("-shm")}


def listed(past):
    return [(each.kind, each.time, each.rewinds) for each in past.starts]


def test_every_start_and_rewind_is_listed_whether_the_run_is_live_or_stopped(run):
    handle = RunHandle(run.dir)
    rewind(run.folder, 10)
    run.up()
    for name in handle.local_brokers():
        run.kill_broker(name)
    run.up()
    rewind(run.folder, 0)
    live = hooks.past(handle)
    run.down()
    assert hooks.past(handle) == live and live.rewinds == (10, 0)
    assert listed(live) == [
        ("clean", 0, 0),
        ("rewind", 10, 1),
        ("clean", 10, 1),
        ("unclean", 10, 1),
        ("rewind", 0, 2),
    ]
    assert len({each.id for each in live.starts}) == 5


def test_an_edit_and_a_branch_keep_the_list(run):
    rewind(run.folder, 10)
    before = hooks.past(RunHandle(run.dir))
    branch(run.folder, child := RunFolder(run.path / "child"), 10)
    theirs = hooks.past(RunHandle(child))
    assert theirs.starts[:-1] == before.starts and theirs.seal not in ("", before.seal)
    local.up(run.folder.manifest().run, run.folder, redecompose=True)
    after = hooks.past(RunHandle(run.dir))
    assert (after.seal, after.starts[:-1]) == (before.seal, before.starts)
    assert listed(after)[-1] == ("clean", 10, 1)


def test_a_rename_a_link_and_a_backup_leave_the_seal_intact(times, run):
    name = hooks.past(RunHandle(run.dir)).seal
    shell("cp -a", run.dir, run.path / "backup")
    run.dir.symlink_to(renamed := run.dir.rename(run.path / "renamed"))
    assert name and hooks.past(RunHandle(renamed)).seal == name
    assert not hooks.has_other_folder_at(RunHandle(renamed), run.dir)
    assert hooks.has_other_folder_at(RunHandle(renamed), run.path / "backup")
    assert hooks.past(RunHandle(run.up().dir)).seal == name
    assert len([*run.dir.glob("seal.*")]) == 1


@pytest.mark.parametrize("how", ["cp -a", "cp -r", "cp -al"])
def test_no_copy_has_an_intact_seal(times, run, how):
    shell(how, run.dir, run.path / "copy")
    copy = RunHandle(run.path / "copy")
    assert not RunFolder(copy.path).is_sealed() and hooks.past(copy).seal == ""
    assert hooks.has_other_folder_at(copy, run.dir)
    assert not hooks.has_other_folder_at(copy, run.path)


def test_a_backup_that_is_copied_over_the_folder_breaks_the_seal(times, run):
    name = hooks.past(RunHandle(run.dir)).seal
    shell("cp -a", run.dir, backup := run.path / "backup")
    run.up().down()
    shutil.rmtree(run.dir / "data")
    shell("cp -a", f"{backup}/.", run.dir)
    assert not RunFolder(run.dir).is_sealed()
    drawn = seal_now(run.folder).seal
    assert drawn not in ("", name) and hooks.past(RunHandle(run.up().dir)).seal == drawn


def test_a_new_mode_does_not_break_the_seal_of_a_live_run(times, run):
    run.up()
    shell("chmod u-w", *run.dir.glob("seal.*"))
    assert RunFolder(run.dir).is_sealed()


def test_a_live_run_whose_seal_is_purged_still_serves_its_ranks_and_stops_in_order(run):
    run.up()
    shell("rm", *run.dir.glob("seal.*"))
    put(run.link("ocean"), 10, 20)
    run.down()
    read(run.up().link("air"), 0, 10, 20)


@pytest.mark.parametrize(
    ("how", "command"),
    [
        *((how, "down") for how in ("cp -al", "cp -as", "cp -a")),
        *(("cp -al", command) for command in ("run", "rewind", "adopt")),
    ],
)
def test_a_copy_with_links_to_a_live_run_leaves_its_brokers_alone(run, how, command):
    if how == "cp -a":  # The copy has only its `data` in common with the run.
        (run.dir / "data").symlink_to((run.dir / "data").rename(run.path / "scratch"))
    brokers = run.up().broker_processes()
    subprocess.run([*how.split(), run.dir, copy := run.path / "copy"], check=False)
    text = TEXT.replace("ranks = 1", 'ranks = 1\ncommand = "true"')
    (run_file := run.path / "launched.toml").write_text(text)
    done = cli(command, *[run_file] * (command == "run"), "--dir", copy)
    assert run.broker_processes() == brokers and not run.folder.stopped_file.exists()
    assert done.returncode == 1 and "cp -aL" in done.stderr
    read(run.link("air"), 0)


def test_another_run_is_no_other_folder_of_this_one(run, story):
    (other := story(TEXT)).down()
    os.mkfifo(run.path / "run.json")
    for place in other.dir, run.path, run.path / "nowhere":
        assert not hooks.has_other_folder_at(RunHandle(run.dir), place)


@pytest.mark.parametrize("is_copy", [False, True])
def test_the_files_outside_may_refuse_a_start_or_rewind_before_anything_changes(
    run, monkeypatch, is_copy
):
    if is_copy:
        shutil.copytree(run.dir.rename(run.path / "aside"), run.dir)
    shown, before = [], contents(run.dir)

    def refuse(folder, past):
        shown.append(listed(past)[-1])
        raise gridlink.ConfigError("stale files")

    monkeypatch.setattr(outside_files, "check", refuse)
    for change in RunHandle(run.dir).up, lambda _: rewind(run.folder, 0):
        with pytest.raises(gridlink.ConfigError, match="stale files"):
            change(run.file)
    assert shown == [("clean", 10, 0), ("rewind", 0, 1)] and contents(run.dir) == before
