"""A broker's copy of the coordinator's records, from which `gridlink recover` can rebuild them.

Nothing waits for it. What it may lack after a crash, the shards' own logs tell.
"""

import logging
import threading
import zlib
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from gridlink.broker.state.shard_state import ShardState
from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.util.durable import write_whole
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Timer
from gridlink.wire.records import DiskState

log = logging.getLogger(__name__)

FILE = "records"
_REST = 4
"""After a write, the next waits so many times as long as that one took."""
_LONGEST_REST = 1.0

States = Iterable[tuple[str, ShardState | None]]
"""With the shards' names."""


def taken_checkpoints(states: States, disks: Mapping[str, DiskState]) -> m.TakenCheckpoints:
    taken = [
        (component, time, lives)
        for shard, state in states
        if state and shard in disks
        for component in state.members
        for time, lives in state.taken_checkpoints(component).items()
        if time <= disks[shard].checkpoints.get(component, 0)
    ]
    return m.TakenCheckpoints(taken)


class RecordsFile:
    def __init__(self, env: Env, disk: OwnDisk) -> None:
        self._env, self._disk = env, disk
        self._kept = m.KeptRecords()
        with suppress(OSError, zlib.error, msgspec.DecodeError):  # Other brokers have copies.
            packed = (disk.path / FILE).read_bytes()
            self._kept = msgspec.msgpack.decode(zlib.decompress(packed), type=m.KeptRecords)
        self._written, self._busy, self._failed = self._kept, False, False
        self._turn = threading.Lock()
        self._timer = Timer(env, self._rested)

    def keep(self, view: ClusterMetadata, revision: tuple[int, ...], states: States) -> None:
        if view.run.identity.run:
            ranks = [each for each in self._ranks(states) if each[0] in view.spec.components]
            parts = dict(view.components), dict(view.placements), view.encoded("footprint/")
            self._kept = m.KeptRecords(revision, view.run, *parts, ranks, dict(view.ended))
            self._begin()

    def read(self, states: States) -> m.KeptRecords:
        """For a coordinator whose own records are lost, or in doubt."""
        return replace(self._kept, ranks=self._ranks(states))

    def flush(self) -> None:
        """It blocks."""
        with self._turn:
            if (kept := self._kept) is not self._written:
                self._disk.require_own()
                write_whole(self._disk.path / FILE, zlib.compress(msgspec.msgpack.encode(kept), 1))
                self._written = kept

    def _ranks(self, states: States) -> list[tuple[str, int, int, str]]:
        """Earlier ones stay, since a shard that is only in memory forgets them in a power cut."""
        found = [*self._kept.ranks]
        for shard, state in states:
            members = state.everyone() if state else ()
            found += [(name, rank, member.life, shard) for name, rank, member in members]
        return list({each[:2]: each for each in sorted(found)}.values())

    def _begin(self) -> None:
        if not self._busy and self._kept is not self._written:
            self._busy, done = True, partial(self._done, self._env.now())
            self._env.work("disk", self.flush, done, done)

    def _done(self, began: float, error: Exception | None) -> None:
        if error and not self._failed:
            log.warning("cannot keep a copy of the coordinator's records: %s", error)
        self._failed = error is not None
        rest = min(_LONGEST_REST, _REST * (self._env.now() - began))
        self._timer.set(_LONGEST_REST if error else rest)

    def _rested(self) -> None:
        self._busy = False
        self._begin()
