"""A large map's links in the order of their rows, and its values for each cell.

A run's first start leaves this copy in the run's folder, and each broker fetches only its own rows.
Without a sound copy, a broker reads the map itself. See journal/no-rank-holds-the-grid.md.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from gridlink.grids.arrays import Floats, Ints, distinct, spread
from gridlink.grids.block_file import BlockFile
from gridlink.grids.mapped import place_of
from gridlink.util.file_versions import Version, file_version

STARTS, LINKS, PER_CELL = "starts", "links", "per cell/"
"""The arrays: where each row begins, each link's source and weight, and the map's variables."""

_run: Path | None = None


class Header(msgspec.Struct, frozen=True):
    digest: str
    version: Version
    """Both are of the map's file."""
    targets: int
    sources: int
    extremes: tuple[float, float]
    """The lowest and the highest of the weights, and of 0."""


class MapIndex:
    def __init__(self, file: BlockFile[Header]) -> None:
        self._file, self.header = file, file.header

    def links(self, targets: Ints) -> tuple[Floats, Ints, Ints] | None:
        """Weights, targets and sources. A row's links are in the map's order. None if damaged."""
        targets = distinct(targets)
        if (ends := self._file.take(STARTS, np.sort(np.append(targets, targets + 1)))) is None:
            return None
        begin, end = ends.astype(np.int64).reshape(-1, 2).T
        row, place = spread(end - begin)
        if (links := self._file.take(LINKS, begin[row] + place)) is None:
            return None
        return links[:, 1].copy(), targets[row], links[:, 0].astype(np.int64)

    def values(self, name: str, ascending: Ints) -> Floats | None:
        """Of one of the map's variables. None if the copy lacks it, or is damaged."""
        has_it = PER_CELL + name in self._file.shapes
        return self._file.take(PER_CELL + name, ascending) if has_it else None


def look_in(run: Path) -> None:
    """From now on, this process uses the copies in that run's folder."""
    global _run
    _run = run


def place_in(run: Path, path: str | os.PathLike[str]) -> Path:
    return place_of(run, "map", os.path.realpath(path))


def index_of(path: str | os.PathLike[str], run: Path | None = None) -> MapIndex | None:
    with suppress(OSError):
        found = BlockFile.open(place_in(folder, path), Header) if (folder := run or _run) else None
        if found and found.header.version == file_version(path):
            return MapIndex(found)
    return None
