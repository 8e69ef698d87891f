"""Finds the masked cells in which a job's records have values.

The mask of a long series comes from a sample of its records, so it may hide some. The records that
have none are remembered in the run's folder, until their file changes.
"""

import time
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import groupby, product
from pathlib import Path

import numpy as np
from msgspec import DecodeError, Struct, msgpack

from gridlink.client.grid_check import dimensions_over
from gridlink.client.offline.stored_field import StoredField
from gridlink.forcing.records import Record
from gridlink.grids.arrays import Bools, Ints
from gridlink.grids.files.netcdf import open_file
from gridlink.grids.files.values import data_on
from gridlink.util.durable import write_whole

_SAVE_SECONDS = 20.0
"""A job that is killed during a long check loses no more of it than this."""
_RECORDS_AT_ONCE = 256


class _CheckedFile(Struct, array_like=True):
    version: tuple[int, int, int, int]
    """The file's inode, size and times, from before it was read."""
    records: set[int]
    """Those with no value in any masked cell."""


class _Checked(Struct):
    shape: tuple[int, ...]
    masked: bytes
    """A bit for each cell of the grid."""
    files: dict[tuple[str, bytes], _CheckedFile]
    """By variable and path."""


class MaskCheck:
    """Looks for values in the `masked` cells of one grid, at any level.

    What is in the file `memory` only saves time: the results are the same without it. It keeps
    nothing of files that are no longer `given`.
    """

    def __init__(self, masked: Bools, memory: Path, given: Iterable[StoredField]) -> None:
        self._shape, self._cells, self._memory = masked.shape, np.flatnonzero(masked), memory
        earlier = _remembered(memory, masked)
        files = {key: earlier[key] for key in map(_key, given) if key in earlier}
        self._checked = _Checked(masked.shape, np.packbits(masked).tobytes(), files)

    def unmask_values(self, records: Iterable[Record]) -> Ints:
        """The cells in which any of these records has a value. They count as masked no longer."""
        found, saved_at, is_saved = np.zeros(len(self._cells), bool), time.monotonic(), True
        for present in self._read(records):
            found |= present
            if is_saved := time.monotonic() - saved_at > _SAVE_SECONDS:
                _save(self._memory, self._checked)
                saved_at = time.monotonic()
        if not is_saved:
            _save(self._memory, self._checked)
        cells, self._cells = self._cells[found], self._cells[~found]
        return np.asarray(cells)

    def has_values(self, records: Iterable[Record]) -> bool:
        """Whether any of these has a value in a masked cell, as its file is now."""
        return any(present.any() for present in self._read(records))

    def _read(self, records: Iterable[Record]) -> Iterator[Bools]:
        """For each batch of the records that need reading, which masked cells have a value."""
        files = self._checked.files
        for field, some in groupby(records, lambda record: record.field):
            status, key = field.path.stat(), _key(field)
            version = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
            if key not in files or files[key].version != version:
                files[key] = _CheckedFile(version, set())
            unread = sorted({record.number for record in some} - files[key].records)
            for first in range(0, len(unread), _RECORDS_AT_ONCE):
                numbers = unread[first : first + _RECORDS_AT_ONCE]
                found = np.zeros(len(self._cells), bool)
                for number, present in _present(field, numbers, self._shape, self._cells):
                    found |= present
                    if not present.any():
                        files[key].records.add(number)
                yield found


def _present(
    field: StoredField, numbers: list[int], shape: tuple[int, ...], cells: Ints
) -> Iterator[tuple[int, Bools]]:
    """Each record's number, and which of these cells have a value in it."""
    with open_file(field.path) as file:
        across, sizes = dimensions_over(file, field.variable, shape), file.sizes(field.variable)
        others = [name for name in sizes if name not in (*across, field.time_dimension)]
        for number in numbers:
            present = np.zeros(len(cells), bool)
            for index in product(*(range(sizes[name]) for name in others)):
                at = {field.time_dimension: number, **dict(zip(others, index, strict=True))}
                present |= ~np.isnan(data_on(file, field.variable, across, at, cells))
            yield number, present


def _key(field: StoredField) -> tuple[str, bytes]:
    return field.variable, bytes(field.path.absolute())


def _remembered(memory: Path, masked: Bools) -> dict[tuple[str, bytes], _CheckedFile]:
    """Nothing, unless the records were checked in all the cells that are masked now."""
    with suppress(OSError, zlib.error, DecodeError):
        checked = msgpack.decode(zlib.decompress(memory.read_bytes()), type=_Checked)
        if checked.shape == masked.shape:
            were_masked = np.frombuffer(checked.masked, np.uint8)
            if not (np.packbits(masked) & ~were_masked).any():
                return checked.files
    return {}


def _save(memory: Path, checked: _Checked) -> None:
    with suppress(OSError):  # The folder may be read-only here. The next job then checks again.
        write_whole(memory, zlib.compress(msgpack.encode(checked)), 0o666)
