"""Packets straight from a producer rank to a consumer rank, sent once their piece is saved.

A packet may be lost, late or doubled, and a put never waits for one. The consumer dials, and
brings the table by which its packets are to be packed. It counts on a route only while the route
has announced every read so far; for any other read it turns to the holders.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import cycle
from typing import Any

import numpy as np

from gridlink.client.net.poller import Connection
from gridlink.client.net.session import Session
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import Interval, Period
from gridlink.plan import codec
from gridlink.plan.packing import Packer
from gridlink.plan.schedule import SendTable
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer, SharedFile
from gridlink.wire.shared_memory import Allocator, SharedMemory

_REDIAL = 1.0
_MAX_SKIPPED = 64
LEAST_IN_FILE = 300_000
"""A packet this long is made in a shared file, so that the kernel sends it without a copy."""
_KEPT_PACKETS, _KEPT_BYTES = 5, 32 << 20
"""A consumer keeps so many reads of an input, or more if they fit. The holders have the rest."""
_IN_SOCKETS = 16 << 20
"""More than the two ends of a connection usually hold."""

Packets = list[tuple[Connection, m.Packet | None, Body | None]]
"""With no message, the connection is to be closed."""


def callee(component: str, rank: int, life: int) -> str:
    return f"{component}/{rank}/{life}"


@dataclass(slots=True)
class _Outgoing:
    connection: Connection
    every: Period
    lag: Interval
    max_behind: int
    packer: Packer
    number: int
    skipped: int = 0
    order: tuple[Any, ...] | None = None
    """Memory and programs for the put's own pass, once a first packet has shown that they fit."""
    ring: Iterator[tuple[Buffer, tuple[SharedFile, int]]] | None = None
    source: tuple[SharedFile, int] | None = None
    """Where that memory is, if it is in a file."""


