"""What releases up to 0.7.0 recorded in place of a seal. The first start replaces it with one."""

import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.util.birth_time import birth_time
from gridlink.wire.seal import has_steady_inodes, is_on_a_local_disk

_FS_IOC_GETVERSION = 0x80087601
_SYNC_AND_RENAME = 5 * 10**9
"""Nanoseconds by which the change time of a manifest that was never copied may follow its write."""


class Home(Struct, frozen=True):
    """Where the folder was when it last started brokers."""

    path: bytes
    device: int
    inode: int
    nonce: str = msgspec.field(name="mark")
    """Random. With the manifest's `crossing`, it is the first seal name of an intact folder."""
    inode_generation: int = 0
    """Tells apart two folders that had the same inode in turn. It is 0 if it was not known."""


def counts_as_sealed(manifest_file: Path, home: Home) -> bool:
    """Whether the folder has its recorded inode, and no copy of the manifest has been put in it."""
    folder, found = manifest_file.parent, manifest_file.stat()
    if folder.stat().st_ino != home.inode and has_steady_inodes(folder):
        return False
    # `cp -r` gives the manifest new times, and the copy may be given its original's freed inode.
    generations = {home.inode_generation, inode_generation(folder)} - {0}
    if len(generations) == 2 and is_on_a_local_disk(folder):
        return False
    return (birth_time(manifest_file) or found.st_ctime_ns - _SYNC_AND_RENAME) <= found.st_mtime_ns


def inode_generation(folder: Path) -> int:
    """The number that `lsattr -v` shows, or 0 if the file system gives none."""
    with suppress(OSError):
        descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            answer = fcntl.ioctl(descriptor, _FS_IOC_GETVERSION, bytes(8))
            return int(struct.unpack("I4x", answer)[0])
        finally:
            os.close(descriptor)
    return 0
