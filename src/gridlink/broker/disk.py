"""A broker's disk: for each shard, a series of numbered files that are only ever appended to."""

import errno
import fcntl
import mmap
import os
import shutil
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np

from gridlink.plan.disk_use import BLOCK, PREALLOCATED
from gridlink.util.durable import sync_folder
from gridlink.wire.body import Buffer, SharedFile

Chunk = Buffer | bytes
_STAGE = 4 << 20
_LONG_COPY = 256 << 10
"""From this size, a copy is worth letting go of the interpreter for."""
_ZEROS = bytes(PREALLOCATED)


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

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer:
        """It is short where the file ends, and nowhere else."""

    def remove(self, shard: str, numbers: Iterable[int]) -> None: ...

    def free(self) -> int: ...


@dataclass
class _OpenFile:
    file: SharedFile
    synced: SharedFile
    """The same file, opened so that each write is durable by itself."""
    status: os.stat_result
    path: str
    size: int = 0

    def is_in_place(self) -> bool:
        try:
            return os.path.samestat(self.status, os.stat(self.path))
        except FileNotFoundError:
            return False


class FolderDisk:
    """It writes past the page cache, which would take the models' memory for bytes seldom read."""

    block = BLOCK

    def __init__(self, path: Path) -> None:
        self._root = path
        self._open: dict[tuple[str, int], _OpenFile] = {}
        """The file that each shard wrote last."""
        self._stages: list[mmap.mmap] = []

    @property
    def _path(self) -> Path:
        return self._root

    def files(self) -> dict[str, dict[int, int]]:
        found: dict[str, dict[int, int]] = {}
        try:
            files = list(
                self._path.iterdir()
            )  # `glob` takes a folder that it cannot read for empty.
        except FileNotFoundError:
            files = []
        for file in files:
            shard, _, number = file.stem.rpartition(".")
            if file.suffix == ".shard" and number.isdecimal():
                found.setdefault(shard, {})[int(number)] = file.stat().st_size
        return found

    def write(self, shard: str, number: int, offset: int, chunks: Sequence[Chunk]) -> None:
        log = self._open.get((shard, number)) if offset else self._create(shard, number)
        if log is None:
            raise FileNotFoundError(errno.ENOENT, "the shard's log has been removed")
        size = sum(map(len, chunks))
        if offset + size > log.size and size < PREALLOCATED // 4:
            # A sync that changes neither the file's size nor its extents needs no journal commit.
            chunks = [*chunks, _ZEROS[:offset]]
        # One call is quicker than two, and some disks then need not flush their whole cache.
        file = log.synced if size <= _STAGE else log.file
        log.size = max(log.size, self._stream(file.descriptor, offset, chunks))
        if file is log.file:
            os.fdatasync(file.descriptor)
        if not offset:
            sync_folder(self._path)
        elif not log.is_in_place():
            log.path = str(self._file(shard, number))  # The run's folder may have been moved.
            if not log.is_in_place():
                raise FileNotFoundError(errno.ENOENT, "the log is gone from its place", log.path)

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer:
        data = np.empty(size, np.uint8)
        with self._file(shard, number).open("rb") as file:  # `np.fromfile` hides read errors.
            file.seek(offset)
            return data[: file.readinto(data.data)]

    def remove(self, shard: str, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._open.pop((shard, number), None)
            self._file(shard, number).unlink(missing_ok=True)

    def free(self) -> int:
        """Heartbeats carry this, and must go on if the folder is deleted: they tell of that."""
        path = self._path
        return shutil.disk_usage(next(filter(Path.exists, (path, *path.parents)))).free

    def _create(self, shard: str, number: int) -> _OpenFile:
        path = str(self._file(shard, number))
        file = SharedFile(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o666))
        synced = SharedFile(os.open(path, os.O_WRONLY | os.O_DSYNC))
        with suppress(OSError):  # Some file systems have only the cache.
            for each in (file, synced):
                fcntl.fcntl(each, fcntl.F_SETFL, os.O_DIRECT)
        for name in list(self._open):
            if name[0] == shard:
                self._open.pop(name, None)
        log = self._open[shard, number] = _OpenFile(file, synced, os.fstat(file.descriptor), path)
        return log

    def _stream(self, descriptor: int, offset: int, chunks: Sequence[Chunk]) -> int:
        """Write by way of aligned memory, and give the offset of the end."""
        try:
            memory = self._stages.pop()
        except IndexError:
            memory = aligned_memory(_STAGE)
        stage, filled = memoryview(memory), 0
        for chunk in chunks:
            rest = memoryview(chunk) if isinstance(chunk, bytes) else chunk.data
            while rest:
                part, rest = rest[: _STAGE - filled], rest[_STAGE - filled :]
                if len(part) < _LONG_COPY:
                    stage[filled : filled + len(part)] = part
                else:
                    np.frombuffer(stage, np.uint8, len(part), filled)[:] = part
                filled += len(part)
                if filled == _STAGE:
                    offset, filled = _write_all(descriptor, stage, offset), 0
        offset = _write_all(descriptor, stage[:filled], offset)
        self._stages.append(memory)
        return offset

    def _file(self, shard: str, number: int) -> Path:
        return self._path / f"{shard}.{number:09d}.shard"


def aligned_memory(size: int) -> mmap.mmap:
    """In huge pages where the kernel has them: a disk takes only so many pages in one request."""
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def _write_all(descriptor: int, data: memoryview, offset: int) -> int:
    while data:
        written = os.pwritev(descriptor, [data], offset)
        data, offset = data[written:], offset + written
    return offset
