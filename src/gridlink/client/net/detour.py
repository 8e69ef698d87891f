"""A rank that cannot reach one of its holders goes by a tunnel through another broker.

To both ends a tunnel is one more connection, so a wrong guess costs only a hop. The rank keeps
trying the direct way, and goes back to it once that answers.
"""

from gridlink.client.net.discovery import RunLocator
from gridlink.client.net.poller import Connection, Handler, Poller
from gridlink.wire import messages as m
from gridlink.wire.records import Holder

_ADDRESSES = 4
"""The rank's own broker, and three that differ by rank, which spreads the tunnels."""
_MOST_PINGS = 8
"""That go unanswered in a tunnel. Its broker may be frozen, and no failover would mend that."""


class Detour:
    def __init__(self, poller: Poller, locator: RunLocator) -> None:
        self._poller, self._locator = poller, locator
        self._unreached: Holder | None = None
        self._tunnel: Connection | None = None
        self._probe: Connection | None = None
        self._shard, self._failures = "", 0
        self._is_answered = False

    def dial(self, holder: Holder, other: Holder, handler: Handler) -> Connection:
        """The other holder comes second: on the rank's own machine, it may share the trouble."""
        if holder != self._unreached:
            return self._poller.dial(holder.address, handler)
        locator = self._locator
        known = dict.fromkeys([*map(locator.address, range(_ADDRESSES)), *locator.seeds()])
        thirds = [each for each in known if each and each not in (holder.address, other.address)]
        ways = [*thirds[:1], other.address, *thirds[1:]]
        self._tunnel = self._poller.dial(ways[self._failures % len(ways)], handler)
        self._tunnel.send(m.Tunnel(holder.life, self._shard))
        return self._tunnel

    def failed(self, shard: str, holder: Holder) -> None:
        """It could not be attached to."""
        if holder == self._unreached:
            self._failures += 1
        else:
            self.end()
            self._shard, self._unreached = shard, holder

    def end(self) -> None:
        if self._probe:
            self._probe.close()
        self._unreached = self._tunnel = self._probe = None
        self._failures, self._is_answered = 0, False

    def tend(self) -> bool:
        """True, once, when the direct way has opened again."""
        if self._is_answered:
            self.end()
            return True
        if self._tunnel and self._tunnel.unanswered > _MOST_PINGS:
            self._tunnel.close()
        if self._unreached and (self._probe is None or self._probe.closed):
            self._probe = self._poller.dial(self._unreached.address, self._hear)
            self._probe.send(m.Ping())
        return False

    def _hear(self, _: Connection, message: m.Message | None, __: object) -> None:
        self._is_answered |= type(message) is m.Pong
