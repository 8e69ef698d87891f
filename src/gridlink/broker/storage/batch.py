"""One write to a shard's file: laid out by the broker's logic, and made on another thread."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

from gridlink.broker.disk import Chunk, Disk
from gridlink.broker.state.blob import Blob, Place
from gridlink.broker.storage import shard_file
from gridlink.broker.storage.shard_file import Record
from gridlink.wire.body import Body
from gridlink.wire.records import DiskState

FILE_OF_BLOBS = 32 << 20
"""The most bytes in one, unless it has a single blob."""


class _Copy(NamedTuple):
    place: Place
    size: int
    digest: bytes


class Unmovable(OSError):
    """A file that was to be emptied did not give a blob's bytes. It may yet have them."""

    def __init__(self, file: int) -> None:
        self.file = file


class Batch:
    def __init__(self, disk: Disk, shard: str, last_file: int) -> None:
        self._disk, self._shard, self.last_file = disk, shard, last_file
        self._writes: list[tuple[Place, list[Chunk | _Copy]]] = []
        self.places: dict[bytes, Place] = {}
        """Of the blobs that it writes."""
        self.sizes: dict[int, int] = {}
        """Of the files that it writes to, afterwards."""
        self.records: list[Record] = []
        self.keeps: set[int] = set()
        """The earlier files that its snapshot needs."""
        self.size = 0

    def new_file(self) -> Place:
        self.last_file += 1
        return Place(self.last_file, 0)

    def add_blobs(self, blobs: Iterable[Blob]) -> None:
        """In files of their own. One that is not in memory is copied from its place."""
        groups: list[list[Blob]] = []
        room = 0
        for blob in blobs:
            if blob.size >= room:
                groups.append([])
                room = FILE_OF_BLOBS
            groups[-1].append(blob)
            room -= blob.size
        for group in groups:
            start = self.new_file()
            end = self._place(group, start)
            self._add(start, [*map(_source, group), bytes(-end % self._disk.block)], end)

    def add_record(
        self,
        start: Place,
        state: DiskState,
        frozen: bytes,
        places: dict[bytes, Place],
        fresh: list[Blob],
    ) -> Place:
        """It holds the `fresh` blobs, which are in memory. Gives its end."""
        self._place(fresh, Place(start.file, start.offset + shard_file.BLOBS_AT))
        inline = {blob.digest: blob.size for blob in fresh}
        places |= {digest: self.places[digest] for digest in inline}
        self.records.append(record := Record(state, frozen, places, inline))
        contents: list[Chunk] = [blob.data for blob in fresh if blob.data is not None]
        chunks = shard_file.encode(record, contents, start, self._disk.block)
        self._add(start, [*chunks], start.offset + sum(map(len, chunks)))
        return Place(start.file, self.sizes[start.file])

    def write(self) -> None:
        """Each part is on disk before the next, which may name it, is begun."""
        writes, self._writes = self._writes, []
        for start, sources in writes:
            chunks = [self._read(*each) if isinstance(each, _Copy) else each for each in sources]
            self._disk.write(self._shard, *start, chunks)

    def _place(self, blobs: list[Blob], start: Place) -> int:
        file, offset = start
        for blob in blobs:
            self.places[blob.digest] = Place(file, offset)
            offset += blob.size
        return offset

    def _add(self, start: Place, sources: list[Chunk | _Copy], end: int) -> None:
        self._writes.append((start, sources))
        self.sizes[start.file] = end + -end % self._disk.block
        self.size += end - start.offset

    def _read(self, place: Place, size: int, digest: bytes) -> Chunk:
        """The old file is removed afterwards, so only bytes that match their digest are copied."""
        with suppress(FileNotFoundError):
            if (body := Body(self._disk.read(self._shard, *place, size))).digest == digest:
                return body.data
        raise Unmovable(place.file)


def _source(blob: Blob) -> Chunk | _Copy:
    if blob.data is not None:
        return blob.data
    assert blob.place
    return _Copy(blob.place, blob.size, blob.digest)


def files_to_empty(sizes: Mapping[int, int], kept: Mapping[int, int], most_waste: int) -> set[int]:
    """Those whose blobs should move, for the least copying, given the bytes `kept` in each.

    A small file counts as wasteful, so that there are never many.
    """
    small = most_waste // 16
    waste = {n: small if sizes[n] < small else sizes[n] - size for n, size in kept.items()}
    excess, chosen = sum(waste.values()) - most_waste, set()
    for number in sorted(kept, key=lambda n: kept[n] / max(1, waste[n])):
        if excess > 0:
            chosen.add(number)
            excess -= waste[number]
    return chosen
