"""This broker's part in one shard, from epoch to epoch.

On hearing of a new epoch, a holder seals the old one: it takes and acknowledges no more writes.
Since an acknowledgement needs both holders, the sealed source then has all that will ever have
been acknowledged, whatever the other holder believes.
"""

from collections.abc import Callable
from typing import Any

from gridlink.broker.context import Context
from gridlink.broker.head import Head, vanished
from gridlink.broker.holding import Handlers, Holding, send_blobs
from gridlink.broker.ledger import Ledger, freeze
from gridlink.broker.seeding import Newcomer, Source, begin_epoch
from gridlink.broker.sessions import FENCED, Sessions
from gridlink.broker.storage import SPILL_AT, Storage
from gridlink.broker.tail import Tail
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.records import Placement

MAX_EARLY = 100_000
"""The most messages kept for an epoch that this broker has not reached."""
_SWEEP_AFTER = 0.5


class Replica:
    def __init__(self, context: Context, storage: Storage) -> None:
        self._context = context
        self.storage = storage
        self.sessions = Sessions(context.env)
        self.placement: Placement | None = None
        self.ledger: Ledger | None = None
        self.role: Head | Tail | None = None
        self.since = context.env.now()
        self._seeding: Source | Newcomer | None = None
        self._handlers: Handlers = {}
        self._epoch = 0
        self._early: list[tuple[Peer, m.ToShard, Body | None]] = []
        self._halted = self._unswept = False

    def receive(self, peer: Peer, message: m.ToShard, body: Body | None) -> None:
        handler = self._handlers.get(type(message))
        if handler is not None and message.epoch == self._epoch:
            handler(peer, message, body)
        elif message.epoch > self._epoch or (message.epoch == self._epoch and not self.role):
            kept = sum(len(early.data) for _, _, early in self._early if early) if body else 0
            if len(self._early) >= MAX_EARLY or kept > self._context.meter.budget:
                peer.close()
            elif not self._halted:
                self._early.append((peer, message, body))

    def place(self, placement: Placement) -> list[tuple[Peer, m.ToShard, Body | None]]:
        """Follow a new placement. Returns the early messages, to be received again."""
        if self._halted:
            return []
        me = self._context.me
        self.placement = placement
        holds = me in placement.holders and not placement.lost
        if placement.epoch != self._epoch:
            self._epoch = placement.epoch
            self._seal()
            if holds:
                self._seed(placement)
            elif placement.spare and placement.spare.name == me.name:
                self._handlers = {m.Lack: self._lend}
        if placement.active and holds and not self.role:
            self._serve(placement)
        elif placement.active and all(holder.name != me.name for holder in placement.holders):
            self._unswept |= self.ledger is not None
            self.ledger = None
            self.storage.erase()
        early, self._early = self._early, []
        return [item for item in early if not item[0].closed]

    def halt(self, then: Callable[[], None]) -> None:
        """Serve no more, and call back when the disk has the shard."""
        self._halted = True
        self._seal()
        if self.ledger is None:
            return then()
        self.ledger.stored = True
        self.storage.save(self.ledger, then)

    def tick(self) -> None:
        if self._unswept and not self.storage.busy:  # A write keeps its ledger alive.
            self._unswept = False
            self._context.sweep.set(_SWEEP_AFTER)
        if self._seeding:
            self._seeding.tick()
        if self.role:
            self.role.tick()

    def relieve(self) -> None:
        """Move blobs from memory to disk, if memory is short."""
        meter = self._context.meter
        if self.role and self.ledger and meter.used > SPILL_AT * meter.budget:
            self.storage.spill_from(self.ledger)
        if self.role and self.ledger:
            self.storage.shed(self.ledger)

    def closed(self, peer: Peer) -> None:
        self.sessions.closed(peer)
        if self._early:
            self._early = [item for item in self._early if item[0] is not peer]
        if self.role:
            self.role.closed(peer)

    def _seal(self) -> None:
        if self._seeding:
            self._seeding.seal()
            self._unswept = True
        if self.role:
            self.role.holding.seal()
        self.role, self._seeding, self._handlers = None, None, {}
        self.sessions.seal()

    def _seed(self, placement: Placement) -> None:
        context, storage = self._context, self.storage

        def seeded(ledger: Ledger) -> None:
            def ready() -> None:
                if self._epoch == placement.epoch:
                    message = m.Ready(placement.shard, placement.epoch, ledger.stored)
                    context.tell(message, f"epoch/{placement.shard}")

            if self.ledger is None:
                self.since = context.env.now()
            self.ledger = ledger
            if ledger.stored or storage.state or storage.busy:
                storage.save(ledger, ready)
            else:
                ready()

        if placement.source == context.me:
            ledger = begin_epoch(context, placement, storage, self.ledger)
            self._seeding = Source(context, placement, storage, ledger, seeded)
        else:
            self._seeding = Newcomer(context, placement, storage, self.ledger, seeded)
        self._handlers = {m.Lack: self._lend, **self._seeding.handlers}

    def _lend(self, peer: Peer, lack: m.Lack, _: None) -> None:
        ledger = self.ledger or self.storage.load()
        send_blobs(self._context, self.storage, peer, lack, freeze(ledger)[1] if ledger else [])

    def _serve(self, placement: Placement) -> None:
        assert self.ledger is not None
        self._unswept |= placement.epoch > 1
        holding = Holding(self._context, placement, self.ledger, self.storage, self.sessions)
        if isinstance(self._seeding, Source) and not self._seeding.mended:
            holding.scrub()
        self._seeding = None
        self.role = Head(holding) if placement.head == self._context.me else Tail(holding)
        self._handlers = {
            **holding.handlers,
            **self.role.handlers,
            m.Attach: self._attach,
            m.Cancel: self._aside,
            m.Timed: self._aside,
            m.Explain: self._aside,
            m.Abort: self._aside,
        }

    def _attach(self, peer: Peer, attach: m.Attach, _: None) -> None:
        assert self.ledger is not None
        member = self.ledger.member(attach.component, attach.rank)
        streams = member.streams.items() if member else ()
        if failure := self._context.view.run.refusal(attach.generation):
            peer.send(m.Failed(0, failure))
        elif attach.component not in self._context.view.specs:
            peer.close()  # A guest is ahead of its record, and will attach again.
        elif not 0 <= attach.rank < self._context.view.specs[attach.component].ranks:
            peer.close()
        elif member and member.life > attach.life:
            peer.send(m.Failed(0, FENCED))
        elif lacking := [s.next for n, s in streams if s.next <= attach.saved.get(n, -1)]:
            peer.send(m.Failed(0, vanished(attach.component, attach.rank, min(lacking))))
        elif self.sessions.attach(peer, attach):
            peer.send(m.Okay(attach.ticket))

    def _aside(self, peer: Peer, call: Any, _: None) -> None:
        """What a rank says about itself, which changes nothing in the shard."""
        session = self.sessions.by_peer.get(peer)
        if session is None:
            return
        if isinstance(call, m.Timed):
            session.timing = call.timing
        elif isinstance(call, m.Explain):
            session.reason = call.reason
        elif isinstance(call, m.Abort):
            session.parting = call.cause
        else:
            session.cancelled = call.ticket
            if session.waiting and session.waiting.ticket == call.ticket:
                session.waiting = None
                session.last_call = self._context.env.now()
