"""One run is never taken for another: not by its disks, its copies, or its folder's name."""

import shutil
import tempfile
from pathlib import Path

import pytest

import gridlink
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder
from tests.harness import cli, wait_until
from tests.support import stored
from tests.support.copies.folders import contents, copy, stopped, swap_in
from tests.support.stories import GRID, exchange, pair, put, read
from tests.support.upgrade.run_folder import TEXT as STORED


@pytest.mark.parametrize("options", [[], ["--redecompose"]], ids=["resumed", "redecomposed"])
def test_a_disk_left_from_another_run_is_refused_and_untouched(story, options):
    first, second = stopped(story, offset=1000), stopped(story)
    assert first.id != second.id
    swap_in(first.folder.data_dir("b0"), second, "b0")
    before = contents(second.folder.data_dir("b0"))
    up = cli("up", second.file, "--dir", second.dir, *options)
    assert up.returncode == 1 and "data/b0 belongs to another run" in up.stderr
    assert contents(second.folder.data_dir("b0")) == before and not second.broker_processes()
    shutil.rmtree(second.folder.data_dir("b0"))
    read(second.up().link("air"), 0, 10)


def test_a_new_run_does_not_overwrite_the_disks_that_it_finds(story):
    first, second = stopped(story), story(pair(), up=False)
    second.dir.mkdir()
    (second.dir / "data").symlink_to(first.dir / "data")
    with pytest.raises(gridlink.ConfigError, match="belongs to another run"):
        second.up()
    read(first.up().link("air"), 0, 10)


def test_a_disk_that_is_swapped_under_a_live_broker_is_untouched(story):
    first, second = stopped(story, offset=1000), story(pair())
    ocean, disk = second.link("ocean"), second.folder.data_dir("b0")
    second.pause_broker("b0")
    swap_in(first.folder.data_dir("b0"), second, "b0")
    before = contents(disk)
    second.resume_broker("b0")
    wait_until(lambda: "b0" not in second.broker_processes())
    put(ocean, 0)
    second.down()
    assert contents(disk) == before


def test_a_disk_without_identity_is_taken_only_by_a_folder_without_one(story, tmp_path):
    old = story(STORED, up=False)
    stored.unpack("format_3_of_0.3.0.tar.gz", old.dir)
    copy(old.folder.data_dir("b0"), tmp_path / "unstamped")
    new = story(STORED)
    new.down()
    swap_in(tmp_path / "unstamped", new, "b0")
    with pytest.raises(gridlink.ConfigError, match="may belong to another run"):
        new.up()
    old.up().down()
    swap_in(old.folder.data_dir("b0"), new, "b0")
    with pytest.raises(gridlink.ConfigError, match="belongs to another run"):
        new.up()


@pytest.mark.parametrize("name", [stamp.FILE, stamp.COPY])
@pytest.mark.parametrize("damage", [(b"{", b"?"), (b'"run":"', b'"run":"0')], ids=["form", "name"])
def test_damaged_stamps_are_mended_and_cost_no_step(story, name, damage):
    run = stopped(story)
    sound = {file: file.read_bytes() for file in run.dir.glob(f"data/*/{name}")}
    for file, text in sound.items():
        file.write_bytes(text.replace(*damage))
    read(run.up().link("air"), 0, 10)
    assert len(sound) == 3
    wait_until(lambda: all(file.read_bytes() == text for file, text in sound.items()))


def test_a_stamp_that_is_gone_is_mended_from_its_copy(story):
    run = stopped(story)
    sound = (file := run.folder.data_dir("b0") / stamp.FILE).read_bytes()
    file.unlink()
    read(run.up().link("air"), 0, 10)
    wait_until(lambda: file.exists() and file.read_bytes() == sound)


def test_a_disk_with_no_sound_stamp_is_refused_and_untouched(story):
    disk = (run := stopped(story)).folder.data_dir("b1")
    for name in stamp.FILE, stamp.COPY:
        (disk / name).write_text("damaged")
    before = contents(disk)
    with pytest.raises(gridlink.ConfigError, match="has a damaged stamp"):
        run.up()
    assert contents(disk) == before
    disk.rename(run.path / "away")
    read(run.up().link("air"), 0, 10)


