"""The sockets, threads and clock under the production client."""

from contextlib import ExitStack, contextmanager
from copy import copy
from functools import partial
from itertools import count
from socket import AF_UNIX
from threading import get_ident
from types import SimpleNamespace
from unittest.mock import patch

from greenlet import getcurrent

from gridlink.client import admin, join
from gridlink.client.calls import turns
from gridlink.client.net import caller, discovery, progress_thread
from gridlink.client.net.poller import Connection
from gridlink.util import signals
from gridlink.wire.segment import RankSegment
from tests.simulator import handlers
from tests.simulator.clock import Thread, sleep
from tests.simulator.memory import Memory
from tests.simulator.native import NativeEnd, NativeSystem


class Channel(NativeEnd):
    """What a production `Line` runs on. It is its own socket."""

    gate = None
    family = AF_UNIX
    """So it is not asked for TCP's counters."""

    must_answer = False

    def __init__(self, end, window, on_send):
        super().__init__()
        self.end, self._window, self._on_send = end, window, on_send
        self.sock = self
        self.unsent = []

    @property
    def writable(self):
        return self.end.unread < self._window or not self.end.open

    def fileno(self):
        return self.end

    def getsockname(self):
        return self.end.machine, 0

    def queue(self, message, body=None):
        self._on_send(message)
        self.unsent.append((copy(message), body))

    def flush(self):
        self.take_parts()
        if self.end.local and not self.end.other.open:
            raise BrokenPipeError
        while self.unsent and self.writable:
            self.end.send(*self.unsent.pop(0))
        return not self.unsent

    def is_between_frames(self):
        return True

    def give_up_sending(self):
        self.unsent.clear()

    def receive(self):
        message, body = self.end.read()
        if message is None:
            raise ConnectionResetError
        return [(message, body)]

    def receive_file(self):
        self.file = self.end.other.process and self.end.other.process.inbox.memory
        return self.receive()

    def close(self):
        self.end.hang_up()


class Port:
    at_file_limit = False

    def __init__(self, network, window, on_send=lambda message: None):
        """`window` is how many unread messages a connection takes before it pushes back."""
        self._network, self._window, self._on_send = network, window, on_send
        self._process = getcurrent().process
        self.now = self._process.now
        self.backlogs = set()
        self._lines = {}
        self._listener = SimpleNamespace(end=SimpleNamespace(inbox=[]))
        """To native calls it is readable from a caller's dial until Python next waits."""
        self._sleepers = []
        self.bell = None
        self.simulator = NativeSystem(self)

    def waker(self):
        self.bell = _Bell(self)
        return self.bell

    def dial(self, address, handler, callee="", share=False, watchful=True):
        memory = Memory() if share else None
        segment = memory and RankSegment(memory)
        end = self._network.dial(self._process, address, callee, memory)
        if end and not watchful:
            end.watchful = False
        return self._add(handler, end, segment) if end else Connection(self, None, handler)

    def is_only_thread(self):
        return True

    def run_to_greet(self):
        return ""

    def map_inbox(self, file):
        return file

    def sleep_on(self, words, at, value, seconds):
        handlers.run()
        if words[at] == value:
            words.sleepers(at).append(thread := getcurrent())
            try:
                thread.wait(seconds)
            finally:
                words.sleepers(at).remove(thread)

    def hang_up(self):
        for line in list(self._lines.values()):
            line.close()
            line.handler(line, None, None)

    def listen(self, host, name, handler):
        address = f"{self._process.machine}:{self._process.pid}"
        self._network.listeners[address] = self._process, name, partial(self._accept, handler)
        return address

    def _accept(self, handler, end, segment):
        self._listener.end.inbox.append(end)
        return self._add(handler, end, segment)

    def wait(self, timeout):
        if timeout > 0:
            if self.bell:
                self.bell.arm(False)
            handlers.run()
            self.poll(timeout)
        ready = self._ready()
        self._listener.end.inbox.clear()
        for channel, line in ready:
            if line.backlog:
                line.flush()
            while channel.end.inbox and not line.closed:
                line.read()
        return bool(ready)

    def poll(self, timeout):
        if not self._ready():
            self.sleep(timeout)

    def sleep(self, timeout):
        """Until anything comes, or a full connection has room."""
        self._sleepers.append(thread := getcurrent())
        thread.wait(timeout)
        self._sleepers.remove(thread)

    def descriptors(self, *left_out):
        lines = self._lines.items()
        watched = [channel for channel, line in lines if not any(line in c for c in left_out)]
        return *watched, self._listener

    def watch(self, channel, writable):
        (self.backlogs.add if writable else self.backlogs.discard)(channel)

    def forget(self, channel):
        self.backlogs.discard(channel)
        del self._lines[channel]

    def close(self):
        for line in list(self._lines.values()):
            line.close()

    def _ready(self):
        return [
            (channel, line)
            for channel, line in self._lines.items()
            if channel.end.inbox or (line.backlog and channel.writable)
        ]

    def _add(self, handler, end, segment):
        channel = Channel(end, self._window, self._on_send)
        line = self._lines[channel] = Connection(self, channel, handler)
        line.segment = segment
        end.arrived, end.drained = self._wake, lambda: channel.unsent and self._wake()
        return line

    def _wake(self):
        for thread in self._sleepers:
            thread.wake()
        if (bell := self.bell) and (bell.armed or (bell.watched and bell.watched.inbox)):
            bell.ring()
        elif bell:
            bell.look()


