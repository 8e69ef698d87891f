"""A shard's latest puts, written to files and not synced. They outlive this process.

A scheduler that ends a job kills processes, and not kernels. So a put that two machines have
written outlives any one machine's crash.

`wire/writer.h` writes the records. Each begins a block, and is a frame's header, an `Author` with
the put's message, and the piece. A file counts up to its first bad head. A spent file is written
over within its epoch, so old records may follow the new ones, but they are as true as ever.
"""

import errno
import logging
import struct
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Protocol

from msgspec import Struct, msgpack

from gridlink.plan.disk_use import MOST_FULL_FILES, STEPS_A_FILE
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Env
from gridlink.wire.lines import BLOCK, File, Writer

log = logging.getLogger(__name__)

_HEADER = struct.Struct("<IQ16s")
"""The length of the head, the size of the piece, and the digest of the head."""
_FILES_AN_EPOCH = 10**6
_SPARE_FILES = 4
"""Writing over cached pages costs a third of what new ones do: see journal/rings.md."""

Origin = tuple[int, int, int]
"""The job's random number, the run's history, and the epoch. A run's copy differs in the first."""
Stream = tuple[str, int, str]
"""A component, a rank and an output."""


class PutFiles(Protocol):
    """Numbered files, as a `Disk` has them. Calls block, and raise OSError."""

    def files(self) -> dict[str, dict[int, int]]: ...

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer: ...

    def remove(self, shard: str, numbers: Iterable[int]) -> None: ...

    def open(self, shard: str, number: int, spent: int | None) -> File:
        """Make a file for a `Writer`, or give a spent one this number."""


class Author(Struct, array_like=True):
    origin: Origin
    component: str
    rank: int

    def encode(self) -> bytes:
        """The start of a record's head, which the put's message completes."""
        return b"\x92" + msgpack.encode(self)


class LoggedPut(Struct, array_like=True):
    component: str
    rank: int
    output: str
    time: int
    size: int
    digest: bytes


_decode = msgpack.Decoder(tuple[Author, m.Put | m.WritePut]).decode


class PutLog:
    """All of a shard's files of puts on this broker."""

    def __init__(self, env: Env, files: PutFiles, shard: str) -> None:
        self.env, self.files, self.shard = env, files, shard

    def remove_before(self, epoch: int, then: Callable[[], None] = lambda: None) -> None:
        def remove() -> None:
            numbers = self.files.files().get(self.shard, {})
            if old := [number for number in numbers if number < epoch * _FILES_AN_EPOCH]:
                self.files.remove(self.shard, old)

        def failed(error: Exception) -> None:
            self._cannot_remove(error)
            then()

        self.env.work("disk", remove, lambda _: then(), failed)

    def remove(self, numbers: list[int]) -> None:
        remove = partial(self.files.remove, self.shard, numbers)
        self.env.work("disk", remove, lambda _: None, self._cannot_remove)

    def _cannot_remove(self, error: Exception) -> None:
        log.warning("cannot remove %s's old puts: %s", self.shard, error)

    def read(self, origin: Origin) -> Iterator[tuple[LoggedPut, Body]]:
        """It blocks, and raises `OSError`."""
        for number, size in sorted(self.files.files().get(self.shard, {}).items()):
            if number // _FILES_AN_EPOCH == origin[2]:
                yield from self._records(number, size, origin)

    def _records(self, number: int, end: int, origin: Origin) -> Iterator[tuple[LoggedPut, Body]]:
        read, at = partial(self.files.read, self.shard, number), 0
        while len(header := read(at, _HEADER.size)) == _HEADER.size:
            length, size, digest = _HEADER.unpack(header.tobytes())
            at += _HEADER.size
            if at + length + size > end or (head := Body(read(at, length))).digest != digest:
                return
            author, put = _decode(head.data.data)
            if (
                author.origin == origin
                and (piece := Body(read(at + length, size))).digest == put.digest
            ):
                name = author.component, author.rank, put.output, put.time
                yield LoggedPut(*name, size, put.digest), piece
            at += length + size
            at += -at % BLOCK


class FileRing:
    """Gives an epoch's writer a new file every few steps, and reuses those that are spent."""

    def __init__(self, puts: PutLog, writer: Writer, epoch: int) -> None:
        self._puts, self._writer = puts, writer
        self._number = epoch * _FILES_AN_EPOCH
        self._file: File | None = None
        self._is_opening = False
        self._latest: dict[Stream, int] = {}
        """The last put of each stream that the present file may hold."""
        self._count = 0
        self._full: dict[int, dict[Stream, int]] = {}
        """The same, for each earlier file that is not spent."""
        self._spent: list[int] = []
        self._open_next()

    @property
    def is_full(self) -> bool:
        return len(self._full) > MOST_FULL_FILES

    def note(self, stream: Stream, time: int) -> None:
        """The writer has been given this put."""
        self._latest[stream] = max(time, self._latest.get(stream, time))
        self._count += 1

    def tick(self) -> None:
        if self._count >= STEPS_A_FILE * len(self._latest) > 0 and not self._is_opening:
            self._open_next()

    def free(self, saved: Mapping[Stream, int]) -> None:
        """Both holders' disks have the puts before these times. Other streams have left."""
        for number, latest in list(self._full.items()):
            if all(time < saved.get(stream, m.ANY) for stream, time in latest.items()):
                del self._full[number]
                self._spent.append(number)
        spares = 0 if self._writer.progress()[2] else _SPARE_FILES  # The disk may be full.
        if surplus := self._spent[spares:]:
            del self._spent[spares:]
            self._puts.remove(surplus)

    def _open_next(self) -> None:
        puts, spent = self._puts, self._spent.pop() if self._spent else None
        self._is_opening = True
        open_ = partial(puts.files.open, puts.shard, self._number + 1, spent)
        puts.env.work("disk", open_, self._switch, self._cannot_open)

    def _switch(self, file: File) -> None:
        """A put that a thread hands over just now counts for both files."""
        lines = self._puts.env.lines
        lines.take_in()
        latest, self._latest, self._count = self._latest, {}, 0
        self._writer.switch_to(file)
        lines.take_in()
        if self._file is not None:
            late = {key: max(time, latest.get(key, time)) for key, time in self._latest.items()}
            self._full[self._number] = latest | late
        else:
            self._latest = latest | self._latest
        self._file, self._number, self._is_opening = file, self._number + 1, False

    def _cannot_open(self, error: Exception) -> None:
        self._writer.fail(getattr(error, "errno", None) or errno.EIO)
