"""The clock, sockets and signals under the production C code of a usual put or get.

That code writes and reads frames, whereas a simulated connection carries whole messages.
"""

from io import BytesIO
from select import EPOLLIN, EPOLLOUT

import numpy as np

from gridlink.wire.body import Body
from gridlink.wire.channel import _HEADER, _NO_DIGEST, _decode, _encode


def _frame(message, body):
    text, data = _encode(message), body.data.tobytes() if body else b""
    return _HEADER.pack(len(text), len(data), body.digest if body else _NO_DIGEST) + text + data


def _messages(frames):
    stream, found = BytesIO(frames), []
    while header := stream.read(_HEADER.size):
        length, size, digest = _HEADER.unpack(header)
        message, data = _decode(stream.read(length)), np.frombuffer(stream.read(size), np.uint8)
        found.append((message, Body(data.copy(), digest) if size else None))
    return found


class NativeEnd:
    """What a simulated channel lends to the plans."""

    SENDS_FILES = False

    def __init__(self):
        self._parts, self.begun = [], b""
        """What C has queued, and the rest of a frame that it has begun to read."""

    def native_sending(self):
        return -1, self._parts, self.flush

    def ciphers(self):
        return []

    def resume(self, data):
        frames, self.begun = data + self.begun, b""
        return _messages(frames)

    def take_parts(self):
        """A real channel has one list for C and Python, so either's flush sends both's frames."""
        while self._parts:
            head = self._parts.pop(0)
            _, size, digest = _HEADER.unpack_from(head)
            body = Body(self._parts.pop(0), digest) if size else None
            self.queue(_decode(head[_HEADER.size :]), body)


class NativeSystem:
    def __init__(self, port):
        self._port, self.now, self.sleep_on = port, port.now, port.sleep_on

    def reading(self, before):
        """A get is between two accesses to shared memory."""

    def building(self, before):
        """A get is about to build its frame."""

    def committing(self, before):
        """A put is between two accesses to shared memory."""

    def run_handlers(self):
        """None is held back, so a probe's error comes out of this call."""

    def wait(self, wires, others, writing, seconds):
        """As `poll`. True if some of the wires are ready, and none of the others."""
        port, channels = self._port, [wire.channel for wire in wires]
        until = port.now() + seconds
        while not any(channel.end.inbox for channel in others if channel not in channels):
            if any(c.writable if writing else c.begun or c.end.inbox for c in channels):
                return True
            if (left := until - port.now()) <= 1e-9:
                break
            port.sleep(left)
        return False

    def has_no_news(self, far, others):
        """As `poll`, with no wait."""
        is_far_silent = not (far and (far.channel.begun or far.channel.end.inbox))
        return is_far_silent and not any(channel.end.inbox for channel in others)

    def watch(self, wire, events):
        """As `epoll_ctl`, for one event."""
        channel = wire.channel

        def is_ready():
            has_room = events & EPOLLOUT and channel.writable
            return has_room or (events & EPOLLIN and (channel.begun or channel.end.inbox))

        self._port.bell.watch_once(channel, is_ready)

    def is_connected(self, wire):
        """As `poll`, for a local connection's hang-up."""
        return bool(wire.channel.end.other.open)

    def receive(self, wire, room):
        """As `recv`, with None for nothing. The end of a connection is left for Python to find."""
        channel = wire.channel
        if not channel.begun:
            if not channel.end.inbox:
                return None
            if channel.end.inbox[0] == (None, None):
                return b""
            channel.begun = _frame(*channel.end.read())
        data, channel.begun = channel.begun[:room], channel.begun[room:]
        return data
