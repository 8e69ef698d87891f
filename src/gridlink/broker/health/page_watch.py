"""Keeps the pages that a machine holds for steps within its budget.

Memory that is freed keeps its pages, since the next put would have to fault them in again. But a
slot serves only its own rank, so each rank's backlog in turn could take the whole budget.
"""

import ctypes
from collections.abc import Iterable

from gridlink.broker.context import Context
from gridlink.broker.sessions import RankSession
from gridlink.wire import messages as m

WORTH = 16 << 20
"""Fewer spare bytes are left alone."""


class PageWatch:
    def __init__(self, context: Context) -> None:
        self._env, self._memory = context.env, context.memory
        self._heap = 0
        """The most that blobs have taken of the heap, since it was last trimmed."""

    def look(self, sessions: Iterable[RankSession]) -> None:
        memory, inbox = self._memory, self._env.inbox
        segments = {session.peer: session.segment for session in sessions if session.segment}
        for segment in segments.values():
            segment.free_slots()
        in_slots = sum(segment.pinned for segment in segments.values())
        shared = inbox.memory.resident() + sum(each.memory.resident() for each in segments.values())
        in_heap = max(0, memory.used - in_slots)
        self._heap = max(self._heap, in_heap, memory.take_peak() - shared)
        if shared + self._heap <= max(memory.budget, memory.used + WORTH):
            return
        inbox.trim()
        for peer in segments:
            peer.send(m.TrimSlots())
        if self._heap > in_heap + WORTH:
            self._heap = in_heap
            self._env.work("compute", trim_heap, lambda _: None, lambda _: None)


def trim_heap() -> None:
    ctypes.CDLL(None).malloc_trim(0)
