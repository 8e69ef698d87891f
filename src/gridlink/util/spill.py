"""Sorts more data than memory should hold into numbered buckets, by way of a nameless file."""

import tempfile
from array import array
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray


class Spill:
    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._end = file, 0
        self._places: defaultdict[int, array[int]] = defaultdict(lambda: array("q"))
        """By bucket, the offset and the length of each entry."""

    def add(self, bucket: int, entry: bytes | memoryview) -> None:
        self._file.seek(self._end)
        length = self._file.write(entry)
        self._places[bucket].extend((self._end, length))
        self._end += length

    def entries(self, bucket: int) -> Iterator[bytes]:
        """In the order in which they were added."""
        places = self._places[bucket]
        for offset, length in zip(places[::2], places[1::2], strict=True):
            self._file.seek(offset)
            yield self._file.read(length)

    def deal(self, buckets: NDArray[np.int64], records: NDArray[Any]) -> None:
        """Add each record to its bucket. Those of one bucket keep their order."""
        order = np.argsort(buckets, kind="stable")
        starts = np.flatnonzero(np.diff(buckets[order], prepend=-1))
        for some in np.split(order, starts)[1:]:
            self.add(int(buckets[some[0]]), records[some].tobytes())

    def records(self, bucket: int, dtype: np.dtype[Any]) -> NDArray[Any]:
        """All that `deal` has added to it."""
        return np.frombuffer(b"".join(self.entries(bucket)), dtype)


@contextmanager
def spilling(folder: Path) -> Iterator[Spill]:
    with tempfile.TemporaryFile(dir=folder) as file:
        yield Spill(file)
