"""The digests of a shard's puts, on disk although the pieces are only in memory.

A power cut takes the pieces, which some consumers may have read. A model that then puts other
values for those steps must hear of it. So nobody sees a piece until both holders' logs have its
digest: see `replication/digest_gate.py`. A log that cannot be written is removed, as even a full
disk allows, so that it does not pass for whole.
"""

import logging
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec import Struct

from gridlink.broker.disk import Disk
from gridlink.broker.state.rank_state import DIGEST, OutputState
from gridlink.broker.state.shard_state import LostPuts, ShardState, output_name
from gridlink.config.times.periods import Interval, Period, count_due, due_times
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Timer

log = logging.getLogger(__name__)

_HEADER = struct.Struct("<I16s")
"""The length and the digest of the MessagePack that follows. A record is padded to a block."""
_MOST_APPENDED = 1 << 17
_RETRY = 5.0
PATIENCE = 1.0
"""Seconds for which one holder's log is waited for."""

Output = tuple[str, int, str]


class _Record(Struct, array_like=True):
    generation: int
    history: int
    runs: list[tuple[str, int, Interval, bytes]]
    """An output's name, its first put here, its period, and the digests from there on."""
    epoch: int = 0


class Digests(NamedTuple):
    puts: LostPuts
    whole: bool


