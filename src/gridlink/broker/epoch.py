"""One broker's copy of one shard, for one epoch: what both holders build on."""

import logging
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from math import inf
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from gridlink.broker.context import Context
from gridlink.broker.sessions import Sessions
from gridlink.broker.state.blob import Blob
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.scrubber import Scrubber
from gridlink.broker.storage.shard_store import RETRY, ReadFailed, ShardStore, Unreadable, succeeds
from gridlink.broker.storage.write_ahead import WriteAhead
from gridlink.util.awaited_jobs import AwaitedJobs
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Peer, Pool, Timer
from gridlink.wire.records import Placement

log = logging.getLogger(__name__)

T = TypeVar("T")
Handlers = dict[type, Callable[[Peer, Any, Any], None]]
LastReads = dict[str, dict[int, int]]
"""By coupling and producer rank."""
LOG_PATIENCE = 10
"""Seconds. An epoch ends with its log's connection, so that must outlast a congested link.
Heartbeats watch the same two machines."""
_READ_PATIENCE = 5.0
"""Seconds for which a blob's reads fail before the shard is copied anew from the partner."""
ALONE, SHARED = 16 << 20, 1 << 20
"""The most bytes that a turn computes on: where the broker has one core, and several."""
_COMPUTING = "compute", "fold"
BLOBS_A_TURN = 2048
"""A broker whose turn is long sends no heartbeats, and passes for dead."""


