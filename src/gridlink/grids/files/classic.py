"""The length that a netCDF-3 file must have.

The netCDF library reads zeros past the end of such a file and trusts the counts in its header, so a
half-copied grid would load with its cells at 0°N 0°E. This walks the header first.

A streaming writer leaves the number of records to follow from the length. The format allows that,
but the library takes its mark for four thousand million records.
"""

import math
import mmap
from typing import BinaryIO

_ITEM_BYTES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}
_MAX_NAME = 256
_MAX_RANK = 1024
_MAX_ENTRIES = 100_000
_READ_AHEAD = 1 << 16
"""The library reads a header in blocks, and in memory it fails on one that passes the end."""

Image = mmap.mmap | bytes


class _Header:
    def __init__(self, stream: BinaryIO, version: int) -> None:
        self.stream = stream
        self.count_bytes = 8 if version == 5 else 4
        self.offset_bytes = 4 if version == 1 else 8

    def integer(self, length: int) -> int:
        data = self.stream.read(length)
        if len(data) < length:
            raise ValueError("it ends inside its header")
        return int.from_bytes(data, "big")

    def count(self, limit: int = 1 << 48) -> int:
        count = self.integer(self.count_bytes)
        if count > limit:
            raise ValueError(f"its header has a count of {count}, where {limit} is the most")
        return count

    def entries(self) -> range:
        self.integer(4)
        return range(self.count(_MAX_ENTRIES))

    def item_bytes(self) -> int:
        kind = self.integer(4)
        if kind not in _ITEM_BYTES:
            raise ValueError("its header names an unknown type")
        return _ITEM_BYTES[kind]

    def skip(self, length: int) -> None:
        self.stream.seek(_padded(length), 1)

    def skip_name(self) -> None:
        self.skip(self.count(_MAX_NAME))

    def skip_attributes(self) -> None:
        for _ in self.entries():
            self.skip_name()
            self.skip(self.item_bytes() * self.count())


def _padded(length: int) -> int:
    return length + -length % 4


def check(stream: BinaryIO, version: int, length: int) -> Image | None:
    """Raises ValueError if a file, read just past its magic number, is malformed or cut short.

    For a streamed file, returns a private image of it with the number of records filled in.
    """
    header = _Header(stream, version)
    records = header.integer(header.count_bytes)
    streamed = records == 256**header.count_bytes - 1
    end, in_record = _extents(header)
    if in_record:
        alone = len(in_record) == 1  # a lone record variable is not padded
        stride = sum(size if alone else _padded(size) for _, size in in_record)
        first_end = max(start + size for start, size in in_record)
        if streamed:  # A record that has begun must be whole.
            begin = min(start for start, _ in in_record)
            records = max(0, (length - first_end) // stride + 1)
            records += length > _padded(begin + records * stride)
        if records:
            end = max(end, first_end + (records - 1) * stride)
    if end > length:
        raise ValueError(f"it has {length:,} of {end:,} bytes")
    if not streamed:
        return None
    image = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_COPY)
    image[4 : 4 + header.count_bytes] = (records if in_record else 0).to_bytes(header.count_bytes)
    return image[:] + bytes(_READ_AHEAD) if length < stream.tell() + _READ_AHEAD else image


def _extents(header: _Header) -> tuple[int, list[tuple[int, int]]]:
    """Where the fixed variables end, and the start and size of each one in the first record."""
    lengths = []
    for _ in header.entries():
        header.skip_name()
        lengths.append(header.count())
    header.skip_attributes()

    end = 0
    in_record = []
    for _ in header.entries():
        header.skip_name()
        dimensions = [header.count(len(lengths) - 1) for _ in range(header.count(_MAX_RANK))]
        shape = [lengths[dimension] for dimension in dimensions]
        header.skip_attributes()
        length = header.item_bytes() * math.prod(filter(None, shape))
        header.integer(header.count_bytes)
        start = header.integer(header.offset_bytes)
        if shape and shape[0] == 0:
            in_record.append((start, length))
        else:
            end = max(end, start + length)
    return end, in_record
