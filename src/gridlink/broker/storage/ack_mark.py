"""How far both disks of a synced shard are known to have got, kept outside its log.

After a power cut a log may be unreadable, damaged, cut short or an old copy. One that is behind a
mark lacks saved steps. A mark is never ahead of a sound disk. A holder's own follows the answers,
and a third broker's precedes them: see `replication/mark_gate.py`.
"""

import logging
import os
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.util.durable import sync_folder
from gridlink.wire.body import Body, SharedFile
from gridlink.wire.env import Env, Timer
from gridlink.wire.records import Mark, Placement

log = logging.getLogger(__name__)

_MARK = struct.Struct("<4Q")
SUFFIX = ".acked"
_SYNC_AFTER = 1.0
_READS = 10
"""Before a mark counts as damaged. A read may meet a write by the disk's last broker."""


class Marks(Protocol):
    """Calls block."""

    def read(self) -> dict[str, Mark]:
        """By shard, those that are sound."""

    def write(self, shard: str, mark: Mark, sync: bool) -> None: ...


class MarkFiles:
    """A small file for each shard, overwritten in place."""

    def __init__(self, disk: OwnDisk) -> None:
        self._disk = disk
        self._open: dict[str, tuple[int, SharedFile]] = {}
        """With the epoch in which it was opened. The file may since have been removed."""
        self._unnamed: set[str] = set()
        """The shards whose files' names may not be on disk."""

    def read(self) -> dict[str, Mark]:
        return read_marks(self._disk.path)

    def write(self, shard: str, mark: Mark, sync: bool) -> None:
        epoch, file = self._open.get(shard, (0, None))
        if file is None or epoch != mark.epoch:
            self._disk.require_own()
            path = self._disk.path / f"{shard}{SUFFIX}"
            file = SharedFile(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600))
            self._open[shard] = mark.epoch, file
            self._unnamed.add(shard)
        os.pwrite(file.descriptor, encode(mark), 0)
        if sync:
            os.fdatasync(file.descriptor)
            if shard in self._unnamed:
                sync_folder(self._disk.path)
                self._unnamed.remove(shard)


def read_marks(data_dir: Path) -> dict[str, Mark]:
    """Raises `OSError`: without a mark, an old copy of its log would pass for whole."""
    found = {}
    for file in data_dir.glob(f"*{SUFFIX}"):
        for _ in range(_READS):
            content = file.read_bytes()
            if content == _with_digest(content[: _MARK.size]):
                found[file.stem] = Mark(*_MARK.unpack_from(content))
                break
    return found


def encode(mark: Mark) -> bytes:
    return _with_digest(_MARK.pack(*mark))


def _with_digest(content: bytes) -> bytes:
    return content + Body.of(content).digest


def mark_of(placement: Placement, number: int) -> Mark:
    job = placement.jobs[-1][1] if placement.jobs else 0
    return Mark(placement.generation, placement.epoch, number, job)


class AckMark:
    """Keeps one shard's mark: in the page cache at once, and on the disk within a second."""

    def __init__(self, env: Env, marks: Marks, shard: str) -> None:
        self._env, self._marks, self._shard = env, marks, shard
        self.latest = Mark(0, 0, 0, 0)
        self.began: float | None = None
        """When the write that is under way did."""
        self._due = self._sync = self._failed = False
        self._sync_timer = Timer(env, self._sync_now)
        self._after_this: list[Callable[[], object]] = []
        self._after_next: list[Callable[[], object]] = []

    def advance(self, placement: Placement, number: int) -> None:
        if (mark := mark_of(placement, number)) > self.latest:
            self.latest, self._due = mark, True
            self._sync_timer.set(_SYNC_AFTER)
            self._write()

    def keep(self, mark: Mark, then: Callable[[], object]) -> None:
        """For the shard's holders. Calls back once it is on the disk, unless the write fails."""
        self.latest = max(self.latest, mark)
        self._after_next.append(then)
        self._sync_now()

    def _sync_now(self) -> None:
        self._due = self._sync = True
        self._write()

    def _write(self) -> None:
        if self._due and self.began is None:
            mark, sync = self.latest, self._sync
            self.began, self._due, self._sync = self._env.now(), False, False
            self._after_this, self._after_next = self._after_next, []
            self._env.work(
                "disk", lambda: self._marks.write(self._shard, mark, sync), self._done, self._done
            )

    def _done(self, error: Exception | None) -> None:
        if error and not self._failed:
            log.warning("cannot note how far %s's steps are saved: %s", self._shard, error)
        self.began, self._failed = None, error is not None
        for then in () if error else self._after_this:
            then()
        self._write()
