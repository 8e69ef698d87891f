"""Keeps a shard's horizons on this broker's disk, while its puts are only in memory.

A file begins with all of them, and each later record has those that have risen. A log that cannot
be written is removed, as even a full disk allows, so that it does not pass for whole.

Gets may wait for each record, so a native thread makes the usual append. If that fails, a thread of
the pool makes it again, and judges the failure.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import Struct, msgpack

from gridlink.broker.disk import Disk
from gridlink.broker.state.shard_state import ShardState
from gridlink.broker.storage.put_log import Base, LoggedPut
from gridlink.upgrade.digests import Digests
from gridlink.wire.block_records import pack, unpack
from gridlink.wire.env import Env, Timer
from gridlink.wire.horizons import Horizons
from gridlink.wire.lines import Writer

log = logging.getLogger(__name__)

MOST_BLOCKS = 128
"""The length at which a new file is begun."""
_RETRY = 5.0
PATIENCE = 1.0
"""Seconds for which a small write is waited for, where it can be done without."""


class _Record(Struct, array_like=True):
    generation: int
    history: int
    epoch: int
    horizons: Horizons


class StoredHorizons(Struct):
    """What one holder's disk has after an unclean end."""

    whole: bool = False
    """Whether that is all that the disk was given in the shard's last epoch."""
    horizons: Horizons | None = None
    digests: Digests | None = None
    """What an earlier release kept instead."""
    puts: list[LoggedPut] = []
    """Those in its log of puts, without their pieces."""
    base: Base | None = None
    """The newest there that is whole."""


class HorizonLog:
    def __init__(self, env: Env, disk: Disk, shard: str, old_digests: Disk | None = None) -> None:
        """`old_digests` has an earlier release's files. They go once this log has been written."""
        self._env, self._disk, self._shard, self._old_digests = env, disk, shard, old_digests
        self._state: ShardState | None = None
        self._news = Horizons()
        self._waiting: list[Callable[[], object]] = []
        self._file = self._end = 0
        """The file that takes appends, or 0, and its length."""
        self._busy = self._resting = self._discarded = self._unwanted = False
        self._writer: Writer | None = None
        self._timer, self._retry = Timer(env, self._advance), Timer(env, self._try_again)
        self.began: float | None = None
        """When the write that is under way did."""
        self.error = ""
        """Why the log can be neither written nor removed, if so."""

    def read(self, generation: int, history: int, epoch: int) -> StoredHorizons:
        """The horizons from that generation on. It blocks, and raises OSError if a read fails."""
        found, horizons = StoredHorizons(), Horizons()
        for data in self._contents(self._disk):
            texts, is_sound = unpack(data, self._disk.block)
            for record in (msgpack.decode(text, type=_Record) for text in texts):
                found.whole |= is_sound and record.epoch >= epoch
                if record.history == history and record.generation >= generation:
                    horizons.merge(record.horizons)
                    found.horizons = horizons
        if (old := self._old_digests) and (files := self._contents(old)):
            found.digests = Digests.of(files, old.block, generation, history, epoch)
        return found

    def follow(self, state: ShardState) -> None:
        """An epoch has begun, whose puts are not synced."""
        if self._state is not state:
            self._state, self._unwanted, self._file = state, False, 0
            self._try_again()

    def begin(self, state: ShardState, then: Callable[[], None]) -> None:
        """Follow it, and call back once, when the disk has answered or has had its time."""
        waiting = [then]

        def go_on() -> None:
            if waiting:
                waiting.pop()()

        self.follow(state)
        self.add(Horizons(), go_on)
        self._env.later(PATIENCE, go_on)

    def add(self, news: Horizons, then: Callable[[], object]) -> None:
        """Raise the shard's horizons. Calls back, in order, once the disk has them or has none."""
        assert self._state is not None
        self._state.horizons.merge(news)
        self._news.merge(news)
        self._waiting.append(then)
        self._timer.set()

    def seal(self) -> None:
        self._state, self._news, self._waiting = None, Horizons(), []
        if self._writer:
            self._timer.set()

    def erase(self) -> None:
        """Other brokers have the shard now."""
        if not self._unwanted:
            self._unwanted = True
            self._discarded = self._resting = False
            self._timer.set()

    def _try_again(self) -> None:
        self._resting = self._discarded = False
        self._timer.set()

    def _advance(self) -> None:
        if self._busy:
            return
        if self._state is None:
            self._end_writer()
        if self._discarded:
            waiting, self._waiting = self._waiting, []
            for then in waiting:
                then()
        elif self._resting:
            return
        elif self._state is not None and (self._waiting or not self._file):
            self._write(self._state)
        elif self._unwanted:
            self._discard()

    def _write(self, state: ShardState) -> None:
        disk, waiting = self._disk, self._waiting
        file = self._file if self._end < MOST_BLOCKS * disk.block else 0
        horizons, offset = (self._news, self._end) if file else (state.horizons, 0)
        text = msgpack.encode(_Record(state.generation, len(state.rewinds), state.epoch, horizons))
        record, epoch = pack(text, disk.block), state.epoch
        self._news, self._waiting = Horizons(), []

        def is_current() -> bool:
            return self._state is not None and self._state.epoch == epoch

        def write() -> int:
            number = file or max(self._files(disk), default=0) + 1
            disk.write(self._shard, number, offset, [record])
            if not file:
                with suppress(OSError):
                    self._remove(but=number)
            return number

        def written(number: int) -> None:
            self._ended()
            self.error = ""
            if is_current():
                self._file, self._end = number, offset + len(record)
                for then in waiting:
                    then()

        def failed(error: Exception) -> None:
            log.warning("cannot write the horizons of %s's reads: %s", self._shard, error)
            self._file, self._waiting = 0, waiting * is_current() + self._waiting
            self._discard()

        self._busy, self.began = True, self._env.now()
        in_pool = partial(self._env.work, "disk", write, written, failed)
        lent = disk.lend(self._shard, file, offset + len(record)) if file else None
        if lent and not self._writer:
            with suppress(OSError):  # There may be no room for one more thread.
                self._writer = self._env.writer()
        if not (lent and (writer := self._writer)):
            return in_pool()

        def appended() -> None:
            if writer.progress()[2]:
                self._end_writer()
                in_pool()
            else:
                written(file)

        writer.write_at(lent, offset, record, appended)

    def _end_writer(self) -> None:
        if self._writer:
            self._writer.close()
        self._writer = None

    def _discard(self) -> None:
        def removed(_: None) -> None:
            self._ended()
            self._discarded, self.error = True, ""
            if self._state is not None:
                self._retry.set(_RETRY)

        def failed(error: Exception) -> None:
            if not self.error:
                log.error("cannot remove the horizons of %s's reads: %s", self._shard, error)
            self._ended()
            self._resting, self.error = True, str(error) or repr(error)
            self._retry.set(_RETRY)

        self._busy = True
        self._env.work("disk", self._remove, removed, failed)

    def _ended(self) -> None:
        self._busy, self.began = False, None
        self._timer.set()

    def _files(self, disk: Disk) -> dict[int, int]:
        return disk.files().get(self._shard, {})

    def _contents(self, disk: Disk) -> list[bytes]:
        files = sorted(self._files(disk).items())
        return [disk.read(self._shard, number, 0, size).tobytes() for number, size in files]

    def _remove(self, but: int = 0) -> None:
        for disk in filter(None, (self._disk, self._old_digests)):
            if numbers := [n for n in self._files(disk) if n != but or disk is not self._disk]:
                disk.remove(self._shard, numbers)
