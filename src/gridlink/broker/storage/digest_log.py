"""The digests of a shard's puts, on disk although the pieces are only in memory.

A power cut takes the pieces, which some consumers may have read. A model that then puts other
values for those steps must hear of it. So the far holder lets nobody see a piece until this log has
its digest. A disk that fails or is very slow is not waited for, since the copies are in memory.
"""

import logging
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress

import msgspec
from msgspec import Struct

from gridlink.broker.disk import Disk
from gridlink.broker.state.rank_state import DIGEST
from gridlink.broker.state.shard_state import LostPuts, ShardState, output_name
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Timer

log = logging.getLogger(__name__)

_HEADER = struct.Struct("<I16s")
"""The length and the digest of the MessagePack that follows. A record is padded to a block."""
_MOST_APPENDED = 1 << 17
_RETRY = 5.0
_PATIENCE = 1.0
"""After a write that takes longer, nothing waits for the log until one has been quicker."""

Output = tuple[str, int, str]


class _Record(Struct, array_like=True):
    generation: int
    history: int
    runs: list[tuple[str, int, int, bytes]]
    """An output's name, its first put here, its period, and the digests from there on."""


class DigestLog:
    """A file begins with all the digests that the shard has, and later records have the new."""

    def __init__(self, env: Env, disk: Disk, shard: str) -> None:
        self._env, self._disk, self._shard = env, disk, shard
        self._state: ShardState | None = None
        self._written: dict[Output, int] = {}
        """The first put of each that the file lacks."""
        self._changed: set[Output] = set()
        self._file = self._end = self._full_at = 0
        self._busy = self._failed = self._unwanted = False
        self._timer = Timer(env, self._write)
        self._after_this: list[Callable[[], None]] = []
        self._after_next: list[Callable[[], None]] = []
        """What waits for the write that is under way, and for the one after it."""
        self._began, self._slow = 0.0, False
        self._overdue = Timer(env, self._stop_waiting)

    def read(self, generation: int, history: int) -> LostPuts:
        """The puts that were made then. Raises OSError if a read fails."""
        found: LostPuts = {}
        for record in self._records():
            if (record.generation, record.history) == (generation, history):
                for name, first, period, digests in record.runs:
                    for at in range(0, len(digests), DIGEST):
                        time = first + at // DIGEST * period
                        found.setdefault(name, {})[time] = digests[at : at + DIGEST]
        return found

    def follow(self, state: ShardState) -> None:
        """An epoch has begun, whose puts are not synced."""
        self._state, self._full_at, self._unwanted = state, 0, False
        if state.lost or any(member.streams for _, _, member in state.everyone()):
            self._timer.set()

    def note(self, component: str, rank: int, output: str) -> None:
        if self._state is not None:
            self._changed.add((component, rank, output))
            self._timer.set(_RETRY if self._failed else 0)

    def after(self, action: Callable[[], None]) -> None:
        """Once every put that has been noted is on disk. Actions keep their order."""
        if self._failed or self._slow or not (self._changed or self._busy):
            return action()
        (self._after_next if self._changed else self._after_this).append(action)
        self._overdue.set(_PATIENCE)

    def seal(self) -> None:
        self._state, self._changed = None, set()
        self._after_this, self._after_next = [], []

    def erase(self) -> None:
        """Other brokers have the shard now."""
        if not self._unwanted:
            self._unwanted = True
            self._env.work("disk", self._remove_before, lambda _: None, lambda _: None)

    def _write(self) -> None:
        if self._busy or (state := self._state) is None:
            return
        anew = self._end >= self._full_at
        if anew:
            self._written, self._end = {}, 0
            self._changed = {(c, r, o) for c, r, member in state.everyone() for o in member.streams}
        runs = [self._run(state, output) for output in self._changed]
        runs += [(n, t, 0, d) for n, puts in state.lost.items() if anew for t, d in puts.items()]
        text = msgspec.msgpack.encode(_Record(state.generation, len(state.rewinds), runs))
        record = _HEADER.pack(len(text), Body.of(text).digest) + text
        record += bytes(-len(record) % self._disk.block)
        offset, self._end = self._end, self._end + len(record)
        if anew:
            self._full_at = 4 * self._end + _MOST_APPENDED

        def write() -> None:
            if anew:
                self._file = max(self._files(), default=0) + 1
            self._disk.write(self._shard, self._file, offset, [record])
            if anew:
                self._remove_before(self._file)

        self._busy, self._changed, self._began = True, set(), self._env.now()
        self._after_this, self._after_next = self._after_next, []
        self._env.work("disk", write, self._finished, self._finished)

    def _finished(self, error: Exception | None) -> None:
        if error and not self._failed:
            log.warning("cannot write the digests of %s's steps: %s", self._shard, error)
        self._busy, self._failed = False, error is not None
        if error:
            self._full_at = 0
        if self._changed or not self._full_at:
            self._timer.set(_RETRY if error else 0)
        self._slow = self._env.now() - self._began >= _PATIENCE
        self._let_go(everything=self._failed or self._slow)

    def _stop_waiting(self) -> None:
        if self._busy and (left := self._began + _PATIENCE - self._env.now()) <= 0:
            self._slow = True
            self._let_go(everything=True)
        elif self._after_this or self._after_next:
            self._overdue.set(left if self._busy else _PATIENCE)

    def _let_go(self, everything: bool) -> None:
        due, self._after_this = self._after_this, []
        if everything:
            due, self._after_next = due + self._after_next, []
        for action in due:
            action()

    def _run(self, state: ShardState, output: Output) -> tuple[str, int, int, bytes]:
        stream = state.members[output[0]][output[1]].streams[output[2]]
        count = len(stream.digests) // DIGEST
        if output in self._written:
            count = min(count, (stream.next - self._written[output]) // stream.period)
        self._written[output] = stream.next
        digests = bytes(stream.digests[len(stream.digests) - count * DIGEST :])
        return output_name(*output), stream.next - count * stream.period, stream.period, digests

    def _files(self) -> dict[int, int]:
        return self._disk.files().get(self._shard, {})

    def _remove_before(self, number: int | None = None) -> None:
        if old := [each for each in self._files() if number is None or each < number]:
            self._disk.remove(self._shard, old)

    def _records(self) -> Iterator[_Record]:
        """A record that is torn or has rotted is passed over."""
        for number, size in sorted(self._files().items()):
            data = self._disk.read(self._shard, number, 0, size).tobytes()
            for at in range(0, len(data) - _HEADER.size, self._disk.block):
                length, digest = _HEADER.unpack_from(data, at)
                start = at + _HEADER.size
                if 0 < length <= len(data) - start:
                    text = data[start : start + length]
                    with suppress(msgspec.DecodeError):
                        if Body.of(text).digest == digest:
                            yield msgspec.msgpack.decode(text, type=_Record)
