"""The tail of a shard's chain: it acknowledges writes, and serves reads.

Whatever reaches the tail is on both holders, so the tail never shows a piece that is not saved.
A write that must be on disk is answered, and shown, only when both disks have it.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from gridlink.broker.blob import Blob
from gridlink.broker.deputy import Deputy
from gridlink.broker.folding import Folding
from gridlink.broker.head import detached
from gridlink.broker.holding import Handlers, Holding
from gridlink.broker.inlet import Inlet
from gridlink.broker.outlets import Outlets
from gridlink.broker.registry import Registry
from gridlink.broker.sessions import Session
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.segment import Segment


class Tail:
    def __init__(self, holding: Holding) -> None:
        self.holding = holding
        self._ledger, self._sessions = holding.ledger, holding.sessions
        self._meter = holding.context.meter
        self._registry = Registry(holding, self.review)
        self.outlets = Outlets(holding)
        self.inlets: dict[str, Inlet] = {}
        self.deputies: dict[str, Deputy] = {}
        self._folding = Folding(holding, self.outlets.arrived)
        self._unsynced: deque[tuple[int, int, Callable[[], None]]] = deque()
        """Answers in order, each with the write that this disk and the head's must have."""
        self._synced_here = self._synced_there = 0
        self._lines_changed = False
        self.handlers: Handlers = {
            m.Entry: self._entry,
            m.Synced: self._synced,
            m.Probe: self._probe,
            m.Bundle: self._to_inlet,
            m.Refusal: self._to_inlet,
            m.Sounded: self._to_inlet,
            m.Commission: self._commission,
            m.Requisition: self._requisition,
            **self._registry.handlers,
            **self.outlets.handlers,
        }
        self.review()

    def review(self) -> None:
        """The coordinator's records, or the shard's members, have changed."""
        ledger = self._ledger
        for key, coupling in ledger.couplings.items():
            if key not in self.inlets and coupling.consumer in ledger.members:
                self.inlets[key] = Inlet(self.holding, self._registry, coupling)
        for key in [key for key in self.inlets if key not in ledger.couplings]:
            inlet = self.inlets.pop(key)
            inlet.end(detached(inlet.coupling.consumer))
        self._registry.review()
        for inlet in self.inlets.values():
            inlet.review()
        for key, deputy in list(self.deputies.items()):
            deputy.review()
            if deputy.dismissed:
                del self.deputies[key]

    def tick(self) -> None:
        self.holding.tick()
        for inlet in self.inlets.values():
            inlet.tick()
        if self._lines_changed:
            self._lines_changed = False
            self.review()

    def closed(self, peer: Peer) -> None:
        self._lines_changed = True
        self.outlets.closed(peer)

    def _entry(self, _: Peer, entry: m.Entry, body: Body | None) -> None:
        if entry.number != self._ledger.number + 1:
            return self.holding.broken()
        write, session = entry.write, self._sessions.author(entry)
        if session is not None:
            session.parting = None
        if type(write) is m.Put:
            return self._put(entry, write, session, body)
        self.holding.apply(entry, None if body is None else Blob.of(self._meter, body))
        if isinstance(write, m.Ask):
            self.inlets[f"{entry.component}.{write.input}"].ask(entry.rank, session, write)
        elif isinstance(write, m.Done):
            self.inlets[f"{entry.component}.{write.input}"].done(entry.rank, write.time)
        elif isinstance(write, m.Release):
            self.outlets.released()
            for component, rank, attachment, credit in write.credits:
                if held := self._sessions.attached(component, rank, attachment):
                    held.peer.send(credit)
        else:
            self._changed(entry, session)

    def _put(self, entry: m.Entry, put: m.Put, session: Session | None, body: Body | None) -> None:
        if put.slot >= 0:
            segment = self._sessions.segment(entry)
            blob = Blob(self._meter, entry.digest, entry.size, segment.view(put.slot, entry.size))
        else:
            assert body is not None
            segment, blob = None, Blob.of(self._meter, body)
        outcome = self.holding.apply(entry, blob)
        self._when_safe(entry, partial(self._saved, entry, put, outcome, segment, blob))
        for word, (name, read) in enumerate(put.reads.items()):
            if (inlet := self.inlets.get(f"{entry.component}.{name}")) is not None:
                inlet.ask_in_advance(entry.rank, session, read, segment, word)

    def _changed(self, entry: m.Entry, session: Session | None) -> None:
        write = entry.write
        if isinstance(write, m.Join) and write.inherits:
            for output, stream in self._ledger.members[entry.component][entry.rank].streams.items():
                self.outlets.frontier[entry.component, entry.rank, output] = stream.next
        if isinstance(write, m.Join | m.Close):
            self._sessions.drop_segments(entry, inclusive=isinstance(write, m.Close))
        if not isinstance(write, m.Checkpoint):
            self.review()
            self.outlets.review()
            for inlet in self.inlets.values():
                inlet.members_changed()
        if session and isinstance(write, m.Call):
            joins = isinstance(write, m.Join)
            reply = self._joined(session, write.ticket) if joins else m.Okay(write.ticket)
            self._when_safe(entry, partial(session.peer.send, reply))

    def _joined(self, session: Session, ticket: int) -> m.Joined:
        member = self._ledger.members[session.component][session.rank]
        return m.Joined(
            ticket,
            {name: stream.next for name, stream in member.streams.items()},
            {
                inlet.coupling.name: inlet.progress.restart(session.rank)
                for inlet in self.inlets.values()
                if inlet.coupling.consumer == session.component
            },
            member.recovered,
            member.has_closed,
        )

    def _saved(
        self,
        entry: m.Entry,
        put: m.Put,
        outcome: m.Outcome,
        segment: Segment | None,
        _pinned: Blob | None,
    ) -> None:
        if session := self._sessions.author(entry):
            segment = segment or session.peer.segment
            freed = segment.freed() if segment else []
            session.peer.send(m.Saved(put.ticket, outcome, entry.held_from, freed))
        if member := self._ledger.member(entry.component, entry.rank):
            stream = member.streams[put.output]
            self.outlets.saved(entry.component, entry.rank, put, stream)
            self._folding.notice(entry.rank, stream)

    def _when_safe(self, entry: m.Entry, answer: Callable[[], None]) -> None:
        """A broker that is over its memory budget slows puts to the pace of its disk."""
        number = entry.number
        if entry.sync or (self._meter.used > self._meter.budget and isinstance(entry.write, m.Put)):
            self._unsynced.append((number, number if entry.sync else 0, answer))
            self.holding.storage.save(self._ledger, partial(self._stored, number))
        else:
            answer()

    def _stored(self, number: int) -> None:
        self._synced_here = max(self._synced_here, number)
        self._answer()

    def _synced(self, _: Peer, synced: m.Synced, __: None) -> None:
        self._synced_there = max(self._synced_there, synced.number)
        self._answer()

    def _answer(self) -> None:
        while self._unsynced and not self.holding.sealed:
            here, there, answer = self._unsynced[0]
            if here > self._synced_here or there > self._synced_there:
                return
            self._unsynced.popleft()
            answer()

    def _probe(self, peer: Peer, probe: m.Probe, _: None) -> None:
        if session := self._sessions.by_peer.get(peer):
            if inlet := self.inlets.get(f"{session.component}.{probe.input}"):
                inlet.probe(session, probe)
            else:
                session.fail(probe.ticket, detached(session.component))

    def _to_inlet(self, _: Peer, message: Any, body: Body | None) -> None:
        if reader := self.inlets.get(message.coupling) or self.deputies.get(message.coupling):
            reader.receive(message, body)

    def _commission(self, peer: Peer, commission: m.Commission, body: Body) -> None:
        key = commission.coupling
        if key not in self.deputies:
            self.deputies[key] = Deputy(self.holding, self._registry, key, commission.origin, body)
        self.deputies[key].commissioned(peer, commission, body)

    def _requisition(self, peer: Peer, requisition: m.Requisition, _: None) -> None:
        if deputy := self.deputies.get(requisition.coupling):
            deputy.requisitioned(peer, requisition)
