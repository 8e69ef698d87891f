"""Bulk bytes, with the digest that vouches for them."""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

Buffer = NDArray[np.uint8]


class Body:
    __slots__ = ("data", "digest")

    def __init__(self, data: Buffer, digest: bytes = b"") -> None:
        self.data = data
        self.digest = digest or xxh3_128_digest(data)  # type: ignore[arg-type]

    @classmethod
    def of(cls, content: bytes) -> "Body":
        return cls(np.frombuffer(content, np.uint8))
