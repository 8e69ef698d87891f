"""Open bugs of folders that were written anew: which is the run, and which a copy?"""

import shutil
import tempfile

import pytest
from msgspec.structs import replace

from gridlink.wire.folder import RunFolder
from tests.cluster.seeds import etcd_or_skip
from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_folders_name_their_run import _sockets
from tests.launch.test_identity_apart import stopped
from tests.runs.stories import pair


@pytest.fixture
def run(start_run):
    (run := start_run(pair())).down()
    return run


def copy(source, place):
    return shutil.copytree(source, place, symlinks=True, ignore=_sockets)


def restore(path):
    """In its own place, with another inode."""
    copy(removed := path.rename(path.with_name("removed")), path)
    shutil.rmtree(removed)


def record(path, **changes):
    """No test can make a file system use an inode again, so the record is given the new one."""
    manifest = (folder := RunFolder(path)).manifest()
    folder.write_manifest(replace(manifest, home=replace(manifest.home, **changes)))
    return folder


def with_the_freed_inode(path):
    return record(path, inode=path.stat().st_ino)


@open_bug("links52/01")
def test_a_renamed_run_is_restored_from_a_backup_that_has_its_old_name(run):
    identity, backup = run.folder.manifest().identity, copy(run.dir, run.path / "backup")
    shutil.rmtree(renamed := run.dir.rename(run.path / "renamed"))
    found, *_ = with_the_freed_inode(copy(backup, renamed)).identify()
    promised(found == identity, "it is another run, and is refused its archive")


@open_bug("links52/03")
def test_a_run_comes_back_from_another_file_system_under_another_name(run):
    identity = run.folder.manifest().identity
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        far = copy(run.dir, f"{place}/far")
        shutil.rmtree(run.dir)
        back = copy(far, run.path / "renamed")
    found, *_ = with_the_freed_inode(back).identify()
    promised(found == identity, "it is another run, and is refused its recording")


@open_bug("links52/02")
def test_a_copy_of_a_machines_restored_folder_is_a_run_of_its_own(start_run):
    etcd_or_skip()
    restore(folder := stopped(start_run).path / "disk0")
    member = copy(folder, folder.with_name("member0"))
    # The copy may be given the freed inode, which would make it the original.
    for each in folder, member:
        record(each, inode=folder.parent.stat().st_ino)
    own, other = (RunFolder(each).identify(apart=True)[:2] for each in (folder, member))
    promised(own != other, "either may take the archive")


@open_bug("tools50/04")
def test_a_copy_with_the_freed_inode_is_not_the_run_that_a_backup_by_0_6_0_restored(run):
    """That release recorded no generation."""
    identity = run.folder.manifest().identity
    restore(run.dir)
    spare = copy(run.dir, run.path / "spare")
    own, other = [
        record(p, inode=spare.stat().st_ino, inode_generation=0) for p in (run.dir, spare)
    ]
    found = own.identify()[0], other.identify()[0]
    promised(found[0] == identity != found[1], "the spare copy is the run, and takes its archive")
