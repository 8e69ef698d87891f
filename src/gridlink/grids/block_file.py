"""A file of arrays, of which a reader fetches and checks only the blocks that have its rows.

Such a file is a copy that can always be made again, so one that is damaged is removed. It has a
header's length and hash, the header, and then each array, followed by the hashes of its blocks.
"""

import fcntl
import math
import mmap
import os
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Generic, TypeVar

import msgspec
import numpy as np
import xxhash

from gridlink.grids.arrays import Floats, Ints, distinct
from gridlink.util.own_files import PRIVATE

_BLOCK = 1 << 8
BATCH = 1 << 15
"""The most rows that are read at once. Every write but an array's last is of whole blocks."""
_PREFIX, _WORD = 16, 8
_SLACK = 256
"""Bytes by which a header may grow while its file is written."""

_one_thread = threading.RLock()
"""A process's threads share its locks on files."""

H = TypeVar("H")
T = TypeVar("T")
Shapes = Mapping[str, tuple[int, ...]]


class _Head(msgspec.Struct, Generic[H]):
    shapes: dict[str, tuple[int, ...]]
    start: int
    """The offset of the first array."""
    header: H

    def offsets(self, name: str, row: int = 0) -> tuple[int, int]:
        """Of a row that begins a block, and of that block's hash."""
        at = self.start
        for each, (rows, *rest) in self.shapes.items():
            width = _WORD * math.prod(rest)
            if each == name:
                return at + row * width, at + rows * width + _WORD * (row // _BLOCK)
            at += rows * width + _WORD * math.ceil(rows / _BLOCK)
        raise KeyError(name)


class BlockFile(Generic[H]):
    def __init__(self, path: Path, descriptor: int, head: _Head[H]) -> None:
        self.path, self._descriptor, self._head = path, descriptor, head
        self.header, self.shapes = head.header, head.shapes
        weakref.finalize(self, os.close, descriptor)

    @classmethod
    def open(cls, path: Path, kind: type[H]) -> "BlockFile[H] | None":
        """None if there is no such file, or it is cut short, or its header is damaged."""
        with suppress(FileNotFoundError, msgspec.DecodeError), open(path, "rb") as file:
            prefix, size = file.read(_PREFIX), os.fstat(file.fileno()).st_size
            text = file.read(min(int.from_bytes(prefix[:8], "little"), size))
            if xxhash.xxh3_64_digest(text) == prefix[8:]:
                head = msgspec.msgpack.decode(text, type=_Head[kind])  # type: ignore[valid-type]
                if all(head.offsets(name)[1] <= size for name in head.shapes):
                    return cls(path, os.dup(file.fileno()), head)
        return None

    def take(self, name: str, rows: Ints) -> Floats | None:
        """These rows, which must ascend. None if the file is damaged there."""
        found = np.empty((len(rows), *self.shapes[name][1:]))
        blocks = distinct(rows // _BLOCK) * _BLOCK
        begins_run = (np.diff(blocks, prepend=-BATCH) > _BLOCK) | (blocks % BATCH == 0)
        for run in np.split(blocks, np.flatnonzero(begins_run))[1:]:
            start, stop = int(run[0]), int(run[-1]) + _BLOCK
            if (values := self._read(name, start, stop)) is None:
                return None
            first, last = np.searchsorted(rows, [start, stop])
            found[first:last] = values[rows[first:last] - start]
        return found

    def is_sound(self) -> bool:
        """Checks all of it."""
        return all(
            self._read(name, start, start + BATCH) is not None
            for name, shape in self.shapes.items()
            for start in range(0, shape[0], BATCH)
        )

    def mapped(self) -> dict[str, Floats]:
        """The whole arrays, unchecked. They take memory only where they are touched."""
        content = mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_READ)
        return {
            name: np.ndarray(shape, "<f8", content, self._head.offsets(name)[0])
            for name, shape in self.shapes.items()
        }

    def _read(self, name: str, start: int, stop: int) -> Floats | None:
        rows, *rest = self.shapes[name]
        count, (at, hashes_at) = min(stop, rows) - start, self._head.offsets(name, start)
        with suppress(OSError, ValueError):  # On NFS, a file that another has removed is stale.
            data = os.pread(self._descriptor, _WORD * count * math.prod(rest), at)
            hashes = _hashes(values := np.frombuffer(data, "<f8").reshape(count, *rest))
            if os.pread(self._descriptor, len(hashes), hashes_at) == hashes:
                return values
        with suppress(OSError):
            if os.path.samestat(os.fstat(self._descriptor), self.path.stat()):
                self.path.unlink()
        return None


class Draft(Generic[H]):
    """Each array is appended to in order. The `header` may be replaced until the end."""

    def __init__(self, file: BinaryIO, shapes: Shapes, header: H) -> None:
        self._file, self.header = file, header
        self._head = _Head(dict(shapes), 0, header)
        self._head.start = (len(msgspec.msgpack.encode(self._head)) + _SLACK) // _WORD * _WORD
        self._written = dict.fromkeys(shapes, 0)
        self._rests = {name: np.empty((0, *shape[1:])) for name, shape in shapes.items()}
        """The rows of each array that do not fill a block yet."""

    def append(self, name: str, values: Floats | Ints) -> None:
        for start in range(0, len(values), BATCH):
            rows = np.concatenate([self._rests[name], values[start : start + BATCH]], dtype="<f8")
            is_last = self._written[name] + len(rows) == self._head.shapes[name][0]
            whole = len(rows) if is_last else len(rows) // _BLOCK * _BLOCK
            at, hashes_at = self._head.offsets(name, self._written[name])
            self._write(at, rows[:whole].tobytes())
            self._write(hashes_at, _hashes(rows[:whole]))
            self._written[name] += whole
            self._rests[name] = rows[whole:].copy()

    def content(self, name: str) -> Iterator[bytes]:
        """Of an array that is complete."""
        begin, end = self._head.offsets(name)
        for at in range(begin, end, _WORD * BATCH):
            self._file.seek(at)
            yield self._file.read(min(_WORD * BATCH, end - at))

    def finish(self) -> None:
        self._head.header = self.header
        text = msgspec.msgpack.encode(self._head)
        assert _PREFIX + len(text) <= self._head.start
        assert self._written == {name: shape[0] for name, shape in self._head.shapes.items()}
        self._write(0, len(text).to_bytes(8, "little") + xxhash.xxh3_64_digest(text))
        self._file.writelines([text, bytes(self._head.start - _PREFIX - len(text))])
        self._file.flush()

    def _write(self, offset: int, data: bytes) -> None:
        self._file.seek(offset)
        self._file.write(data)


@contextmanager
def writing(place: Path, shapes: Shapes, header: H) -> Iterator[Draft[H]]:
    """It never replaces a file, since other machines may have that open."""
    path = place.with_name(f"{place.name}.{os.uname().nodename}.draft")
    try:
        path.unlink(missing_ok=True)
        with open(path, "x+b") as file:
            yield (draft := Draft(file, shapes, header))
            draft.finish()
        os.link(path, place)
    finally:
        path.unlink(missing_ok=True)


def made_once(place: Path, find: Callable[[], T | None], make: Callable[[], object]) -> T | None:
    """What `find` gives. If that is nothing, one process makes the file while the others wait."""
    if (found := find()) is not None:
        return found
    place.parent.mkdir(PRIVATE, exist_ok=True)
    with _one_thread, open(place.with_name(f"{place.name}.lock"), "a+b") as lock:
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            fcntl.lockf(lock, fcntl.LOCK_SH)
        else:
            if find() is None:
                place.unlink(missing_ok=True)
                make()
    return find()


def _hashes(rows: Floats) -> bytes:
    starts = range(0, len(rows), _BLOCK)
    return b"".join([xxhash.xxh3_64_digest(rows[at : at + _BLOCK].data) for at in starts])
