"""The two-hop exchange, by which a broker with very many partners sends few messages.

The shards' brokers stand in a square, in order of name. A parcel goes along its sender's row to
the relay in its receiver's column. Brokers need not agree on the square, and no relay is trusted
to deliver: whatever has no receipt after a short time goes by one hop.
"""

import logging
import math
from bisect import bisect_left
from collections.abc import Callable
from functools import partial
from itertools import count

from gridlink.broker.depot import Depot
from gridlink.broker.detour import Detour
from gridlink.broker.freight import Carrier, Parcel, unload
from gridlink.cluster.view import View
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Alarm, Env, Peer
from gridlink.wire.records import Holder

log = logging.getLogger(__name__)

LEAST_PATIENCE, MOST_PATIENCE = 0.3, 1.5
"""A receipt is overdue after twice the time of the slowest lately, within these bounds."""
SHUN = 10.0
"""For how long a relay is not used after that, unless its receipt comes after all."""
_FADE = 0.99

_Load = tuple[list[Detour], list[Parcel]]


class Square:
    """Who relays for this broker, by the placements of one moment."""

    def __init__(self, view: View, me: Holder) -> None:
        self._view, self._me = view, me
        self._shards = sorted(view.placements)
        self._side = math.ceil(math.sqrt(len(self._shards)))
        self._relays: dict[str, Holder | None] = {}
        self.holders = {h.life: h for p in view.placements.values() for h in p.holders}

    def relay(self, far: Holder) -> Holder | None:
        """None if the two brokers share a row or a column, or the corner's shard is moving."""
        if far.name not in self._relays:
            self._relays[far.name] = self._corner(far)
        return self._relays[far.name]

    def _corner(self, far: Holder) -> Holder | None:
        shards, side = self._shards, self._side
        row, column = bisect_left(shards, self._me.name) // side, bisect_left(shards, far.name)
        place = row * side + column % side
        while place >= len(shards):  # The last row may be short.
            place -= side
        placement = self._view.serving(shards[place])
        return placement.tail if placement and placement.tail not in (self._me, far) else None


class Relay:
    """This broker's part as sender, relay and receiver."""

    def __init__(self, env: Env, view: View, me: Holder, peer: Callable[[Holder], Peer]) -> None:
        self._env, self._view, self._me, self._peer = env, view, me, peer
        self._known_square: Square | None = None
        self._keys = count(me.life + 1)
        self._by_peer: dict[Peer, Detour] = {}
        self._by_key: dict[int, Detour] = {}
        self._carrier = Carrier(env)
        self._depots: dict[str, Depot] = {}
        self._loads: dict[tuple[int, str], _Load] = {}
        """By the relay's life and the topic, what this turn of the loop has posted."""
        self._dispatch_alarm = Alarm(env, self._dispatch)
        self._slowest = 0.0
        self._shunned: dict[int, float] = {}

    def detour(self, holder: Holder) -> Peer:
        peer = self._peer(holder)
        if peer.closed:
            return peer
        if peer not in self._by_peer:
            peer.send(m.Divert(key := next(self._keys), self._me))
            self._open(peer, key, holder)
        return self._by_peer[peer]

    def review(self) -> None:
        """The coordinator's records have changed."""
        self._known_square = None
        self._shunned = {life: end for life, end in self._shunned.items() if end > self._env.now()}
        couplings = self._view.couplings
        self._depots = {t: depot for t, depot in self._depots.items() if t[1:] in couplings}

    def receive(self, peer: Peer, message: m.Relaying, body: Body | None) -> None:
        if isinstance(message, m.Receipt):
            self._carrier.receipt(peer, message)
        elif isinstance(message, m.Numbered):
            self._by_peer[peer].receive(message.number, message.text, body)
        elif isinstance(message, m.Freight) and body and message.topic:
            if message.topic not in self._depots:
                self._depots[message.topic] = Depot(self._env, self._carrier, self._peer_of)
            self._depots[message.topic].take(peer, message.ticket, body)
        elif isinstance(message, m.Freight) and body:
            taken = [self._hand_over(parcel) for parcel in unload(body)]
            self._carrier.answer(peer, message.ticket, all(taken))
        elif isinstance(message, m.Divert) and peer not in self._by_peer:
            self._open(peer, -message.key, message.caller)

    def closed(self, peer: Peer) -> Peer | None:
        """The detour that has closed with this connection, if there was one."""
        self._carrier.closed(peer)
        if detour := self._by_peer.pop(peer, None):
            self._by_key.pop(detour.key, None)
        return detour

    def _open(self, peer: Peer, key: int, far: Holder) -> None:
        self._by_peer[peer] = self._by_key[key] = Detour(self._env, peer, key, far, self._post)

    def _square(self) -> Square:
        if self._known_square is None:
            self._known_square = Square(self._view, self._me)
        return self._known_square

    def _peer_of(self, life: int) -> Peer | None:
        holder = self._square().holders.get(life)
        return self._peer(holder) if holder else None

    def _hand_over(self, parcel: Parcel) -> bool:
        """The body is copied, which aligns it and lets go of the freight."""
        detour = self._by_key.get(parcel.key)
        body = None if parcel.data is None else Body.of(bytes(parcel.data))
        return detour is not None and detour.receive(parcel.number, parcel.text, body)

    def _post(self, detour: Detour, topic: str, parcel: Parcel) -> bool:
        relay = self._square().relay(detour.far) if self._view.placements else None
        if relay is None or (relay.life in self._shunned and self._is_shunned(relay.life)):
            return False
        load = self._loads.get((relay.life, topic))
        if load is None:
            load = self._loads[relay.life, topic] = [], []
            self._dispatch_alarm.set()
        load[0].append(detour)
        load[1].append(parcel)
        return True

    def _is_shunned(self, life: int) -> bool:
        if self._shunned[life] < self._env.now():
            del self._shunned[life]
        return life in self._shunned

    def _dispatch(self) -> None:
        loads, self._loads = self._loads, {}
        pending: dict[tuple[int, str], list[tuple[Detour, int]]] = {}
        began = self._env.now()

        def settle(name: tuple[int, str], arrived: bool) -> None:
            for detour, number in pending.pop(name, ()):
                detour.settle(number, arrived)

        def answered(name: tuple[int, str], arrived: bool) -> None:
            if arrived:
                self._shunned.pop(name[0], None)
                took = min(self._env.now() - began, MOST_PATIENCE)
                self._slowest = max(took, _FADE * self._slowest)
            settle(name, arrived)

        def overdue() -> None:
            if pending:
                log.info("%d relays gave no receipt in time; sending by one hop", len(pending))
            for name in list(pending):
                self._shunned[name[0]] = self._env.now() + SHUN
                settle(name, False)

        for name, (detours, parcels) in loads.items():
            pending[name] = [(d, parcel.number) for d, parcel in zip(detours, parcels, strict=True)]
            if peer := self._peer_of(name[0]):
                self._carrier.ship(peer, name[1], parcels, partial(answered, name))
            else:
                settle(name, False)
        self._env.later(min(max(LEAST_PATIENCE, 2 * self._slowest), MOST_PATIENCE), overdue)
