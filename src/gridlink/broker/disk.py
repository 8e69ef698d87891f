"""A broker's disk: for each shard, a series of numbered files that are only ever appended to."""

import errno
import fcntl
import mmap
import os
import shutil
import stat
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np

from gridlink.plan.disk_use import BLOCK, PREALLOCATED
from gridlink.util.durable import sync_folder
from gridlink.util.file_errors import confirmed
from gridlink.wire.body import Buffer, SharedFile
from gridlink.wire.lines import File

Chunk = Buffer | bytes
SLOWEST = 1e6
"""Bytes a second, below which a disk is as good as broken."""
_STAGE = 4 << 20
_LONG_COPY = 256 << 10
"""From this size, a copy is worth letting go of the interpreter for."""
_ZEROS = bytes(PREALLOCATED)


class Step(NamedTuple):
    """A part of a call that is under way. However large the call, each part is small."""

    began: float
    size: int


class Disk(Protocol):
    """Calls block, and raise OSError. A shard has one write under way at most."""

    block: int
    """Writes begin and end at multiples of this, so a torn one cannot harm the one before."""

    def files(self) -> dict[str, dict[int, int]]:
        """The size of each file, by shard and number."""

    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        """Durably. At offset 0 it makes the file; any other is where the shard's last write ended.

        Zeros may follow the chunks.
        """

    def lend(self, shard: str, number: int, end: int) -> File | None:
        """For a `Writer` to make the next write, which ends there. It is then durable by itself.

        None if the file would have to grow. This does not block.
        """

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer:
        """It is short where the file ends, and nowhere else."""

    def remove(self, shard: str, numbers: Iterable[int]) -> None: ...

    def uncache(self, shard: str, number: int) -> None:
        """So that the next read of the file comes from the disk itself."""

    def free(self) -> int:
        """A broker asks this on its event loop."""

    def steps(self) -> list[Step]:
        """One for each call that has yet to return. This does not block."""

    def quiet(self) -> float:
        """Seconds since a read or write last came to its next step. This does not block."""


@dataclass
class _OpenFile:
    file: SharedFile
    synced: SharedFile
    """The same file, opened so that each write is durable by itself."""
    status: os.stat_result
    path: str
    direct: bool
    """Whether writes go past the page cache."""
    size: int = 0

    def is_in_place(self) -> bool:
        """Whether it still has its name, and no heir has made it read-only."""
        try:
            found = os.stat(self.path)
        except FileNotFoundError:
            return False
        return os.path.samestat(self.status, found) and bool(found.st_mode & stat.S_IWUSR)


class _LentFile(NamedTuple):
    descriptor: int
    path: bytes
    owner: SharedFile


