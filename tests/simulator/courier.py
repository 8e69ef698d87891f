"""The production courier, on a pair of real sockets for each simulated connection that it uses."""

import os
import socket
from functools import partial

from gridlink.wire.channel import Channel
from gridlink.wire.courier.core import Courier, Lane

_LATE = 2e-4
"""Seconds by which every third bundle's last bytes, news or nudge is late."""


class CourierThread:
    def __init__(self, broker):
        self.courier, self.ways, self._broker = Courier(), {}, broker
        self._wakes = self._nudges = 0
        self.courier.nudge = partial(self._nudge, self.courier.nudge)

    def _nudge(self, real):
        real()
        self._nudges += 1
        self._broker.natively(0 if self._nudges % 3 else _LATE, self.step)

    def step(self):
        before = self.courier.counts
        is_busy = True
        while is_busy:
            is_busy = self.courier.step()
            if self.courier.counts.sent > before.sent:
                for way in list(self.ways):
                    is_busy |= way.pass_on()
        if self.courier.counts.landed > before.landed:
            for threads in self._broker.inbox.memory.sleepers.values():
                for thread in threads:
                    thread.wake()
        self.heed_bell()

    def end(self):
        for way in list(self.ways):
            way.close()

    def heed_bell(self):
        try:
            os.eventfd_read(self.courier.bell.descriptor)
        except BlockingIOError:
            return
        self._wakes += 1
        self._broker.later(0 if self._wakes % 3 else _LATE, lambda: None)


class Way:
    """Between a lane and the end of its simulated connection."""

    def __init__(self, broker, peer, end):
        self._broker, self._thread, self._peer, self._end = broker, broker.courier_thread, peer, end
        self._inner, self._outer = map(Channel, socket.socketpair())
        soon = partial(partial, broker.later, 0)
        self.lane = Lane(
            self._thread.courier, self._inner.sock, soon(self._read), soon(self._flush)
        )
        self._bundles, self._is_busy = 0, False
        self._thread.ways[self] = None
        end.arrived = partial(broker.natively, 0, self.feed)

    def close(self):
        self.lane.close()
        self._thread.ways.pop(self, None)
        self._inner.close()
        self._outer.close()

    def pass_on(self):
        """True if it has made room in the socket."""
        has_room = self.lane.sends and _readable(self._outer)
        while self.lane.sends and ((found := self._outer.receive()) or _readable(self._outer)):
            for message, body in found:
                self._end.send(message, body)
        return has_room

    def feed(self):
        """One frame at a time, so that none is behind a lane that goes back."""
        if self._is_busy or self._peer.closed or not self._end.inbox:
            return
        message, body = self._end.read()
        if message is None or not self.lane.is_lent or (body and len(body.data) > 50_000):
            return self._broker.turn(partial(self._peer.deliver, message, body))
        self._outer.queue(message, body)
        frame, self._is_busy = b"".join(self._outer.unsent), True
        self._outer.unsent.clear()
        self._bundles += body is not None
        if body and not self._bundles % 3:
            self._outer.sock.sendall(frame[:-8])
            self._thread.step()
            self._broker.natively(_LATE, partial(self._finish, frame[-8:]))
        else:
            self._finish(frame)

    def _finish(self, rest):
        if self._peer.closed:
            return
        self._outer.sock.sendall(rest)
        self._thread.step()
        if not self.lane.is_lent:
            self._broker.turn(self._read)
        elif not _readable(self._inner):
            self._go_on()

    def _read(self):
        if self._peer.closed:
            return
        self.lane.take_back()
        while _readable(self._inner):
            for message, body in self._inner.receive():
                self._flush()
                self._go_on()
                return self._peer.deliver(message, body)

    def _go_on(self):
        self._is_busy = False
        for _ in self._end.inbox:
            self._end.arrived()

    def _flush(self):
        if self._peer.closed:
            return
        rest = self.lane.allow_sending(self.lane.sends)
        while rest:
            rest = rest[self._inner.sock.send(rest, socket.MSG_DONTWAIT) :]
            self.pass_on()
        if self.lane.is_wanted and self._inner.is_between_frames():
            self.lane.lend()


def _readable(channel):
    try:
        return bool(channel.sock.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    except BlockingIOError:
        return False
