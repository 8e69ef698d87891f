"""Bulk bytes, with the digest that vouches for them."""

import os
import weakref

import numpy as np
from xxhash import xxh3_128_digest

from gridlink.regrid.blocks import Buffer as Buffer


from mypy_extensions import mypyc_attr
@mypyc_attr(native_class=False)
class SharedFile:
    """An open file descriptor, closed when nothing refers to it."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        weakref.finalize(self, os.close, descriptor)


class Body:
    __slots__ = ("data", "digest", "source")

    def __init__(self, data: Buffer, digest: bytes = b"") -> None:
        self.data = data
        self.source: tuple[SharedFile, int] | None = None
        """A file that has the same bytes at this offset. The kernel sends those without a copy."""
        self.digest = digest or xxh3_128_digest(data)  # type: ignore[arg-type]

    @classmethod
    def of(cls, content: bytes) -> "Body":
        return cls(np.frombuffer(content, np.uint8))
