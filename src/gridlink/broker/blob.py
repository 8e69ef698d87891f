"""Bytes that never change, in memory, on this broker's disk, or both."""

from typing import NamedTuple

from gridlink.wire.body import Body, Buffer


class Place(NamedTuple):
    file: int
    offset: int


class Meter:
    """Counts the bytes of the blobs that are in memory."""

    def __init__(self, budget: int) -> None:
        self.budget = budget
        self.used = 0


class Blob:
    """It is freed when the ledger, and every job that reads it, has let go of it."""

    __slots__ = ("_meter", "data", "digest", "place", "size")

    def __init__(self, meter: Meter, digest: bytes, size: int, data: Buffer | None = None) -> None:
        self._meter = meter
        self.digest = digest
        self.size = size
        self.place: Place | None = None
        self.data = data
        if data is not None:
            meter.used += size

    @classmethod
    def of(cls, meter: Meter, body: Body) -> "Blob":
        return cls(meter, body.digest, len(body.data), body.data)

    def fill(self, data: Buffer) -> None:
        """Take bytes that have been checked against the digest, in place of any on disk."""
        self.evict()
        self._meter.used += self.size
        self.data, self.place = data, None

    def evict(self) -> None:
        if self.data is not None:
            self._meter.used -= self.size
            self.data = None

    def __del__(self) -> None:
        self.evict()
