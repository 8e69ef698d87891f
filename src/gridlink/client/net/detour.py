"""A rank that cannot reach one of its holders goes by a tunnel through the other.

To both ends a tunnel is one more connection, so a wrong guess costs only a hop. The rank keeps
trying the direct way, and goes back to it once that answers.
"""

from gridlink.client.net.poller import Connection, Handler, Poller
from gridlink.wire import messages as m
from gridlink.wire.records import Holder


class Detour:
    def __init__(self, poller: Poller) -> None:
        self._poller = poller
        self._unreached: Holder | None = None
        self._probe: Connection | None = None
        self._is_answered = False

    def dial(self, holder: Holder, other: Holder, handler: Handler) -> Connection:
        if holder != self._unreached:
            return self._poller.dial(holder.address, handler)
        tunnel = self._poller.dial(other.address, handler)
        tunnel.send(m.Tunnel(holder.life))
        return tunnel

    def failed(self, holder: Holder) -> None:
        """It could not be attached to. If that was by a tunnel, the direct way is next."""
        was_direct = self._unreached is None
        self.end()
        self._unreached = holder if was_direct else None

    def end(self) -> None:
        if self._probe:
            self._probe.close()
        self._unreached, self._probe, self._is_answered = None, None, False

    def tend(self) -> bool:
        """True, once, when the direct way has opened again."""
        if self._is_answered:
            self.end()
            return True
        if self._unreached and (self._probe is None or self._probe.closed):
            self._probe = self._poller.dial(self._unreached.address, self._hear)
            self._probe.send(m.Ping())
        return False

    def _hear(self, _: Connection, message: m.Message | None, __: object) -> None:
        self._is_answered |= type(message) is m.Pong