class FolderDisk:
    """It writes past the page cache, which would take the models' memory for bytes seldom read."""

    block = BLOCK

    def __init__(self, path: Path, suffix: str = ".shard") -> None:
        self._root, self._suffix = path, suffix
        self._open: dict[tuple[str, int], _OpenFile] = {}
        """The file that each shard wrote last."""
        self._stages: list[mmap.mmap] = []
        self._steps: dict[int, Step] = {}
        """By thread."""
        self._stepped_at = -inf
        self._lacking: deque[tuple[str, int]] = deque(maxlen=64)
        """The last files that were found gone or short. Each may have thousands of blobs."""

    @property
    def _path(self) -> Path:
        return self._root

    def files(self) -> dict[str, dict[int, int]]:
        found: dict[str, dict[int, int]] = {}
        try:
            files = confirmed(lambda: list(self._path.iterdir()))
        except FileNotFoundError:
            files = []
        for file in files:
            shard, _, number = file.stem.rpartition(".")
            if file.suffix == self._suffix and number.isdecimal():
                with suppress(FileNotFoundError):  # Another thread may be removing it.
                    found.setdefault(shard, {})[int(number)] = confirmed(file.stat).st_size
        return found

    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        with self._watched():
            self._write(shard, number, offset, chunks)

    def _write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        log = self._open.get((shard, number)) if offset else self._create(shard, number)
        if log is None:
            raise FileNotFoundError(errno.ENOENT, "the shard's log has been removed")
        size = sum(map(len, chunks))
        if offset + size > log.size and size < PREALLOCATED // 4:
            # A sync that changes neither the file's size nor its extents needs no journal commit.
            chunks = [*chunks, _ZEROS[:offset]]
        # One call is quicker than two, and some disks then need not flush their whole cache.
        # One sync of all that the page cache has taken would show no progress.
        longest = self._longest_write if log.direct else lambda: _STAGE
        file = log.synced if size <= longest() or not log.direct else log.file
        log.size = max(log.size, self._stream(file.descriptor, offset, chunks, longest))
        if file is log.file:
            os.fdatasync(file.descriptor)
        if not offset:
            sync_folder(self._path)
        elif not log.is_in_place():
            log.path = str(self._file(shard, number))  # The run's folder may have been moved.
            if not log.is_in_place():
                raise FileNotFoundError(errno.ENOENT, "the log is gone from its place", log.path)

    def lend(self, shard: str, number: int, end: int) -> File | None:
        log = self._open.get((shard, number))
        if log is None or end > log.size:
            return None
        return _LentFile(log.synced.descriptor, os.fsencode(log.path), log.synced)

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer:
        look = partial(self._read, shard, number, offset, size)
        if (shard, number) in self._lacking.copy():
            return look()
        try:
            if len(data := confirmed(look, lambda data: len(data) < size)) < size:
                self._lacking.append((shard, number))
        except FileNotFoundError:
            self._lacking.append((shard, number))
            raise
        return data

    def _read(self, shard: str, number: int, offset: int, size: int) -> Buffer:
        """Not by `np.fromfile`, which hides read errors."""
        data, filled = np.empty(size, np.uint8), 0
        with self._watched(), self._file(shard, number).open("rb", buffering=0) as file:
            file.seek(offset)
            while filled < size:
                self._step(len(part := data[filled : filled + _STAGE]))
                if not (count := file.readinto(part.data)):
                    break
                filled += count
        return data[:filled]

    def uncache(self, shard: str, number: int) -> None:
        with self._watched(), self._file(shard, number).open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def remove(self, shard: str, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._open.pop((shard, number), None)
            with self._watched():
                self._file(shard, number).unlink(missing_ok=True)

    def free(self) -> int:
        """Heartbeats carry this, and must go on if the folder is deleted: they tell of that."""
        path = self._path
        return shutil.disk_usage(next(filter(Path.exists, (path, *path.parents)))).free

    def steps(self) -> list[Step]:
        return list(self._steps.values())

    def quiet(self) -> float:
        """A step under way counts as advancing, for as long as a disk that works could need."""
        due = (began + size / SLOWEST for began, size in self.steps() if size)
        return max(0.0, time.monotonic() - max([self._stepped_at, *due]))

    @contextmanager
    def _watched(self) -> Iterator[None]:
        self._step(0)
        try:
            yield
        finally:
            del self._steps[threading.get_ident()]

    def _step(self, size: int) -> None:
        step = self._steps[threading.get_ident()] = Step(time.monotonic(), size)
        if size:
            self._stepped_at = step.began

    def _longest_write(self) -> int:
        """The most bytes for the next write that goes past the page cache."""
        return _STAGE

    def _create(self, shard: str, number: int) -> _OpenFile:
        path = str(self._file(shard, number))
        file = SharedFile(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))
        synced = SharedFile(os.open(path, os.O_WRONLY | os.O_DSYNC))
        with suppress(OSError):  # Some file systems have only the cache.
            for each in (file, synced):
                fcntl.fcntl(each, fcntl.F_SETFL, os.O_DIRECT)
        direct = bool(fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT)
        for name in list(self._open):
            if name[0] == shard:
                self._open.pop(name, None)
        status = os.fstat(file.descriptor)
        log = self._open[shard, number] = _OpenFile(file, synced, status, path, direct)
        return log

    def _stream(
        self, descriptor: int, offset: int, chunks: Sequence[Chunk], longest: Callable[[], int]
    ) -> int:
        """Write by way of aligned memory, and give the offset of the end."""
        try:
            memory = self._stages.pop()
        except IndexError:
            memory = aligned_memory(_STAGE)
        stage, filled = memoryview(memory)[: longest()], 0
        for chunk in chunks:
            rest = memoryview(chunk) if isinstance(chunk, bytes) else chunk.data
            while rest:
                part, rest = rest[: len(stage) - filled], rest[len(stage) - filled :]
                if len(part) < _LONG_COPY:
                    stage[filled : filled + len(part)] = part
                else:
                    np.frombuffer(stage, np.uint8, len(part), filled)[:] = part
                filled += len(part)
                if filled == len(stage):
                    self._step(filled)
                    offset, filled = _write_all(descriptor, stage, offset), 0
                    stage = memoryview(memory)[: longest()]
        self._step(filled)
        offset = _write_all(descriptor, stage[:filled], offset)
        self._stages.append(memory)
        return offset

    def _file(self, shard: str, number: int) -> Path:
        return self._path / f"{shard}.{number:09d}{self._suffix}"


def aligned_memory(size: int) -> mmap.mmap:
    """In huge pages where the kernel has them: a disk takes only so many pages in one request."""
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def _write_all(descriptor: int, data: memoryview, offset: int) -> int:
    while data:
        try:
            written = os.pwritev(descriptor, [data], offset)
        except OSError as error:
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            if error.errno != errno.EINVAL or not flags & os.O_DIRECT:
                raise
            # Direct writes may need larger blocks, as on Lustre with 64 kB pages.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & ~os.O_DIRECT)
            continue
        data, offset = data[written:], offset + written
    return offset