class _Lock:
    """Only the model's thread ever waits while it holds the lock."""

    depth = 0

    def acquire(self, blocking=True, timeout=-1):
        if self.depth and not blocking:
            return False
        self.depth += 1
        return True

    def release(self, *_):
        self.depth -= 1

    __enter__, __exit__ = acquire, release


class _Bell:
    def __init__(self, port):
        self._port, self._waiter, self.watched = port, None, None
        self.armed = self._rung = self._stirred = False
        self._conditions = {}

    def fileno(self):
        return -1

    def watch_once(self, channel, condition):
        self._conditions[channel] = condition
        self.look()

    def look(self):
        """A condition that holds ends the wait, but does not ring."""
        for channel in [channel for channel, holds in self._conditions.items() if holds()]:
            del self._conditions[channel]
            self._stirred = True
            if self._waiter:
                self._waiter.wake()

    def watch(self, end):
        self.watched = end

    def arm(self, armed=True):
        self.armed = armed
        if armed and self._port._ready():
            self.ring()

    def ring(self):
        self.armed, self._rung = False, True
        if self._waiter:
            self._waiter.wake()

    def wait(self, timeout):
        if not (self._rung or self._stirred):
            self._waiter = getcurrent()
            self._waiter.wait(timeout)
        has_rung, self._waiter, self._rung, self._stirred = self._rung, None, False, False
        return has_rung

    def close(self):
        pass


def _thread(target, **_):
    return SimpleNamespace(start=lambda: Thread(getcurrent().process, target))


@contextmanager
def simulated_system(network):
    """Swap the operating system out from under the client's modules."""
    os = SimpleNamespace(getpid=lambda: getcurrent().process.pid, environ={})
    socket = SimpleNamespace(gethostname=lambda: getcurrent().process.machine)
    time = SimpleNamespace(monotonic=lambda: network.clock.now, sleep=sleep)
    commands = count()
    swaps = {
        join: {"os": os, "socket": socket},
        discovery: {"os": os, "socket": socket},
        progress_thread: {"threading": SimpleNamespace(Thread=_thread)},
        turns: {"threading": SimpleNamespace(RLock=_Lock, get_ident=get_ident)},
        signals: {"held": handlers.Held(), "run_handlers": handlers.run},
        caller: {"time": time, "Poller": lambda folder, run: Port(network, window=1000)},
        admin: {
            "time": time,
            "secrets": SimpleNamespace(randbits=lambda _: next(commands)),
            "write_whole": lambda path, content: None,
        },
    }
    with ExitStack() as stack:
        for module, names in swaps.items():
            stack.enter_context(patch.multiple(module, **names))
        yield
