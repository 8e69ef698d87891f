"""Which run writes an input's files, so that an archive never mixes two.

Each rank keeps an empty file whose name says what it writes, for which run, and how far it has
come. A copy of a run has another identity but the same past, so either of the two may go on where
the archive ends. The other then finds a read there that it has not made, and is refused. A rank
makes its entry before it looks at the others, so of two that come at once, one sees the other.
"""

from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import pairwise, starmap
from math import inf
from pathlib import Path
from typing import NamedTuple

from gridlink.spec import Period
from gridlink.util.durable import make_folder, sync_folder

_BLANK = "blank"
"""In place of a run, for cells without sources: they are the same in every history."""


class Entry(NamedTuple):
    content: str
    """The same for the copies of a run, while the files have the same fields, times and grid."""
    run: str
    start: int
    stop: int
    time: int
    """Of the last read that it has begun to write."""
    history: int = 0
    """How many of the run's rewinds the files have heeded."""

    @property
    def name(self) -> str:
        return ".".join(map(str, self))


class Writers:
    def __init__(self, folder: Path, content: str, cells: range, every: Period) -> None:
        self._folder, self._content, self._cells, self._every = folder, content, cells, every
        self._made: int | None = None
        """The last read that the run had made before this life of the rank."""
        self.run, self.history = "", 0
        self.ancestors: Collection[str] = ()
        """Runs whose files were copied with this one, so that all of them are of its own past."""

    def strangers(self) -> list[Entry]:
        """Those that write other content."""
        return [entry for entry in self._entries() if entry.content != self._content]

    def forget(self, entries: list[Entry]) -> None:
        for entry in entries:
            (self._folder / entry.name).unlink(missing_ok=True)

    def heeded(self) -> int:
        """The history of the oldest files. Those of 0.3.0 have no entry."""
        return min((entry.history for entry in self._entries()), default=0)

    def is_abandoned(self) -> bool:
        """Whether the files have heeded a rewind of this run that this rank does not know of."""
        return any(e.history > self.history and e.run == self.run for e in self._entries())

    def bands(self) -> Iterator[tuple[range, float, bool]]:
        """These cells, cut where earlier ranks' were.

        Each has the last read begun for it, and whether it was then written as without sources.
        """
        entries, cells = self._sharing(), self._cells
        edges = {edge for entry in entries for edge in (entry.start, entry.stop) if edge in cells}
        for band in starmap(range, pairwise(sorted(edges | {cells.start, cells.stop}))):
            begun = ((e.time, e.run == _BLANK) for e in entries if e.start <= band.start < e.stop)
            last, was_blank = max(begun, default=(-inf, False))
            yield band, last, was_blank

    def last_begun(self) -> int | None:
        """The last read that any rank has begun to write for these cells."""
        return max((entry.time for entry in self._sharing()), default=None)

    def refuse(self, run: str) -> None:
        """For good: its next life would take the read for one that it has written already."""
        make_folder(self._folder)
        (self._folder / f"{run}.refused").touch()
        sync_folder(self._folder)

    def is_refused(self, run: str) -> bool:
        return (self._folder / f"{run}.refused").exists()

    def are_others_past(self, run: str, t: int) -> bool:
        """Whether another run, such as this one's original, has written after the read at `t`."""
        entries = [entry for entry in self._entries() if entry.stop]
        return all(e.run != run for e in entries) and any(e.time > t for e in entries)

    def go_back(self, run: str, t: int) -> None:
        """The files after the read at `t` have been taken away.

        If nobody has written here, an entry with no cells says that the rewinds are heeded.
        """
        entries = self._entries()
        make_folder(self._folder)
        for entry in entries or [Entry(self._content, run, 0, 0, t)]:
            new = entry._replace(time=min(entry.time, t), history=self.history)
            (self._folder / new.name).touch()
        sync_folder(self._folder)
        self.forget([entry for entry in entries if entry.history < self.history])
        sync_folder(self._folder)

    def enter(self, run: str, t: int, repeated: bool) -> bool:
        """Whether this run may write the read at `t`. If it may not, it never may."""
        if self._made is None:
            self._made = t if repeated else t - self._every
        entry = Entry(self._content, run, self._cells.start, self._cells.stop, t, self.history)
        if self.is_refused(run) or self.strangers():
            return False
        before = self._sharing()
        resumed = any(other.run == run or other.run in self.ancestors for other in before)
        if self._agree(before, run, resumed):
            self._make(entry)
            if self._agree(self._sharing(), run, resumed) and not self.strangers():
                self._forget_passed(before, entry)
                return True
            self.forget([entry])
        self.refuse(run)
        return False

    def enter_blank(self, t: int) -> None:
        """For cells without sources. The rank's own cells tell whether its run may write."""
        entry = Entry(self._content, _BLANK, self._cells.start, self._cells.stop, t, self.history)
        before = self._sharing()
        self._make(entry)
        self._forget_passed(before, entry)

    def _make(self, entry: Entry) -> None:
        make_folder(self._folder)
        (self._folder / entry.name).touch()
        sync_folder(self._folder)

    def _forget_passed(self, before: list[Entry], entry: Entry) -> None:
        passed = (e for e in before if e.time <= entry.time and e != entry)
        self.forget([e for e in passed if entry.start <= e.start and e.stop <= entry.stop])

    def _agree(self, entries: list[Entry], run: str, resumed: bool) -> bool:
        """Whether other runs have written only this one's past, and it is not itself far ahead."""
        assert self._made is not None
        others = [e for e in entries if e.run not in (run, _BLANK)]
        is_past = all(e.time <= self._made or e.run in self.ancestors for e in others)
        reach = max((e.time for e in others), default=self._made)
        return is_past and (resumed or reach >= self._made - self._every)

    def _sharing(self) -> list[Entry]:
        """Those that have written any of these cells."""
        cells = self._cells
        own = (entry for entry in self._entries() if entry.content == self._content)
        return [entry for entry in own if entry.start < cells.stop and cells.start < entry.stop]

    def _entries(self) -> list[Entry]:
        entries = []
        for file in self._folder.glob("*"):
            with suppress(ValueError):
                content, run, *numbers = file.name.split(".")
                start, stop, time, history = map(int, numbers)
                entries.append(Entry(content, run, start, stop, time, history))
        return entries
