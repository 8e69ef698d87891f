"""The broker's threads, and the turns in which they enter its logic, one at a time.

A thread reads what has come on its sockets, and checks it, outside any turn. In its turn it hands
the messages to the logic. Afterwards it sends what the turn queued, with one system call for each
connection, and takes another turn for what the messages made due. So bytes are copied and hashed on
several cores at once, and the logic needs no locks.

The main thread keeps the timers, and serves every socket that is not shared. It leaves pieces and
bundles to native threads. Under TLS, bundles' sockets are shared among other threads instead.
"""

import heapq
import logging
import os
import signal
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from itertools import count
from select import EPOLLET, EPOLLIN, EPOLLONESHOT, epoll
from typing import Any, Protocol

from gridlink.util.sign_of_life import this_thread

log = logging.getLogger(__name__)

Action = Callable[[], None]
_SIGN_EVERY = 0.2
_MOST_EVENTS = 256
_MOST_ROUNDS = 8
"""Of actions that make others due. Any more wait until the sockets have been looked at."""


class Socket(Protocol):
    def read(self, events: int) -> Any:
        """Before the turn."""

    def deliver(self, found: Any) -> None:
        """In the turn, with what `read` gave."""

    def flush(self) -> None:
        """After a turn in which it called `Poller.flush_soon`."""


class _Reader:
    def __init__(self, action: Action) -> None:
        self._action = action

    def read(self, events: int) -> None:
        pass

    def deliver(self, found: None) -> None:
        self._action()

    def flush(self) -> None:
        pass


class Poller:
    """Only `call` may be used outside a turn, and `watch` by a socket for itself."""

    def __init__(self, threads: int) -> None:
        self.threads, self._sharing = threads, 0
        self._main, self._shared = epoll(), epoll()
        self._sockets: dict[int, Socket] = {}
        self._turn = threading.Lock()
        self._actions: deque[Action] = deque()
        self._unflushed: deque[Socket] = deque()
        self._timers: list[tuple[float, int, Action]] = []
        self._order = count()
        self._wakes_at = 0.0
        self._stopped = False
        self._nudged, self._nudge = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self.add_reader(self._nudged, self._take_nudges)
        self.soon = self._actions.append
        """Runs an action at the end of this turn."""
        self.flush_soon = self._unflushed.append
        self.begin_turn: list[Callable[[], object]] = []
        """Each takes in what some native threads have done."""
        self.amid_long_turn: Action = lambda: None
        """It may only send."""
        self._next_sign = 0.0

    def add(self, descriptor: int, socket: Socket) -> None:
        self._sockets[descriptor] = socket
        self._main.register(descriptor, EPOLLIN)

    def share(self, descriptor: int) -> None:
        if self._sharing < self.threads:
            self._sharing += 1
            threading.Thread(target=self._serve_shared, name="network", daemon=True).start()
        self._main.unregister(descriptor)
        self._shared.register(descriptor, EPOLLIN | EPOLLONESHOT)

    def add_reader(self, descriptor: int, action: Action) -> None:
        self.add(descriptor, _Reader(action))

    def add_bell(self, descriptor: int) -> None:
        """Each write to this eventfd brings about a turn."""
        self._main.register(descriptor, EPOLLIN | EPOLLET)

    def watch(self, descriptor: int, events: int, shared: bool) -> None:
        """Each event of a shared socket disarms it until this is called."""
        if shared:
            self._shared.modify(descriptor, events | EPOLLONESHOT)
        else:
            self._main.modify(descriptor, events)

    def remove(self, descriptor: int, shared: bool = False) -> None:
        del self._sockets[descriptor]
        (self._shared if shared else self._main).unregister(descriptor)

    def later(self, delay: float, action: Action) -> None:
        due = time.monotonic() + delay
        heapq.heappush(self._timers, (due, next(self._order), action))
        if due < self._wakes_at:
            self._wake_main()

    def on_signal(self, number: int, action: Action) -> None:
        signal.set_wakeup_fd(self._nudge, warn_on_full_buffer=False)
        signal.signal(number, lambda *_: self.soon(action))

    def call(self, action: Action) -> None:
        """From any thread, outside a turn."""
        before, this_thread.give = this_thread.give, self._give_sign
        try:
            self._take_turns([(_Reader(action), None)])
        finally:
            this_thread.give = before

    def run(self) -> None:
        timers, this_thread.give = self._timers, self._give_sign
        while not self._stopped:
            self._wakes_at = float("inf")  # A timer that is set meanwhile wakes this thread.
            self._wakes_at = timers[0][0] if timers else time.monotonic() + 1
            timeout = 0 if self._actions else max(0, self._wakes_at - time.monotonic())
            found = self._read(self._main, timeout, _MOST_EVENTS)
            self._wakes_at = 0.0
            self._take_turns(found, time.monotonic())
        signal.set_wakeup_fd(-1)

    def stop(self) -> None:
        """No turn follows this one."""
        self._stopped = True
        self._wake_main()

    def close(self) -> list[Socket]:
        """Gives the sockets that are left."""
        with self._turn:
            self._stopped = True
            return list(self._sockets.values())

    def _give_sign(self) -> None:
        """What the turn has queued goes out too, as it may whenever another thread flushes."""
        if (now := time.monotonic()) >= self._next_sign:
            self._next_sign = now + _SIGN_EVERY
            self.amid_long_turn()
            self._flush()

    def _serve_shared(self) -> None:
        this_thread.give = self._give_sign
        while not self._stopped:
            self._take_turns(self._read(self._shared, -1, 1))

    def _read(self, source: epoll, timeout: float, most: int) -> list[tuple[Socket, Any]]:
        found = []
        for descriptor, events in source.poll(timeout, most):
            if (socket := self._sockets.get(descriptor)) is not None:
                found.append((socket, socket.read(events)))
        return found

    def _take_turns(self, found: Sequence[tuple[Socket, Any]], now: float = 0.0) -> None:
        """Answers go out before the actions run, since those may take long.

        Hundreds of short callbacks make a long turn too, so it gives signs of life between them.
        """
        with self._turn:
            if self._stopped:
                return
            long_at = time.monotonic() + _SIGN_EVERY
            try:
                for take_in in self.begin_turn:
                    take_in()
            except MemoryError:  # The logic must not go on without what has been answered.
                log.exception("cannot take in the ranks' calls")
                return self.stop()
            for socket, what in found:
                try:
                    socket.deliver(what)
                    if time.monotonic() > long_at:
                        self._give_sign()
                except Exception:
                    log.exception("a callback failed")
            while self._timers and self._timers[0][0] <= now:
                self.soon(heapq.heappop(self._timers)[2])
        if self._unflushed:
            self._flush()
        if self._actions:
            with self._turn:
                if not self._stopped:
                    self._run_actions(long_at)
            self._flush()

    def _flush(self) -> None:
        """Outside a turn, and so on any number of threads."""
        unflushed = self._unflushed
        while unflushed:
            try:
                socket = unflushed.popleft()
            except IndexError:
                return
            socket.flush()

    def _run_actions(self, long_at: float) -> None:
        actions = self._actions
        for _ in range(_MOST_ROUNDS):
            for _ in range(len(actions)):
                try:
                    actions.popleft()()
                    if time.monotonic() > long_at:
                        self._give_sign()
                except Exception:
                    log.exception("a deferred action failed")
            if not actions:
                return
        self._wake_main()

    def _take_nudges(self) -> None:
        os.read(self._nudged, 4096)

    def _wake_main(self) -> None:
        self._wakes_at = 0.0
        os.write(self._nudge, b"!")
