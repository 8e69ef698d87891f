"""Work on cells in batches that fit the cache, on one core unless the caller asks for more."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

T = TypeVar("T")

_SIZE = 1 << 14
_map: ContextVar[Callable[..., Iterator[Any]]] = ContextVar("map", default=map)


@contextmanager
def on_cores(count: int) -> Iterator[None]:
    """Within this, the calling thread's batches are shared among this many threads."""
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(count) as pool:
        token = _map.set(pool.map)
        try:
            yield
        finally:
            _map.reset(token)


def for_each(work: Callable[[Any], T], items: Iterable[Any]) -> list[T]:
    return list(_map.get()(work, items))


def in_batches(work: Callable[[slice], T], count: int) -> list[T]:
    """The results for consecutive slices of `count` cells. There is always at least one."""
    return for_each(work, (slice(at, at + _SIZE) for at in range(0, max(count, 1), _SIZE)))
