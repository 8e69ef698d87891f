"""A rank's lines to any brokers, to reach the coordinator and to learn where its shard is."""

from itertools import count

from gridlink.client.environment import Directory
from gridlink.client.port import Handler, Line, Port
from gridlink.wire import messages as m

_MOST = 3
_TICKS = 8
"""Between one new guide and the next."""
_A_TICK = 50
"""While their own brokers answer, all the run's ranks together dial the seeds no more often."""


class Guides:
    def __init__(self, port: Port, directory: Directory, handler: Handler, patience: float) -> None:
        """`patience` is the rank's, in ticks."""
        self._port, self._directory, self._handler = port, directory, handler
        self._lines: list[Line] = []
        self._attempts = count()
        self._shard = ""
        self._calm_ticks = min(directory.manifest.run.ranks // _A_TICK, int(0.8 * patience))

    def are_too_few(self, waited: int, ping: bool) -> bool:
        """Thousands of ranks that dial a slow coordinator's seeds would keep it from serving."""
        lines, ticks = [line for line in self._lines if not line.closed], _TICKS
        if self._calm_ticks > ticks:
            for line in lines if ping else ():
                line.unanswered += 1
                line.send(m.Ping())
            if any(line.unanswered < 2 for line in lines):
                ticks = self._calm_ticks
        return not lines or waited % ticks == 0

    def newest(self) -> Line | None:
        return next((line for line in reversed(self._lines) if not line.closed), None)

    def local_host(self) -> str:
        """This machine's address, as the brokers see it."""
        return next((line.local_host for line in self._lines if not line.closed), "127.0.0.1")

    def locate(self, shard: str) -> None:
        """Later guides are asked too."""
        self._shard = shard
        for line in self._lines:
            line.send(m.Locate(shard))

    def add(self) -> None:
        self._lines = [line for line in self._lines if not line.closed]
        if len(self._lines) == _MOST:
            self._lines.pop(0).close()
        if address := self._directory.address(next(self._attempts)):
            self._lines.append(line := self._port.dial(address, self._handler))
            if self._shard:
                line.send(m.Locate(self._shard))

    def dismiss(self) -> bool:
        """True if there were any."""
        lines, self._lines = self._lines, []
        for line in lines:
            line.close()
        return bool(lines)
