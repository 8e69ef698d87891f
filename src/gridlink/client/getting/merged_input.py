"""A merged input at one rank: its parts are read in turn, and their frames become one.

A get takes all parts or none. If it fails part of the way, the frames that it has are held for the
next try. If the rank dies there, the brokers still keep each part's last read.
"""

from collections.abc import Mapping
from math import inf

import numpy as np

from gridlink.client.frame import Frame
from gridlink.client.getting.input import LEAST_TIMEOUT, Input
from gridlink.client.getting.merger import Merger, PartAssembler
from gridlink.client.getting.read_cursor import ReadReceipt
from gridlink.client.getting.versions import of_its_time
from gridlink.config.coupling import MergedCoupling
from gridlink.errors import UsageError
from gridlink.grids.arrays import Bools
from gridlink.plan.registration import LocalCells


class PartInput(Input):
    _is_whole = False

    @property
    def assembler(self) -> PartAssembler:
        """Once it has made a get."""
        assert isinstance(self._assembler, PartAssembler)
        return self._assembler

    def _assembler_type(self) -> type[PartAssembler]:
        return PartAssembler

    def can_repeat(self, time: int) -> bool:
        """Whether that is the last read of an earlier life, and is still kept."""
        every = self.coupling.input.every
        return self.cursor.next is None and self._kept <= time == self._unread - every

    def check_first(self, time: int, deadline: float) -> None:
        """A part that has made a read already has settled where this life begins."""
        if (after := self.cursor.next) is None:
            self._check_order(time, deadline)
        elif time not in (begun := after - self.coupling.input.every, after):
            raise UsageError(f"gets go in order, and the one at t={begun} has not returned.")


class MergedCursor:
    """What the link asks of an input's cursor."""

    def __init__(self, parts: Mapping[str, PartInput]) -> None:
        self._parts = parts
        self.next: int | None = None
        self.held: dict[str, int] = {}
        """Of a get that has not returned: the parts that have their frames, and of which time."""

    def send(self) -> None:
        for part in self._parts.values():
            part.cursor.send()

    def tell_receipt(self) -> None:
        for part in self._parts.values():
            part.cursor.tell_receipt()

    def tell_early(self, unread: int) -> None:
        for part in self._parts.values():
            part.cursor.tell_early(unread)

    def take_back(self, time: int) -> None:
        self.next, self.held = self.next and min(self.next, time), {}
        for part in self._parts.values():
            part.cursor.take_back(time)


class MergedInput:
    wants_building = False

    def __init__(
        self, coupling: MergedCoupling, parts: Mapping[str, PartInput], share: LocalCells
    ) -> None:
        self.coupling, self.parts, self._share = coupling, parts, share
        self.cursor, self._last = MergedCursor(parts), [*parts.values()][-1]
        self.early_unread = min(part.early_unread for part in parts.values())
        self.finished, self.offered = self._last.finished, self._last.offered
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

    @property
    def made_before(self) -> int:
        return min(part.made_before for part in self.parts.values())

    def next_time(self) -> int:
        if self.cursor.next is not None:
            return self.cursor.next
        held = self.cursor.held
        times = {n: held[n] if n in held else part.next_time() for n, part in self.parts.items()}
        # A lost machine may leave one part past the read that was under way, and another short
        # of it. So this is the earliest of their times at which all of them can begin.
        every = self.coupling.input.every
        oldest = (t - every * self.parts[n].can_repeat(t - every) for n, t in times.items())
        first = max(min(times.values()), *oldest)
        if begun := [times[n] for n, part in self.parts.items() if part.cursor.next is not None]:
            first = max(min(begun), *(part.skipped_to for part in self.parts.values()))
        for name, time in times.items():
            if time < first:
                held.pop(name, None)
                self.parts[name].skip_to(first)
        return first

    @property
    def oldest_kept(self) -> int:
        return max(part.oldest_kept for part in self.parts.values())

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        """Each part but the last is read as it comes, since the next may depend on its credit."""
        cursor = self.cursor
        if time != cursor.next:
            self._check_first(time, began, timeout)
        for name, part in self.parts.items():
            if cursor.held.get(name) != time:
                cursor.held.pop(name, None)
                part.fetch(time, began, timeout)
                if part is not self._last:
                    words, at, unread = part.commit(time)
                    words[at], cursor.held[name] = unread, time
        assemblers = [part.assembler for part in self.parts.values()]
        if self._merger is None or self._merger.parts != assemblers:  # Each plan has its own.
            self._merger = Merger(self.coupling, self._share, assemblers)
        frame, read = self._merger.merge(time), self.coupling.input
        return of_its_time(frame, read) if read.versions else frame

    def commit(self, time: int) -> ReadReceipt:
        """The last part's stands for the get. The others may repeat their reads if it must."""
        receipt = self._last.commit(time)
        self.cursor.next, self.cursor.held = time + self.coupling.input.every, {}
        return receipt

    def take_back(self, time: int) -> None:
        self.cursor.take_back(time)

    def _check_first(self, time: int, began: float, timeout: float | None) -> None:
        """Before a life's first read. A guest's parts may begin at different times."""
        if self.cursor.next is not None:
            raise UsageError(f"gets go in order, and the next is at t={self.cursor.next}.")
        deadline = inf if timeout is None else began + max(timeout, LEAST_TIMEOUT)
        try:
            for part in self.parts.values():
                part.check_first(time, deadline)
        except UsageError:
            if not self.coupling.exists(time) or time != self.next_time():
                raise
