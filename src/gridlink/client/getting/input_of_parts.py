"""An input that brokers serve as several: the parts of a merge, or an ensemble's members.

A get takes all parts or none. If it fails part of the way, the frames that it has are held for the
next try. If the rank dies there, the brokers still keep each part's last read.

Plans may read all parts but the last. Python reads that one, and makes the frame.
"""

from collections.abc import Mapping
from typing import Any, Generic, TypeVar

import numpy as np

from gridlink.client.frame import Frame, unchanged
from gridlink.client.getting.input import Input, deadline_of
from gridlink.client.getting.read_cursor import ReadCursor, ReadReceipt
from gridlink.config.coupling import Coupling
from gridlink.errors import UsageError
from gridlink.grids.arrays import Bools

Whole = TypeVar("Whole", bound=Coupling)
Part = TypeVar("Part", bound=Input)


class InputOfParts(Generic[Whole, Part]):
    wants_building = False

    def __init__(self, coupling: Whole, parts: Mapping[str, Part]) -> None:
        self.coupling, self.parts = coupling, parts
        self.cursors, self._last = [part.cursor for part in parts.values()], [*parts.values()][-1]
        self.cursor = self._last.cursor
        self._held: dict[ReadCursor, int] = {}
        """Of a get that has not returned: the parts that have their frames, and of which time."""
        self._frames: dict[ReadCursor, Frame] = {}
        self._has_fetched = False
        self.leading = [part for part in parts.values() if part is not self._last]
        """The parts whose reads are made as they come."""

    @property
    def waited(self) -> float:
        return sum(part.waited for part in self.parts.values())

    @waited.setter
    def waited(self, seconds: float) -> None:
        for part in self.parts.values():
            part.waited = seconds / len(self.parts)

    @property
    def has_sources(self) -> bool | None:
        return any(part.has_sources for part in self.parts.values()) if self._has_fetched else None

    def reached(self) -> Bools:
        return np.asarray(
            np.any([part.reached() for part in self.parts.values() if part.assembler], axis=0)
        )

    def next_time(self) -> int:
        if self.cursor.next is not None:
            return self.cursor.next
        held, every = self._held, self.coupling.input.every
        times: dict[ReadCursor, int] = {}
        for each in sorted(self.cursors, key=lambda each: -each.until):
            # A lost member's brokers may never answer, so it is asked only while it is needed.
            if min(times.values(), default=0) < each.until:
                times[each] = held[each] if each in held else each.next_time()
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

    def read_by_plans(self, time: int, plans: Mapping[str, Any]) -> None:
        """Hold the frames of the leading parts, up to the first that its plan does not read.

        It is called outside a turn. No handler or thread runs between a plan's read and the
        holding of its frame, since there is no call between them.
        """
        for part in self.leading:
            cursor, plan = part.cursor, plans.get(part.coupling.name)
            if time >= cursor.until:
                continue
            if plan is None or time != self.cursor.next:
                return
            if (frame := plan[time, None, unchanged, unchanged]) is None:
                return
            self._frames[cursor], self._held[cursor] = frame, time

    def _fetch_parts(self, time: int, began: float, timeout: float | None) -> list[Frame | None]:
        """Each part but the last is read as it comes, since the next may depend on its credit.

        A part whose reads have ended has no frame.
        """
        if time != self.cursor.next:
            self._check_first(time, deadline_of(began, timeout))
        for part in self.parts.values():
            if self._held.get(part.cursor) != time and time < part.cursor.until:
                self._held.pop(part.cursor, None)
                self._frames[part.cursor] = part.fetch(time, began, timeout)
                if part is not self._last:
                    words, at, unread = part.commit(time)
                    words[at], self._held[part.cursor] = unread, time
        self._has_fetched = True
        return [self._frames[each] if time < each.until else None for each in self.cursors]

    def commit(self, time: int) -> ReadReceipt:
        """The last part's stands for the get. The others may repeat their reads if it must."""
        self._held, self._frames = {}, {}
        return self._last.commit(time)

    def _check_first(self, time: int, deadline: float) -> None:
        """A part that has made a read has settled where this life begins. A guest's parts may
        begin at different times."""
        self.cursor.check_next(time)
        cursors = [cursor for cursor in self.cursors if time < cursor.until]
        for cursor in cursors if self.coupling.exists(time) else ():
            cursor.check_losses(time)
        try:
            for cursor in cursors:
                if cursor.next is None:
                    cursor.check(time, deadline)
                elif time not in (begun := cursor.next - self.coupling.input.every, cursor.next):
                    text = f"gets go in order, and the one at t={begun} has not returned."
                    raise UsageError(text)
        except UsageError:
            if not self.coupling.exists(time) or time != self.next_time():
                raise
