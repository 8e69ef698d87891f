"""Bulk bytes, with the digest that vouches for them."""

import os
import weakref
from collections.abc import Callable

import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from gridlink.regrid.blocks import Buffer as Buffer

_STRETCH, _MOST_STRETCHES = 4 << 20, 4
"""Each stretch lets go of the GIL twice. After a few, a long body makes way for other sockets."""


class SharedFile:
    """An open file descriptor, closed when nothing refers to it."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        weakref.finalize(self, os.close, descriptor)

    def fileno(self) -> int:
        return self.descriptor


class Body:
    __slots__ = ("data", "digest", "source")

    def __init__(self, data: Buffer, digest: bytes = b"", /) -> None:
        """The array has one dimension, and is contiguous."""
        self.data, self.digest = data, digest or xxh3_128_digest(data.data)
        self.source: tuple[SharedFile, int] | None = None
        """A file that has the same bytes at this offset. The kernel sends those without a copy."""

    @classmethod
    def of(cls, content: bytes, /) -> "Body":
        return cls(np.frombuffer(content, np.uint8))


class PartialBody:
    """One that is being received."""

    __slots__ = ("_hasher", "body", "rest")

    def __init__(self, body: Body, first: memoryview) -> None:
        memory = body.data.data
        memory[: len(first)] = first
        self.body, self.rest, self._hasher = body, memory[len(first) :], xxh3_128(first)

    def fill(self, read: Callable[[memoryview], int]) -> None:
        for _ in range(_MOST_STRETCHES):
            try:
                count = read(self.rest[:_STRETCH])
            except BlockingIOError:
                return
            if not count:
                raise ConnectionResetError("closed by the other end")
            self._hasher.update(self.rest[:count])
            self.rest = self.rest[count:]
            if not self.rest:
                return

    def is_sound(self) -> bool:
        return self._hasher.digest() == self.body.digest