class ShardEpoch:
    """Once it is sealed, nothing that was begun in its epoch calls back."""

    def __init__(
        self,
        context: Context,
        placement: Placement,
        state: ShardState,
        store: ShardStore,
        sessions: Sessions,
    ) -> None:
        self.context, self.env, self.view = context, context.env, context.view
        self.placement, self.shard, self.number = placement, placement.shard, placement.epoch
        self.state, self.store, self.sessions = state, store, sessions
        state.adopt(self.view.couplings)
        self.partner = next(holder for holder in placement.holders if holder != context.me)
        self.sealed = False
        self.brief = ALONE if context.cores < 2 else SHARED
        self.handlers: Handlers = {m.GetBlobs: self._lack, m.BlobData: self._fill}
        self.note_synced: Callable[[int], None] = lambda _: None
        """To be told the number of each write that is known to be on both disks."""
        self.note_fold: Callable[[str, int], None] = lambda *_: None
        """To be told the coupling and rank of each batch of pieces that has been folded."""
        self.shared_totals: LastReads = {}
        """The last that are known to be on another broker too."""
        self.fetch_first: Callable[[Sequence[Blob], Callable[[], None]], bool] | None = None
        """At a partial holder. True if some blobs have yet to come, and it will call back."""
        self.computations = AwaitedJobs(self.env.now)
        """Folds and bundles that are left to other threads."""
        self._served: Mapping[bytes, Blob] = {}
        self._timers: list[Timer] = []
        self._prune_at = 0
        self._repairs: dict[bytes, list[Callable[[Buffer | None], None]]] = {}
        self._repair_peer: Peer | None = None
        self._failing_since: dict[bytes, float] = {}
        self._retries: list[Callable[[], None]] = []
        self._retry_timer = self.timer(self._retry_all)
        self._write_ahead = WriteAhead(state, store)
        self._scrubber = Scrubber(self.env, state, store, self._read)

    def scrub(self) -> None:
        """Read all that is only on disk, so that what has rotted is repaired while it can be."""
        for blob in freeze(self.state)[1]:
            if blob.data is None:
                self._read(blob)

    def _read(self, blob: Blob) -> None:
        if blob.digest not in self._repairs:
            self.compute("disk", [blob], lambda _: None, lambda _: None, lambda _: None)

    def seal(self) -> None:
        self.sealed = True
        self._scrubber.seal()
        for timer in self._timers:
            timer.cancel()
        self._repairs.clear()
        self._retries.clear()

    def timer(self, action: Callable[[], None]) -> Timer:
        if len(self._timers) >= self._prune_at:  # Each of thousands of inputs has one.
            self._timers = [each for each in self._timers if not each.cancelled]
            self._prune_at = 2 * len(self._timers)
        self._timers.append(timer := Timer(self.env, action))
        return timer

    def retry(self, action: Callable[[], None]) -> None:
        """For work that has met an error which may pass."""
        self._retries.append(action)
        self._retry_timer.set(RETRY)

    def _retry_all(self) -> None:
        retries, self._retries = self._retries, []
        for action in retries:
            action()

    def broken(self, cause: str, damaged: bool = False) -> None:
        life = self.context.me.life if damaged else 0
        self.context.end_epoch(m.EpochFailed(self.shard, self.number, life, cause))

    def apply(self, entry: m.LogEntry, blob: Blob | None) -> m.Outcome:
        self.store.changes.note(entry)
        if type(entry.write) is m.SetCouplings:
            self.sessions.forget(self.view.has_left)
        return self.state.apply(entry, blob, self.view.specs.get(entry.component))

    def compute(
        self,
        pool: Pool,
        blobs: Sequence[Blob],
        job: Callable[[list[Buffer]], T],
        done: Callable[[T], object],
        failed: Callable[[Exception], None],
    ) -> None:
        """Run a job on the blobs' bytes. One that is unreadable here is fetched from the partner.

        The partner may have folded it into another blob, so if it has none, the shard is copied
        anew from the partner. If that has not helped, the job fails with `Unreadable`.
        A read that merely fails proves no damage, and is tried until it or the partner succeeds.
        """
        again = partial(self.compute, pool, blobs, job, done, failed)
        if self.fetch_first and self.fetch_first(blobs, again):
            return
        readers = [self.store.reader(blob) for blob in blobs]
        size = sum(inf if blob.data is None else blob.size for blob in blobs)
        where = "turn" if pool in _COMPUTING and 0 < size <= self.brief else pool
        end = self.computations.begin() if where in _COMPUTING else int

        def finished(result: T) -> None:
            end()
            if not self.sealed:
                done(result)

        def repaired(error: Unreadable | ReadFailed, data: Buffer | None) -> None:
            blamed = self.context.me.life in self.placement.damaged
            lasting = isinstance(error, Unreadable) or self._keeps_failing(error)
            if data is None and lasting and not blamed and self._names(error.digest):
                return self.broken("bytes on its disk cannot be read", damaged=True)
            if data is not None:
                for blob in blobs:
                    if blob.digest == error.digest:
                        blob.fill(data)
                if self.store.disk_state:
                    self.store.save(self.state)
            if isinstance(error, Unreadable):
                failed(error) if data is None else again()

        def raised(error: Exception) -> None:
            end()
            if self.sealed:
                return
            if isinstance(error, ReadFailed):
                self.retry(again)
                if error.digest in self._failing_since:
                    self.store.cannot_read(error)
                self._failing_since.setdefault(error.digest, self.env.now())
                if error.digest not in self._repairs:
                    self._repair(error.digest, partial(repaired, error), str(error))
            elif isinstance(error, Unreadable) and self._names(error.digest):
                self._repair(error.digest, partial(repaired, error), "bytes on disk are damaged")
            else:
                failed(error)

        self.env.work(where, lambda: job([read() for read in readers]), finished, raised)

    @property
    def is_settled(self) -> bool:
        """False while a holder still copies the backlog, since its disk has only part of it."""
        placement = self.view.placements[self.shard]
        return placement.epoch == self.number and placement.settled

    def tick(self) -> None:
        if not self.sealed:
            self._write_ahead.tick(self.view.specs)
            self._scrubber.tick()
        if self._repairs and self._repair_peer and self._repair_peer.closed:
            self._ask_for(list(self._repairs))

    def _names(self, digest: bytes) -> bool:
        """A blob that was released while a job waited may have lost its file, and is not missed."""
        return any(blob.digest == digest for blob in freeze(self.state)[1])

    def _keeps_failing(self, error: ReadFailed) -> bool:
        return self.env.now() - self._failing_since[error.digest] > _READ_PATIENCE

    def _repair(self, digest: bytes, then: Callable[[Buffer | None], None], cause: str) -> None:
        log.warning("%s: %s; asking %s", self.shard, cause, self.partner.name)
        self._repairs.setdefault(digest, []).append(then)
        self._ask_for([digest])

    def _ask_for(self, digests: list[bytes]) -> None:
        peer = self.context.peer(self.partner)
        if peer is not self._repair_peer:
            self._repair_peer, digests = peer, list(self._repairs)
        peer.send(m.GetBlobs(self.shard, self.number, digests))

    def _lack(self, peer: Peer, lack: m.GetBlobs, _: None) -> None:
        def rotten(blob: Blob) -> bool:
            if self.placement.partial == self.partner.name and not self.sealed:
                self._read(blob)
            return True

        if not all(digest in self._served for digest in lack.digests):
            self._served = WeakValueDictionary(at_hand(freeze(self.state)[1]))
        send_from(self.context, self.store, peer, lack, self._served, rotten)

    def _fill(self, _: Peer, fill: m.BlobData, body: Body | None) -> None:
        for repaired in self._repairs.pop(fill.digest, []):
            repaired(body.data if body and body.digest == fill.digest else None)


