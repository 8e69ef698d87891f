"""A broker's native threads: the steps of `wire/_lines.c`, in simulated time."""

import struct
from collections import deque
from functools import partial

import msgspec

from gridlink.wire import messages as m
from gridlink.wire.lines import BLOCK
from tests.simulator.clock import Breach
from tests.simulator.scenario import OUTPUT

_HEADER = struct.Struct("<IQ16s")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(m.AnyMessage).decode


def frame_of(message, body=None):
    text, data = _encode(message), body.data.tobytes() if body else b""
    return _HEADER.pack(len(text), len(data), body.digest if body else b"") + text + data


def messages_in(frames):
    while frames:
        end = _HEADER.size + _HEADER.unpack_from(frames)[0]
        yield _decode(frames[_HEADER.size : end])
        frames = frames[end:]


class LineThread:
    """In a scenario with `traces` it is late, and reads each frame in two parts."""

    def __init__(self, broker, peer, end, taken):
        self._broker, self._peer, self._end = broker, peer, end
        self._random = broker._random if broker._world.scenario.traces else None
        self._passed, self._rest, self._message = deque(), b"", None
        self.line = broker.lines.open(taken, self._pass)
        self.line.thread = self
        if broker._world.scenario.in_job:
            broker.line_threads.append(self)
        end.arrived = self._wake

    def _wake(self):
        if self._random:
            self._broker.late_readers[self] = None
        self._broker.natively(0.004 * self._random.random() ** 3 if self._random else 0, self.read)

    @property
    def is_open(self):
        return not self._peer.closed

    def read(self):
        self._broker.late_readers.pop(self, None)
        if self._peer.closed or not (self._rest or self._end.inbox):
            return
        if not self._rest:
            self._message, body = self._end.read()
            if self._message is None:  # The turn first passes on the frames before it.
                return self._broker.later(0, partial(self._pass, (None, None)))
            self._rest = frame = frame_of(self._message, body)
            if self._random:
                cut = self._random.choice([len(frame) - 1, self._random.randrange(len(frame))])
                self._rest = frame[cut:]
                self.feed(frame[:cut])
                return self._wake()
        rest, self._rest = self._rest, b""
        self.feed(rest)
        if type(put := self._message) is m.Put and put.output == OUTPUT:
            sessions = self._broker.node.replicas[put.shard].sessions.by_peer
            if session := sessions.get(self._peer):
                self._broker.landed.add((session.component, session.rank, put.time))

    def feed(self, received):
        for answer in messages_in(self.line.native.feed(received)):
            self._peer.send(answer)
        if self.line.native.is_shut:
            self._broker.later(0, self._peer.close)
        self._broker.rouse()

    def _pass(self, found):
        if isinstance(found, OSError):
            raise Breach("exception", f"{self._broker} refuses {found}")
        self._passed.append(found)
        self._broker.later(0, self._deliver)

    def _deliver(self):
        found = self._passed.popleft()
        if not self._peer.closed:
            self._peer.deliver(*found)
            self.line.native.handled += 1


class WriterThread:
    """It takes its time over each record, and a kill may come in the middle of one."""

    def __init__(self, broker):
        self._broker, self._files = broker, broker.disk.puts
        self.writer = broker.lines.writer(partial(broker.later, 0))
        self._file, self._end, self._is_awake = None, 0, False

    def wake(self):
        if not self._is_awake and self.writer.peek():
            self._is_awake, disk = True, self._broker.disk
            seconds = 0.002 * self._broker._random.random() ** 3
            seconds += 0.1 * (disk.stuck or self._files.stuck)
            self._broker.natively(seconds, self._step)

    def _step(self):
        self._is_awake, broker = False, self._broker
        if (job := self.writer.peek()) and not (broker.disk.stuck or self._files.stuck):
            self.writer.finish(bool(self.writer.progress()[2]) or not self._write(*job))
            broker.line_threads = [each for each in broker.line_threads if each.is_open]
            for thread in broker.line_threads:
                thread.feed(b"")
        broker.rouse()

    def cut_short(self):
        if (job := self.writer.peek()) and not self.writer.progress()[2]:
            self._write(*job)

    def _write(self, file, head, piece):
        if file >= 0:
            self._file, self._end = file, 0
        if not head:
            return True
        at, self._end = self._end, self._end + -(-(len(head) + len(piece)) // BLOCK) * BLOCK
        try:
            self._files.write_at(self._file, at, head + piece)
        except OSError:
            return False
        (_, component, rank), (_, output, time, *_) = msgspec.msgpack.decode(head[_HEADER.size :])
        if output == OUTPUT:
            self._broker.logged.add((component, rank, time))
        return True
