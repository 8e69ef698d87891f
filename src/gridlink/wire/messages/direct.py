"""From rank to rank."""

from gridlink.config.coupling import Coupling
from gridlink.wire.messages.base import Message


class Lane(Message):
    """The body is the table by which the producer is to pack this consumer's packets."""

    coupling: Coupling
    number: int = 0
    """The consumer's name for this lane. One connection may carry many."""


class EndLane(Message):
    """The consumer wants no more of this lane's packets, but goes on with others."""

    number: int


class Packet(Message):
    """The body is one route's bytes for a read. With none, the holders have them."""

    time: int
    lane: int = 0
