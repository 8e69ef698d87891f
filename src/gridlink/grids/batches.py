"""Work on cells in batches that fit the cache, on one core unless the caller asks for more."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

T = TypeVar("T")

_SMALL, _LARGE = 1 << 14, 1 << 16
"""Small batches fit the cache. Threads do better with large ones, and wait less for the GIL."""

_workers: ContextVar[tuple[Callable[..., Iterator[Any]], int]] = ContextVar(
    "workers", default=(map, 1)
)


@contextmanager
def on_cores(count: int) -> Iterator[None]:
    """Within this, the calling thread's batches are shared among this many threads."""
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(count) as pool:
        token = _workers.set((pool.map, count))
        try:
            yield
        finally:
            _workers.reset(token)


def for_each(work: Callable[[Any], T], items: Iterable[Any]) -> list[T]:
    """No thread is started for a single item."""
    each = list(items)
    return list((_workers.get()[0] if len(each) > 1 else map)(work, each))


def in_batches(work: Callable[[slice], T], count: int) -> list[T]:
    """The results for consecutive slices of `count` cells. There is always at least one."""
    cores = _workers.get()[1]
    size = _SMALL if cores == 1 else min(max(count // cores + 1, _SMALL), _LARGE)
    return for_each(work, (slice(at, at + size) for at in range(0, max(count, 1), size)))
