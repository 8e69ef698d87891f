"""A machine's folder speaks for the run that it has served, and for no other."""

import shutil
import socket
import tempfile
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

import gridlink
from gridlink.client.net.caller import calling
from gridlink.folder.past import seal_now
from gridlink.wire import seal
from gridlink.wire.folder import RunFolder
from gridlink.wire.identity import UNSTARTED
from gridlink.wire.messages import GetSeats, Seats
from gridlink.wire.upgrade.home import inode_generation
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support import stored
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.etcd.voters import voters
from tests.support.launch.jobs_apart import Job, start, stopped
from tests.support.launch.runs import HOSTS, free_seeds, token_file
from tests.support.stories import GRID, exchange, pair


@pytest.fixture
def old(start_run):
    etcd_or_skip()
    return stopped(start_run)


@pytest.mark.parametrize("joined", [True, False], ids=["in mid-run", "before its first rank"])
def test_commands_for_an_old_folder_leave_the_run_at_its_addresses_alone(old, start_run, joined):
    folder, run = RunFolder(old.path / "disk0"), start_run(pair(), up=False)
    brokers = [start(run, ",".join(folder.manifest().seeds), index) for index in range(3)]
    wait_until(lambda: RunFolder(run.path / "disk0").card("m0"))
    voters(run.path / "disk0")

    def join(component):
        return gridlink.join(component, grid=GRID, run=run.path / "disk0")

    if joined:
        join("ocean").close()
    assert cli("detach", "air", "--dir", folder.path).returncode
    assert cli("down", "--dir", folder.path).returncode
    with join("ocean") as ocean, join("air") as air:
        exchange(ocean, air, 0, 10)
    assert all(broker.alive for broker in brokers)


@pytest.fixture
def elsewhere():
    """A folder on another file system."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


@pytest.mark.parametrize(
    ("place", "copy"),
    [
        ("renamed", "{own}/backup"),
        ("moved/renamed", "{own}/backup"),
        ("moved/renamed", "{own}/disk0"),
        ("moved/renamed", "{other}/backup"),
    ],
)
def test_commands_for_a_backup_leave_its_renamed_original_alone(old, elsewhere, place, copy):
    (old.path / "moved").mkdir()
    (old.path / "disk0").rename(folder := old.path / place)
    backup = copy.format(own=old.path, other=elsewhere)
    shutil.copytree(folder, backup, ignore=_sockets)
    seeds = ",".join(RunFolder(folder).manifest().seeds)
    brokers = [renamed(old, seeds, 0, "--name", "m0", "--dir", folder)]
    brokers += [start(old, seeds, index) for index in (1, 2)]
    wait_until(lambda: RunFolder(folder).card("m0").pid == brokers[0].pid)
    voters(folder)
    assert cli("detach", "air", "--dir", backup).returncode
    cli("down", "--dir", backup)
    assert voters(folder) and all(broker.alive for broker in brokers)


def with_its_inodes_on_record(path):
    """No test can make a file system use an inode again, so the record is given the new ones."""
    manifest = (folder := RunFolder(path)).manifest()
    inodes = (path / manifest.seal.file).stat().st_ino, path.stat().st_ino
    folder.write_manifest(replace(manifest, seal=replace(manifest.seal, inodes=inodes)))
    return folder


@pytest.mark.parametrize("has_birth_times", [True, False])
def test_a_copy_that_is_given_its_originals_freed_inodes_greets_no_run(
    start_run, monkeypatch, has_birth_times
):
    run = start_run(pair())
    run.down()
    if not has_birth_times:
        monkeypatch.setattr(seal, "birth_time", lambda _: None)
    assert run.folder.run_id() == run.folder.manifest().identity.run
    shutil.copytree(run.dir.rename(run.path / "aside"), run.dir, ignore=_sockets)
    copy = with_its_inodes_on_record(run.dir)
    assert copy.run_id() == UNSTARTED
    seal_now(copy)
    assert copy.is_sealed() and copy.run_id() == UNSTARTED
    run.up()
    assert copy.run_id() == copy.manifest().identity.run


def test_nor_does_such_a_copy_of_a_folder_that_has_no_seal(start_run):
    run = start_run(pair(), up=False)
    stored.unpack("power_cut_0.7.0.tar.gz", run.dir)
    manifest = run.folder.manifest()
    home = replace(manifest.home, inode=run.dir.stat().st_ino, inode_generation=0)  # As on NFS.
    run.folder.write_manifest(replace(manifest, home=home))
    assert run.folder.has_started() and run.folder.seal_name() == home.nonce
    time.sleep(0.02)  # File times move in steps of some milliseconds.
    shutil.copy2(run.folder.manifest_file, run.path / "backup")
    (run.path / "backup").replace(run.folder.manifest_file)
    assert run.folder.run_id() == UNSTARTED and not run.folder.has_started()


def test_nor_does_one_that_nothing_tells_from_a_folder_of_an_earlier_release(start_run):
    """As where the file system gives neither birth times nor generations."""
    run = start_run(pair(), up=False)
    stored.unpack("power_cut_0.7.0.tar.gz", run.dir)
    manifest = run.folder.manifest()
    home = replace(manifest.home, inode=run.dir.stat().st_ino, inode_generation=0)
    run.folder.write_manifest(replace(manifest, home=home))
    assert run.folder.has_started() and run.folder.run_id() == UNSTARTED
    for _ in range(2):
        seal_now(run.folder)
        assert run.folder.has_started() and run.folder.run_id() == UNSTARTED


def test_nor_does_one_whose_files_have_all_been_given_new_times(start_run):
    """As by `cp -r`. Only the generation of the folder's inode tells it from its original."""
    run = start_run(pair(), up=False)
    stored.unpack("power_cut_0.7.0.tar.gz", run.dir)
    if not (generation := inode_generation(run.dir)):
        pytest.skip("This file system does not tell an inode's generations apart.")
    manifest = run.folder.manifest()
    for recorded in generation, generation + 1:
        home = replace(manifest.home, inode=run.dir.stat().st_ino, inode_generation=recorded)
        run.folder.write_manifest(replace(manifest, home=home))
        assert run.folder.has_started() == (recorded == generation)
        assert run.folder.run_id() == UNSTARTED


