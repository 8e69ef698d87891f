"""What one band of cells was given in each file, which users may since have compressed with loss.

The digests are not synced. Where one is lost, the file's own values decide.
"""

import os
from contextlib import suppress
from pathlib import Path

import xxhash

from gridlink.apps.archive.series import Extents

_SIZE = 8


class Digests:
    def __init__(self, folder: Path, cells: range) -> None:
        self._file = folder / f"{cells.start}-{cells.stop}.digests"

    def note(self, number: int, extents: Extents) -> None:
        with open(os.open(self._file, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            file.seek(number * _SIZE)
            file.write(_digest(extents))

    def has(self, number: int, extents: Extents) -> bool:
        with suppress(FileNotFoundError), self._file.open("rb") as file:
            return os.pread(file.fileno(), _SIZE, number * _SIZE) == _digest(extents)
        return False


def _digest(extents: Extents) -> bytes:
    """Without the header, which an edit may change."""
    hasher = xxhash.xxh3_64()
    for at, content in extents:
        hasher.update(content if at else b"")
    return hasher.digest()
