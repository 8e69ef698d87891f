"""Spreads work that grows with a run's ranks over many turns, so that none of them is long.

A *walk* is a generator that yields how many items it has dealt with since it last yielded. Its turn
may end at any yield, so it must read only what no other turn changes.
"""

import gc
import heapq
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from itertools import islice
from typing import Any, TypeVar

from gridlink.wire.env import Env, Timer

T = TypeVar("T")
Walk = Generator[int, None, T]

ITEMS_A_TURN = 20_000
"""An item takes a microsecond or a few."""
PORTION = 1024
PAUSE = 0.001
"""With none, the broker would not look at its sockets between the turns."""


class Walker:
    """Takes its walks in order. One that proves short ends in the turn that began it."""

    def __init__(self, env: Env) -> None:
        self._walks: deque[Walk[None]] = deque()
        self._timer = Timer(env, self._go_on)

    def add(self, walk: Walk[None]) -> None:
        self._walks.append(walk)
        if len(self._walks) == 1:
            self._go_on()

    def end(self) -> None:
        self._timer.cancel()
        self._walks.clear()

    def _go_on(self) -> None:
        left = ITEMS_A_TURN
        try:
            while self._walks and left > 0:
                if (count := next(self._walks[0], None)) is not None:
                    left -= count
                elif self._walks:
                    self._walks.popleft()
        finally:
            if self._walks:
                self._timer.set(PAUSE)


def without_collection(walk: Walk[T]) -> Walk[T]:
    """Has the garbage collector wait, since it would go through all the walk's objects at once."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield from walk)
    finally:
        if was_enabled:
            gc.enable()


def portions(items: Iterable[T]) -> Iterator[list[T]]:
    rest = iter(items)
    while some := list(islice(rest, PORTION)):
        yield some


def listed(items: Iterable[T]) -> Walk[list[T]]:
    found: list[T] = []
    for some in portions(items):
        found += some
        yield len(some)
    return found


def filtered(test: Callable[[T], object], items: Iterable[T]) -> Walk[list[T]]:
    found: list[T] = []
    for some in portions(items):
        found += filter(test, some)
        yield len(some)
    return found


def ordered(items: Iterable[T], key: Callable[[T], Any]) -> Walk[list[T]]:
    """As `sorted`."""
    runs = []
    for some in portions(items):
        runs.append(sorted(some, key=key))
        yield len(some)
    return (yield from listed(heapq.merge(*runs, key=key)))


def emptied(*containers: list[Any] | dict[Any, Any]) -> Walk[None]:
    """Frees their items, which takes about as long as making them did."""
    for each in containers:
        pop = each.popitem if isinstance(each, dict) else each.pop
        while count := min(len(each), PORTION):
            for _ in range(count):
                pop()
            yield count
