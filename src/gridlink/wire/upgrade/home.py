"""What releases up to 0.7.0 recorded in place of a seal. The first start replaces it with one."""

from pathlib import Path

from gridlink.util.birth_time import birth_time
from gridlink.wire.identity import Home
from gridlink.wire.seal import has_steady_inodes

_SYNC_AND_RENAME = 5 * 10**9
"""Nanoseconds by which the change time of a manifest that was never copied may follow its write."""


def counts_as_sealed(manifest_file: Path, home: Home) -> bool:
    """Whether the folder has its recorded inode, and no copy of the manifest has been put in it."""
    folder, found = manifest_file.parent, manifest_file.stat()
    if folder.stat().st_ino != home.inode and has_steady_inodes(folder):
        return False
    return (birth_time(manifest_file) or found.st_ctime_ns - _SYNC_AND_RENAME) <= found.st_mtime_ns
