"""The header of a file in NetCDF's 64-bit offset format, by that format's specification.

The library makes a header only together with all the fixed variables. So it is asked for a file in
which the grid's dimensions have length 1, and their true lengths are then put in.
"""

import math
import struct
from collections.abc import Mapping
from typing import NamedTuple

MOST_BYTES = (1 << 32) - 4
"""Of one variable in one file."""
_SIZES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8}
"""Of a value, by the number of its type."""


Attributes = Mapping[str, str | int | float]


def _text(text: str) -> bytes:
    content = text.encode()
    return struct.pack(">I", len(content)) + content + bytes(-len(content) % 4)


def _typed(value: str | int | float) -> bytes:
    """An attribute's type, length and value. The format has no whole numbers of over 32 bits."""
    if isinstance(value, str):
        return struct.pack(">I", 2) + _text(value)
    if isinstance(value, int) and abs(value) < 1 << 31:
        return struct.pack(">IIi", 4, 1, value)
    return struct.pack(">IId", 6, 1, value)


class Variable(NamedTuple):
    at: int
    size: int
    """In bytes. Of a record variable, one record's."""
    content: bytes
    """What the library wrote, if no dimension of it has been stretched."""


class Header:
    def __init__(self, image: bytes, lengths: Mapping[str, int], more: Attributes) -> None:
        """The `image` has no record. The header has one, these dimensions' `lengths`, and `more`
        global attributes."""
        self._text, self._at = bytearray(image), 4
        self._put(">I", 1)
        dimensions = [self._dimension(lengths) for _ in self._list()]
        self.growth = self._add_attributes(more)
        """The bytes that those attributes take."""
        entries = []
        for _ in self._list():
            name = self._name()
            shape = [dimensions[self._take(">I")] for _ in range(self._take(">I"))]
            self._skip_attributes()
            size = _SIZES[self._take(">I")] * math.prod(filter(None, shape))
            entries.append((0 in shape, self._at, name, size, self._take(">I"), self._take(">Q")))

        at = end = min(entry[-1] for entry in entries) + self.growth
        self.variables: dict[str, Variable] = {}
        for is_record, self._at, name, size, old_size, old_at in sorted(entries):
            self._put(">I", min(size, MOST_BYTES + 3))
            self._put(">Q", at)
            is_kept = size == old_size and not is_record
            self.variables[name] = Variable(at, size, image[old_at : old_at + size] * is_kept)
            at += size
        self.text = bytes(self._text[:end])

    def _take(self, form: str) -> int:
        (value,) = struct.unpack_from(form, self._text, self._at)
        self._at += struct.calcsize(form)
        return int(value)

    def _put(self, form: str, value: int) -> None:
        struct.pack_into(form, self._text, self._at, value)
        self._at += struct.calcsize(form)

    def _padded(self, count: int) -> bytes:
        begin, self._at = self._at, self._at + count + -count % 4
        return bytes(self._text[begin : begin + count])

    def _list(self) -> range:
        self._take(">I")  # Its tag.
        return range(self._take(">I"))

    def _name(self) -> str:
        return self._padded(self._take(">I")).decode()

    def _dimension(self, lengths: Mapping[str, int]) -> int:
        if (name := self._name()) not in lengths:
            return self._take(">I")
        self._put(">I", lengths[name])
        return lengths[name]

    def _add_attributes(self, more: Attributes) -> int:
        """To the end of the list that comes next, which must not be empty."""
        count_at = self._at + 4
        self._skip_attributes()
        (count,) = struct.unpack_from(">I", self._text, count_at)
        struct.pack_into(">I", self._text, count_at, count + len(more))
        added = b"".join(_text(name) + _typed(value) for name, value in more.items())
        self._text[self._at : self._at] = added
        self._at += len(added)
        return len(added)

    def _skip_attributes(self) -> None:
        for _ in self._list():
            self._name()
            self._padded(_SIZES[self._take(">I")] * self._take(">I"))