def restore_in_place(path):
    shutil.copytree(removed := path.rename(path.with_name("removed")), path, ignore=_sockets)
    shutil.rmtree(removed)
    return RunFolder(path)


@pytest.mark.parametrize("parent", [None, "/dev/shm"], ids=["beside it", "elsewhere"])
@pytest.mark.parametrize("release", ["this", "0.7.0"])
def test_a_run_that_was_just_restored_is_the_original_of_its_copy(start_run, parent, release):
    """Whichever of the two is given the inodes that the restore has freed."""
    run = start_run(pair(), up=release == "this")
    if release == "this":
        run.down()
    else:
        stored.unpack("power_cut_0.7.0.tar.gz", run.dir)
        home = replace(run.folder.manifest().home, path=bytes(run.dir.resolve()))
        run.folder.write_manifest(replace(run.folder.manifest(), home=home))
    identity = restore_in_place(run.dir).manifest().identity
    with tempfile.TemporaryDirectory(dir=parent) as place:
        copy = RunFolder(shutil.copytree(run.dir, Path(place, "copy")))
        for each in (None, copy.path, run.dir) if release == "this" else (None,):
            if each:
                with_its_inodes_on_record(each)
            assert run.folder.identify()[0] == identity
            assert copy.identify()[0].copy_of == (identity.run,)


def test_so_is_a_machines_own_folder_and_another_machines_is_no_copy(old):
    folder = restore_in_place(old.path / "disk0")
    copy = RunFolder(shutil.copytree(folder.path, old.path / "member0"))
    assert not folder.identify(apart=True)[0].copy_of and copy.identify(apart=True)[0].copy_of
    assert copy.has_other_folder_at(folder.path)
    assert not folder.has_other_folder_at(old.path / "disk1")


def test_a_restored_folder_that_is_reached_by_a_link_is_no_copy(start_run):
    (run := start_run(pair())).down()
    identity = restore_in_place(run.dir).manifest().identity
    run.dir.symlink_to(renamed := run.dir.rename(run.path / "renamed"))
    assert RunFolder(renamed).identify()[0] == identity


def test_a_call_that_is_made_before_a_restored_folder_has_started_is_answered_once_it_has(old):
    (folder := old.path / "disk0").rename(aside := old.path / "aside")
    shutil.copytree(aside, folder, ignore=_sockets)
    shutil.rmtree(aside)
    with calling(RunFolder(folder)) as caller:
        job = Job(old)
        caller.send(job.folder.card("m0").address, GetSeats())
        caller.wait(PATIENCE)
    assert isinstance(caller.reply, Seats)


def _sockets(folder, names):
    return [name for name in names if Path(folder, name).is_socket()]


def renamed(run, seeds, index, *options):
    return run.start(
        gridlink_command(
            *("broker", run.file, "--dir", run.path / f"disk{index}", "--machine", f"m{index}"),
            *("--seeds", seeds, "--token-file", token_file(run), "--listen", HOSTS[index]),
            *options,
        )
    )


def test_a_host_with_another_name_is_asked_which_broker_it_is(old):
    broker, folder = renamed(old, free_seeds(), 0), RunFolder(old.path / "disk0")
    wait_until(lambda: not broker.alive or folder.card(socket.gethostname()))
    assert "add --name m0" in broker.output and broker.wait() == 1
    assert [disk.name for disk in folder.data_dir("").iterdir()] == ["m0"]


def test_brokers_that_are_all_given_new_names_begin_no_new_run_in_the_old_folders(old):
    old.file.write_text(old.file.read_text() + '\n[timeouts]\nlost = "4s"\n')
    seeds, folder = free_seeds(), RunFolder(old.path / "disk0")
    brokers = [renamed(old, seeds, index, "--name", f"new{index}") for index in range(3)]
    wait_until(lambda: any("is the coordinator" in broker.output for broker in brokers))
    with pytest.raises(gridlink.GridlinkError):
        gridlink.join("ocean", grid=GRID, run=folder.path)
    wait_until(lambda: any("an earlier run" in each.output and not each.alive for each in brokers))