def at_hand(blobs: Iterable[Blob]) -> dict[bytes, Blob]:
    return {blob.digest: blob for blob in blobs if blob.is_at_hand}


def send_from(
    context: Context,
    store: ShardStore,
    peer: Peer,
    lack: m.GetBlobs,
    known: Mapping[bytes, Blob],
    rotten: Callable[[Blob], bool] = lambda _: True,
    start: int = 0,
) -> None:
    """`rotten` is told of a blob that has rotted, and says whether the asker is to be told too."""
    if (rest := start + BLOBS_A_TURN) < len(lack.digests) and not peer.closed:
        context.env.later(0, partial(send_from, context, store, peer, lack, known, rotten, rest))
    for digest in lack.digests[start:rest]:
        fill = m.BlobData(lack.shard, lack.epoch, digest)
        if (blob := known.get(digest)) is None:
            peer.send(fill)
        elif blob.data is not None:
            peer.send(fill, Body(blob.data, digest))
        else:
            _send_from_disk(context, store, peer, fill, store.reader(blob), partial(rotten, blob))


def _send_from_disk(
    context: Context,
    store: ShardStore,
    peer: Peer,
    fill: m.BlobData,
    read: Callable[[], Buffer],
    rotten: Callable[[], bool],
) -> None:
    """An empty answer lets the asker give a blob up, so a read that merely fails is tried again."""

    def failed(error: Exception) -> None:
        if isinstance(error, Unreadable):
            if rotten():
                peer.send(fill)
        elif not peer.closed and context.view.placements[fill.shard].epoch == fill.epoch:
            store.cannot_read(error)
            again = partial(_send_from_disk, context, store, peer, fill, read, rotten)
            context.env.later(RETRY, again)

    store.read_for_copy(read, lambda data: peer.send(fill, Body(data, fill.digest)), failed)


def find_unreadable(
    context: Context, store: ShardStore, blobs: list[Blob], then: Callable[[list[Blob]], None]
) -> None:
    _check_from(context, store, [blob for blob in blobs if blob.data is None], then, 0, [])


def _check_from(
    context: Context,
    store: ShardStore,
    blobs: list[Blob],
    then: Callable[[list[Blob]], None],
    start: int,
    found: list[Blob],
) -> None:
    rest, go_on = start + BLOBS_A_TURN, partial(_check_from, context, store, blobs, then)
    doubtful = [(blob, store.reader(blob)) for blob in blobs[start:rest]]

    def unreadable() -> list[Blob]:
        return [blob for blob, read in doubtful if not succeeds(read)]

    def checked(more: list[Blob]) -> None:
        found.extend(more)
        go_on(rest, found) if rest < len(blobs) else then(found)

    def failed(error: Exception) -> None:
        store.cannot_read(error)
        context.env.later(RETRY, partial(go_on, start, found))

    store.read_for_copy(unreadable, checked, failed)
