"""The producer's end of the holder path: bundles for consumer shards, from saved pieces."""

import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from gridlink.broker.blob import Blob
from gridlink.broker.storage import Unreadable
from gridlink.config.coupling import Coupling
from gridlink.plan.packing import Order, Packer
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure, Holdup

if TYPE_CHECKING:
    from gridlink.broker.outlets import Outlets

log = logging.getLogger(__name__)

_LINGER = 0.1
"""The longest that consumer ranks wait for pieces they don't need, to share one bundle."""
_QUIET = 0.02
"""They wait no longer once no piece has come for this long."""
_FUNNEL = 8
"""This many producer shards for each of a consumer's can fill its machines' links."""
_AFTER_EXCHANGE = 0.25
_INLINE = 16 << 20
"""Pieces of more bytes than this are packed on another thread."""


@dataclass
class Pulled:
    wanted: set[int] = field(default_factory=set)
    missing: set[int] = field(default_factory=set)
    """The producer ranks that the wanted consumer ranks still wait for."""
    due: float | None = None
    """When those that can be served are, unless another piece comes first."""
    latest: float = 0.0


class Unpacked(NamedTuple):
    order: Order
    send: Callable[[Body], None]
    pack_apart: Callable[[], None]
    """Packs and sends it on another thread, and deals with any failure."""


