"""Lets a long walk show that it advances, while it keeps its process from all other work.

A walk that hangs gives no more signs, so its broker is replaced as soon as any other.
"""

import gc
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import islice
from typing import TypeVar

T = TypeVar("T")

EVERY = 1024
"""Items of a walk."""


class _ThisThread(threading.local):
    def __init__(self) -> None:
        self.give: Callable[[], None] = lambda: None
        """A thread that takes a broker's turns sets it."""
        self.unsigned = 0
        """The items of its `long_walk` since the last sign."""


this_thread = _ThisThread()


def with_signs(items: Iterable[T]) -> Iterator[T]:
    """Within a `long_walk`, counts these towards its next sign. It takes `EVERY` of them ahead."""
    rest = iter(items)
    while some := list(islice(rest, EVERY)):
        yield from some
        this_thread.unsigned += len(some)
        if this_thread.unsigned >= EVERY:
            this_thread.unsigned = 0
            this_thread.give()


@contextmanager
def long_walk() -> Iterator[None]:
    """One that proves short gives no sign.

    The garbage collector waits, since it would give none while it went through millions of objects.
    """
    this_thread.unsigned = 0
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()
