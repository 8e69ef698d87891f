"""A consumer rank's connections to producer ranks, which all its direct inputs share.

A lane brings one input's packets from one producer rank. The first lanes have a connection each,
since the kernel then holds their packets while both models compute. Later lanes share those, so
that the rank's open files do not grow with its inputs. See journal/shared-connections.md.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from gridlink.client.net.poller import Connection, Poller
from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m
from gridlink.wire.body import Body

UNSHARED = 64
"""A rank with this many connections dials only producer ranks to which it has none."""
MOST_CONNECTIONS = 256
"""The holders serve the inputs that would need more."""


@dataclass(slots=True, eq=False)
class Lane:
    number: int
    connection: Connection
    receive: Callable[[m.Packet, Body | None], None]
    ended: Callable[[Connection], None]


@dataclass(slots=True)
class _Line:
    """One connection, and its lanes by their numbers."""

    callee: str
    lanes: dict[int, Lane] = field(default_factory=dict)


class Lanes:
    def __init__(self, poller: Poller) -> None:
        self._poller, self._numbers = poller, count()
        self._lines: dict[Connection, _Line] = {}

    def __contains__(self, connection: object) -> bool:
        return connection in self._lines

    def is_alone(self, lane: Lane) -> bool:
        """Whether its connection is open, and carries no other lane."""
        line = self._lines.get(lane.connection)
        return line is not None and len(line.lanes) == 1 and not lane.connection.closed

    def open(
        self,
        address: str,
        callee: str,
        coupling: Coupling,
        table: Body,
        receive: Callable[[m.Packet, Body | None], None],
        ended: Callable[[Connection], None],
    ) -> Lane | None:
        """Ask that life of a producer rank for packets. None if there is no connection to it.

        `ended` is called if the connection breaks.
        """
        if (connection := self._connection_to(address, callee)) is None:
            return None
        lane = Lane(next(self._numbers), connection, receive, ended)
        self._lines[connection].lanes[lane.number] = lane
        connection.send(m.Lane(coupling, lane.number), table)
        return lane

    def close(self, lane: Lane) -> None:
        """Take no more of its packets. A connection ends with its last lane."""
        if (line := self._lines.get(lane.connection)) is None:
            return
        line.lanes.pop(lane.number, None)
        if line.lanes:
            lane.connection.send(m.EndLane(lane.number))
        else:
            del self._lines[lane.connection]
            lane.connection.close()

    def _connection_to(self, address: str, callee: str) -> Connection | None:
        lines = self._lines
        if len(lines) >= UNSHARED:
            shared = [c for c, line in lines.items() if line.callee == callee and not c.closed]
            if shared:
                return min(shared, key=lambda each: len(lines[each].lanes))
        if len(lines) >= MOST_CONNECTIONS:
            return None
        if (connection := self._poller.dial(address, self._receive, callee)).closed:
            return None
        lines[connection] = _Line(callee)
        return connection

    def _receive(
        self, connection: Connection, message: m.Message | None, body: Body | None
    ) -> None:
        if type(message) is m.Packet:
            if lane := self._lines[connection].lanes.get(message.lane):  # Or it has been closed.
                lane.receive(message, body)
            return
        connection.close()
        if line := self._lines.pop(connection, None):
            for lane in line.lanes.values():
                lane.ended(connection)
