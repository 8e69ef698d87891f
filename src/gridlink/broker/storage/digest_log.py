"""The digests of a shard's puts, on disk although the pieces are only in memory.

A power cut takes the pieces, which some consumers may have read. A model that then puts other
values for those steps must hear of it. So nobody sees a piece until both holders' logs have its
digest: see `replication/digest_gate.py`. A log that cannot be written is removed, as even a full
disk allows, so that it does not pass for whole.

The log also says which gets had begun: see `replication/get_gate.py`.

A native writer makes every write. It is given each file full of zeros, since a sync that changes
neither a file's size nor its extents needs no journal commit.
"""

import errno
import logging
import os
import struct
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypedDict, TypeVar

import msgspec
from msgspec import Struct

from gridlink.broker.disk import Disk
from gridlink.broker.state.rank_state import DIGEST, OutputState
from gridlink.broker.state.shard_state import Gets, LostPuts, ShardState, output_name
from gridlink.config.times.periods import Interval, count_due, due_times
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Timer
from gridlink.wire.lines import Writer

log = logging.getLogger(__name__)

T = TypeVar("T")
_HEADER = struct.Struct("<I16s")
"""The length and the digest of the MessagePack that follows. A record is padded to a block."""
_LIST = b"\xdd"
"""How the writer begins a record's entries. Any other record is one `_Runs`."""
FEWEST_BLOCKS, MOST_BLOCKS = 32, 512
"""For appends. Each file has twice the room of the last."""
_RETRY = 5.0
PATIENCE = 1.0
"""Seconds for which one holder's log is waited for."""

Output = tuple[str, int, str]
_Precedence = tuple[int, int, int, int]
"""A generation, epoch, life and attachment."""


class _Runs(Struct, array_like=True):
    """Digests of steps that stand in this epoch."""

    generation: int
    history: int
    runs: list[tuple[str, int, Interval, bytes]]
    """An output's name, its first put here, its period, and the digests from there on."""
    epoch: int = 0
    gets: Gets = {}


class _Offered(TypedDict):
    """A digest that was written before far had judged its put."""

    of: tuple[str, int, _Precedence]
    """The output's name, the history, and who put it."""
    put: tuple[int, bytes]


class Digests(Struct):
    whole: bool
    latest: dict[str, dict[int, tuple[_Precedence, bytes]]] = {}
    gets: Gets = {}

    @property
    def puts(self) -> LostPuts:
        return {name: {t: d for t, (_, d) in puts.items()} for name, puts in self.latest.items()}

    def note(self, name: str, time: int, precedence: _Precedence, digest: bytes) -> None:
        """Nobody offers a step that stands, so an earlier attachment's bytes were never seen."""
        puts = self.latest.setdefault(name, {})
        if time not in puts or puts[time][0] <= precedence:
            puts[time] = precedence, digest

    def note_gets(self, gets: Gets) -> None:
        self.gets |= {name: t for name, t in gets.items() if t > self.gets.get(name, -1)}

    def merge(self, other: "Digests") -> None:
        self.note_gets(other.gets)
        for name, puts in other.latest.items():
            for time, each in puts.items():
                self.note(name, time, *each)


