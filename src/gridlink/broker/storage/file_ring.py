"""One writer's files of puts. It begins one every few steps, and writes over those that are spent.

Writing over cached pages costs a third of what new ones do. See journal/bases.md for the sizes.
"""

import errno
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

from gridlink.broker.storage.put_log import PutLog
from gridlink.plan.disk_use import LARGE_STEP, MOST_FULL_FILES, STEPS_A_FILE
from gridlink.wire import messages as m
from gridlink.wire.env import Timer
from gridlink.wire.lines import BLOCK, File

_MOST_AGE = 11
"""A base writes a piece again if its file ended more steps ago than this."""
_LEAST_KEPT_FILE, _LEAST_KEPT_PIECE = 1 << 20, 8 * BLOCK
"""A smaller file is not worth a sync of its own, and one of smaller pieces has too much padding."""
_SPARE_FILES = 4

Stream = tuple[str, int, str]
"""A component, a rank and an output."""
Keeper = Callable[[], Callable[[int], None] | None]
"""Gives whom to tell the number of a file that has ended, if the shard keeps all its pieces."""


class Tally:
    """Counts records, to tell when a file should end or a base is due."""

    def __init__(self) -> None:
        self._streams: dict[Stream, int] = {}
        """The size of each one's first record. `_step` is their sum."""
        self._records = self._size = self._step = 0

    def add(self, stream: Stream, size: int) -> None:
        size += BLOCK
        if stream not in self._streams:
            self._streams[stream], self._step = size, self._step + size
        self._records, self._size = self._records + 1, self._size + size

    def add_blob(self) -> None:
        self._records += 1

    def reset(self) -> None:
        self._records = self._size = 0

    @property
    def count(self) -> int:
        """Records count for more where the large outputs are put more often than the small."""
        return max(self._records, self._size * len(self._streams) // max(self._step, 1))

    def records_in(self, steps: float) -> float:
        return steps * len(self._streams)

    @property
    def is_worth_keeping(self) -> bool:
        return self._size >= max(_LEAST_KEPT_FILE, self._records * _LEAST_KEPT_PIECE)

    def is_due(self, steps: int) -> bool:
        return self.count >= self.records_in(steps) > 0 or self.is_urgent(steps)

    def is_urgent(self, steps: int) -> bool:
        """Large records have half as many steps, and wait for no tick, to take few cached pages."""
        return self._size >= steps * LARGE_STEP / 2 and self.count >= self.records_in(steps / 2)


class _FullFile(NamedTuple):
    number: int
    file: File | None
    """None if it may have become one of the shard's own files, which must not be written over."""
    latest: dict[Stream, int]
    """The last put of each stream that it may hold."""
    records: int


class FileRing:
    """Each use of a file is a *turn*. Turns are counted, and a file keeps its number."""

    def __init__(self, puts: PutLog, numbers: Iterator[int], keeper: Keeper) -> None:
        self._puts, self._numbers, self._keeper = puts, numbers, keeper
        self.writer = puts.env.writer()
        self.turn = 0
        self._present: tuple[int, File] | None = None
        self._latest: dict[Stream, int] = {}
        self._tally = Tally()
        """These two are of the present turn."""
        self._full: dict[int, _FullFile] = {}
        """By turn, the earlier files that are not spent."""
        self._spent: list[tuple[int, File]] = []
        self._since: dict[bytes, int] = {}
        """By digest, a turn. That one or a later one has written the piece, and none is spent."""
        self._is_opening, self._timer = False, Timer(puts.env, self.tick)
        self._open_next()

    @property
    def is_full(self) -> bool:
        most = MOST_FULL_FILES
        return len(self._full) > most and self.has_more_than(STEPS_A_FILE * most)

    def has_more_than(self, steps: int) -> bool:
        return sum(each.records for each in self._full.values()) > self._tally.records_in(steps)

    def note(self, stream: Stream, put: m.Put | m.WritePut) -> None:
        """The writer has been given this put.

        A piece counts from its first record, since a later one may be of a slot that has changed.
        """
        self._latest[stream] = max(put.time, self._latest.get(stream, put.time))
        self._since.setdefault(put.digest, self.turn)
        self._tally.add(stream, put.size)
        if self._tally.is_urgent(STEPS_A_FILE):
            self._timer.set()

    def note_blob(self, digest: bytes) -> None:
        """The writer has been given this, for a base."""
        self._since[digest] = self.turn
        self._tally.add_blob()

    def find(self, digests: Iterable[bytes]) -> tuple[set[bytes], set[bytes]]:
        """Those that a recent file has, and those that an old one has."""
        least, later = self.turn, self._tally.count
        while later <= self._tally.records_in(_MOST_AGE) and least - 1 in self._full:
            least, later = least - 1, later + self._full[least - 1].records
        found = self._since.keys() & digests
        old = {digest for digest in found if self._since[digest] < least}
        return found - old, old

    def oldest_with(self, digests: Iterable[bytes]) -> int:
        """The first turn that has one of these pieces, or else the present one."""
        return min((self._since.get(digest, self.turn) for digest in digests), default=self.turn)

    def tick(self) -> None:
        is_stopped = self.writer.is_closed or self.writer.progress()[2]
        if self._tally.is_due(STEPS_A_FILE) and not (self._is_opening or is_stopped):
            self._switch(*self._spent.pop()) if self._spent else self._open_next()

    def free(self, before: Mapping[Stream, int], oldest: int) -> None:
        """A written state has the puts before these times, and needs no turn before `oldest`."""
        self._since = {digest: turn for digest, turn in self._since.items() if turn >= oldest}
        surplus: list[int] = []
        for turn, (number, file, latest, _) in list(self._full.items()):
            if turn < oldest and all(t < before.get(key, m.ANY) for key, t in latest.items()):
                del self._full[turn]
                self._spent.append((number, file)) if file else surplus.append(number)
        spares = 0 if self.writer.progress()[2] else _SPARE_FILES  # The disk may be full.
        if surplus := surplus + [number for number, _ in self._spent[spares:]]:
            del self._spent[spares:]
            self._puts.remove(surplus)

    def close(self) -> None:
        """A slow disk job, or a timer, must not keep the ended epoch's pieces alive."""
        self.writer.close()
        self._keeper, self._present, self._full, self._spent = lambda: None, None, {}, []

    def _open_next(self) -> None:
        puts, number, self._is_opening = self._puts, next(self._numbers), True
        create = partial(puts.files.create, puts.shard, number)
        puts.env.work("disk", create, partial(self._switch, number), self._cannot_open)

    def _switch(self, number: int, file: File) -> None:
        """A put that a thread hands over just now counts for both files."""
        if self.writer.is_closed:
            return
        lines = self._puts.env.lines
        lines.take_in()
        latest, records, self._latest = self._latest, self._tally.count, {}
        keep = self._keeper() if self._tally.is_worth_keeping else None
        self._tally.reset()
        self.writer.switch_to(file)
        lines.take_in()
        latest |= {key: max(time, latest.get(key, time)) for key, time in self._latest.items()}
        if self._present is None:
            self._latest = latest
        else:
            ended, last = self._present
            self._full[self.turn] = _FullFile(ended, None if keep else last, latest, records)
            self.turn += 1
            if keep:
                self.writer.after_earlier(partial(keep, ended))
        self._present, self._is_opening = (number, file), False

    def _cannot_open(self, error: Exception) -> None:
        self.writer.fail(getattr(error, "errno", None) or errno.EIO)
