"""A rank's connections to any brokers, to reach the coordinator and learn where its shard is."""

from itertools import count

from gridlink.client.net.discovery import RunLocator
from gridlink.client.net.poller import Connection, Handler, Poller
from gridlink.wire import messages as m

_MOST = 3
_TICKS = 8
"""Between one new guide and the next."""
_A_TICK = 50
"""While their own brokers answer, all the run's ranks together dial the seeds no more often."""


class BootstrapConnections:
    def __init__(
        self, poller: Poller, locator: RunLocator, handler: Handler, patience: float
    ) -> None:
        """`patience` is the rank's, in ticks."""
        self._poller, self._locator, self._handler = poller, locator, handler
        self._connections: list[Connection] = []
        self._attempts = count()
        self._shard = ""
        self._calm_ticks = min(locator.manifest.run.ranks // _A_TICK, int(0.8 * patience))

    def are_too_few(self, waited: int, ping: bool) -> bool:
        """Thousands of ranks that dial a slow coordinator's seeds would keep it from serving."""
        connections, ticks = (
            [connection for connection in self._connections if not connection.closed],
            _TICKS,
        )
        if self._calm_ticks > ticks:
            for connection in connections if ping else ():
                connection.unanswered += 1
                connection.send(m.Ping())
            if any(connection.unanswered < 2 for connection in connections):
                ticks = self._calm_ticks
        return not connections or waited % ticks == 0

    def newest(self) -> Connection | None:
        return next(
            (connection for connection in reversed(self._connections) if not connection.closed),
            None,
        )

    def local_host(self) -> str:
        """This machine's address, as the brokers see it."""
        return next(
            (connection.local_host for connection in self._connections if not connection.closed),
            "127.0.0.1",
        )

    def locate(self, shard: str) -> None:
        """Later brokers are asked too."""
        self._shard = shard
        for connection in self._connections:
            connection.send(m.Locate(shard))

    def add(self) -> None:
        self._connections = [
            connection for connection in self._connections if not connection.closed
        ]
        if len(self._connections) == _MOST:
            self._connections.pop(0).close()
        if address := self._locator.address(next(self._attempts)):
            self._connections.append(connection := self._poller.dial(address, self._handler))
            if self._shard:
                connection.send(m.Locate(self._shard))

    def dismiss(self) -> bool:
        """True if there were any."""
        connections, self._connections = self._connections, []
        for connection in connections:
            connection.close()
        return bool(connections)
