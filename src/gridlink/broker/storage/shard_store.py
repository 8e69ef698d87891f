"""Keeps one shard on this broker's disk, as a log.

A synced put, a checkpoint or a spill appends one record, with what has changed since the last.
Requests that come during a write share the next one. A snapshot begins a new log: at each epoch, at
`down`, and when the old one has grown long. Only then are files removed.

In a job, a file of the log of puts may be adopted, so that its pieces are not written again.
"""

import errno
import logging
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from gridlink.broker.disk import Disk
from gridlink.broker.state.blob import Blob, MemoryBudget, Place
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.batch import FILE_OF_BLOBS, Batch, Unmovable, files_to_empty
from gridlink.broker.storage.changes import Changes, replay
from gridlink.broker.storage.shard_file import Record, read_log
from gridlink.plan import disk_use
from gridlink.util.awaited_jobs import AwaitedJobs
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Env, Timer, gathering_time
from gridlink.wire.messages import Checkpoint, LogEntry
from gridlink.wire.records import DiskState, Witnessed

log = logging.getLogger(__name__)

T = TypeVar("T")
SPILL_AT = 0.75
"""The share of the memory budget past which blobs are written out, and dropped from memory."""
RETRY = 0.5
"""Seconds before a read or write that has failed is tried again."""
_FILES_A_GENERATION = 10**9
_FAILING = 3.0
"""For how long a disk counts as failing after a read or write that nothing tries again at once."""
_LONGEST_FAILING = 24.0
_MOST_SPENT_FILES = 7
_BLOBS_A_SECOND = 1000
"""The pace at which a shard is searched for files that are spent."""
_WITHOUT_RELEASE = 10.0
"""Seconds between searches while no floor rises. Folds, too, may leave a file spent."""


class Unreadable(Exception):
    """A blob's bytes are gone from this broker, or no longer match its digest."""

    def __init__(self, digest: bytes) -> None:
        self.digest = digest


class ReadFailed(OSError):
    """The disk or the memory would not serve a read. The bytes may well be sound."""

    def __init__(self, digest: bytes, cause: str) -> None:
        super().__init__(cause)
        self.digest = digest


class LinkedFile(NamedTuple):
    """A file of puts that is on disk, under a number of the shard's own files."""

    size: int
    pieces: dict[tuple[str, int, str, int], tuple[bytes, int]]
    """By component, rank, output and time, each piece's digest and offset."""


def succeeds(read: Callable[[], object]) -> bool:
    try:
        read()
    except (Unreadable, ReadFailed):
        return False
    return True


