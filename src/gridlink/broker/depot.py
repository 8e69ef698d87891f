"""The middle of a relayed exchange: parcels from a row of brokers, sorted for a column."""

from gridlink.broker.freight import MOST_BYTES, Carrier, Parcel, unload
from gridlink.broker.gathering import Gathering
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer


class Depot:
    """For one topic. A sender has its receipt once all receivers gave one, or any has failed."""

    def __init__(self, env: Env, carrier: Carrier) -> None:
        self._carrier = carrier
        self._gathering = Gathering(env, self._flush)
        self._senders: list[tuple[Peer, int]] = []
        self._loads: dict[int, list[Parcel]] = {}
        self._size = 0

    def take(self, peer: Peer, freight: m.Freight, body: Body) -> None:
        for parcel in unload(body):
            self._loads.setdefault(parcel.life, []).append(parcel)
        self._senders.append((peer, freight.ticket))
        self._size += len(body.data)
        self._gathering.hear(peer, freight.time, full=self._size >= MOST_BYTES)

    def _flush(self) -> None:
        senders, loads = self._senders, self._loads
        self._senders, self._loads, self._size = [], {}, 0
        left = len(loads)

        def answered(arrived: bool) -> None:
            nonlocal left
            left -= 1
            if not (left and arrived):
                for sender, ticket in senders:
                    self._carrier.answer(sender, ticket, arrived)
                senders.clear()

        for life, parcels in loads.items():
            self._carrier.ship(life, "", 0, parcels, answered)
