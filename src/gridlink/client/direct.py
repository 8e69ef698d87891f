"""The fast path: packets straight from a producer rank to a consumer rank.

A packet may be lost, late or doubled, and a put never waits for one. The consumer dials, and
brings the table by which its packets are to be packed. It counts on a route only while the route
has announced every read so far; for any other read it turns to the holders.

A long packet travels as a draft while its piece is being saved. It counts only when the producer,
having the acknowledgement, names its digest.
"""

from dataclasses import dataclass, field
from typing import Any

from gridlink.client.port import Line, Port
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.packing import Packer
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer

_DRAFT_FROM = 64 << 10
_REDIAL = 1.0
_MAX_SKIPPED = 64

Packets = list[tuple[Line, m.Packet | None, Body | None]]
"""With no message, the line is to be closed."""


def callee(component: str, rank: int, life: int) -> str:
    return f"{component}/{rank}/{life}"


@dataclass
class _Outgoing:
    every: int
    lag: int
    packer: Packer
    number: int
    skipped: int = 0


class Sender:
    def __init__(self, rank: int) -> None:
        self._rank = rank
        self.routes: dict[str, dict[Line, _Outgoing]] = {}
        self.lanes = 0
        """How many routes have ever come."""

    def receive(self, line: Line, message: Any, body: Body | None) -> None:
        for routes in self.routes.values():
            routes.pop(line, None)
        if not isinstance(message, m.Lane) or body is None:
            return line.close()
        try:
            packer = Packer(message.coupling, codec.decode(body.data, Table))
        except (ValueError, LookupError):
            return line.close()
        spec = message.coupling.input
        route = _Outgoing(spec.every, spec.lag, packer, self.lanes)
        self.routes.setdefault(spec.output, {})[line] = route
        self.lanes += 1

    def pack(self, output: str, time: int, piece: Body, first_lane: int = 0) -> Packets:
        """While the piece is in the processor's cache, and its acknowledgement on the way."""
        packets, pieces = [], {self._rank: piece.data}
        for line, route in self.routes.get(output, {}).items():
            read = time + route.lag
            if read % route.every or route.number < first_lane:
                continue
            route.skipped = route.skipped + 1 if line.backlog else 0
            try:
                data = None if route.skipped else route.packer.pack(pieces)
            except (ValueError, LookupError, TypeError, OverflowError):
                route.skipped, data = _MAX_SKIPPED, None
            # A whole piece may be sent from its slot. Should the slot be written again before the
            # consumer has it all, the digest fails, and the holders deliver.
            body = None if data is None else piece if data is piece.data else Body(data)
            packet = m.Packet(read) if route.skipped < _MAX_SKIPPED else None
            if packet and body and len(body.data) >= _DRAFT_FROM:
                line.send(m.Draft(), body)
                packet.draft, body = body.digest, None
            packets.append((line, packet, body))
        return packets

    def send(self, packets: Packets, saved: bool) -> None:
        """`saved` says that they were packed from the very piece that stands for their step."""
        for line, packet, body in packets:
            if packet is None:
                self.receive(line, None, None)
            elif saved:
                line.send(packet, body)
            else:
                line.send(m.Packet(packet.time))


@dataclass
class _Incoming:
    table: Table
    line: Line | None = None
    life: int = 0
    dialled: float = -_REDIAL
    next: int | None = None
    """The read that its next packet is for."""
    packets: dict[int, Buffer] = field(default_factory=dict)
    draft: Body | None = None


class Receiver:
    def __init__(self, port: Port, coupling: Coupling, lanes: dict[int, Table]) -> None:
        self._port, self._coupling = port, coupling
        self._routes = {rank: _Incoming(table) for rank, table in lanes.items()}
        self._by_line: dict[Line, _Incoming] = {}
        self._unread = 0

    def connect(self, addresses: dict[int, tuple[int, str]]) -> None:
        now, coupling = self._port.now(), self._coupling
        for rank, (life, address) in addresses.items():
            route = self._routes[rank]
            connected = route.line is not None and not route.line.closed
            if life < route.life or (
                life == route.life and (connected or now < route.dialled + _REDIAL)
            ):
                continue
            if route.line:
                self._hang_up(route.line)
            line = self._port.dial(address, self._receive, callee(coupling.producer, rank, life))
            route.line, route.life, route.dialled = line, life, now
            self._by_line[line] = route
            line.send(m.Lane(coupling), Body.of(codec.encode(route.table)))

    def expects(self, time: int) -> bool:
        """Whether every route has sent its packet for this read, or is about to."""
        for route in self._routes.values():
            if route.next != time and time not in route.packets:
                return False
        return True

    def has(self, time: int) -> bool:
        for route in self._routes.values():  # noqa: SIM110
            if time not in route.packets:
                return False
        return True

    def packets(self, time: int) -> list[Buffer]:
        return [route.packets[time] for route in self._routes.values()]

    def passed(self, time: int) -> None:
        self._unread = time + 1
        for route in self._routes.values():
            route.packets.pop(time, None)

    def _receive(self, line: Line, message: Any, body: Body | None) -> None:
        if type(message) is m.Draft:
            self._by_line[line].draft = body
            return
        if type(message) is not m.Packet:
            return self._hang_up(line)
        route, spec = self._by_line[line], self._coupling.input
        draft, route.draft = route.draft, None
        if draft is not None and draft.digest == message.draft:
            body = draft
        route.next = message.time + spec.every
        if body and message.time >= self._unread and len(route.packets) <= spec.max_behind:
            route.packets[message.time] = body.data

    def _hang_up(self, line: Line) -> None:
        line.close()
        if route := self._by_line.pop(line, None):
            route.line = route.next = route.draft = None