class ShardStore:
    def __init__(
        self,
        env: Env,
        disk: Disk,
        memory: MemoryBudget,
        shard: str,
        files: dict[int, int],
        witness: Callable[[], Witnessed | None] = lambda: None,
        generation: int = 0,
    ) -> None:
        self._witness = witness
        self._env, self._disk, self._memory, self._shard = env, disk, memory, shard
        self._files = files
        self._number = max(files, default=max(generation - 1, 0) * _FILES_A_GENERATION)
        """A backup may still have the files of an earlier stay, which must not seem newer."""
        self._log: list[Record] = []
        self._places: dict[bytes, Place] = {}
        self._unmovable: set[int] = set()
        """The files that the next snapshot leaves as they are."""
        self._failure = 0.0, ""
        """Until when the last one counts, and what it was."""
        self._penalty = _FAILING
        """Doubles each time that the shard leaves a disk that cannot write."""
        self._room_needed = 0
        """If the shard has left a full disk, what it would take there."""
        self.unread = False
        """Whether the files have yet to be read, so that what they hold is unknown."""
        try:
            self._take(read_log(disk, shard, files))
        except OSError as error:
            log.error("cannot read %s's steps, and will keep trying: %s", shard, error)
            self.unread = True
        self._end = Place(0, 0)
        """Of the log, if this life began it."""
        self._full_at = 0
        """The length past which a snapshot is due."""
        self.changes = Changes()
        self.syncs, self.copy_reads = AwaitedJobs(env.now), AwaitedJobs(env.now)
        self.error = ""
        self._state: ShardState | None = None
        self._loose: list[Blob] = []
        self._offered: deque[tuple[ShardState, Callable[[int], LinkedFile]]] = deque()
        self._waiting: list[Callable[[], None]] = []
        self._busy = self._erased = self._checking = self._full = False
        self._began, self._took, self._must_vouch = (0.0, 0), 0.0, False
        self._count_files_at = self._searched_at = self._search_gap = 0.0
        self._searched_for: object = None
        self._timer = Timer(env, self._write)

    @property
    def disk_state(self) -> DiskState | None:
        return self._log[-1].state if self._log else None

    @property
    def records(self) -> list[Record]:
        return self._log

    @property
    def trouble(self) -> str:
        """Why the disk is not to be trusted with shards, if it is not."""
        until, text = self._failure
        if self._env.now() >= until and self._room_needed and self._disk.free() > self._room_needed:
            self._room_needed = 0
        return self.error or (text if self._env.now() < until or self._room_needed else "")

    @property
    def size(self) -> int:
        return sum(self._files.values())

    @property
    def writing(self) -> tuple[float, int] | None:
        """When the write that is under way began, and its size."""
        return self._began if self._busy else None

    @property
    def busy(self) -> bool:
        return self._busy or self._state is not None or bool(self._offered)

    @property
    def digests(self) -> set[bytes]:
        """Of the blobs that the state on disk names."""
        return set(self._places)

    def has(self, blob: Blob) -> bool:
        """Whether the state on disk names it. So will each later one, while the shard keeps it."""
        return blob.place is not None and blob.digest in self._places

    def discount(self, pause: float) -> None:
        """The broker has been frozen for so long, which was no fault of the disk."""
        self._began = min(self._env.now(), self._began[0] + pause), self._began[1]

    def cannot_read(self, error: Exception) -> None:
        """Something waits for a read that has failed, and will try it again."""
        until, text = self._failure[0], f"cannot read {self._shard}'s steps: {error}"
        if self._env.now() >= until:
            log.error("%s", text)
        self._failure = self._env.now() + _FAILING, text

    def read_again(self, then: Callable[[], None]) -> None:
        """Keep trying an unread log. Call back if it is read before it is replaced or erased."""
        files = dict(self._files)

        def again(_: object = None) -> None:
            self._env.later(RETRY, lambda: self.read_again(then))

        def read(records: list[Record]) -> None:
            if self.busy or files != self._files:
                return again()
            self._take(records)
            then()

        if self.unread:
            self._env.work("disk", lambda: read_log(self._disk, self._shard, files), read, again)

    def _take(self, records: list[Record]) -> None:
        self._log, self.unread = records, False
        self._places = {d: place for record in records for d, place in record.places.items()}

    def load(self) -> ShardState | None:
        """The state on disk. Its blobs are read when they are needed."""
        return self.loader()()

    def loader(self) -> Callable[[], ShardState | None]:
        """A job for any thread, which gives what `load` would now."""
        records, places = self._log.copy(), self._places.copy()
        blobs: dict[bytes, Blob] = {}

        def find(digest: bytes, size: int) -> Blob:
            if digest not in blobs:
                blobs[digest] = Blob(self._memory, digest, size)
                blobs[digest].place = places.get(digest)
            return blobs[digest]

        return lambda: replay(records, find) if records else None

    def save(self, state: ShardState, then: Callable[[], None] | None = None) -> None:
        """As `append`, but in a snapshot, which does not depend on the old log being sound."""
        self.changes.forget()
        self.append(state, then)

    def append(self, state: ShardState, then: Callable[[], None] | None = None) -> None:
        """Call back once the disk has the state as it is now, or as it is later."""
        self._state = state
        if then:
            self._waiting.append(then)
            self._must_vouch = True
        self._timer.set(RETRY if self.error else 0)

    def sync(
        self, state: ShardState, entry: LogEntry, durable: bool, then: Callable[[], None]
    ) -> None:
        """As `append`, for an entry whose rank waits.

        Ranks whose checkpoints come close together share a write, which the last of them begins.
        No record need vouch for it. Should it rot, the disk lacks a checkpoint that the
        coordinator knows to be complete, and is not used.
        """
        end = self.syncs.begin()

        def synced() -> None:
            end()
            then()

        if durable or not isinstance(entry.write, Checkpoint):
            return self.append(state, synced)
        last = state.checkpoint_lives(entry.component, entry.write.time)
        self._state = state
        self._waiting.append(synced)
        self._timer.set(RETRY if self.error else 0 if last else gathering_time(self._took))

    def spill(self, blobs: list[Blob], then: Callable[[], None]) -> None:
        """Write out blobs that no state of this holder names yet."""
        self._loose += blobs
        self._waiting.append(then)
        self._timer.set()

    def adopt(self, state: ShardState, link: Callable[[int], LinkedFile]) -> None:
        """`link` is a job that gives a file this number. The next record names its pieces."""
        if not self.error:
            self._offered.append((state, link))
            self._timer.set()

    def spill_from(self, state: ShardState) -> None:
        """Free the memory of the state's blobs, writing out those that are not on disk yet."""
        if self.busy or self._checking:
            return
        blobs = freeze(state)[1]
        self._evict_checked(blobs)
        if any(blob.data is not None and blob.place is None for blob in blobs):
            self.append(state)

    def _evict_checked(self, blobs: list[Blob]) -> None:
        """A copy on disk may have rotted since it was written. Then the one in memory stays."""
        copies = {
            blob.place: (blob.data, self._disk_reader(blob))
            for blob in blobs
            if blob.data is not None and blob.place
        }

        def rotten() -> dict[Place | None, Buffer]:
            return {place: data for place, (data, read) in copies.items() if not succeeds(read)}

        def checked(sound_copies: dict[Place | None, Buffer]) -> None:
            self._checking = False
            for blob in blobs:
                if blob.place in sound_copies:
                    blob.fill(sound_copies[blob.place])
                    self.changes.forget()
                elif blob.place in copies:
                    blob.evict()

        def failed(error: Exception) -> None:
            self._checking = False
            log.error("cannot read back %s's steps: %r", self._shard, error)

        if copies:
            self._checking = True
            self._env.work("disk", rotten, checked, failed)

    def shed(self, state: ShardState) -> None:
        """Give back the files of a backlog that has been read, which no later write may do."""
        large = len(self._files) > _MOST_SPENT_FILES or self.size > self._memory.budget
        if not large or self.busy or (now := self._env.now()) < self._count_files_at:
            return
        causes = self._number, state.floors()
        if causes != self._searched_for or now >= self._searched_at + _WITHOUT_RELEASE:
            blobs = freeze(state)[1]
            self._searched_for, self._searched_at = causes, now
            self._search_gap = len(blobs) / _BLOBS_A_SECOND
            needed = {blob.place.file for blob in blobs if blob.place} | {self._end.file}
            spent = [size for number, size in self._files.items() if number not in needed]
            if sum(spent) > self._memory.budget or len(spent) > _MOST_SPENT_FILES:
                self.save(state)
        self._count_files_at = now + self._search_gap

    def reader(self, blob: Blob) -> Callable[[], Buffer]:
        """A job for any thread. It gives the bytes, or raises `Unreadable` or `ReadFailed`."""
        data = blob.data
        return self._disk_reader(blob) if data is None else lambda: data

    def read_for_copy(
        self, job: Callable[[], T], done: Callable[[T], None], failed: Callable[[Exception], None]
    ) -> None:
        """Run a job that reads blobs to check them, or to send them to another broker."""
        end = self.copy_reads.begin()

        def ended(then: Callable[[Any], None], outcome: object) -> None:
            end()
            then(outcome)

        self._env.work("disk", job, partial(ended, done), partial(ended, failed))

    def read_back(self, blobs: list[Blob], log: bool) -> Callable[[], set[Place]]:
        """A job that gives the places at which these blobs, and perhaps the log, are not sound."""
        readers = {blob.place: self._disk_reader(blob) for blob in blobs if blob.place}
        start, records = Place(self._end.file, 0), len(self._log)
        size = self._files.get(start.file, 0) if log else 0

        def log_is_whole() -> bool:
            with suppress(OSError):
                return len(read_log(self._disk, self._shard, {start.file: size})) >= records
            return False

        def rotten() -> set[Place]:
            for number in {place.file for place in readers} | ({start.file} if size else set()):
                with suppress(OSError):
                    self._disk.uncache(self._shard, number)
            places = {place for place, read in readers.items() if not succeeds(read)}
            return places | {start} if size and not log_is_whole() else places

        return rotten

    def _disk_reader(self, blob: Blob) -> Callable[[], Buffer]:
        place, digest, size = blob.place, blob.digest, blob.size

        def read_at(place: Place | None) -> Buffer | None:
            try:
                body = place and Body(self._disk.read(self._shard, *place, size))
            except FileNotFoundError:
                return None
            except (OSError, MemoryError) as error:
                cause = str(error) or repr(error)
            else:
                return body.data if body and body.digest == digest else None
            raise ReadFailed(digest, cause)  # Out here it keeps no frames, nor their blobs, alive.

        def read() -> Buffer:
            tried = place
            while (data := read_at(tried)) is None:
                if (moved := place and self._places.get(digest)) in (tried, None):
                    raise Unreadable(digest)
                tried = moved  # A snapshot has emptied its file meanwhile.
            return data

        return read

    def erase(self) -> None:
        """Other brokers have the shard now. A disk that fails must not get it straight back."""
        if self.error:
            self._failure = self._env.now() + self._penalty, self.error
            self._penalty = min(2 * self._penalty, _LONGEST_FAILING)
            self._room_needed = self.size + self._began[1] if self._full else 0
        self._state, self._loose, self._waiting = None, [], []
        self._offered.clear()
        self.syncs.clear()
        self._take([])
        self.changes = Changes()
        self.error, self._erased = "", self._busy
        self._remove(list(self._files))

    def _adopt(self, state: ShardState, link: Callable[[int], LinkedFile]) -> None:
        """If it fails, the pieces are written as any others."""
        number = self._number = self._number + 1

        def ended(file: LinkedFile | Exception) -> None:
            self._files[number] = 0
            if self._erased or isinstance(file, Exception):
                self._remove([number])
            else:
                self._files[number] = file.size
                self._full_at -= file.size
                for name, (digest, offset) in file.pieces.items():
                    piece = state.piece_named(" ".join(map(str, name)))
                    if piece and piece.digest == digest and not piece.place:
                        piece.place = Place(number, offset)
            self._busy = self._erased = False
            self._write()

        self._busy, self._began = True, (self._env.now(), FILE_OF_BLOBS)
        self._env.work("disk", partial(link, number), ended, ended)

    def _write(self) -> None:
        if self._offered and not self._busy:
            return self._adopt(*self._offered.popleft())
        if self._busy or not (self._state or self._loose):
            return
        state, loose, waiting = self._state, self._loose, self._waiting
        self._state, self._loose, self._waiting = None, [], []
        batch = Batch(self._disk, self._shard, self._number)
        if loose:
            batch.add_blobs(_distinct(self._unwritten(loose)))
            self.changes.forget()  # Only a shard's newest file can be appended to.
        named = self._add_changes(batch, state) if state else None
        if named is not None and self._must_vouch:
            self._vouch(batch, self._end)
        self._must_vouch = False  # A write that fails is followed by a snapshot, which vouches.
        snapshot = False
        if state and named is None:
            named, snapshot = self._add_snapshot(batch, state), True
        blobs = loose + (named or [])
        was = [blob.place for blob in blobs]
        new_files = range(self._number + 1, batch.last_file + 1)
        self._number = batch.last_file

        def undo() -> None:
            self._files |= dict.fromkeys(new_files, 0)
            self._remove(list(new_files))

        def abandon() -> None:
            """The shard was erased while this was being written."""
            self._busy = self._erased = False
            undo()
            self._write()

        def written(_: None) -> None:
            if self._erased:
                return abandon()
            self._busy, self.error, self._penalty, self._room_needed = False, "", _FAILING, 0
            self._files |= batch.sizes
            self._took = self._env.now() - self._began[0]
            if snapshot:
                self._log, self._places = batch.records, batch.records[0].places
                self.unread, self._unmovable = False, set()
            elif state:
                self._log += batch.records
                self._places |= batch.records[0].places
            for blob, place in zip(blobs, was, strict=True):
                if blob.place == place:  # Not one that has been found damaged meanwhile.
                    now = batch.places.get(blob.digest) or self._places.get(blob.digest)
                    blob.place = now if snapshot else place or now
            if snapshot:
                needed = batch.keeps | batch.sizes.keys()
                self._remove([old for old in self._files if old not in needed])
            if self._memory.used > SPILL_AT * self._memory.budget:
                for blob in blobs:
                    if blob.digest in batch.places and blob.place == batch.places[blob.digest]:
                        blob.evict()
            for then in waiting:
                then()
            self._write()

        def failed(error: Exception) -> None:
            if self._erased:
                return abandon()
            self._busy = False
            if isinstance(error, Unmovable):
                self._unmovable.add(error.file)
            else:
                if not self.error:
                    log.error("cannot write %s's steps to disk: %s", self._shard, error)
                self.error = str(error)
                self._full = isinstance(error, OSError) and error.errno == errno.ENOSPC
            self.changes.forget()  # Nothing may follow a record that is torn.
            undo()
            self._state = self._state or state
            self._loose, self._waiting = loose + self._loose, waiting + self._waiting
            self._timer.set(RETRY if self.error else 0)

        self._busy, self._began = True, (self._env.now(), batch.size)
        self._env.work("disk", batch.write, written, failed)

    def _disk_state_of(self, state: ShardState) -> DiskState:
        return replace(state.disk_state(), witnessed=self._witness())

    def _add_changes(self, batch: Batch, state: ShardState) -> list[Blob] | None:
        """Gives the blobs that the record names, or None if a snapshot is due."""
        changes = self.changes.take(state)
        if changes is None:
            return None
        frozen, blobs = freeze(changes)
        fresh = _distinct(self._unwritten(blobs))
        if self._end.offset + sum(blob.size for blob in fresh) > self._full_at:
            return None
        places = {b.digest: b.place for b in blobs if b.place and b.digest not in self._places}
        self._end = batch.add_record(self._end, self._disk_state_of(state), frozen, places, fresh)
        return blobs

    def _add_snapshot(self, batch: Batch, state: ShardState) -> list[Blob]:
        """Gives the blobs whose places it changes. Those that pin a wasteful file move."""
        self.changes.begin(state)
        frozen, blobs = freeze(state)
        places: dict[bytes, Place] = {}
        kept, files = dict.fromkeys(self._files, 0), set()
        moving = []
        for blob in blobs:  # There may be 100,000, and the broker's turn waits.
            place = blob.place
            if place and place.file in kept and blob.digest not in places:
                places[blob.digest] = place
                kept[place.file] += blob.size
                files.add(place.file)
            else:
                moving.append(blob)
        fresh = [b for b in _distinct(self._unwritten(moving)) if b.digest not in batch.places]
        for blob in moving:
            if blob.place and blob.digest not in places:
                places[blob.digest] = blob.place
                files.add(blob.place.file)
        size = sum(blob.size for blob in fresh)
        named = sum(kept.values()) + size
        slack = min(disk_use.slack(self.changes.step), self._memory.budget, self._disk.free() // 32)
        most_waste = disk_use.most_waste(named, slack)
        movable = {n: kept[n] for n in files - self._unmovable if n in kept}  # One may be gone.
        emptied = files_to_empty(self._files, movable, most_waste)
        batch.keeps = files - emptied
        renewed = {blob.digest for blob in fresh} | batch.places.keys()
        if emptied or renewed:
            found = [
                blob
                for blob in blobs
                if blob.digest in renewed or (blob.place and blob.place.file in emptied)
            ]
            moving += found
            batch.add_blobs(_distinct(b for b in found if b.digest not in renewed))
        if size > FILE_OF_BLOBS:
            batch.add_blobs(fresh)
            fresh = []
        on_disk = self._disk_state_of(state)
        places |= batch.places
        end = batch.add_record(batch.new_file(), on_disk, frozen, places, fresh)
        self._vouch(batch, end)
        snapshot = end.offset - sum(blob.size for blob in fresh)
        self._full_at = self._end.offset + disk_use.most_appended(named, snapshot, slack)
        return moving

    def _vouch(self, batch: Batch, end: Place) -> None:
        """Follow the batch's record with an empty one. Rot in a last record would look torn."""
        self._end = batch.add_record(end, batch.records[-1].state, b"", {}, [])

    def _unwritten(self, blobs: list[Blob]) -> list[Blob]:
        for blob in blobs:
            if blob.place and blob.place.file not in self._files:
                blob.place = self._places.get(blob.digest) if blob.data is None else None
        return [blob for blob in blobs if not blob.place and blob.data is not None]

    def _remove(self, numbers: list[int]) -> None:
        """It may be tried again at any time, since no number is used twice."""

        def attempt(failed: Callable[[Exception], None]) -> None:
            remove = partial(self._disk.remove, self._shard, numbers)
            self._env.work("disk", remove, lambda _: None, failed)

        def again(_: Exception) -> None:
            self._env.later(RETRY, partial(attempt, again))

        def warn(error: Exception) -> None:
            log.warning("cannot remove old steps, and will keep trying: %s", error)
            again(error)

        for number in numbers:
            del self._files[number]
        if numbers:
            attempt(warn)


def _distinct(blobs: Iterable[Blob]) -> list[Blob]:
    return list({blob.digest: blob for blob in blobs}.values())
