"""One question from a command to the brokers, repeated until one of them answers."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import count

from gridlink.client.net.poller import Connection, Poller
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.folder import RunFolder

_MOST_BACKOFF = 8
"""Times the first patience. The next attempt may be the only one that can be answered."""


class Caller:
    def __init__(self, poller: Poller) -> None:
        self._poller = poller
        self._connections: list[Connection] = []
        self.reply: m.Reply | None = None
        self.body: Body | None = None
        self.is_heard = False
        """Whether a ping has been answered since the last sending."""

    @property
    def open(self) -> bool:
        """Whether the last broker asked may still answer."""
        return bool(self._connections) and not self._connections[-1].closed

    def send(self, address: str, message: m.Message, first: Sequence[m.Message] = ()) -> None:
        self._connections = [
            connection for connection in self._connections if not connection.closed
        ]
        if isinstance(message, m.Command):
            message.run_id = self._poller.run_to_greet()
        self._connections.append(self._poller.dial(address, self._receive))
        self.is_heard = False
        for each in (*first, message):
            self._connections[-1].send(each)

    def wait(self, seconds: float) -> bool:
        end = time.monotonic() + seconds
        self._poller.wait(0)
        while self.reply is None and self.open and (left := end - time.monotonic()) > 0:
            self._poller.wait(left)
        if isinstance(self.reply, m.Failed):
            raise self.reply.failure.error()
        return self.reply is not None

    def attempts(self, timeout: float, patience: float, pause: float) -> Iterator[int]:
        """Counts the times to send, from 1, until `reply` has come or the time is up.

        It waits longer each time for a broker that is slow, and `pause` after one that is gone.
        """
        deadline, most = time.monotonic() + timeout, _MOST_BACKOFF * patience
        for attempt in count(1):
            if (left := deadline - time.monotonic()) <= 0:
                return
            yield attempt
            if self.wait(min(left, patience)) or self._await_the_rest(patience):
                return
            if self.open:
                patience = min(1.5 * patience, most)
            else:
                time.sleep(pause)

    def _await_the_rest(self, patience: float) -> bool:
        """Of a long answer, for as long as it keeps coming."""
        while self.open and any(each.quiet() < patience for each in self._connections):
            if self.wait(patience):
                return True
        return False

    def _receive(self, _: Connection, message: m.Message | None, body: Body | None) -> None:
        self.is_heard |= isinstance(message, m.Pong)
        if isinstance(message, m.Reply) and type(message) is not m.Notice and self.reply is None:
            self.reply, self.body = message, body


@contextmanager
def calling(folder: RunFolder) -> Iterator[Caller]:
    poller = Poller(folder, folder.manifest().run)
    try:
        yield Caller(poller)
    finally:
        poller.close()
