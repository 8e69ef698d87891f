"""The two-hop exchange, by which a broker with very many partners sends few messages.

The shards' brokers stand in a square, in order of name. A parcel goes along its sender's row to
the relay in its receiver's column. Brokers need not agree on the square.
"""

import math
from bisect import bisect_left
from collections.abc import Callable
from itertools import count

from gridlink.broker.depot import Depot
from gridlink.broker.detour import Detour, Stepwise
from gridlink.broker.dispatch import Dispatch, Reputations
from gridlink.broker.freight import Carrier, Parcel, unload
from gridlink.cluster.view import View
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer
from gridlink.wire.records import Holder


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
        self._carrier = Carrier(env, self._peer_of)
        self._reputations = Reputations(env)
        self._dispatches: dict[str, Dispatch] = {}
        self._depots: dict[str, Depot] = {}
        """By topic: a kind of message and a coupling, of which a step brings many at once."""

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
        for topic in [*self._dispatches, *self._depots]:
            if topic.partition(" ")[2] not in self._view.couplings:
                self._dispatches.pop(topic, None)
                self._depots.pop(topic, None)

    def receive(self, peer: Peer, message: m.Relaying, body: Body | None) -> None:
        if isinstance(message, m.Receipt):
            self._carrier.receipt(peer, message)
        elif isinstance(message, m.Numbered):
            self._by_peer[peer].receive(message.number, message.text, body)
        elif isinstance(message, m.Freight) and body and message.topic:
            if message.topic not in self._depots:
                self._depots[message.topic] = Depot(self._env, self._carrier)
            self._depots[message.topic].take(peer, message, body)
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

    def _post(self, detour: Detour, message: Stepwise, parcel: Parcel) -> bool:
        relay = self._square().relay(detour.far)
        if relay is None or relay.life in self._reputations.shunned:
            return False
        topic = f"{type(message).__name__} {message.coupling}"
        if topic not in self._dispatches:
            self._dispatches[topic] = Dispatch(self._env, self._carrier, self._reputations, topic)
        self._dispatches[topic].post(relay.life, detour, message, parcel)
        return True
