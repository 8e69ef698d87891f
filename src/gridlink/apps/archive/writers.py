"""Which run writes an input's files, so that an archive never mixes two.

Each rank keeps an empty file whose name says what it writes, for which run, and how far it has
come. A copy of a run has another identity but the same past, so it may go on where the archive ends
if its original is gone. Should that return, it finds a read there that it has not made, and is
refused. A rank makes its entry before it looks at the others, so of two that come at once, one sees
the other.
"""

import os
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridlink.spec import Period
from gridlink.util.durable import make_folder, sync_folder, write_whole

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
        self.run = ""
        self.rewinds: tuple[int, ...] = ()
        self.is_heir = False
        """Whether the files were copied with this run, so that all of them are its own."""

    @property
    def history(self) -> int:
        return len(self.rewinds)

    @property
    def lock(self) -> Path:
        """All who take files back share it, which shows that the fence's turns can be locked."""
        return self._folder / f"{self.history}.lock"

    @property
    def taken(self) -> Path:
        """A note of files that may be put back, until a writer goes on without them."""
        return self._folder / "taken"

    def describe(self, folder_id: str, path: Path, ends_are_open: bool) -> None:
        """For those who come without this run, or without this input."""
        home = f"{folder_id} ".encode() + os.fsencode(path)
        write_whole(self._folder / f"{self.run}.home", home, 0o666)
        write_whole(self._folder / "ends", b"open" if ends_are_open else b"closed", 0o666)

    def home_of(self, run: str) -> list[tuple[str, str]]:
        """The `folder_id` and the path that it last had, if it said."""
        with suppress(FileNotFoundError):
            said = os.fsdecode((self._folder / f"{run}.home").read_bytes())
            return [said.partition(" ")[::2]]
        return []

    def ends_are_open(self) -> bool | None:
        """Whether a file lacks the put at the end of its bounds, if that was noted."""
        return file.read_bytes() == b"open" if (file := self._folder / "ends").exists() else None

    def predecessors(self) -> list[Entry]:
        """Those of other runs, unless this one has taken over from them."""
        entries = [entry for entry in self._entries() if entry.stop and entry.run != _BLANK]
        return [] if any(entry.run == self.run for entry in entries) else entries

    def has_entries(self) -> bool:
        return any(entry.content == self._content for entry in self._entries())

    def strangers(self) -> list[Entry]:
        """Those that write other content."""
        return [entry for entry in self._entries() if entry.content != self._content]

    def forget(self, entries: list[Entry]) -> None:
        for entry in entries:
            (self._folder / entry.name).unlink(missing_ok=True)

    def unheeded(self) -> tuple[int, ...]:
        """The cuts of the rewinds that only the run has had, or after a restore, only the files."""
        heeded = self.heeded()
        if heeded is None:
            # A backup that is refreshed keeps old entries. Only the latest tells.
            own = [entry.history for entry in self._entries() if entry.run == self.run]
            oldest = min((entry.history for entry in self._entries()), default=0)
            return self.rewinds[max(own, default=oldest) :]
        pairs = zip(heeded, self.rewinds, strict=False)
        shared = len([*takewhile(lambda pair: pair[0] == pair[1], pairs)])
        return heeded[shared:] + self.rewinds[shared:]

    def are_of_another_history(self) -> bool:
        """Whether the files have heeded a rewind that is none of the run's."""
        if (heeded := self.heeded()) is not None:
            return heeded != self.rewinds[: len(heeded)]
        return self.is_abandoned()

    def heeded(self) -> tuple[int, ...] | None:
        """The run's rewinds when files were last taken back, if that was noted."""
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(self._heeded_file().read_bytes(), type=tuple[int, ...])
        return None

    def _heeded_file(self) -> Path:
        return self._folder / f"{self._content}.rewinds"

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
        self.taken.unlink(missing_ok=True)
        for entry in entries or [Entry(self._content, run, 0, 0, t)]:
            new = entry._replace(time=min(entry.time, t), history=self.history)
            (self._folder / new.name).touch()
        sync_folder(self._folder)
        self.forget([entry for entry in entries if entry.history != self.history])
        write_whole(self._heeded_file(), msgspec.json.encode(self.rewinds), 0o666)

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
        self.taken.unlink(missing_ok=True)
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
        return entries_in(self._folder)


def entries_in(folder: Path) -> list[Entry]:
    entries = []
    for file in folder.glob("*"):
        with suppress(ValueError):
            content, run, *numbers = file.name.split(".")
            start, stop, time, history = map(int, numbers)
            entries.append(Entry(content, run, start, stop, time, history))
    return entries
