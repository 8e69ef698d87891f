"""All the outlets of a shard's tail: who has offered and pulled what, and what may be seen."""

from collections.abc import Iterator
from functools import partial
from itertools import repeat

from gridlink.broker.holding import Handlers, Holding
from gridlink.broker.ledger import Stream
from gridlink.broker.lull import Lull
from gridlink.broker.outlet import Outlet, Unpacked
from gridlink.broker.stock import Stock
from gridlink.plan import codec
from gridlink.plan.packing import pack_together
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.report import Holdup

_LINGER = 0.1
"""The longest that consumer ranks wait for pieces they don't need, to share one bundle."""
_QUIET = 0.02
"""They wait no longer once the shard has been quiet for this long."""
_AFTER_EXCHANGE = 0.25
"""The quiet that a patient consumer's ranks wait for, and at most a yielding one's."""

Reads = dict[tuple[str, int], None]
"""Each by its coupling and time."""


class Outlets:
    def __init__(self, holding: Holding) -> None:
        self.holding = holding
        self._outlets: dict[str, dict[tuple[str, Peer], Outlet]] = {}
        self._offers: dict[tuple[str, str, Peer], tuple[m.Offer, Body, list[m.Pull]]] = {}
        """For couplings that the head has not told of yet."""
        self.frontier = {
            (component, rank, output): stream.next
            for component, rank, member in holding.ledger.everyone()
            for output, stream in member.streams.items()
        }
        """The first put of each stream that is not saved, and so may not be seen."""
        self._stocks: dict[tuple[str, int], Stock] = {}
        self._fresh: Reads = {}
        self._lingering: Reads = {}
        self._deferred: Reads = {}
        self._serving = holding.alarm(self._serve_fresh)
        self._linger = Lull(holding, partial(self._serve_eagerly, self._lingering))
        self._afterwards = Lull(holding, partial(self._serve_eagerly, self._deferred))
        self._unpacked: list[Unpacked] = []
        self._packing = holding.alarm(self._pack)
        self.handlers: Handlers = {m.Offer: self._offer, m.Pull: self._pull}

    def pack_soon(self, bundle: Unpacked) -> None:
        """The bundles of one turn of the loop are packed together, as they read the same pieces."""
        self._unpacked.append(bundle)
        self._packing.set()

    def _pack(self) -> None:
        unpacked, self._unpacked = self._unpacked, []
        if not unpacked:
            return
        try:
            bundles = pack_together([each.order for each in unpacked])
        except Exception:  # Their pulls are gone, so each must be sent or fail by itself.
            for each in unpacked:
                each.pack_apart()
        else:
            for each, bundle in zip(unpacked, bundles, strict=True):
                each.peer.send(each.bundle, Body(bundle))

    def saved(self, component: str, rank: int, put: m.Put, stream: Stream) -> None:
        name = component, rank, put.output
        self.frontier[name] = max(self.frontier.get(name, 0), put.time + stream.period)
        for key in stream.feeds:
            if key in self._outlets:
                read = self.holding.ledger.couplings[key].read_of(put.time)
                if read is not None:
                    self.arrived(key, rank, read)

    def arrived(self, key: str, rank: int, read: int) -> None:
        if stock := self._stocks.get((key, read)):
            stock.look_at(rank)
        self._fresh[key, read] = None
        self._serving.set()

    def released(self) -> None:
        """A pull that waits is for a read that nobody has made, unless its subscription ended."""
        self._stocks.clear()
        for outlet, stock in self._waiting(self._pulled()):
            if stock.refusals:
                self._serve(outlet, stock)

    def review(self) -> None:
        couplings = self.holding.ledger.couplings
        self._stocks.clear()
        self._outlets = {key: found for key, found in self._outlets.items() if key in couplings}
        for name in [name for name in self._offers if name[0] in couplings]:
            offer, body, pulls = self._offers.pop(name)
            self._offer(name[2], offer, body)
            for pull in pulls:
                self._pull(name[2], pull, None)
        self._serve_eagerly(self._pulled())

    def closed(self, peer: Peer) -> None:
        self._offers = {name: early for name, early in self._offers.items() if name[2] is not peer}
        for outlets in self._outlets.values():
            for name in [name for name in outlets if name[1] is peer]:
                del outlets[name]

    def holdups(self) -> Iterator[Holdup]:
        for outlet, stock in self._waiting(self._pulled()):
            yield from outlet.holdups(stock)

    def _pulled(self) -> Reads:
        return {
            (key, time): None
            for key, outlets in self._outlets.items()
            for outlet in outlets.values()
            for time in outlet.pulls
        }

    def _stock(self, key: str, time: int) -> Stock:
        if (key, time) not in self._stocks:
            ledger = self.holding.ledger
            self._stocks[key, time] = Stock(ledger, self.frontier, ledger.couplings[key], time)
        return self._stocks[key, time]

    def _waiting(self, reads: Reads) -> list[tuple[Outlet, Stock]]:
        """The outlets that have pulls for these reads, which are then cleared."""
        found: list[tuple[Outlet, Stock]] = []
        for key, time in reads:
            outlets = self._outlets.get(key, {}).values()
            if waiting := [outlet for outlet in outlets if time in outlet.pulls]:
                found += zip(waiting, repeat(self._stock(key, time)))
        reads.clear()
        return found

    def _serve_fresh(self) -> None:
        """A consumer that yields waits a small part of the time between its reads."""
        now = self.holding.env.now()
        for outlet, stock in self._waiting(self._fresh):
            pause = min(_AFTER_EXCHANGE, (now - outlet.sent_at) / 8) if outlet.yields else 0
            if pause > _LINGER:
                self._defer(outlet, stock, pause)
            else:
                self._serve(outlet, stock)
        self._pack()

    def _serve(self, outlet: Outlet, stock: Stock) -> None:
        if not outlet.serve(stock, eager=False):
            return
        if outlet.offer.patient:
            return self._defer(outlet, stock, _AFTER_EXCHANGE)
        self._lingering[outlet.offer.coupling, stock.time] = None
        self._linger.expect(_QUIET, _LINGER)

    def _defer(self, outlet: Outlet, stock: Stock, pause: float) -> None:
        self._deferred[outlet.offer.coupling, stock.time] = None
        self._afterwards.expect(pause, 4 * pause)

    def _serve_eagerly(self, reads: Reads) -> None:
        for outlet, stock in self._waiting(reads):
            outlet.serve(stock, eager=True)

    def _offer(self, peer: Peer, offer: m.Offer, body: Body) -> None:
        coupling = self.holding.ledger.couplings.get(offer.coupling)
        if coupling is None:
            self._offers[offer.coupling, offer.origin, peer] = offer, body, []
            return
        outlets = self._outlets.setdefault(offer.coupling, {})
        for name, outlet in list(outlets.items()):
            if name[0] == offer.origin and outlet.offer.origin_epoch < offer.origin_epoch:
                del outlets[name]
        table = codec.decode(body.data, Table)
        outlets[offer.origin, peer] = Outlet(self, coupling, peer, offer, table)

    def _pull(self, peer: Peer, pull: m.Pull, _: None) -> None:
        if outlet := self._outlets.get(pull.coupling, {}).get((pull.origin, peer)):
            outlet.pull(pull.time, pull.ranks)
            self._serve(outlet, self._stock(pull.coupling, pull.time))
        elif early := self._offers.get((pull.coupling, pull.origin, peer)):
            early[2].append(pull)
