"""Threads that read and hash long bodies, side by side and without the GIL."""

import os
import threading
from collections.abc import Callable
from select import epoll

from gridlink.broker.net.poller import Poller
from gridlink.wire._frames import read_lent


class BodyReaders:
    def __init__(self, poller: Poller) -> None:
        self._offers = epoll()
        self.descriptor = self._offers.fileno() if poller.threads else -1
        """For a channel's `readers`."""
        self.lent: dict[int, Callable[[], None]] = {}
        """By descriptor: what to do, in a turn, when the socket comes back."""
        self._returns, pipe = os.pipe2(os.O_CLOEXEC)
        poller.add_reader(self._returns, self._take_back)
        for _ in range(poller.threads):
            threading.Thread(target=read_lent, args=(self.descriptor, pipe), daemon=True).start()

    def _take_back(self) -> None:
        for descriptor in memoryview(os.read(self._returns, 4096)).cast("i"):
            self.lent.pop(descriptor)()
