"""A shard's latest puts, written to files and not synced. They outlive this process.

A scheduler that ends a job kills processes, and not kernels. So a put that two machines have
written outlives any one machine's crash.

`wire/writer.h` writes the records. Each begins a block, and is a frame's header, an `Author` with
the put's message or a `Part`, and the piece. A file counts up to its first bad head. A spent file
is written over within its epoch, so old records may follow the new ones, but they are still true.
"""

import logging
import struct
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import count
from typing import Protocol

from msgspec import Struct, msgpack

from gridlink.broker.storage.shard_store import LinkedFile
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Env
from gridlink.wire.lines import BLOCK, File

log = logging.getLogger(__name__)

_HEADER = struct.Struct("<IQ16s")
"""The length of the head, the size of the piece, and the digest of the head."""
_FILES_AN_EPOCH = 10**12

Origin = tuple[int, int, int]
"""The job's random number, the run's history, and the epoch. A run's copy differs in the first."""


class PutFiles(Protocol):
    """Numbered files, as a `Disk` has them. Calls block, and raise OSError."""

    def files(self) -> dict[str, dict[int, int]]: ...

    def read(self, shard: str, number: int, offset: int, size: int) -> Buffer: ...

    def remove(self, shard: str, numbers: Iterable[int]) -> None: ...

    def create(self, shard: str, number: int) -> File:
        """For a `Writer`."""

    def link(self, shard: str, number: int, as_number: int) -> None:
        """Sync a file that is written no more, and make it one of the shard's own files too."""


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


class Part(Struct, tag=True, array_like=True):
    """Of a base: a blob that came by no put, or else the frozen state."""

    digest: bytes
    entry: int = 0
    """For the state, the number of its last entry."""

    def encode(self) -> bytes:
        return msgpack.encode(self)


class Base(Struct, array_like=True, order=True):
    entry: int
    frozen: bytes


_decode = msgpack.Decoder(tuple[Author, m.Put | m.WritePut | Part]).decode
Record = tuple[LoggedPut | Part, Body]


class PutLog:
    """All of a shard's files of puts on this broker."""

    def __init__(self, env: Env, files: PutFiles, shard: str) -> None:
        self.env, self.files, self.shard = env, files, shard

    def numbers(self, epoch: int) -> Iterator[int]:
        """For that epoch's new files."""
        return count(epoch * _FILES_AN_EPOCH + 1)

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

    def read(self, origin: Origin) -> Iterator[Record]:
        """It blocks, and raises `OSError`."""
        for number, size in sorted(self.files.files().get(self.shard, {}).items()):
            if number // _FILES_AN_EPOCH == origin[2]:
                yield from (record for record, _ in self._records(number, size, origin))

    def link(self, origin: Origin, number: int, as_number: int) -> LinkedFile:
        """As `PutFiles.link`. It blocks, and raises `OSError`."""
        size = self.files.files().get(self.shard, {}).get(number, 0)
        pieces = {
            (put.component, put.rank, put.output, put.time): (put.digest, offset)
            for (put, _), offset in self._records(number, size, origin)
            if isinstance(put, LoggedPut)
        }
        self.files.link(self.shard, number, as_number)
        return LinkedFile(size, pieces)

    def _records(self, number: int, end: int, origin: Origin) -> Iterator[tuple[Record, int]]:
        """Those that are whole, each with the offset of its piece."""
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
                if isinstance(put, Part):
                    yield (put, piece), at + length
                else:
                    name = author.component, author.rank, put.output, put.time
                    yield (LoggedPut(*name, size, put.digest), piece), at + length
            at += length + size
            at += -at % BLOCK
