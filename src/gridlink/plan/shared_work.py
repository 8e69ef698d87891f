"""Lets a shard's inputs between the same two grids compute their weights once for all."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np
import xxhash
from msgspec.structs import astuple

from gridlink.grids.arrays import Bools
from gridlink.grids.cells import Cells
from gridlink.regrid.rows import Rows

_MOST_ENTRIES = 8 << 20
"""Of the rows that are kept, besides the latest. Inputs plan the same tile at about one time."""

Result = tuple[Rows, Bools]
_current: ContextVar["SharedWork | None"] = ContextVar("shared work", default=None)


class SharedWork:
    def __init__(self) -> None:
        self._results: dict[bytes, Result] = {}
        self._lock = threading.Lock()
        """Held during the work, so that an input waits for the one that is doing the same."""

    @contextmanager
    def in_use(self) -> Iterator[None]:
        token = _current.set(self)
        try:
            yield
        finally:
            _current.reset(token)

    def result(self, key: bytes, work: Callable[[], Result]) -> Result:
        with self._lock:
            if key not in (results := self._results):
                while sum(len(rows.sources) for rows, _ in results.values()) > _MOST_ENTRIES:
                    del results[next(iter(results))]
                rows, flags = results[key] = work()
                for array in (*astuple(rows), flags):
                    if isinstance(array, np.ndarray):
                        array.flags.writeable = False
            return results[key]


def once(work: Callable[..., Result], *arguments: Cells | str | float) -> Result:
    """`work` must depend on nothing but these arguments."""
    if not (shared := _current.get()):
        return work(*arguments)
    hasher = xxhash.xxh3_128(work.__qualname__.encode())
    for argument in arguments:
        for part in astuple(argument) if isinstance(argument, Cells) else [argument]:
            if isinstance(part, np.ndarray):
                hasher.update(repr((part.shape, part.dtype)).encode())
                hasher.update(np.ascontiguousarray(part).data)
            else:
                hasher.update(repr([part]).encode())
    return shared.result(hasher.digest(), lambda: work(*arguments))
