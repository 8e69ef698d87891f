"""Which run writes an input's files, so that an archive never mixes two.

Each rank keeps an empty file whose name says what it writes, for which run, and how far it has
come. A copy of a run has another identity but the same past, so either of the two may go on where
the archive ends. The other then finds a read there that it has not made, and is refused. A rank
makes its entry before it looks at the others, so of two that come at once, one sees the other.
"""

from contextlib import suppress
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
        self.is_heir = False
        """Whether the files were copied with this run, so that all of them are its own."""

    def strangers(self) -> list[Entry]:
        """Those that write other content."""
        return [entry for entry in self._entries() if entry.content != self._content]

    def forget(self, entries: list[Entry]) -> None:
        for entry in entries:
            (self._folder / entry.name).unlink(missing_ok=True)

    def heeded(self) -> int:
        """The history of the oldest files."""
        return min((entry.history for entry in self._entries()), default=0)

    def is_abandoned(self) -> bool:
        """Whether the files have heeded a rewind of this run that this rank does not know of."""
        return any(e.history > self.history and e.run == self.run for e in self._entries())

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
        resumed = any(other.run == run for other in before)
        if self._agree(before, run, resumed):
            self._make(entry)
            if self._agree(self._sharing(), run, resumed) and not self.strangers():
                self._forget_passed(before, entry)
                return True
            self.forget([entry])
        self.refuse(run)
        return False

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
        is_past = all(e.time <= self._made for e in others)
        reach = max((e.time for e in others), default=self._made)
        return self.is_heir or (is_past and (resumed or reach >= self._made - self._every))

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
