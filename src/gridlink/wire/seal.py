"""Tells the folder that last started a run from one that has only been given the same bytes.

`cp -a` copies all that a file holds, but not its inode or its birth time. So each start makes a new
empty file, the seal, and the manifest records those two. A rename keeps them. A copy, a restore or
a move to another file system does not: the seal is then broken, and the folder draws a new name.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from gridlink.util.birth_time import birth_time
from gridlink.util.durable import sync_folder
from gridlink.util.file_errors import GONE
from gridlink.wire.identity import new_id

_FILE = re.compile(r"seal\.[0-9a-f]{32}")
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs"}
_STEADY = {*_LOCAL, "tmpfs", "nfs", "nfs4", "lustre", "gpfs"}
"""There a file has one inode number for every client. Through FUSE or SMB it need not."""


class Seal(Struct, frozen=True, kw_only=True):
    name: str
    """Random. It lasts from start to start, for as long as each finds the last seal intact."""
    file: str
    """New at each start, since a backup that is copied over a file keeps that file's inode."""
    inodes: tuple[int, int]
    """The file's and the folder's. A copy that is made of hard links has only the first."""
    born: int | None
    changed: int
    """The file's change time, which stands in where a file system gives no birth time."""
    path: bytes
    device: int
    """This and `path` say where the folder was. They tell a copy from a restore or a move."""


def make(folder: Path, name: str) -> Seal:
    (file := folder / f"seal.{new_id()}").touch(0o600, exist_ok=False)
    sync_folder(folder)
    own, around = file.stat(), folder.stat()
    return Seal(
        name=name,
        file=file.name,
        inodes=(own.st_ino, around.st_ino),
        born=birth_time(file),
        changed=own.st_ctime_ns,
        path=os.fsencode(folder.resolve()),
        device=around.st_dev,
    )


def remove_earlier(folder: Path, seal: Seal) -> None:
    for file in folder.glob("seal.*"):
        if _FILE.fullmatch(file.name) and file.name != seal.file:
            file.unlink(missing_ok=True)


def matches(folder: Path, seal: Seal) -> bool:
    """Whether the seal's file is the one that was recorded."""
    try:
        found = (file := folder / seal.file).stat()
    except GONE:
        return False
    if (found.st_ino, folder.stat().st_ino) != seal.inodes and has_steady_inodes(folder):
        return False
    if seal.born and (born := birth_time(file)):
        return born == seal.born
    return found.st_ctime_ns == seal.changed


def has_folders_inode(folder: Path, seal: Seal) -> bool:
    """Whether the folder has the inode of the one that was sealed, whatever it now holds."""
    return folder.stat().st_ino == seal.inodes[1]


def has_steady_inodes(folder: Path) -> bool:
    return bool(_count_on(_STEADY, folder))


def is_on_a_local_disk(folder: Path) -> bool:
    return bool(_count_on(_LOCAL, folder))


def is_same_folder(other: Path, own: Path) -> bool:
    """Two mounts of one network file system are different devices. Two local ones are clones."""
    first, second = other.stat(), own.stat()
    if first.st_ino != second.st_ino or first.st_dev == second.st_dev:
        return first.st_ino == second.st_ino
    if _count_on(_LOCAL, other, own) == 2:
        return False
    with suppress(OSError):
        return _shows_a_new_file(other, own)
    return first.st_ctime_ns == second.st_ctime_ns


def _count_on(kinds: set[str], *paths: Path) -> int:
    from gridlink.util.mounts import mounts_of

    return sum(mount.kind in kinds for mount in mounts_of(paths).values())


def _shows_a_new_file(other: Path, own: Path) -> bool:
    """A clone that a file server exports has its original's inodes and times, but not its changes.

    No client's cache can deny a name that it has never been asked for.
    """
    (probe := own / f".probe-{new_id()}").touch(0o600)
    try:
        return (other / probe.name).exists()
    finally:
        probe.unlink()
