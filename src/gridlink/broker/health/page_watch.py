"""Keeps the pages that a machine holds for steps within its budget.

Memory that is freed keeps its pages, since the next put would have to fault them in again. But a
slot serves only its own rank, so each rank's backlog in turn could take the whole budget.
"""

import ctypes
from collections.abc import Collection, Iterable

from gridlink.broker.context import Context
from gridlink.broker.replication.replica import Replica
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.wire import messages as m
from gridlink.wire.body import Buffer
from gridlink.wire.segment import Segment

WORTH = 16 << 20
"""Fewer spare bytes are left alone."""
_COPIED_AT_ONCE = 128 << 20


class PageWatch:
    def __init__(self, context: Context) -> None:
        self._env, self._memory = context.env, context.memory
        self._segments = context.segments
        self._heap = 0
        """The most that blobs have taken of the heap, since it was last trimmed."""

    def look(self, replicas: Collection[Replica]) -> None:
        memory, inbox = self._memory, self._env.inbox
        sessions = (each for replica in replicas for each in replica.sessions.by_peer.values())
        attached = {session.segment: session.peer for session in sessions if session.segment}
        for segment in self._segments:
            if segment not in attached:
                segment.free_slots()
        ended = [each for each in self._segments if each.pinned and each not in attached]
        self._segments[:] = *attached, *ended
        shared = inbox.memory.resident() + sum(each.memory.resident() for each in self._segments)
        in_heap = max(0, memory.used - sum(each.pinned for each in self._segments))
        self._heap = max(self._heap, in_heap, memory.take_peak() - shared)
        if shared + self._heap <= max(memory.budget, memory.used + WORTH):
            return
        inbox.trim()
        for peer in attached.values():
            peer.send(m.TrimSlots())
        if sparse := [each for each in ended if each.memory.resident() > 2 * each.pinned]:
            _vacate(sparse, (replica.state for replica in replicas if replica.state))
        if self._heap > in_heap + WORTH:
            self._heap = in_heap
            self._env.work("compute", trim_heap, lambda _: None, lambda _: None)


def _vacate(segments: list[Segment], states: Iterable[ShardState]) -> None:
    """Copy their pieces out. Their ranks cannot be asked which other slots they still need."""
    copies: dict[int, Buffer] = {}
    pieces, size = [piece for segment in segments for piece in segment.pieces()], 0
    for piece in pieces:
        if size < _COPIED_AT_ONCE:
            copies[id(piece)] = piece.copy()
            size += len(piece)
    for state in states:
        for blob in freeze(state)[1]:
            if id(blob.data) in copies:
                blob.data, blob.rows = copies[id(blob.data)], {}
        for _, _, member in state.everyone():
            for stream in member.streams.values():
                stream.newest.move(lambda data: copies.get(id(data), data))


def trim_heap() -> None:
    ctypes.CDLL(None).malloc_trim(0)
