"""All the outlets of a shard's tail: who has offered and pulled what, and what may be seen."""

from collections.abc import Iterator

from gridlink.broker.holding import Handlers, Holding
from gridlink.broker.ledger import Stream
from gridlink.broker.outlet import Outlet, Pulled, Unpacked
from gridlink.plan import codec
from gridlink.plan.packing import pack_together
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.report import Holdup

_TIMER_STEP = 0.002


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
        self.linger = holding.alarm(self._serve_lingering)
        self._unpacked: list[Unpacked] = []
        self._packing = holding.alarm(self._pack)
        self.handlers: Handlers = {m.Offer: self._offer, m.Pull: self._pull}

    def pack_soon(self, bundle: Unpacked) -> None:
        """The bundles of one turn of the loop are packed together, as they read the same pieces."""
        self._unpacked.append(bundle)
        self._packing.set()

    def _pack(self) -> None:
        unpacked, self._unpacked = self._unpacked, []
        try:
            bundles = pack_together([each.order for each in unpacked])
        except Exception:  # Their pulls are gone, so each must be sent or fail by itself.
            for each in unpacked:
                each.pack_apart()
        else:
            for each, bundle in zip(unpacked, bundles, strict=True):
                each.send(Body(bundle))

    def saved(self, component: str, rank: int, put: m.Put, stream: Stream) -> None:
        name = component, rank, put.output
        self.frontier[name] = max(self.frontier.get(name, 0), put.time + stream.period)
        for key in stream.feeds:
            if self._outlets.get(key):
                read = self.holding.ledger.couplings[key].read_of(put.time)
                if read is not None:
                    self.arrived(key, rank, read)

    def arrived(self, key: str, rank: int, read: int) -> None:
        for outlet in self._outlets.get(key, {}).values():
            if read in outlet.pulls:
                outlet.arrived(rank, read)

    def released(self) -> None:
        """A pull that waits is for a read that nobody has made, unless its subscription ended."""
        for outlets in self._outlets.values():
            for outlet in outlets.values():
                outlet.drop_released()

    def review(self) -> None:
        couplings = self.holding.ledger.couplings
        self._outlets = {key: found for key, found in self._outlets.items() if key in couplings}
        for name in [name for name in self._offers if name[0] in couplings]:
            offer, body, pulls = self._offers.pop(name)
            self._offer(name[2], offer, body)
            for pull in pulls:
                self._pull(name[2], pull, None)
        for outlets in self._outlets.values():
            for outlet in outlets.values():
                for time in list(outlet.pulls):
                    outlet.serve(time, eager=True)

    def _serve_lingering(self) -> None:
        now, later = self.holding.env.now(), []
        for outlets in self._outlets.values():
            for outlet in outlets.values():
                for time, pulled in list(outlet.pulls.items()):
                    if pulled.due is not None and pulled.due <= now + _TIMER_STEP:
                        outlet.serve(time, eager=True)
                    elif pulled.due is not None:
                        later.append(pulled.due)
        if later:
            self.linger.set(min(later) - now)

    def closed(self, peer: Peer) -> None:
        self._offers = {name: early for name, early in self._offers.items() if name[2] is not peer}
        for outlets in self._outlets.values():
            for name in [name for name in outlets if name[1] is peer]:
                del outlets[name]

    def holdups(self) -> Iterator[Holdup]:
        for outlets in self._outlets.values():
            for outlet in outlets.values():
                yield from outlet.holdups()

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
            outlet.pulls.setdefault(pull.time, Pulled()).wanted.update(pull.ranks)
            outlet.serve(pull.time, eager=False)
        elif early := self._offers.get((pull.coupling, pull.origin, peer)):
            early[2].append(pull)