class DigestLog:
    """A file begins with all the digests that the shard has, and later records have the new."""

    def __init__(self, env: Env, disk: Disk, shard: str) -> None:
        self._env, self._disk, self._shard = env, disk, shard
        self._state: ShardState | None = None
        self.writer: Writer | None = None
        """Each epoch has its own."""
        self._written: dict[Output, int] = {}
        """The first put of each that the file may lack."""
        self._changed: set[Output] = set()
        self._ahead: dict[Output, dict[int, bytes]] = {}
        """The near holder hears of a put before its state has it."""
        self._offers: list[tuple[Output, tuple[int, int], m.Offer]] = []
        """Likewise, those of which it has heard from their ranks."""
        self._gets: Gets = {}
        """Those of this epoch."""
        self._new_gets: Gets = {}
        self._after_new_gets: list[Callable[[], object]] = []
        self._after_gets: deque[tuple[int, Callable[[], object]]] = deque()
        """What waits for gets that the writer has yet to be given, and for one of its entries."""
        self._replaying: set[Output] = set()
        """Those for which the file has lost steps' digests in place of their replay's."""
        self._file = self._first_entry = self._awaited = 0
        """The numbers of the writer's file and of two entries, or 0."""
        self._blocks = FEWEST_BLOCKS
        self._busy = self._resting = self._untidy = self._discarded = self._unwanted = False
        self._timer, self._retry = Timer(env, self._advance), Timer(env, self._try_again)
        self._after_this: Callable[[bool], None] | None = None
        self._after_next: Callable[[bool], None] | None = None
        """The last to wait for the entry that is awaited, and for the one after it."""
        self.error = ""
        """Why the log can be neither written nor removed, if so."""

    def read(self, generation: int, history: int, epoch: int = 0) -> Digests:
        """The puts that were made from then on. Raises OSError if a read fails."""
        found = Digests(whole=False)
        for number, size in sorted(self._files().items()):
            data = self._disk.read(self._shard, number, 0, size).tobytes()
            sound, current, last = 0, False, 0
            for start, last, entries in self._records(data):
                sound = last if start == sound else sound
                for entry in entries:
                    current = entry.epoch >= epoch if isinstance(entry, _Runs) else current
                    if isinstance(entry, _Runs) and entry.history == history:
                        found.note_gets(entry.gets if entry.generation >= generation else {})
                    for name, time, in_history, precedence, digest in _puts_in(entry):
                        if precedence[0] >= generation and in_history == history:
                            found.note(name, time, precedence, digest)
            found.whole |= current and sound == last
        return found

    def follow(self, state: ShardState) -> None:
        """An epoch has begun, whose puts are not synced."""
        if self._state is not state:
            self._state, self._unwanted = state, False
            self.writer = self._env.lines.writer(self._disk.block, self._timer.set)
            self._try_again()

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
        self._timer.set()

    def entry(self, output: Output, attachment: tuple[int, int]) -> bytes:
        """For a grant: all of an entry but its time and digest."""
        return self._offered(output, attachment, 0, b"")[:-3]

    def offered(self, output: Output, attachment: tuple[int, int], offer: m.Offer) -> None:
        """The writer has it. The next file needs it too."""
        if self._state is not None:
            self._offers.append((output, attachment, offer))

    def add_gets(self, gets: Gets, then: Callable[[], object]) -> None:
        """Calls back once they are on disk, however long that takes."""
        self._gets |= {name: max(t, self._gets.get(name, t)) for name, t in gets.items()}
        self._new_gets |= gets
        self._after_new_gets.append(then)
        self._timer.set()

    def seal(self) -> None:
        self._gets, self._new_gets, self._after_gets, self._after_new_gets = {}, {}, deque(), []
        if self.writer:
            self._env.lines.dismiss(self.writer)
        self._state, self._changed, self._ahead, self._offers = None, set(), {}, []
        self.writer = self._after_this = self._after_next = None
        self._file = self._awaited = 0
        self._blocks = FEWEST_BLOCKS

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

    def _advance(self) -> None:
        if (writer := self.writer) is None:
            return
        if 0 < self._awaited <= writer.written:
            self._awaited, self.error = 0, ""
            answer, self._after_this = self._after_this, None
            if answer:
                answer(True)
        while self._after_gets and self._after_gets[0][0] <= writer.written:
            self._after_gets.popleft()[1]()
        has_news = self._changed or self._new_gets
        if self._file and has_news and not 0 < self._awaited <= writer.begun:
            self._append(anew=False)
        if self._busy or self._resting:
            return
        has_begun = self._file and writer.written >= self._first_entry
        if self._file and writer.error and not (has_begun and writer.error == errno.ENOENT):
            self._give_up(OSError(writer.error, os.strerror(writer.error)))
        elif has_begun and self._untidy and not writer.error:
            self._untidy = False
            self._work(partial(self._tidy, self._file), lambda _: None)
        elif not self._file or writer.error or writer.full:  # Its folder may have been moved.
            self._make_file()

    def _try_again(self) -> None:
        self._resting = False
        self._timer.set()

    def _work(self, job: Callable[[], T], then: Callable[[T], None]) -> None:
        def done(result: T) -> None:
            self._busy = False
            self._timer.set()
            then(result)

        self._busy = True
        self._env.work("disk", job, done, self._failed)

    def _make_file(self) -> None:
        """The writer goes on in the last one meanwhile."""
        assert self._state is not None
        streams = (each for _, _, rank in self._state.everyone() for each in rank.streams.values())
        blocks = self._blocks + 4 * sum(len(each.digests) for each in streams) // self._disk.block
        self._blocks = min(2 * self._blocks, MOST_BLOCKS)

        def make() -> int | OSError:
            try:
                number = max(self._files(), default=0) + 1
                self._disk.write(self._shard, number, 0, [bytes(blocks * self._disk.block)])
            except OSError as error:
                self._remove_before()
                return error.with_traceback(None)
            return number

        self._work(make, partial(self._begin_file, blocks * self._disk.block * 7 // 8))

    def _begin_file(self, full_at: int, made: int | OSError) -> None:
        if isinstance(made, OSError):
            return self._discard(made)
        if (writer := self.writer) is None:
            if self._unwanted:
                self._unwanted = False
                self.erase()
            return
        self._leave_file()
        self._env.lines.take_in()
        self._file, self._untidy, self._discarded = made, True, False
        self._append(anew=True)
        self._first_entry = self._awaited
        try:
            writer.resume(*self._disk.synced(self._shard, made), full_at)
            self._env.run_writer(writer)
        except OSError as error:  # The process is at a limit.
            self._give_up(error)

    def _leave_file(self) -> None:
        if self.writer:
            self.writer.pause(False)
        self._file = self._awaited = 0
        self._after_this, self._after_next = None, self._after_next or self._after_this

    def _append(self, anew: bool) -> None:
        state, writer = self._state, self.writer
        assert state is not None and writer is not None
        if anew:
            self._written = {}
            self._changed = {(c, r, o) for c, r, member in state.everyone() for o in member.streams}
            self._offers = [o for o in self._offers if o[2].time >= self._stream(o[0]).next]
            for output, attachment, offer in self._offers:
                writer.add(self._offered(output, attachment, offer.time, offer.digest[:DIGEST]))
        runs = [self._run(output, state.lost) for output in self._changed]
        for output in self._changed & self._ahead.keys():
            lost = state.lost.get(name := output_name(*output), {})
            runs += [(name, t, 0, lost.get(t, d)) for t, d in self._ahead[output].items()]
        runs += [(n, t, 0, d) for n, puts in state.lost.items() if anew for t, d in puts.items()]
        for name, time in state.begun_gets() if anew else ():
            self._gets[name] = max(time, self._gets.get(name, time))
        gets, self._new_gets = self._gets if anew else self._new_gets, {}
        entry = _Runs(state.generation, len(state.rewinds), runs, state.epoch, gets)
        self._awaited, self._changed = writer.add(msgspec.msgpack.encode(entry)), set()
        self._after_gets += ((self._awaited, then) for then in self._after_new_gets)
        self._after_new_gets = []
        self._after_this, self._after_next = self._after_next or self._after_this, None

    def _offered(self, output: Output, attachment: tuple[int, int], *put: int | bytes) -> bytes:
        state = self._state
        assert state is not None
        of = output_name(*output), len(state.rewinds), (state.generation, state.epoch, *attachment)
        return msgspec.msgpack.encode({"of": of, "put": put})

    def _give_up(self, error: OSError) -> None:
        self._work(self._remove_before, lambda _: self._discard(error))

    def _discard(self, error: OSError) -> None:
        """The files have been removed."""
        if not self._discarded:
            log.warning("cannot write the digests of %s's steps: %s", self._shard, error)
        self._rest()
        self._discarded, self.error = True, ""
        answer, self._after_next = self._after_next, None
        if answer:
            answer(False)

    def _failed(self, error: Exception) -> None:
        if not self.error:
            log.error("cannot write or remove the digests of %s's steps: %s", self._shard, error)
        self._rest()
        self._busy, self._discarded, self.error = False, False, str(error) or repr(error)

    def _rest(self) -> None:
        self._leave_file()
        self._resting, self._blocks = True, FEWEST_BLOCKS
        self._retry.set(_RETRY)

    def _tidy(self, number: int) -> None:
        with suppress(OSError):
            self._remove_before(number)

    def _stream(self, output: Output) -> OutputState:
        assert self._state is not None
        return self._state.members[output[0]][output[1]].streams[output[2]]

    def _run(self, output: Output, lost: LostPuts) -> tuple[str, int, Interval, bytes]:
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

    def _records(self, data: bytes) -> Iterator[tuple[int, int, list[_Runs | _Offered]]]:
        """With the offsets of each and of the next. One that is torn or rotten is passed over."""
        for at in range(0, len(data) - _HEADER.size, self._disk.block):
            length, digest = _HEADER.unpack_from(data, at)
            start, end = at + _HEADER.size, at + _HEADER.size + length
            if length and end <= len(data) and Body.of(text := data[start:end]).digest == digest:
                text = text if text.startswith(_LIST) else b"\x91" + text
                with suppress(msgspec.DecodeError):
                    entries = msgspec.msgpack.decode(text, type=list[_Runs | _Offered])
                    yield at, end + -end % self._disk.block, entries


def _puts_in(entry: _Runs | _Offered) -> Iterator[tuple[str, int, int, _Precedence, bytes]]:
    """The name, time, history, precedence and digest of each."""
    if isinstance(entry, dict):
        (name, history, precedence), (time, digest) = entry["of"], entry["put"]
        yield name, time, history, precedence, digest
        return
    stands = entry.generation, entry.epoch, m.ANY, m.ANY
    for name, first, period, digests in entry.runs:
        for at in range(0, len(digests), DIGEST):
            time = first + at // DIGEST * period
            yield name, time, entry.history, stands, digests[at : at + DIGEST]
