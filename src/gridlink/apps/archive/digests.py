"""What one band of cells was given in each file, which users may since have compressed with loss.

Or they have moved it away. Where there is no digest, the file's own values decide.
"""

import os
from contextlib import suppress
from pathlib import Path

import xxhash

from gridlink.apps.archive.series import Extents
from gridlink.util.durable import write_whole

_SIZE = 8


class Digests:
    def __init__(self, folder: Path, cells: range) -> None:
        self._file = folder / f"{cells.start}-{cells.stop}.digests"

    def note(self, number: int, extents: Extents) -> None:
        with open(os.open(self._file, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            file.seek(number * _SIZE)
            file.write(_digest(extents))
            file.flush()
            os.fsync(file.fileno())

    def has(self, number: int, extents: Extents) -> bool:
        return self._noted(number) == _digest(extents)

    def has_other(self, number: int, extents: Extents) -> bool:
        return any(noted := self._noted(number)) and noted != _digest(extents)

    def _noted(self, number: int) -> bytes:
        with suppress(FileNotFoundError), self._file.open("rb") as file:
            return os.pread(file.fileno(), _SIZE, number * _SIZE)
        return b""


def forget_from(folder: Path, number: int) -> None:
    """For every band, since a later job may have other ranks."""
    for path in folder.glob("*.digests"):
        write_whole(path, path.read_bytes()[: max(number, 0) * _SIZE], 0o666)


def _digest(extents: Extents) -> bytes:
    """Without the header, which an edit may change."""
    hasher = xxhash.xxh3_64()
    for at, content in extents:
        hasher.update(content if at else b"")
    return hasher.digest()
