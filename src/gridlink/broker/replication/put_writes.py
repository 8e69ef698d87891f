"""Each holder of a shard in a job writes a put to its log of puts before the put is answered.

Far writes a usual put before it answers the rank. The rank then has near write it from its slot,
and only then commits it. Native threads do both, on grants. A put that goes by the log is answered
once both holders have told of their writes.

Every few steps near has both holders write a base, which lets them write over their oldest files:
see `bases.py`.

A holder whose write has failed closes the connection that the put came by. For the rest of the
epoch, puts go by the log, and that holder syncs them.
"""

import errno
import logging
import os
from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf

from msgspec import msgpack

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.replication.bases import Bases
from gridlink.broker.replication.stall_notice import StallNotice
from gridlink.broker.sessions import RankSession
from gridlink.broker.storage.file_ring import FileRing, Tally
from gridlink.broker.storage.put_log import Author, Origin, PutLog
from gridlink.wire import messages as m
from gridlink.wire.body import Buffer
from gridlink.wire.env import Peer
from gridlink.wire.lines import Grant, Line
from gridlink.wire.records import Placement
from gridlink.wire.shared_memory import SharedMemory

log = logging.getLogger(__name__)

STEPS_A_BASE = 8


def origin_of(placement: Placement, history: int) -> Origin:
    """Of the puts of the shard's last active epoch."""
    return dict(placement.jobs).get(placement.complete_in, 0), history, placement.complete_epoch


class PutWrites:
    """Either holder's writes in one epoch. They follow on from the epoch's first snapshot."""

    def __init__(self, epoch: ShardEpoch, puts: PutLog) -> None:
        self._epoch, self._origin = epoch, origin_of(epoch.placement, len(epoch.state.rewinds))
        self.bases = Bases(epoch, puts, self._origin)
        self.writers = self.bases.writers
        self._under_way: dict[FileRing, tuple[int, float]] = {}
        """For each writer, how many jobs it has finished, and since when it has stood still."""
        self.stall = StallNotice(epoch, lambda: self.began is not None)
        self._has_told = False
        if not (disk := epoch.store.disk_state) or disk.log_index[0] < epoch.number:
            self.writers.fail(errno.EIO)  # A source may begin an epoch though it cannot write that.

    @property
    def has_failed(self) -> bool:
        return bool(self.writers.error)

    @property
    def began(self) -> float | None:
        """When the oldest write that seems to stand still was first seen to."""
        return min((seen for _, seen in self._under_way.values() if seen < inf), default=None)

    def tick(self) -> None:
        was_stalled, before, self._under_way = self.began, self._under_way, {}
        for ring in self.writers.rings:
            finished, is_busy, _ = ring.writer.progress()
            last, seen = before.get(ring, (-1, inf))
            stands = is_busy and finished == last
            self._under_way[ring] = finished, min(seen, self._epoch.env.now()) if stands else inf
            ring.tick()
        if self.began is None:
            self.stall.end()
        elif was_stalled is None:
            self.stall.watch()
        if (error := self.writers.error) and not self._has_told:
            self.writers.fail(error)
            self._has_told, cause = True, os.strerror(error)
            log.error("cannot write %s's puts, and will sync them: %s", self._epoch.shard, cause)

    def seal(self) -> None:
        self.writers.close()

    def serve(self, line: Line, session: RankSession, segment: SharedMemory | None = None) -> None:
        """The line's granted puts are written before they are answered. Each must be noted."""
        name, rank = session.component, session.rank
        line.write_with(self.writers.ring_of(name, rank).writer, self._author(name, rank), segment)

    def note(self, component: str, rank: int, put: m.Put | m.WritePut) -> None:
        """The rank's writer has been given this put."""
        self.writers.ring_of(component, rank).note((component, rank, put.output), put)

    def answer_once_written(
        self, peer: Peer, session: RankSession, put: m.Put | m.WritePut, piece: Buffer
    ) -> None:
        def written() -> None:
            if not self._epoch.sealed:
                peer.close() if self.has_failed else peer.send(m.Stored(put.ticket))

        self._add(session.component, session.rank, put, piece, written)

    def write(self, entry: m.LogEntry, piece: Buffer | None, then: Callable[[], None]) -> None:
        """For a put of the log. One that is synced, or not new, only awaits the earlier."""
        epoch, put = self._epoch, entry.write
        assert type(put) is m.Put

        def written() -> None:
            if not epoch.sealed:
                must_sync = self.has_failed or (self.bases.unlogged and not entry.sync)
                epoch.store.append(epoch.state, then) if must_sync else then()

        def synced() -> None:
            self.bases.unlogged -= 1

        if entry.sync:
            self.bases.unlogged += 1
            epoch.store.append(epoch.state, synced)
        if piece is not None and not entry.sync:
            self._add(entry.component, entry.rank, put, piece, lambda: None)
        self.writers.after_all(written)

    def _add(
        self, name: str, rank: int, put: m.Put | m.WritePut, piece: Buffer, then: Callable[[], None]
    ) -> None:
        self.note(name, rank, put)
        writer = self.writers.ring_of(name, rank).writer
        writer.write(self._author(name, rank), msgpack.encode(put), piece, then)

    def _author(self, component: str, rank: int) -> bytes:
        return Author(self._origin, component, rank).encode()


