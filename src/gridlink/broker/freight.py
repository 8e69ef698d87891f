"""One hop of a relayed exchange: many parcels in one message, and the receipt for them."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

import msgspec

from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Alarm, Env, Peer

MOST_BYTES = 8 << 20
MOST_FREIGHTS = 256
"""A connection takes no more while it owes receipts for so many bytes, or so many freights."""
LEISURE = 0.05
"""How long good receipts wait, to go together and after the exchange."""


class Parcel(msgspec.Struct, array_like=True, gc=False):
    """A message of a detour, for the end with this key at the broker of this life."""

    life: int
    key: int
    number: int
    text: bytes
    data: memoryview | None


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Parcel]).decode


def unload(body: Body) -> list[Parcel]:
    """The parcels refer to the body's memory."""
    return _decode(body.data.data)


@dataclass
class _Account:
    owed: dict[int, tuple[int, Callable[[bool], None]]] = field(default_factory=dict)
    """By ticket, the size of a freight and whom to tell of its fate."""
    size: int = 0


class Carrier:
    def __init__(self, env: Env, peer_of: Callable[[int], Peer | None]) -> None:
        """`peer_of` gives the connection to the broker of a life, if that is known."""
        self._peer_of = peer_of
        self._receipts: list[tuple[Peer, int]] = []
        self._receipt_alarm = Alarm(env, self._send_receipts)
        self._accounts: dict[Peer, _Account] = {}
        self._tickets = count()

    def ship(
        self,
        life: int,
        topic: str,
        time: int,
        parcels: list[Parcel],
        answered: Callable[[bool], None],
    ) -> None:
        """Tells at most once whether all the parcels arrived. A frozen broker gives no answer."""
        peer = self._peer_of(life)
        if peer is None or peer.closed:
            return answered(False)
        account = self._accounts.get(peer) or self._accounts.setdefault(peer, _Account())
        if account.size >= MOST_BYTES or len(account.owed) >= MOST_FREIGHTS:
            return answered(False)
        ticket, body = next(self._tickets), Body.of(_encode(parcels))
        account.owed[ticket] = len(body.data), answered
        account.size += len(body.data)
        peer.send(m.Freight(ticket, topic, time), body)

    def answer(self, peer: Peer, ticket: int, arrived: bool) -> None:
        if arrived:
            self._receipts.append((peer, ticket))
            self._receipt_alarm.set(LEISURE)
        else:
            peer.send(m.Receipt(ticket, False))

    def receipt(self, peer: Peer, receipt: m.Receipt) -> None:
        account = self._accounts[peer]
        size, answered = account.owed.pop(receipt.ticket)
        account.size -= size
        answered(receipt.arrived)

    def closed(self, peer: Peer) -> None:
        if account := self._accounts.pop(peer, None):
            for _, answered in account.owed.values():
                answered(False)

    def _send_receipts(self) -> None:
        receipts, self._receipts = self._receipts, []
        for peer, ticket in receipts:
            peer.send(m.Receipt(ticket, True))
