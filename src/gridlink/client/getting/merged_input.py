"""A merged input at one rank: its parts are read in turn, and their frames become one.

A get takes all parts or none. If it fails part of the way, the frames that it has are held for the
next try. If the rank dies there, the brokers still keep each part's last read.
"""

from collections.abc import Mapping

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.getting.input import Input, deadline_of
from gridlink.client.getting.merger import Merger, PartAssembler
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.client.getting.versions import of_its_time
from gridlink.config.coupling import MergedCoupling
from gridlink.errors import UsageError
from gridlink.grids.arrays import Bools
from gridlink.plan.registration import LocalCells


class PartInput(Input):
    _is_whole = False

    @property
    def part_assembler(self) -> PartAssembler:
        """Once it has made a get."""
        assert isinstance(self.assembler, PartAssembler)
        return self.assembler

    def _assembler_type(self) -> type[PartAssembler]:
        return PartAssembler


class MergedInput:
    wants_building = False

    def __init__(
        self, coupling: MergedCoupling, parts: Mapping[str, PartInput], share: LocalCells
    ) -> None:
        self.coupling, self.parts, self._share = coupling, parts, share
        self.cursors, self._last = [part.cursor for part in parts.values()], [*parts.values()][-1]
        self.cursor = self._last.cursor
        self._held: dict[ReadCursor, int] = {}
        """Of a get that has not returned: the parts that have their frames, and of which time."""
        self._merger: Merger | None = None

    @property
    def waited(self) -> float:
        return sum(part.waited for part in self.parts.values())

    @waited.setter
    def waited(self, seconds: float) -> None:
        for part in self.parts.values():
            part.waited = seconds / len(self.parts)

    @property
    def has_sources(self) -> bool | None:
        found = any(part.has_sources for part in self.parts.values())
        return None if self._merger is None else found

    def reached(self) -> Bools:
        return np.asarray(np.any([part.reached() for part in self.parts.values()], axis=0))

    def next_time(self) -> int:
        if self.cursor.next is not None:
            return self.cursor.next
        held, every = self._held, self.coupling.input.every
        times = {each: held[each] if each in held else each.next_time() for each in self.cursors}
        if self.cursor.is_detached:  # Some parts may be past a get that failed.
            return min(times.values())
        # A lost machine may leave one part past the read that was under way, and another short
        # of it. So this is the earliest of their times at which all of them can begin.
        oldest = (t - every if each.can_repeat(t - every) else t for each, t in times.items())
        first = max(min(times.values()), *oldest)
        if begun := [time for cursor, time in times.items() if cursor.next is not None]:
            first = max(min(begun), *(cursor.skipped_to for cursor in times))
        for cursor, time in times.items():
            if time < first:
                held.pop(cursor, None)
                cursor.skip_to(first)
        return first

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        """Each part but the last is read as it comes, since the next may depend on its credit."""
        if time != self.cursor.next:
            self._check_first(time, deadline_of(began, timeout))
        for part in self.parts.values():
            if self._held.get(part.cursor) != time:
                self._held.pop(part.cursor, None)
                part.fetch(time, began, timeout)
                if part is not self._last:
                    words, at, unread = part.commit(time)
                    words[at], self._held[part.cursor] = unread, time
        assemblers = [part.part_assembler for part in self.parts.values()]
        if self._merger is None or self._merger.parts != assemblers:  # Each plan has its own.
            self._merger = Merger(self.coupling, self._share, assemblers)
        frame, read = self._merger.merge(time), self.coupling.input
        return of_its_time(frame, read) if read.versions else frame

    def commit(self, time: int) -> ReadReceipt:
        """The last part's stands for the get. The others may repeat their reads if it must."""
        self._held = {}
        return self._last.commit(time)

    def _check_first(self, time: int, deadline: float) -> None:
        """A part that has made a read has settled where this life begins. A guest's parts may
        begin at different times."""
        self.cursor.check_next(time)
        for cursor in self.cursors if self.coupling.exists(time) else ():
            cursor.check_losses(time)
        try:
            for cursor in self.cursors:
                if cursor.next is None:
                    cursor.check(time, deadline)
                elif time not in (begun := cursor.next - self.coupling.input.every, cursor.next):
                    text = f"gets go in order, and the one at t={begun} has not returned."
                    raise UsageError(text)
        except UsageError:
            if not self.coupling.exists(time) or time != self.next_time():
                raise