def test_the_records_of_another_run_are_refused(story):
    first, second = stopped(story, offset=1000), stopped(story)
    shutil.copy(first.folder.store_file, second.folder.store_file)
    before = contents(second.dir / "data")
    with pytest.raises(gridlink.GridlinkError, match="another run"):
        second.up()
    assert contents(second.dir / "data") == before


def test_a_copy_of_a_live_run_leaves_the_original_alone(story):
    run, other = story(pair()), story(pair(), up=False)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    put(ocean, 10)
    brokers = {broker.name: broker.pid for broker in run.status().brokers}
    copy(run.dir, other.dir)
    with pytest.raises(gridlink.NotSaved, match="not in good order"):  # It lacks their memory.
        other.down()
    other.up()
    assert other.link("ocean").run_id != ocean.run_id
    other.down()
    assert {broker.name: broker.pid for broker in run.status().brokers} == brokers
    read(air, 10)
    exchange(ocean, air, 20)


def test_a_command_given_an_unstarted_copy_does_not_reach_the_original(story, tmp_path):
    from gridlink.client import admin

    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    copy(run.dir, tmp_path / "copy")
    with pytest.raises(gridlink.Timeout):
        admin.stop(RunFolder(tmp_path / "copy"), timeout=1)
    exchange(ocean, air, 0)


@pytest.mark.parametrize("moved_to", ["", "renamed", "far/away"])
def test_a_copy_of_a_stopped_run_goes_on_as_another_run(story, moved_to):
    run, branch = stopped(story), story(pair(), up=False)
    copy(run.dir, branch.dir)
    if moved_to:
        (run.path / "far").mkdir()
        run.dir = run.dir.rename(run.path / moved_to)
        run.folder = RunFolder(run.dir)
    theirs, ours = branch.up().link("air"), run.up().link("air")
    assert theirs.run_id != ours.run_id == run.id
    read(theirs, 0, 10)
    read(ours, 0, 10)
    run.down()
    branch.down()
    assert branch.up().link("air").run_id == theirs.run_id
    branch.down()
    swap_in(run.folder.data_dir("b1"), branch, "b1")
    with pytest.raises(gridlink.ConfigError, match="belongs to another run"):
        branch.up()


@pytest.mark.parametrize("links", ["symbolic", "hard"])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_copy_that_shares_files_with_its_original_is_refused(story, links, is_renamed):
    run, branch = stopped(story), story(pair(), up=False)
    disk = run.folder.data_dir("b0")
    disk.symlink_to(disk.rename(run.path / "scratch"))
    copy(run.dir, branch.dir, "-a" if links == "symbolic" else "-al")
    if is_renamed:
        run.folder = RunFolder(renamed := run.dir.rename(run.path / "renamed"))
        run.dir = renamed
    with pytest.raises(gridlink.ConfigError, match="cp -aL"):
        branch.up()
    shutil.rmtree(branch.dir)
    copy(run.dir, branch.dir, "-aL")
    read(branch.up().link("air"), 0, 10)
    read(run.up().link("air"), 0, 10)


@pytest.mark.parametrize("parent", [None, "/dev/shm"], ids=["renamed", "to another file system"])
def test_a_moved_folder_resumes_as_the_same_run(story, parent):
    run = stopped(story)
    with tempfile.TemporaryDirectory(dir=parent) as place:
        run.dir = Path(shutil.move(run.dir, Path(place, "moved")))
        run.folder = RunFolder(run.dir)
        air = run.up().link("air")
        assert air.run_id == run.id
        read(air, 0, 10)
        run.down()


def test_a_recording_is_not_continued_by_a_copy_of_its_run(story, monkeypatch, tmp_path):
    monkeypatch.setenv("GRIDLINK_RECORD", str(tmp_path / "recording"))
    run, branch = story(pair()), story(pair(), up=False)
    run.link("air")
    run.down()
    copy(run.dir, branch.dir)
    with pytest.raises(gridlink.ConfigError, match=r"from another run.*the one in"):
        branch.up().join("air", grid=GRID)
    run.up().link("air")
