"""The middle of a relayed exchange: parcels from a row of brokers, sorted for a column."""

from collections.abc import Callable

from gridlink.broker.freight import MOST_BYTES, Carrier, Parcel, unload
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer

HOLD = 0.02
"""The longest that parcels wait for those of other senders."""


class Depot:
    """Gathers on one topic. It expects in each round the senders of the round before."""

    def __init__(self, env: Env, carrier: Carrier, peer_of: Callable[[int], Peer | None]) -> None:
        self._env, self._carrier, self._peer_of = env, carrier, peer_of
        self._expected: set[Peer] = set()
        self._heard: set[Peer] = set()
        self._senders: list[tuple[Peer, int]] = []
        self._parcels: dict[int, list[Parcel]] = {}
        self._size = self._flushes = 0

    def take(self, peer: Peer, ticket: int, body: Body) -> None:
        for parcel in unload(body):
            self._parcels.setdefault(parcel.life, []).append(parcel)
        if peer in self._heard:
            self._expected, self._heard = self._heard, set()
        self._heard.add(peer)
        self._senders.append((peer, ticket))
        self._size += len(body.data)
        flushes = self._flushes
        if self._size >= MOST_BYTES:
            self._flush(flushes)
        elif self._heard >= self._expected:
            self._env.later(0, lambda: self._flush(flushes))
        elif len(self._senders) == 1:
            self._env.later(HOLD, lambda: self._flush(flushes))

    def _flush(self, flushes: int) -> None:
        """Each sender has its receipt once every receiver has given one, or any has failed."""
        if flushes != self._flushes:
            return
        senders, sorted_parcels = self._senders, self._parcels
        self._senders, self._parcels, self._size, self._flushes = [], {}, 0, flushes + 1
        left = len(sorted_parcels)

        def answered(arrived: bool) -> None:
            nonlocal left
            left -= 1
            if not (left and arrived):
                for sender, ticket in senders:
                    self._carrier.answer(sender, ticket, arrived)
                senders.clear()

        for life, parcels in sorted_parcels.items():
            if peer := self._peer_of(life):
                self._carrier.ship(peer, "", parcels, answered)
            else:
                answered(False)
