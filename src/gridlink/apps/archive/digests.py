"""A digest of each read that the monthly totals of one band have counted."""

import os
from contextlib import suppress
from pathlib import Path

import xxhash

from gridlink.apps.archive.drafts import Extents

_SIZE = 8


def digested_bands(folder: Path) -> list[range]:
    ends = (tuple(map(int, file.stem.split("-"))) for file in folder.glob("[0-9]*.digests"))
    return [range(*each) for each in sorted(ends)]


class Digests:
    def __init__(self, folder: Path, cells: range, of: str = "digests") -> None:
        """They are `of` the values, or of what those mean."""
        self._file = folder / f"{cells.start}-{cells.stop}.{of}"

    def note(self, number: int, extents: Extents) -> None:
        with open(os.open(self._file, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            file.seek(number * _SIZE)
            file.write(_digest(extents))
            file.flush()
            os.fsync(file.fileno())

    def has(self, number: int, extents: Extents, unknown: bool) -> bool:
        """Gives `unknown` for a read that was counted with other ranks."""
        return noted == _digest(extents) if any(noted := self._noted(number)) else unknown

    def knows(self, number: int) -> bool:
        return any(self._noted(number))

    def _noted(self, number: int) -> bytes:
        with suppress(FileNotFoundError), self._file.open("rb") as file:
            return os.pread(file.fileno(), _SIZE, number * _SIZE)
        return b""


def _digest(extents: Extents) -> bytes:
    hasher = xxhash.xxh3_64()
    for _, content in extents:
        hasher.update(content)
    return hasher.digest()
