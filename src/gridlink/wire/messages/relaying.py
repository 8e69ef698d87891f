"""The two-hop exchange."""

from gridlink.wire.messages.base import Message
from gridlink.wire.records import Holder


class Relaying(Message):
    pass


class Divert(Relaying):
    """Opens a detour beside this connection."""

    key: int
    caller: Holder


class Numbered(Relaying):
    """A message of that detour, by one hop."""

    number: int
    text: bytes


class Freight(Relaying):
    """The body is parcels, to be gathered on this topic. With none, they are the receiver's own."""

    ticket: int
    topic: str
    time: int
    """Of the latest read that they concern."""


class Receipt(Relaying):
    ticket: int
    arrived: bool
    """Whether every parcel of the freight is with the broker that it is for."""