class DigestLog:
    """A file begins with all the digests that the shard has, and later records have the new."""

    def __init__(self, env: Env, disk: Disk, shard: str) -> None:
        self._env, self._disk, self._shard = env, disk, shard
        self._state: ShardState | None = None
        self._written: dict[Output, int] = {}
        """The first put of each that the file lacks."""
        self._changed: set[Output] = set()
        self._ahead: dict[Output, dict[int, bytes]] = {}
        """The near holder hears of a put before its state has it."""
        self._replaying: set[Output] = set()
        """Those for which the file has lost steps' digests in place of their replay's."""
        self._file = self._end = self._full_at = 0
        self._busy = self._discarded = self._unwanted = False
        self._timer = Timer(env, self._write)
        self._after_this: Callable[[bool], None] | None = None
        self._after_next: Callable[[bool], None] | None = None
        """The last to wait for the write that is under way, and for the one after it."""
        self.error = ""
        """Why the log can be neither written nor removed, if so."""

    def read(self, generation: int, history: int, epoch: int = 0) -> Digests:
        """The puts that were made from then on. Raises OSError if a read fails."""
        found: LostPuts = {}
        whole = False
        for number, size in sorted(self._files().items()):
            data = self._disk.read(self._shard, number, 0, size).tobytes()
            sound, current = 0, False
            for start, end, record in self._records(data):
                sound, current = end if start == sound else sound, record.epoch >= epoch
                if record.generation >= generation and record.history == history:
                    for name, first, period, digests in record.runs:
                        for at in range(0, len(digests), DIGEST):
                            time = first + at // DIGEST * period
                            found.setdefault(name, {})[time] = digests[at : at + DIGEST]
                current &= sound == end
            whole |= current
        return Digests(found, whole)

    def follow(self, state: ShardState) -> None:
        """An epoch has begun, whose puts are not synced."""
        if self._state is not state:
            self._state, self._full_at, self._unwanted = state, 0, False
            self._timer.set()

    def begin(self, state: ShardState, then: Callable[[], None]) -> None:
        """Follow it, and call back once, when the disk has answered or has had its time."""
        waiting = [then]

        def go_on(_: bool = False) -> None:
            if waiting:
                waiting.pop()()

        self.follow(state)
        self._after_next = self._after_next or go_on
        self._env.later(PATIENCE, go_on)

    def add(self, note: m.NoteDigests, reply: Callable[[m.NoteDigestsReply], None]) -> None:
        """Of notes that share a write, only the last is answered."""
        for output, time, digest in note.puts:
            unput, ahead = self._stream(output).next, self._ahead.get(output, {}) | {time: digest}
            self._ahead[output] = {t: each for t, each in ahead.items() if t >= unput}
            self._changed.add(output)

        def answer(written: bool) -> None:
            reply(m.NoteDigestsReply(note.shard, note.epoch, note.number, note.sent, written))

        if self._discarded:
            return answer(False)
        self._after_next = answer
        self._timer.set(_RETRY if self.error else 0)

    def seal(self) -> None:
        self._state, self._changed, self._ahead = None, set(), {}
        self._after_this = self._after_next = None

    def erase(self) -> None:
        """Other brokers have the shard now."""

        def removed(_: None) -> None:
            self.error = ""

        def attempt() -> None:
            if self._unwanted:
                self._env.work("disk", self._remove_before, removed, again)

        def again(_: Exception) -> None:
            self._env.later(_RETRY, attempt)

        if not self._unwanted:
            self._unwanted = True
            attempt()

    def _write(self) -> None:
        if self._busy or (state := self._state) is None:
            return
        anew = self._end >= self._full_at
        if not (anew or self._changed):
            return
        if anew:
            self._written, self._end = {}, 0
            self._changed = {(c, r, o) for c, r, member in state.everyone() for o in member.streams}
        runs = [self._run(output, state.lost) for output in self._changed]
        for output in self._changed & self._ahead.keys():
            lost = state.lost.get(name := output_name(*output), {})
            runs += [(name, t, 0, lost.get(t, d)) for t, d in self._ahead[output].items()]
        runs += [(n, t, 0, d) for n, puts in state.lost.items() if anew for t, d in puts.items()]
        history = len(state.rewinds)
        text = msgspec.msgpack.encode(_Record(state.generation, history, runs, state.epoch))
        record = _HEADER.pack(len(text), Body.of(text).digest) + text
        record += bytes(-len(record) % self._disk.block)
        offset, self._end = self._end, self._end + len(record)
        if anew:
            self._full_at = 4 * self._end + _MOST_APPENDED

        def write() -> OSError | None:
            try:
                if anew:
                    self._file = max(self._files(), default=0) + 1
                self._disk.write(self._shard, self._file, offset, [record])
            except OSError as error:
                self._remove_before()
                return error
            if anew:
                with suppress(OSError):
                    self._remove_before(self._file)
            return None

        self._busy, self._changed = True, set()
        self._after_this, self._after_next = self._after_next, None
        was_discarded, self._discarded = self._discarded, False
        self._env.work("disk", write, partial(self._finished, was_discarded), self._failed)

    def _finished(self, was_discarded: bool, error: OSError | None) -> None:
        if error and not was_discarded:
            log.warning("cannot write the digests of %s's steps: %s", self._shard, error)
        self._busy, self._discarded, self.error = False, error is not None, ""
        answer, self._after_this = self._after_this, None
        if error:
            answer, self._after_next, self._full_at = self._after_next or answer, None, 0
        self._timer.set(_RETRY if error else 0)
        if answer:
            answer(not error)

    def _failed(self, error: Exception) -> None:
        if not self.error:
            log.error("cannot write or remove the digests of %s's steps: %s", self._shard, error)
        self._busy, self._full_at, self.error = False, 0, str(error) or repr(error)
        self._after_this, self._after_next = None, self._after_next or self._after_this
        self._timer.set(_RETRY)

    def _stream(self, output: Output) -> OutputState:
        assert self._state is not None
        return self._state.members[output[0]][output[1]].streams[output[2]]

    def _run(self, output: Output, lost: LostPuts) -> tuple[str, int, Period, bytes]:
        """A lost step's first version stands until its model has gone past all that were lost."""
        stream, name = self._stream(output), output_name(*output)
        if output in self._replaying and name not in lost:
            self._replaying.remove(output)
            self._written.pop(output, None)
        count = len(stream.digests) // DIGEST
        if output in self._written:
            count = min(count, count_due(stream.period, self._written[output], stream.next))
        self._written[output] = stream.next
        digests = bytes(stream.digests[len(stream.digests) - count * DIGEST :])
        first = stream.next - count * stream.period
        if name in lost:
            self._replaying.add(output)
            made = (digests[at : at + DIGEST] for at in range(0, len(digests), DIGEST))
            times = due_times(stream.period, first, stream.next)
            digests = b"".join(map(lost[name].get, times, made))
        return name, first, stream.period, digests

    def _files(self) -> dict[int, int]:
        return self._disk.files().get(self._shard, {})

    def _remove_before(self, number: int | None = None) -> None:
        if old := [each for each in self._files() if number is None or each < number]:
            self._disk.remove(self._shard, old)

    def _records(self, data: bytes) -> Iterator[tuple[int, int, _Record]]:
        """With the offsets of each and of the next. One that is torn or rotten is passed over."""
        for at in range(0, len(data) - _HEADER.size, self._disk.block):
            length, digest = _HEADER.unpack_from(data, at)
            start, end = at + _HEADER.size, at + _HEADER.size + length
            if length and end <= len(data) and Body.of(text := data[start:end]).digest == digest:
                with suppress(msgspec.DecodeError):
                    record = msgspec.msgpack.decode(text, type=_Record)
                    yield at, end + -end % self._disk.block, record
