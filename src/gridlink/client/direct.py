"""Packets straight from a producer rank to a consumer rank, sent once their piece is saved.

A packet may be lost, late or doubled, and a put never waits for one. The consumer dials, and
brings the table by which its packets are to be packed. It counts on a route only while the route
has announced every read so far; for any other read it turns to the holders.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle
from typing import Any

import numpy as np

from gridlink.client.net.lanes import Lane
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

PATIENCE, RANKS_A_PATIENCE, _MOST_PATIENCES = 0.5, 64, 4
"""A get that gives up on its packets has single brokers do the work of many ranks. Were that to
outlast the patience, it would hold up the puts until the next gets gave up too, and so on for good.
So larger models wait longer. See journal/native-calls.md."""
_REDIAL = 1.0
_MAX_SKIPPED = 64
LEAST_IN_FILE = 300_000
"""A packet this long is made in a shared file, so that the kernel sends it without a copy."""
_KEPT_PACKETS, _KEPT_BYTES = 5, 32 << 20
"""A consumer keeps so many reads of an input, or more if they fit. The holders have the rest."""
_IN_SOCKETS = 16 << 20
"""More than the two ends of a connection usually hold."""
_MOST_LANES = 1024
"""On one connection. That is more than a component may have inputs."""


def callee(component: str, rank: int, life: int) -> str:
    return f"{component}/{rank}/{life}"


@dataclass(slots=True)
class _Caller:
    """A consumer rank's connection, and its routes by the numbers of their lanes."""

    routes: dict[int, "Outgoing"] = field(default_factory=dict)
    drains: int = 0
    """How many packets found nothing waiting to be sent before them."""


@dataclass(slots=True, eq=False)
class Outgoing:
    connection: Connection
    caller: _Caller
    lane: int
    output: str
    every: Period
    lag: Interval
    max_behind: int
    packer: Packer
    number: int
    skipped: int = 0
    sent_in: int = -1
    """The caller's `drains` at its last packet. Once they differ, that packet has left."""
    order: tuple[Any, ...] | None = None
    """Memory and programs for the put's own pass, once a first packet has shown that they fit."""
    is_piece: bool = False
    """Whether a first packet has shown that its rows are the whole piece."""
    ring: Iterator[tuple[tuple[Any, ...], tuple[SharedFile, int]]] | None = None
    source: tuple[SharedFile, int] | None = None
    """Where that memory is, if it is in a file."""
    offsets: list[int] = field(default_factory=list)
    """Of the ring's places."""


Packets = list[tuple[Outgoing, m.Packet | None, Body | None]]
"""With no message, the connection is to be closed."""


