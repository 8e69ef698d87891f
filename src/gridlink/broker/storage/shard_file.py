"""The format of a shard's files.

A log is a file of records. The first is a snapshot of the shard's state, and each later one has
what has changed since the one before. A record is a header, the blobs that are new, and the rest
in MessagePack, padded to a block. Other files hold only blobs. The newest log is the shard's state.

A record is written once the one before is on disk. So only the last can be torn, and it counts only
if its blobs are whole. A bad record that has a sound one after it has rotted. What precedes it then
lacks writes that were acknowledged, so the disk has no state at all. No write but a checkpoint is
acknowledged while its record is the last: an empty one follows, and vouches for it.
"""

import logging
import re
import struct
from collections.abc import Mapping
from contextlib import suppress

import msgspec
from msgspec import Struct, field

from gridlink.broker.disk import Chunk, Disk
from gridlink.broker.state.blob import Place
from gridlink.errors import ConfigError
from gridlink.wire.body import Body
from gridlink.wire.records import DiskState

log = logging.getLogger(__name__)

FORMAT = 5
"""Format 4 lacks only fields that have defaults. In those before it, a file has one snapshot at
most, after its blobs and before a trailer. No plan has regrid workers in 2, nor deflated arrays
in 1."""
_MAGIC = b"GRIDLINK"
_HEADER = struct.Struct("<8sIQQI16s")
"""The magic, the format, the lengths of blobs, MessagePack and padding, and a digest."""
_TRAILER = struct.Struct("<8sIQ16s")
"""The magic, the format, and the snapshot's length and digest."""
BLOBS_AT = _HEADER.size


class Record(Struct):
    state: DiskState
    frozen: bytes = field(name="ledger")
    """A snapshot, or changes. It is empty in a record that only vouches for the one before."""
    places: dict[bytes, Place]
    """Of each blob that it names, unless an earlier record of the log has said."""
    inline: dict[bytes, int] = {}
    """The sizes of the blobs in the record itself."""


def encode(record: Record, blobs: list[Chunk], place: Place, block: int) -> list[Chunk]:
    """The bytes of a record that is to begin at `place`."""
    text, size = msgspec.msgpack.encode(record), sum(record.inline.values())
    padding = -(_HEADER.size + size + len(text)) % block
    lengths = size, len(text), padding
    digest = _digest(FORMAT, place, lengths, text)
    return [_HEADER.pack(_MAGIC, FORMAT, *lengths, digest), *blobs, text, bytes(padding)]


def _digest(version: int, place: Place, lengths: tuple[int, ...], text: bytes) -> bytes:
    """It covers the format, so that a damaged file is not taken for a later release's, and the
    place, so that bytes that have strayed from another file are not taken for a record."""
    return Body.of(b"%d %d %d %d %d %d " % (version, *place, *lengths) + text).digest


def read_log(disk: Disk, shard: str, sizes: Mapping[int, int]) -> list[Record]:
    """The records of the shard's newest log; none if it has no state on this disk.

    Raises `OSError` if a read fails, which says nothing of what the file holds.
    """
    for number in sorted(sizes, reverse=True):
        file = _File(disk, shard, number, sizes[number])
        if snapshot := file.earlier_format():
            return [snapshot]
        records, end = [], 0
        while (found := file.record_at(end)) or file.has_record_after(end):
            # The disk's last broker may have written both records since the first look.
            if not (found := found or file.record_at(end)):
                text = "%s: file %d is damaged at byte %d, and is passed over"
                log.error(text, shard, number, end)
                return []
            records.append(found[0])
            end = found[1]
        if records and not file.has_blobs_of(records[-1]):
            records.pop()
        if records:
            return records
    return []


class _File:
    def __init__(self, disk: Disk, shard: str, number: int, size: int) -> None:
        self._disk, self._shard, self._number, self._size = disk, shard, number, size

    def record_at(self, offset: int) -> tuple[Record, int] | None:
        """With the offset of its end."""
        header = self._read(offset, _HEADER.size)
        if len(header) < _HEADER.size or not header.startswith(_MAGIC):
            return None
        _, version, size, length, padding, digest = _HEADER.unpack(header)
        start = offset + _HEADER.size + size
        text = self._read(start, length)
        if _digest(version, Place(self._number, offset), (size, length, padding), text) != digest:
            return None
        record = self._decode(version, text)
        return (record, start + length + padding) if record else None

    def has_record_after(self, offset: int) -> bool:
        marks = re.finditer(_MAGIC, self._read(offset, self._size - offset))
        return any(self.record_at(offset + mark.start()) for mark in marks)

    def has_blobs_of(self, record: Record) -> bool:
        return all(
            Body.of(self._read(record.places[digest].offset, size)).digest == digest
            for digest, size in record.inline.items()
        )

    def earlier_format(self) -> Record | None:
        end = self._size - _TRAILER.size
        trailer = self._read(end, _TRAILER.size)
        if len(trailer) < _TRAILER.size or not trailer.startswith(_MAGIC):
            return None
        _, version, length, digest = _TRAILER.unpack(trailer)
        text = self._read(end - length, length)
        sound = Body.of(b"%d" % version + text).digest == digest
        return self._decode(version, text) if sound else None

    def _decode(self, version: int, text: bytes) -> Record | None:
        if version > FORMAT:
            raise ConfigError(
                f"The stored steps of {self._shard} are in format {version}, and this Gridlink "
                f"reads up to {FORMAT}. Use the release that wrote them, or a later one."
            )
        try:
            return msgspec.msgpack.decode(text, type=Record)
        except msgspec.DecodeError:
            return None

    def _read(self, offset: int, size: int) -> bytes:
        """Nothing, unless the file has all of it."""
        if size > 0 and 0 <= offset <= self._size - size:
            with suppress(FileNotFoundError):
                return self._disk.read(self._shard, self._number, offset, size).tobytes()
        return b""
