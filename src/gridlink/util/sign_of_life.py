"""Lets a long walk show that it advances, while it keeps its process from all other work.

A walk that hangs gives no more signs, so its broker is replaced as soon as any other.
"""

import threading
from collections.abc import Callable

EVERY = 1024
"""Items of a walk."""


class _ThisThread(threading.local):
    def __init__(self) -> None:
        self.give: Callable[[], None] = lambda: None
        """A thread that takes a broker's turns sets it."""


this_thread = _ThisThread()
