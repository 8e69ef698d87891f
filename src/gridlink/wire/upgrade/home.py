"""What releases up to 0.7.0 recorded in place of a seal. The first start replaces it with one."""

from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.util.birth_time import birth_time
from gridlink.wire.seal import has_steady_inodes

_SYNC_AND_RENAME = 5 * 10**9
"""Nanoseconds by which the change time of a manifest that was never copied may follow its write."""


class Home(Struct, frozen=True):
    """Where the folder was when it last started brokers."""

    path: bytes
    device: int
    inode: int
    nonce: str = msgspec.field(name="mark")
    """Random. With the manifest's `crossing`, it is the first seal name of an intact folder."""


def counts_as_sealed(manifest_file: Path, home: Home) -> bool:
    """Whether the folder has its recorded inode, and no copy of the manifest has been put in it."""
    folder, found = manifest_file.parent, manifest_file.stat()
    if folder.stat().st_ino != home.inode and has_steady_inodes(folder):
        return False
    return (birth_time(manifest_file) or found.st_ctime_ns - _SYNC_AND_RENAME) <= found.st_mtime_ns
