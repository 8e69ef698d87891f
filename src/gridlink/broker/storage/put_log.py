"""A shard's latest puts, written to files and not synced. They outlive this process.

A scheduler that ends a job kills processes, and not kernels. So a put that two machines have
written outlives any one machine's crash.

`wire/writer.h` writes the records. Each begins a block, and is a frame's header, an `Author` with
the put's message or a `Part`, and the piece. A file counts up to its first bad head. A spent file
is written over within its epoch, so old records may follow the new ones, but they are still true.
"""

import errno
import logging
import struct
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple, Protocol

from msgspec import Struct, msgpack

from gridlink.broker.storage.shard_store import LinkedFile
from gridlink.plan.disk_use import MOST_FULL_FILES, STEPS_A_FILE
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Env
from gridlink.wire.lines import BLOCK, File, Writer

log = logging.getLogger(__name__)

_HEADER = struct.Struct("<IQ16s")
"""The length of the head, the size of the piece, and the digest of the head."""
_FILES_AN_EPOCH = 10**6
_MOST_AGE = 11
"""A base writes a piece again if its file ended more steps ago than this."""
_LARGE_STEP = 1 << 20
_LEAST_KEPT_FILE, _LEAST_KEPT_PIECE = 1 << 20, 8 * BLOCK
"""A smaller file is not worth a sync of its own, and one of smaller pieces has too much padding."""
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


class Tally:
    """Counts records, to tell when a file should end or a base is due."""

    def __init__(self) -> None:
        self._streams: set[Stream] = set()
        self.count = self._size = 0

    def add(self, stream: Stream, size: int) -> None:
        self._streams.add(stream)
        self.count, self._size = self.count + 1, self._size + size

    def reset(self) -> None:
        self.count = self._size = 0

    def records_in(self, steps: float) -> float:
        return steps * len(self._streams)

    @property
    def is_worth_keeping(self) -> bool:
        return self._size >= max(_LEAST_KEPT_FILE, self.count * _LEAST_KEPT_PIECE)

    def is_due(self, steps: int) -> bool:
        return self.count >= self.records_in(steps) > 0 or self.is_urgent(steps)

    def is_urgent(self, steps: int) -> bool:
        """Large records have half as many steps, and wait for no tick, to take few cached pages."""
        return self._size >= steps * _LARGE_STEP / 2 and self.count >= self.records_in(steps / 2)


class _FullFile(NamedTuple):
    latest: dict[Stream, int]
    """The last put of each stream that it may hold."""
    records: int
    is_kept: bool
    """Whether it may have become one of the shard's own files, which must not be written over."""


class FileRing:
    """Gives an epoch's writer a new file every few steps, and reuses those that are spent."""

    def __init__(self, puts: PutLog, writer: Writer, origin: Origin) -> None:
        self._puts, self._writer, self.link = puts, writer, partial(puts.link, origin)
        self._number = origin[2] * _FILES_AN_EPOCH
        self._file: File | None = None
        self._is_opening = False
        self._latest: dict[Stream, int] = {}
        self._tally = Tally()
        """These two are of the present file."""
        self._full: dict[int, _FullFile] = {}
        """The earlier files that are not spent, oldest first."""
        self._spent: list[int] = []
        self._since: dict[bytes, int] = {}
        """By digest, a number. That file or a later one has the piece, and none is spent."""
        self.keeper: Callable[[], Callable[[int], None] | None] = lambda: None
        """Gives whom to tell of a file that has ended, if the shard keeps all its pieces."""
        self._open_next()

    def has_more_than(self, steps: int) -> bool:
        return sum(each.records for each in self._full.values()) > self._tally.records_in(steps)

    @property
    def is_full(self) -> bool:
        most = MOST_FULL_FILES
        return len(self._full) > most and self.has_more_than(STEPS_A_FILE * most)

    def note(self, component: str, rank: int, put: m.Put | m.WritePut) -> None:
        """The writer has been given this put.

        A piece counts from its first record, since a later one may be of a slot that has changed.
        """
        stream, time = (component, rank, put.output), put.time
        self._latest[stream] = max(time, self._latest.get(stream, time))
        self._since.setdefault(put.digest, self._number)
        self._tally.add(stream, put.size)
        if self._tally.is_urgent(STEPS_A_FILE):
            self.tick()

    def renew(self, digests: Iterable[bytes]) -> list[bytes]:
        """Those that no recent file has. The caller gives them to the writer at once."""
        least, later = self._number, self._tally.count
        while later <= self._tally.records_in(_MOST_AGE) and least - 1 in self._full:
            least, later = least - 1, later + self._full[least - 1].records
        lacking = [digest for digest in digests if self._since.get(digest, least - 1) < least]
        self._since |= dict.fromkeys(lacking, self._number)
        self._tally.count += len(lacking)
        return lacking

    def oldest_with(self, digests: Collection[bytes]) -> int:
        """The first file that these pieces, or the records that are written next, may be in."""
        return min((self._since[digest] for digest in digests), default=self._number)

    def tick(self) -> None:
        if self._tally.is_due(STEPS_A_FILE) and not self._is_opening:
            self._open_next()

    def free(self, before: Mapping[Stream, int], oldest: int) -> None:
        """A written state has the puts before these times, and needs no file before `oldest`."""
        self._since = {digest: number for digest, number in self._since.items() if number >= oldest}
        surplus: list[int] = []
        for number, (latest, _, is_kept) in list(self._full.items()):
            if number < oldest and all(t < before.get(key, m.ANY) for key, t in latest.items()):
                del self._full[number]
                (surplus if is_kept else self._spent).append(number)
        spares = 0 if self._writer.progress()[2] else _SPARE_FILES  # The disk may be full.
        if surplus := surplus + self._spent[spares:]:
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
        latest, count, self._latest = self._latest, self._tally.count, {}
        keep = self.keeper() if self._tally.is_worth_keeping else None
        self._tally.reset()
        self._writer.switch_to(file)
        lines.take_in()
        if self._file is not None:
            late = {key: max(time, latest.get(key, time)) for key, time in self._latest.items()}
            self._full[self._number] = _FullFile(latest | late, count, keep is not None)
            if keep:
                self._writer.after_earlier(partial(keep, self._number))
        else:
            self._latest = latest | self._latest
        self._file, self._number, self._is_opening = file, self._number + 1, False

    def _cannot_open(self, error: Exception) -> None:
        self._writer.fail(getattr(error, "errno", None) or errno.EIO)
