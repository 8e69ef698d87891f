"""Connections as TCP gives them: in order, late at times, and cut short but never with a gap."""

from collections import Counter, deque
from functools import partial
from itertools import product
from math import inf

import msgspec
from xxhash import xxh3_64

from gridlink.wire.body import Body
from gridlink.wire.messages import AnyMessage, Packet
from gridlink.wire.sockets import SILENCE
from tests.simulator.clock import Breach

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AnyMessage).decode
_EOF = None, None
_LEAST = 100_000
"""On a limited link, a tiny run's bodies stand for ones of this size."""


class Network:
    def __init__(self, clock, random, hiccups):
        """`hiccups` is the share of messages that are very late."""
        self.clock, self.random, self.hiccups = clock, random, hiccups
        self.listeners = {}
        self.ends = {}
        self.taps = []
        """Each is told the sending end and the message, as it is sent."""
        self.history = xxh3_64()
        self.rates = {}
        """Bytes a second, each way, of the machines whose links are limited."""
        self._free_at = {}
        self._cuts = Counter()
        self._stuck = {}

    def latency(self):
        draw = self.random.random
        return 0.3 * draw() ** 3 if draw() < self.hiccups else 1e-4 + 1e-3 * draw()

    def queueing(self, end, size):
        """Until a body is through the limited links on its way. Bare messages overtake."""
        now = through = self.clock.now
        if end.machine != end.other.machine:
            for link in (end.machine, "out"), (end.other.machine, "in"):
                if rate := self.rates.get(link[0]):
                    self._free_at[link] = max(now, self._free_at.get(link, 0)) + size / rate
                    through = max(through, self._free_at[link])
        return through - now

    def dial(self, process, address, callee="", memory=None):
        """None if it fails at once, as only a Unix socket does."""
        local = address.startswith("@")
        if local and address not in self.listeners:
            return None
        near = End(self, process.machine, watchful=not callee)
        far = End(self, process.machine if local else address.partition(":")[0], not callee)
        near.other, far.other, near.local = far, near, local
        far.greeting = address, callee, memory
        near.own(process)
        self._watch(near)
        return near

    def cut(self, pairs):
        """Lose what the first machine of each pair sends to the second.

        A rank's key may stand for a machine.
        """
        self._cuts.update(pairs)
        for end in self.ends:
            self._watch(end)

    def mend(self, pairs):
        self._cuts -= Counter(pairs)
        for end in self.ends:
            if not self._is_broken(end):
                end.cut_at = None
        stuck, self._stuck = self._stuck, {}
        for end in stuck:
            self.clock.later(self.random.uniform(0, 0.4), end.pump)

    def severed(self, one, other):
        return (one, other) in self._cuts or (other, one) in self._cuts

    def passes(self, end):
        if self._cuts and (self._drops(end) or (end.other.greeting and self._drops(end.other))):
            self._stuck[end] = None
            return False
        return True

    def _drops(self, end):
        sides = ((each.machine, each.rank) for each in (end, end.other))
        return any(way in self._cuts for way in product(*sides))

    def _is_broken(self, end):
        return self._drops(end) or self._drops(end.other)

    def _watch(self, end):
        if end.watchful and end.cut_at is None and self._is_broken(end):
            end.cut_at = self.clock.now
            self.clock.later(SILENCE + self.random.random(), partial(end.time_out, end.cut_at))


class End:
    """One end of a connection. Its owner sets `arrived`, and then calls `read`."""

    def __init__(self, network, machine, watchful):
        self._network, self.machine, self.watchful = network, machine, watchful
        self.other = self.process = self.rank = self.greeting = self.cut_at = None
        self.arrived = self.drained = lambda: None
        self.inbox = deque()
        self.open = True
        self.held = self.timed_out = self.local = False
        self._flight = deque()
        self._due = 0
        self._last = 0.0
        self._body_came = -inf

    @property
    def unread(self):
        return len(self._flight) + len(self.other.inbox)

    def last_sent(self):
        return _decode(self._flight[-1][0])

    def quiet(self):
        """A body that is on its way comes bit by bit, for as long as its sender sends."""
        other, network = self.other, self._network
        sends = other.process and other.process.running and not other.held
        if sends and not network._is_broken(self) and any(body for _, body in other._flight):
            self._body_came = network.clock.now
        return network.clock.now - self._body_came

    def own(self, process):
        self.process, self.rank = process, getattr(process, "key", None)
        process.ends[self] = self._network.ends[self] = None

    def send(self, message, body=None):
        if not (self.open and self.process.alive):
            return
        text = _encode(message)
        copy = body and Body(body.data.copy())
        if body and copy.digest != body.digest:
            if isinstance(message, Packet):  # Its slot may be reused as it waits.
                return self.reset()
            raise Breach("damaged", f"{self.process} sent {message} with another body's digest")
        if copy:
            copy.data.flags.writeable = False
        self._network.history.update(b"%a%b" % (self._network.clock.now, text))
        self._launch((text, copy))
        for tap in self._network.taps:
            tap(self, message)

    def read(self):
        """A message and its body; the message is None when the connection is over."""
        text, body = self.inbox.popleft()
        self.other.drained()
        return text and _decode(text), body

    def hang_up(self, abruptly=False):
        if not self.open:
            return
        self.open = False
        self.inbox.clear()
        if self.process:
            del self.process.ends[self], self._network.ends[self]
        if abruptly and self._flight:
            for _ in range(self._network.random.randint(0, len(self._flight))):
                self._flight.pop()
        self._launch(_EOF)

    def reset(self):
        """The owner finds it broken, and what it had sent may be lost."""
        if self.open:
            self.hang_up(abruptly=True)
            self.inbox.append(_EOF)
            self.arrived()

    def time_out(self, cut_at):
        if self.open and self.cut_at == cut_at:
            self.timed_out = True
            self._flight.clear()
            self.reset()

    def release(self):
        self.held = False
        self.pump()

    def pump(self):
        other = self.other
        while self._due and self._flight and not self.held and self._network.passes(self):
            self._due -= 1
            item = self._flight.popleft()
            if other.greeting:
                other.accept()
            if other.open:
                other.inbox.append(item)
                if item[1]:
                    other._body_came = self._network.clock.now
                other.arrived()

    def accept(self):
        (address, callee, memory), self.greeting = self.greeting, None
        process, name, accept = self._network.listeners.get(address, (None, None, None))
        if process and process.alive and name == callee:
            self.own(process)
            accept(self, memory)
        else:
            self.hang_up()

    def _launch(self, item):
        clock = self._network.clock
        self._flight.append(item)
        queueing = self._network.queueing(self, max(len(item[1].data), _LEAST)) if item[1] else 0
        self._last = max(self._last, clock.now + queueing + self._network.latency())
        clock.at(self._last, self._land)

    def _land(self):
        self._due += 1
        self.pump()
