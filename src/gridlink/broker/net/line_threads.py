"""The native threads that read lines. Each is started when it is first needed."""

import errno
import os
import threading
from collections.abc import Callable
from select import epoll

from gridlink.broker.net.poller import Poller
from gridlink.wire._lines import serve
from gridlink.wire.lines import Lines, Writer


class LineThreads:
    def __init__(self, poller: Poller) -> None:
        bell = os.eventfd(0, os.EFD_CLOEXEC)
        self.lines = Lines(bell)
        self._readers, self._lent = [epoll() for _ in range(max(1, poller.threads))], 0
        poller.begin_turn.append(self.lines.take_in)
        poller.add_bell(bell)
        self._soon = poller.soon

    def writer(self) -> Writer:
        writer = self.lines.writer(self._soon)
        _start("puts", writer.serve)
        return writer

    def reader(self) -> int:
        """The epoll for one more line."""
        lines = self._readers[self._lent % len(self._readers)]
        if self._lent < len(self._readers):
            _start("lines", serve, lines)
        self._lent += 1
        return lines.fileno()


def _start(name: str, run: Callable[..., None], *arguments: object) -> None:
    try:
        threading.Thread(target=run, args=arguments, name=name, daemon=True).start()
    except RuntimeError as error:
        raise OSError(errno.EAGAIN, str(error)) from None
