"""Bytes that never change, in memory, on this broker's disk, or both."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from math import inf
from typing import NamedTuple

from gridlink.wire.body import Body, Buffer

LEAST_BUDGET = 32 << 20
_UNSEEN_SHARE, _UNSEEN_GROWTH = 1 / 16, 16 << 20
"""What blobs may take between two looks at the free memory: of that, and beyond their peak."""
_NO_ROWS: Mapping[int, Buffer] = {}


class Place(NamedTuple):
    file: int
    offset: int


class MemoryBudget:
    """Counts the bytes of the blobs that are in memory."""

    def __init__(self, budget: int) -> None:
        self.budget = self._most = budget
        self.used = self._peak = self._recent_peak = 0
        self.free: Callable[[], float] = lambda: inf
        self._look_at = inf

    def take(self, size: int) -> None:
        """Puts can fill a machine between two ticks, so growth itself brings the next look."""
        self.used += size
        if self.used > self._recent_peak:
            self._recent_peak = self.used
        if self.used > self._look_at:
            self.follow()

    def take_peak(self) -> int:
        """The most that was used since the last call."""
        peak, self._recent_peak = self._recent_peak, self.used
        return peak

    def follow(self) -> None:
        """Blobs may take as much as they leave free. The models and a spill need the rest."""
        self._peak = max(self._peak, self.used)
        self._look_at = self._peak + _UNSEEN_GROWTH
        with suppress(OSError):  # At the limit of open files, the last budget stands.
            free = self.free()
            self.budget = int(min(self._most, max(LEAST_BUDGET, (self.used + free) / 2)))
            unseen = _UNSEEN_SHARE * max(free, LEAST_BUDGET)
            self._look_at = min(self._look_at, self.used + unseen)


class Blob:
    """It is freed when the shard's state, and every job that reads it, has let go of it."""

    __slots__ = ("__weakref__", "_memory", "data", "digest", "place", "rows", "size")

    def __init__(
        self, memory: MemoryBudget, digest: bytes, size: int, data: Buffer | None = None
    ) -> None:
        self._memory = memory
        self.digest = digest
        self.size = size
        self.place: Place | None = None
        self.data = data
        self.rows = _NO_ROWS
        """Of a piece in a slot: what its rank has made of it, by the number of the plan."""
        if data is not None:
            memory.take(size)

    @classmethod
    def of(cls, memory: MemoryBudget, body: Body) -> "Blob":
        return cls(memory, body.digest, len(body.data), body.data)

    @property
    def is_at_hand(self) -> bool:
        return self.data is not None or self.place is not None

    def beside(self, body: Body) -> "Blob":
        """Another, on the same budget."""
        return Blob.of(self._memory, body)

    def fill(self, data: Buffer) -> None:
        """Take bytes that have been checked against the digest, in place of any on disk."""
        self.evict()
        self._memory.take(self.size)
        self.data, self.place = data, None

    def evict(self) -> None:
        if self.data is not None:
            self._memory.used -= self.size
            self.data, self.rows = None, _NO_ROWS

    __del__ = evict
