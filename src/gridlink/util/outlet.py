"""Standard streams for a process that has more important work than to be read.

A full disk, a closed terminal or a pipe that nobody reads must neither end nor hold a supervisor.
So a thread does the writing, and drops what it cannot write. The run's logs have every line.
"""

import io
import os
import select
import sys
from collections import deque
from contextlib import suppress
from threading import Condition, Thread
from typing import Any

_MOST_BYTES = 64 << 20
_GAP = b"gridlink: Output is left out here, since it was not read. The run's logs have it.\n"


class Outlet:
    """Takes the place of both streams, and keeps their order."""

    def __init__(self) -> None:
        self._changed = Condition()
        self._queue: deque[tuple[int, bytes]] = deque()
        self._bytes = 0
        for name in ("stdout", "stderr"):
            if old := getattr(sys, name):
                raw = _Stream(self, old.fileno())
                setattr(
                    sys, name, io.TextIOWrapper(raw, old.encoding, old.errors, None, True, True)
                )
        Thread(target=self._write, name="outlet", daemon=True).start()

    def add(self, descriptor: int, data: bytes) -> None:
        with self._changed:
            if self._bytes > _MOST_BYTES * descriptor:  # Errors have room of their own.
                if self._queue[-1][1] is _GAP:
                    return
                data = _GAP
            self._queue.append((descriptor, data))
            self._bytes += len(data)
            self._changed.notify_all()

    def drain(self, patience: float | None) -> None:
        """Wait until all is written, or nothing has been for `patience`."""
        with self._changed:
            while self._queue and self._changed.wait(patience):
                pass

    def _write(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue)
                descriptor, data = self._queue[0]
            left = memoryview(data)
            with suppress(OSError):
                while left:
                    select.select([], [descriptor], [])  # A launcher may have made it non-blocking.
                    with suppress(BlockingIOError):
                        left = left[os.write(descriptor, left) :]
            with self._changed:
                self._bytes -= len(self._queue.popleft()[1])
                self._changed.notify_all()


class _Stream(io.BufferedIOBase):
    def __init__(self, outlet: Outlet, descriptor: int) -> None:
        self._outlet, self._descriptor, self.name = outlet, descriptor, str(descriptor)

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def isatty(self) -> bool:
        return os.isatty(self._descriptor)

    def write(self, data: Any) -> int:
        self._outlet.add(self._descriptor, bytes(data))
        return len(data)