class Outlet:
    """Serves one coupling to one consumer shard."""

    def __init__(
        self, owner: "Outlets", coupling: Coupling, peer: Peer, offer: m.Offer, table: Table
    ) -> None:
        self._owner, self._holding = owner, owner.holding
        self._coupling, self._key, self._peer, self.offer = coupling, coupling.key, peer, offer
        self._needs = {rank: frozenset(needed) for rank, needed in table.needs.items()}
        self._producers = frozenset().union(*self._needs.values())
        self._packer = Packer(coupling, table)
        self._route = offer.way_back()
        self.pulls: dict[int, Pulled] = {}
        self._sent_at = self._holding.env.now()
        view = self._holding.view
        sizes = (view.components.get(name) for name in (coupling.producer, coupling.consumer))
        senders, receivers = (len(record.shards) if record else 0 for record in sizes)
        self._yields = (
            0 < _FUNNEL * receivers <= senders and not view.specs[coupling.consumer].outputs
        )
        """A viewer's bundles keep out of the way of the exchange, since no model waits for them."""

    def arrived(self, rank: int, time: int) -> None:
        pulled = self.pulls[time]
        if rank in pulled.missing:
            pulled.missing.discard(rank)
            if self._yields and (pause := self._pause()) > _LINGER:
                pulled.due = pulled.latest = self._holding.env.now() + pause
                self._owner.linger.set(pause)
            elif not pulled.missing:
                self.serve(time, eager=True)
            else:
                self._linger(pulled)

    def _pause(self) -> float:
        """A small part of the time between reads, so that the consumer falls no further behind."""
        return min(_AFTER_EXCHANGE, (self._holding.env.now() - self._sent_at) / 8)

    def _linger(self, pulled: Pulled) -> None:
        now = self._holding.env.now()
        if pulled.due is None:
            pulled.latest = now + _LINGER
        pulled.due = min(now + _QUIET, pulled.latest)
        self._owner.linger.set(_QUIET)

    def serve(self, time: int, eager: bool) -> None:
        """Answer a pull as far as can be. Unless `eager`, a part of it waits for the rest."""
        pulled = self.pulls[time]
        coupling, key, output = self._coupling, self._key, self._coupling.input.output
        members = self._holding.ledger.members.get(coupling.producer, {})
        frontier, last = self._owner.frontier, coupling.window(time)[1]
        ready: dict[int, Blob] = {}
        pulled.missing = set()
        for rank in self._needed_by(pulled.wanted):
            member = members.get(rank)
            if member is None:
                pulled.missing.add(rank)
                continue
            stream = member.streams[output]
            feed = stream.feeds[key]
            if time < feed.floor:
                self._refuse_for(time, rank, self._released(rank, time, feed.floor))
            elif time in feed.reads and frontier.get((coupling.producer, rank, output), 0) > last:
                ready[rank] = feed.reads[time]
            elif member.closed and stream.next <= last:
                self._refuse_for(time, rank, self._ended(rank, stream.next))
            else:
                pulled.missing.add(rank)
        if ready and (eager or not pulled.missing):
            served = {r for r in pulled.wanted if pulled.missing.isdisjoint(self._needs[r])}
            pulled.wanted -= served
            pulled.due = None
            if served:
                self._send(time, served, ready)
        elif ready:
            self._linger(pulled)
        elif eager:
            pulled.due = None
        if pulled.wanted:
            pulled.missing &= self._needed_by(pulled.wanted)
            if not pulled.missing:
                self.serve(time, eager=True)
        else:
            del self.pulls[time]

    def drop_released(self) -> None:
        ledger, coupling = self._holding.ledger, self._coupling
        for time, pulled in list(self.pulls.items()):
            rank = next(iter(pulled.missing), -1)
            if ledger.member(coupling.producer, rank) and time < ledger.feed(coupling, rank).floor:
                self.serve(time, eager=False)

    def holdups(self) -> Iterator[Holdup]:
        for time, pulled in self.pulls.items():
            groups: dict[frozenset[int], list[int]] = {}
            for rank in pulled.wanted:
                groups.setdefault(self._needs[rank] & pulled.missing, []).append(rank)
            for blockers, waiters in groups.items():
                if blockers:
                    yield Holdup(self._key, "get", time, waiters, sorted(blockers))

    def _needed_by(self, ranks: set[int]) -> frozenset[int]:
        if len(ranks) == len(self._needs):
            return self._producers
        return frozenset().union(*(self._needs[rank] for rank in ranks))

    def _send(self, time: int, served: set[int], ready: dict[int, Blob]) -> None:
        self._sent_at = self._holding.env.now()
        ranks = None if len(served) == len(self._needs) else sorted(served)
        blobs = {rank: ready[rank] for rank in self._needed_by(served)}
        addresses = {}
        if self.offer.direct:
            members = self._holding.ledger.members[self._coupling.producer]
            addresses = {rank: (members[rank].life, members[rank].address) for rank in blobs}
        send = partial(self._peer.send, m.Bundle(*self._route, time, ranks, addresses))

        def pack(pieces: list[Buffer]) -> Body:
            return Body(self._packer.pack(dict(zip(blobs, pieces, strict=True)), ranks))

        def failed(error: Exception) -> None:
            producer = self._coupling.producer
            if not isinstance(error, Unreadable):
                log.error("cannot pack %s at t=%d: %r", self._key, time, error)
                return self._peer.close()
            rank = next(rank for rank, blob in blobs.items() if blob.digest == error.digest)
            text = f"both copies of {producer} rank {rank}'s piece for this read are damaged."
            self.pulls.setdefault(time, Pulled()).wanted.update(served)
            self._refuse_for(time, rank, Failure("DataLost", text, producer, rank, time))
            self.serve(time, eager=True)

        apart = partial(self._holding.compute, "compute", [*blobs.values()], pack, send, failed)
        pieces = {rank: blob.data for rank, blob in blobs.items() if blob.data is not None}
        if len(pieces) == len(blobs) and sum(map(len, pieces.values())) <= _INLINE:
            self._owner.pack_soon(Unpacked((self._packer, pieces, ranks), send, apart))
        else:
            apart()

    def _refuse_for(self, time: int, producer: int, failure: Failure) -> None:
        wanted = self.pulls[time].wanted
        if ranks := [rank for rank in wanted if producer in self._needs[rank]]:
            wanted.difference_update(ranks)
            self._peer.send(m.Refusal(*self._route, time, ranks, failure))

    def _released(self, rank: int, time: int, floor: int) -> Failure:
        producer = self._coupling.producer
        text = (
            f"{producer} rank {rank} no longer keeps this read; its oldest is at t={floor}. "
            "link.next_time(input) gives the first read that this rank can make."
        )
        return Failure("StepReleased", text, producer, rank, time)

    def _ended(self, rank: int, unsaved: int) -> Failure:
        producer, output = self._coupling.producer, self._coupling.input.output
        text = f'{producer} rank {rank} closed before its put of "{output}" at t={unsaved}.'
        return Failure("EndOfStream", text, producer, rank, unsaved)
