"""Offers the near holder's disk the digest of each put, while the piece travels to the far one.

A rank offers only a step that far has invited on this attachment, and only once. Otherwise near's
disk could name other bytes than those that stand. If either disk keeps it waiting, the rank leaves
the put to far, which knows when to do without one.
"""

from collections.abc import Callable

from gridlink.client.net.poller import Connection, Poller
from gridlink.wire import messages as m
from gridlink.wire.body import Body

_PATIENCE = 0.59
"""A little under a put's third tick. Far then has the digest written again, which a disk that is
only slow pays for."""


class Offers:
    """Those of one attachment."""

    def __init__(
        self,
        poller: Poller,
        address: str,
        opening: m.Call,
        far: Connection,
        commit: Callable[[int], None],
    ) -> None:
        """`commit` is given the ticket of each put that may now be committed."""
        self._poller, self._address, self._opening = poller, address, opening
        self._far, self._commit = far, commit
        self._near: Connection | None = None
        self._written = -1
        """The last ticket that near has answered, which it does in order. The opening's is 0."""
        self._invited: dict[str, int] = {}
        """By output: the time of the put after which one may be offered."""
        self._awaited: dict[int, tuple[m.Put, float]] = {}
        self._stored: list[int] = []
        """The tickets of those that wait only for near."""

    @property
    def are_invited(self) -> bool:
        return self._near is not None

    def offer(self, put: m.Put) -> None:
        """If it is invited. To be called just before it is sent."""
        invited = self._invited.pop(put.output, m.ANY) < put.time
        if invited and put.commits and self._near and self._written >= 0:
            self._awaited[put.ticket] = put, self._poller.now()
            put.offered = self._near.send(_about(put, m.Offer(put.output, put.time, put.digest)))

    def stored(self, put: m.Put, stored: m.Stored) -> None:
        if stored.invites:
            self._invited[put.output] = put.time
            if self._near is None:
                self._near = self._poller.dial(self._address, self._receive)
                self._near.send(self._opening)
        else:
            self._invited.pop(put.output, None)
        if stored.traced or put.ticket <= self._written:
            self._finish(put.ticket)
        else:
            self._stored.append(put.ticket)

    def give_up_late(self) -> None:
        late = self._poller.now() - _PATIENCE
        for ticket, (put, since) in list(self._awaited.items()):
            if since <= late:
                self._far.send(_about(put, m.Trace(put.output, put.time)))
                del self._awaited[ticket]

    def close(self) -> None:
        if self._near:
            self._near.close()

    def _receive(self, _: Connection, answer: m.Message | None, __: Body | None) -> None:
        if type(answer) is m.Okay:
            self._written = answer.ticket
            if answer.ticket in self._stored:
                self._stored.remove(answer.ticket)
                self._finish(answer.ticket)

    def _finish(self, ticket: int) -> None:
        self._awaited.pop(ticket, None)
        self._commit(ticket)


def _about(put: m.Put, call: m.Call) -> m.Call:
    call.shard, call.epoch, call.ticket = put.shard, put.epoch, put.ticket
    return call
