"""The producer's end of the holder path: bundles for consumer shards, from saved pieces."""

import logging
from collections.abc import Callable, Iterator
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from gridlink.broker.blob import Blob
from gridlink.broker.stock import Stock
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

_FUNNEL = 8
"""This many producer shards for each of a consumer's can fill its machines' links."""
_INLINE = 16 << 20
"""Pieces of more bytes than this are packed on another thread."""


class Unpacked(NamedTuple):
    order: Order
    peer: Peer
    bundle: m.Bundle
    pack_apart: Callable[[], None]
    """Packs and sends it on another thread, and deals with any failure."""


class Outlet:
    """Serves one coupling to one consumer shard."""

    def __init__(
        self, owner: "Outlets", coupling: Coupling, peer: Peer, offer: m.Offer, table: Table
    ) -> None:
        self._owner, self._holding = owner, owner.holding
        self._coupling, self._key, self._peer, self.offer = coupling, coupling.key, peer, offer
        self._ranks = frozenset(table.needs)
        self._alike: dict[frozenset[int], set[int]] = {}
        """The consumer ranks, by the producer ranks that they need."""
        for rank, needed in table.needs.items():
            self._alike.setdefault(frozenset(needed), set()).add(rank)
        self._producers = frozenset().union(*self._alike)
        self._packer = Packer(coupling, table)
        self._route = offer.way_back()
        self.pulls: dict[int, set[int]] = {}
        """For each read, the consumer ranks that wait for it."""
        self.sent_at = self._holding.env.now()
        view = self._holding.view
        sizes = (view.components.get(name) for name in (coupling.producer, coupling.consumer))
        senders, receivers = (len(record.shards) if record else 0 for record in sizes)
        self.yields = (
            0 < _FUNNEL * receivers <= senders and not view.specs[coupling.consumer].outputs
        )
        """A viewer's bundles keep out of the way of the exchange, since no model waits for them."""

    def pull(self, time: int, ranks: list[int]) -> None:
        if not self._ranks.issuperset(ranks):
            raise ValueError("a pull names a rank that its table lacks")
        self.pulls.setdefault(time, set()).update(ranks)

    def serve(self, stock: Stock, eager: bool) -> bool:
        """Answer a pull as far as can be. True if a part may be waiting for the rest.

        It never does when `eager`.
        """
        for producer, failure in stock.refusals.items():
            self._refuse_for(stock.time, producer, failure)
        wanted, served = self.pulls[stock.time], set()
        if wanted and len(wanted) == len(self._ranks):
            if self._producers <= stock.ready:
                self._send(stock, self.pulls.pop(stock.time))
                return False
            if not eager:
                return bool(stock.ready)
        for needed, ranks in self._alike.items():
            if needed <= stock.ready:
                served |= ranks & wanted
        if len(served) == len(wanted):
            del self.pulls[stock.time]
        elif eager:
            wanted -= served
        else:
            return bool(served)
        if served:
            self._send(stock, served)
        return False

    def holdups(self, stock: Stock) -> Iterator[Holdup]:
        for needed, ranks in self._alike.items():
            if (waiters := ranks & self.pulls[stock.time]) and (blockers := needed - stock.ready):
                yield Holdup(self._key, "get", stock.time, sorted(waiters), sorted(blockers))

    def _send(self, stock: Stock, served: set[int]) -> None:
        self.sent_at = self._holding.env.now()
        ranks, producers = None, self._producers
        if len(served) < len(self._ranks):
            ranks = sorted(served)
            producers = frozenset().union(
                *(n for n, alike in self._alike.items() if alike & served)
            )
        bundle = m.Bundle(*self._route, stock.time, ranks, {})
        if self.offer.direct:
            members = self._holding.ledger.members[self._coupling.producer]
            bundle.addresses = {r: (members[r].life, members[r].address) for r in producers}
        blobs = {rank: stock.blobs[rank] for rank in producers}
        pieces = {rank: blob.data for rank, blob in blobs.items() if blob.data is not None}
        apart = partial(self._pack_apart, bundle, blobs)
        if len(pieces) == len(blobs) and sum(map(len, pieces.values())) <= _INLINE:
            self._owner.pack_soon(
                Unpacked((self._packer, pieces, ranks), self._peer, bundle, apart)
            )
        else:
            apart()

    def _pack_apart(self, bundle: m.Bundle, blobs: dict[int, Blob]) -> None:
        time = bundle.time

        def pack(pieces: list[Buffer]) -> Body:
            return Body(self._packer.pack(dict(zip(blobs, pieces, strict=True)), bundle.ranks))

        def failed(error: Exception) -> None:
            producer = self._coupling.producer
            if not isinstance(error, Unreadable):
                log.error("cannot pack %s at t=%d: %r", self._key, time, error)
                return self._peer.close()
            rank = next(rank for rank, blob in blobs.items() if blob.digest == error.digest)
            text = f"both copies of {producer} rank {rank}'s piece for this read are damaged."
            self.pull(time, bundle.ranks or [*self._ranks])
            self._refuse_for(time, rank, Failure("DataLost", text, producer, rank, time))
            self._owner.arrived(self._key, rank, time)

        send = partial(self._peer.send, bundle)
        self._holding.compute("compute", [*blobs.values()], pack, send, failed)

    def _refuse_for(self, time: int, producer: int, failure: Failure) -> None:
        wanted = self.pulls[time]
        needing = (ranks for needed, ranks in self._alike.items() if producer in needed)
        if refused := wanted & set().union(*needing):
            wanted -= refused
            self._peer.send(m.Refusal(*self._route, time, sorted(refused), failure))
