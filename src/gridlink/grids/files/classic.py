"""The length that a netCDF-3 file must have.

The netCDF library reads zeros past the end of such a file and trusts the counts in its header, so a
half-copied grid would load with its cells at 0°N 0°E. This walks the header first.
"""

import math
from typing import BinaryIO

_ITEM_BYTES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}
_MAX_NAME = 256
_MAX_RANK = 1024
_MAX_ENTRIES = 100_000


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


def needed_length(stream: BinaryIO, version: int) -> int:
    """Where the data ends, for a stream just past its magic number. ValueError if malformed."""
    header = _Header(stream, version)
    records = header.integer(header.count_bytes)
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

    if in_record and records:
        alone = len(in_record) == 1  # a lone record variable is not padded
        stride = sum(length if alone else _padded(length) for _, length in in_record)
        end = max(end, *(start + (records - 1) * stride + length for start, length in in_record))
    return end
