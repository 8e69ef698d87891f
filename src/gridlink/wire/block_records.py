"""Small records in a file that is appended to. Each has a digest, and is padded to a block."""

import struct

from gridlink.wire.body import Body

_HEADER = struct.Struct("<I16s")
"""The length and the digest of the text that follows."""


def pack(text: bytes, block: int) -> bytes:
    record = _HEADER.pack(len(text), Body.of(text).digest) + text
    return record + bytes(-len(record) % block)


def unpack(data: bytes, block: int) -> tuple[list[bytes], bool]:
    """The sound records' texts, and whether none is missing between them or before them."""
    texts, expected, is_whole = [], 0, True
    for at in range(0, len(data) - _HEADER.size, block):
        length, digest = _HEADER.unpack_from(data, at)
        start, end = at + _HEADER.size, at + _HEADER.size + length
        if length and end <= len(data) and Body.of(text := data[start:end]).digest == digest:
            texts.append(text)
            is_whole, expected = is_whole and at == expected, end + -end % block
    return texts, is_whole
