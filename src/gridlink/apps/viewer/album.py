"""The viewer's latest snapshots, within a budget of memory.

The reading thread adds, and the page's requests take. The lock covers only the lists, and a
snapshot never changes, so no browser can delay a read.
"""

import threading
from collections import deque
from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

MISSING = 0x7FC0DEAD
"""The bits of a missing cell: a NaN that differs from every NaN that is data."""
MOST_SNAPSHOTS = 2000
"""Of one input, however small they are."""


class Snapshot(Struct, frozen=True):
    time: int
    label: str
    fields: dict[str, NDArray[np.uint32]]
    """The bits of little-endian float32 values, shaped (levels, cells)."""

    @property
    def nbytes(self) -> int:
        return sum(bits.nbytes for bits in self.fields.values())


class Album:
    def __init__(self, budget: int) -> None:
        self._budget = budget
        self._used = 0
        self._pages: dict[str, deque[Snapshot]] = {}
        self._lock = threading.Lock()

    def add(self, name: str, time: int, label: str, fields: Mapping[str, Any]) -> None:
        """Keep a frame, and let the oldest go to make room. Each input's latest always stays."""
        snapshot = Snapshot(time, label, {field: _bits(fields[field]) for field in fields})
        with self._lock:
            own = self._pages.setdefault(name, deque())
            own.append(snapshot)
            self._used += snapshot.nbytes
            if len(own) > MOST_SNAPSHOTS:
                self._used -= own.popleft().nbytes
            while self._used > self._budget:
                spare = [page for page in self._pages.values() if len(page) > 1]
                if not spare:
                    break
                self._used -= min(spare, key=lambda page: page[0].time).popleft().nbytes

    def snapshots(self, name: str) -> list[Snapshot]:
        with self._lock:
            return list(self._pages.get(name, ()))


def _bits(field: Any) -> NDArray[np.uint32]:
    with np.errstate(over="ignore"):
        values: NDArray[np.float32] = np.ma.getdata(field).astype("<f4")
    values[np.isnan(values)] = np.nan
    bits = values.view("<u4")
    bits[np.ma.getmaskarray(field)] = MISSING
    return np.atleast_2d(bits)