class NearWrites:
    """Writes the slots that ranks ask for, and holds the answers to puts that come by the log."""

    def __init__(
        self, epoch: ShardEpoch, writes: PutWrites, take_commits: Callable[[], None]
    ) -> None:
        self._epoch, self.writes, self._take_commits = epoch, writes, take_commits
        self._waiting: deque[tuple[int, Callable[[], None]]] = deque()
        self._here = self._there = 0
        self._puts, self._timer = Tally(), epoch.timer(self.tick)
        """Of the puts since it last asked for bases."""
        self._callers: dict[Peer, RankSession] = {}
        self._lines: dict[Peer, Line] = {}
        self.handlers: Handlers = {
            m.Written: self._written_there,
            m.WriteLine: self._open_line,
            m.WritePut: self._write_put,
        }

    def after(self, entry: m.LogEntry, piece: Buffer | None, then: Callable[[], None]) -> None:
        self._waiting.append((entry.number, then))
        assert type(entry.write) is m.Put
        self._count(entry.component, entry.rank, entry.write)
        self.writes.write(entry, piece, partial(self._written_here, entry.number))

    def tick(self) -> None:
        epoch = self._epoch
        if not (self._puts.is_due(STEPS_A_BASE) and epoch.is_settled):
            return
        self._puts.reset()
        self._take_commits()
        before = [
            (name, rank, output, stream.next)
            for name, rank, member in epoch.state.everyone()
            for output, stream in member.streams.items()
        ]
        request = m.WriteBase(epoch.shard, epoch.number, before, self.writes.writers.is_full)
        epoch.context.peer(epoch.partner).send(request)

    def closed(self, peer: Peer) -> None:
        self._callers.pop(peer, None)
        self._lines.pop(peer, None)

    def seal(self) -> None:
        for line in self._lines.values():
            line.retire()

    def _open_line(self, peer: Peer, call: m.WriteLine, _: None) -> None:
        session = self._epoch.sessions.by_rank.get((call.component, call.rank))
        is_current = session is not None and session.attachment == (call.life, call.attachment)
        if session and is_current and not self.writes.has_failed:
            self._callers[peer] = session
        else:
            peer.close()

    def _write_put(self, peer: Peer, put: m.WritePut, _: None) -> None:
        session = self._callers.get(peer)
        if session is None or session.segment is None:
            return peer.close()
        memory = session.segment.memory
        self._count(session.component, session.rank, put)
        self.writes.answer_once_written(peer, session, put, memory.view(put.slot, put.size))
        if peer not in self._lines and (line := peer.lend(partial(self._taken, session))):
            self._lines[peer] = line
            self.writes.serve(line, session, memory)
        if line := self._lines.get(peer):
            line.grant(Grant(put, m.Stored(0)))

    def _taken(self, session: RankSession, put: m.WritePut, _: None) -> None:
        self.writes.note(session.component, session.rank, put)
        self._count(session.component, session.rank, put)

    def _count(self, component: str, rank: int, put: m.Put | m.WritePut) -> None:
        self._puts.add((component, rank, put.output), put.size)
        if self._puts.is_urgent(STEPS_A_BASE):
            self._timer.set()

    def _written_here(self, number: int) -> None:
        self._here = max(self._here, number)
        self._answer()

    def _written_there(self, _: Peer, written: m.Written, __: None) -> None:
        self._there = max(self._there, written.number)
        self._answer()

    def _answer(self) -> None:
        while self._waiting and self._waiting[0][0] <= min(self._here, self._there):
            if not self._epoch.sealed:
                self._waiting[0][1]()
            self._waiting.popleft()