def _ring(size: int, max_behind: int) -> Iterator[tuple[Buffer, tuple[SharedFile, int]]]:
    """Places for packets, in turn. The kernel reads each until its consumer has it all.

    Should one be written again before that, the digest fails, and the holders deliver.
    """
    allocator = Allocator(memory := SharedMemory.create())
    offsets = [allocator.take(size) for _ in range(2 + min(max_behind, _IN_SOCKETS // size))]
    return cycle([(memory.view(at, size), (memory.file, at)) for at in offsets])


class Sender:
    def __init__(self, rank: int) -> None:
        self._rank = rank
        self.routes: dict[str, dict[Connection, _Outgoing]] = {}
        self.lanes = 0
        """How many routes have ever come."""

    def receive(self, connection: Connection, message: m.Message | None, body: Body | None) -> None:
        for routes in self.routes.values():
            routes.pop(connection, None)
        if not isinstance(message, m.Lane) or body is None:
            return connection.close()
        try:
            packer = Packer(message.coupling, codec.decode(body.data, SendTable))
        except (ValueError, LookupError):
            return connection.close()
        spec = message.coupling.input
        route = _Outgoing(connection, spec.every, spec.lag, spec.max_behind, packer, self.lanes)
        self.routes.setdefault(spec.output, {})[connection] = route
        self.lanes += 1

    def due(self, output: str, time: int, first_lane: int = 0) -> list[_Outgoing]:
        """The routes that this put feeds."""
        due = []
        for route in self.routes.get(output, {}).values():
            if not (time + route.lag) % route.every and route.number >= first_lane:
                route.skipped = route.skipped + 1 if route.connection.backlog else 0
                due.append(route)
        return due

    def orders(self, due: list[_Outgoing]) -> Iterator[tuple[Any, ...]]:
        """For the packets that the put's own pass makes."""
        for route in due:
            if route.order and not route.skipped:
                if route.ring:
                    place, route.source = next(route.ring)
                    route.order = place, *route.packer.programs
                yield route.order

    def pack(self, due: list[_Outgoing], time: int, piece: Body, sizes: list[int]) -> Packets:
        """While the acknowledgement is on its way. `sizes` are of what the put's pass has made."""
        packets, made = [], iter(sizes)
        for route in due:
            if route.skipped:
                body = None
            elif route.order:
                body = Body(route.order[0][: next(made)])
                body.source = route.source
            else:
                body = self._pack_apart(route, piece)
            packet = m.Packet(time + route.lag) if route.skipped < _MAX_SKIPPED else None
            packets.append((route.connection, packet, body))
        return packets

    def send(self, packets: Packets, saved: bool) -> None:
        """`saved` says that they were packed from the very piece that stands for their step."""
        for connection, packet, body in packets:
            if packet is None:
                self.receive(connection, None, None)
            else:
                connection.send(packet, body if saved else None)

    def _pack_apart(self, route: _Outgoing, piece: Body) -> Body | None:
        packer = route.packer
        try:
            rows = packer.pack({self._rank: piece.data})
        except (ValueError, LookupError, TypeError, OverflowError):
            route.skipped = _MAX_SKIPPED
            return None
        if rows is piece.data:
            # It may be sent from its slot. Should that be written again before the consumer has it
            # all, the digest fails, and the holders deliver.
            return piece
        if packer.reads_one_piece:
            route.order = np.empty(packer.capacity, np.uint8), *packer.programs
            if packer.capacity >= LEAST_IN_FILE:
                with suppress(OSError):  # At the process's limits, the kernel has to copy.
                    route.ring = _ring(packer.capacity, route.max_behind)
        return Body(rows)


@dataclass(slots=True)
class _Incoming:
    table: SendTable
    connection: Connection | None = None
    life: int = 0
    dialled: float = -_REDIAL
    next: int | None = None
    """The read that its next packet is for."""
    packets: dict[int, Buffer] = field(default_factory=dict)


class DirectSource:
    patience, keeps_rows = 0.5, True

    def __init__(self, session: Session, coupling: Coupling, lanes: dict[int, SendTable]) -> None:
        self._session, self._poller, self._coupling = session, session.poller, coupling
        self._routes = {rank: _Incoming(table) for rank, table in lanes.items()}
        self._by_connection: dict[Connection, _Incoming] = {}
        self._unread = self._kept_bytes = 0

    def connect(self, addresses: dict[int, tuple[int, str]]) -> None:
        now, coupling = self._poller.now(), self._coupling
        for rank, (life, address) in addresses.items():
            if not address:  # That life is behind a fence.
                continue
            route = self._routes[rank]
            connected = route.connection is not None and not route.connection.closed
            if life < route.life or (
                life == route.life and (connected or now < route.dialled + _REDIAL)
            ):
                continue
            if route.connection:
                self._hang_up(route.connection)
            dialled = self._poller.dial(
                address, self._receive, callee(coupling.producer, rank, life)
            )
            route.connection, route.life, route.dialled = dialled, life, now
            self._by_connection[dialled] = route
            dialled.send(m.Lane(coupling), Body.of(codec.encode(route.table)))

    def await_rows(self, time: int, until: float) -> list[Buffer] | None:
        poller, rows = self._poller, []
        for route in self._routes.values():
            while time not in route.packets:
                if route.next != time:  # It may only have been left unread.
                    if not poller.wait(0):
                        return None
                elif (left := until - poller.now()) > 0 and not self._session.fatal:
                    poller.wait(left)
                else:
                    return None
            rows.append(route.packets[time])
        return rows

    def has(self, time: int) -> bool:
        return all(time in route.packets for route in self._routes.values())

    def is_intact(self) -> bool:
        return True

    def passed(self, time: int) -> None:
        self._unread = time + 1
        for route in self._routes.values():
            packets = route.packets
            while packets and (first := min(packets)) <= time:
                self._kept_bytes -= len(packets.pop(first))

    def _receive(
        self, connection: Connection, message: m.Message | None, body: Body | None
    ) -> None:
        if type(message) is not m.Packet:
            return self._hang_up(connection)
        route, spec = self._by_connection[connection], self._coupling.input
        route.next = message.time + spec.every
        if not body or message.time < self._unread or len(route.packets) > spec.max_behind:
            return
        if len(route.packets) < _KEPT_PACKETS or self._kept_bytes + len(body.data) <= _KEPT_BYTES:
            self._kept_bytes += len(body.data) - len(route.packets.get(message.time, b""))
            route.packets[message.time] = body.data

    def _hang_up(self, connection: Connection) -> None:
        connection.close()
        if route := self._by_connection.pop(connection, None):
            route.connection = route.next = None
            if connection.needs_second_call:
                route.dialled = -_REDIAL