class Sender:
    def __init__(self, rank: int) -> None:
        self._rank = rank
        self.callers: dict[Connection, _Caller] = {}
        self.routes: dict[str, list[Outgoing]] = {}
        """By output."""
        self.lanes = 0
        """How many routes have ever come."""
        self._rings: tuple[SharedMemory, Allocator] | None = None
        """One file has the rings of all routes, so that open files do not grow with them."""

    def receive(self, connection: Connection, message: m.Message | None, body: Body | None) -> None:
        if not isinstance(message, m.Lane | m.EndLane):
            return self._hang_up(connection)
        caller = self.callers.setdefault(connection, _Caller())
        if earlier := caller.routes.pop(message.number, None):
            self._drop(earlier)
        if isinstance(message, m.EndLane):
            return
        if body is None or len(caller.routes) >= _MOST_LANES:
            return self._hang_up(connection)
        try:
            packer = Packer(message.coupling, codec.decode(body.data, SendTable))
        except (ValueError, LookupError):
            return self._hang_up(connection)
        spec = message.coupling.input
        reads = spec.output, spec.every, spec.lag, spec.max_behind
        route = Outgoing(connection, caller, message.number, *reads, packer, self.lanes)
        self.routes.setdefault(spec.output, []).append(route)
        caller.routes[route.lane] = route
        self.lanes += 1

    def due(self, output: str, time: int, first_lane: int = 0) -> list[Outgoing]:
        """The routes that this put feeds."""
        due = []
        for route in self.routes.get(output, ()):
            if not (time + route.lag) % route.every and route.number >= first_lane:
                is_behind = route.connection.backlog and route.sent_in == route.caller.drains
                route.skipped = route.skipped + 1 if is_behind else 0
                due.append(route)
        return due

    def orders(self, due: list[Outgoing]) -> Iterator[tuple[Any, ...]]:
        """For the packets that the put's own pass makes."""
        for route in due:
            if route.order and not route.skipped:
                if route.ring:
                    route.order, route.source = next(route.ring)
                yield route.order

    def pack(self, due: list[Outgoing], time: int, piece: Body, sizes: list[int]) -> Packets:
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
            packet = m.Packet(time + route.lag, route.lane)
            packets.append((route, packet if route.skipped < _MAX_SKIPPED else None, body))
        return packets

    def send(self, packets: Packets, saved: bool) -> None:
        """`saved` says that they were packed from the very piece that stands for their step."""
        for route, packet, body in packets:
            connection, caller = route.connection, route.caller
            if packet is None:
                self._hang_up(connection)
            else:
                route.sent_in = caller.drains = caller.drains + (not connection.backlog)
                connection.send(packet, body if saved else None)

    def _pack_apart(self, route: Outgoing, piece: Body) -> Body | None:
        packer = route.packer
        try:
            rows = packer.pack({self._rank: piece.data})
        except (ValueError, LookupError, TypeError, OverflowError):
            route.skipped = _MAX_SKIPPED
            return None
        if rows is piece.data:
            # It may be sent from its slot. Should that be written again before the consumer has it
            # all, the digest fails, and the holders deliver.
            route.is_piece = True
            return piece
        if packer.reads_one_piece:
            route.order = np.empty(packer.capacity, np.uint8), *packer.programs
            if packer.capacity >= LEAST_IN_FILE:
                with suppress(OSError):  # At the process's limits, the kernel has to copy.
                    self._make_ring(route)
        return Body(rows)

    def _make_ring(self, route: Outgoing) -> None:
        """Give it places for packets, in turn. The kernel reads each until its consumer has it all.

        Should one be written again before that, the digest fails, and the holders deliver.
        """
        if self._rings is None:
            memory = SharedMemory.create()
            self._rings = memory, Allocator(memory)
        (memory, allocator), size = self._rings, route.packer.capacity
        for _ in range(2 + min(route.max_behind, _IN_SOCKETS // size)):
            route.offsets.append(allocator.take(size))
        orders = [(memory.view(at, size), *route.packer.programs) for at in route.offsets]
        route.ring = cycle(zip(orders, [(memory.file, at) for at in route.offsets], strict=True))

    def _hang_up(self, connection: Connection) -> None:
        connection.close()
        if caller := self.callers.pop(connection, None):
            for route in caller.routes.values():
                self._drop(route)

    def _drop(self, route: Outgoing) -> None:
        self.routes[route.output].remove(route)
        if self._rings and route.offsets:
            _, allocator = self._rings
            for offset in route.offsets:
                allocator.give_back(offset)
            allocator.trim()


@dataclass(slots=True)
class _Incoming:
    table: SendTable
    lane: Lane | None = None
    life: int = 0
    dialled: float = -_REDIAL
    next: int | None = None
    """The read that its next packet is for."""
    packets: dict[int, Buffer] = field(default_factory=dict)


class DirectSource:
    def __init__(
        self, session: Session, coupling: Coupling, lanes: dict[int, SendTable], most_ranks: int
    ) -> None:
        """`most_ranks` are those of the run's largest component."""
        self.patience = PATIENCE * min(max(1, most_ranks / RANKS_A_PATIENCE), _MOST_PATIENCES)
        self._session, self._poller, self._coupling = session, session.poller, coupling
        self._routes = {rank: _Incoming(table) for rank, table in lanes.items()}
        self.routes = list(self._routes.values())
        self._unread = self._kept_bytes = 0

    def has_own_connections(self) -> bool:
        """Whether each route has a lane, and that a connection of its own."""
        is_alone = self._session.lanes.is_alone
        return all(route.lane and is_alone(route.lane) for route in self.routes)

    def connect(self, addresses: dict[int, tuple[int, str]]) -> None:
        now, coupling = self._poller.now(), self._coupling
        for rank, (life, address) in addresses.items():
            if not address:  # That life is behind a fence.
                continue
            route = self._routes[rank]
            connected = route.lane is not None and not route.lane.connection.closed
            if life < route.life or (
                life == route.life and (connected or now < route.dialled + _REDIAL)
            ):
                continue
            self._end(route)
            route.life, route.dialled = life, now
            route.lane = self._session.lanes.open(
                address,
                callee(coupling.producer, rank, life),
                coupling,
                Body.of(codec.encode(route.table)),
                partial(self._receive, route),
                partial(self._ended, route),
            )

    def close(self) -> None:
        for route in self.routes:
            self._end(route)

    def await_rows(self, time: int, until: float) -> list[Buffer] | None:
        poller, rows = self._poller, []
        for route in self.routes:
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
        return all(time in route.packets for route in self.routes)

    def is_intact(self) -> bool:
        return True

    def passed(self, time: int) -> None:
        self._unread = time + 1
        for route in self.routes:
            packets = route.packets
            while packets and (first := min(packets)) <= time:
                self._kept_bytes -= len(packets.pop(first))

    def _receive(self, route: _Incoming, message: m.Packet, body: Body | None) -> None:
        spec = self._coupling.input
        route.next = message.time + spec.every
        if not body or message.time < self._unread or len(route.packets) > spec.max_behind:
            return
        if len(route.packets) < _KEPT_PACKETS or self._kept_bytes + len(body.data) <= _KEPT_BYTES:
            self._kept_bytes += len(body.data) - len(route.packets.get(message.time, b""))
            route.packets[message.time] = body.data

    def _end(self, route: _Incoming) -> None:
        if route.lane:
            self._session.lanes.close(route.lane)
        route.lane = route.next = None

    def _ended(self, route: _Incoming, connection: Connection) -> None:
        route.lane = route.next = None
        if connection.needs_second_call:
            route.dialled = -_REDIAL
