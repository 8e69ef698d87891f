"""Lets a rank do some last work on SIGTERM, before that signal ends it."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


class Terminated(BaseException):
    pass


class Termination:
    def __init__(self) -> None:
        self._armed = self._held = self.received = False

    def arm(self) -> None:
        """From now on SIGTERM raises `Terminated`, unless the program has its own use for it."""
        is_main = threading.current_thread() is threading.main_thread()
        if is_main and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            self._armed = True
            signal.signal(signal.SIGTERM, self._receive)

    def _receive(self, *_: object) -> None:
        first, self.received = not self.received, True
        if first and not self._held:
            raise Terminated

    @contextmanager
    def held(self) -> Iterator[None]:
        """For work that must not be broken off. `Terminated` comes after it."""
        self._held = True
        try:
            yield
        finally:
            self._held = False
        if self.received:
            raise Terminated

    @contextmanager
    def interruptible(self) -> Iterator[None]:
        """Only in here is `Terminated` raised."""
        self._held = False
        try:
            yield
        finally:
            self._held = True

    @contextmanager
    def passed_on(self) -> Iterator[None]:
        """After it, a SIGTERM that has come ends the process."""
        try:
            yield
        finally:
            if self._armed:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if self.received:
                signal.raise_signal(signal.SIGTERM)
