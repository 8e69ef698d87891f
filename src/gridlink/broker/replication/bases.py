"""Lets a holder write over its oldest files of puts, with no sync.

A *base* is the shard's state, written into the log of puts. It names its pieces by their digests,
and only what no file has, such as a mean's total, is written with it. After an unclean end, the
shard goes on from the newest state that is whole, be that a base or a synced one.

Both holders write theirs at one entry of the log, so any newer state has the puts that this entry
names. A file is spent once it holds only such puts, and the holder's base needs none of its pieces.

A holder that keeps many steps syncs its state instead, and less often. If it keeps every put, for a
reader with checkpoints, each file that ends is synced and becomes one of the shard's own.
"""

from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import cycle

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import ShardState, freeze, thaw
from gridlink.broker.storage.file_ring import FileRing
from gridlink.broker.storage.put_log import Author, Base, Origin, Part, PutLog
from gridlink.broker.storage.put_writers import PutWriters
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer

MOST_KEPT_STEPS = 16
"""Of one feed, besides those on disk."""
STEPS_A_SYNC = 20
_MOST_BLOBS = 4096
"""A base names them all, where a synced record names only the new ones."""


class Bases:
    """One holder's, in one epoch."""

    def __init__(self, epoch: ShardEpoch, puts: PutLog, origin: Origin) -> None:
        self._epoch, self._link = epoch, partial(puts.link, origin)
        self._author = Author(origin, "", 0).encode()
        self.writers = PutWriters(puts, epoch.number, self._keeper)
        self.unlogged = 0
        """How many synced puts this disk has yet to write. A retry of one must wait for that."""
        self._is_busy = False

    def write(self, request: m.WriteBase) -> None:
        """The state has just been given this entry."""
        if self._is_busy:
            return
        state, rings = self._epoch.state, [*self.writers.rings]
        if self.unlogged or self.writers.error:
            return self._sync(request)
        if self._keeps_all() or _keeps_many(state):
            is_due = any(ring.has_more_than(STEPS_A_SYNC) for ring in rings)
            return self._sync(request) if is_due else None
        frozen, blobs = freeze(state)
        needed = {blob.digest: blob.data for blob in blobs if not self._epoch.store.has(blob)}
        pieces = {digest: data for digest, data in needed.items() if data is not None}
        if len(pieces) < len(needed):
            return self._sync(request)
        recent, old = zip(*(ring.find(pieces) for ring in rings), strict=True)
        named = set[bytes]().union(*recent).difference(*old)
        oldest = {ring: ring.oldest_with(named) for ring in rings}
        lacking = (digest for digest in pieces if digest not in named)
        for digest, ring in zip(lacking, cycle(rings)):
            ring.note_blob(digest)
            self._add(ring, Part(digest), pieces[digest])
        self._add(rings[0], Part((body := Body.of(frozen)).digest, state.number), body.data)

        def written() -> None:
            if not self._epoch.sealed:
                self._sync(request) if self.writers.error else self._free(request, oldest)

        self._is_busy = True
        self.writers.after_all(written)

    def _keeper(self) -> Callable[[int], None] | None:
        return self._keep if self._keeps_all() else None

    def _keeps_all(self) -> bool:
        state, specs = self._epoch.state, self._epoch.view.spec.components
        return any(
            each.producer in state.members
            and each.consumer in specs
            and specs[each.consumer].checkpoint_every
            and not each.reduced
            and each.input.every == each.output.every
            for each in state.couplings.values()
        )

    def _keep(self, number: int) -> None:
        if not self._epoch.sealed:
            self._epoch.store.adopt(self._epoch.state, partial(self._link, number))

    def _add(self, ring: FileRing, part: Part, data: Buffer) -> None:
        ring.writer.write(self._author, part.encode(), data, lambda: None)

    def _sync(self, request: m.WriteBase) -> None:
        oldest = {ring: ring.turn for ring in self.writers.rings}

        def synced() -> None:
            if not self._epoch.sealed:  # A writer may still have records for those files.
                self.writers.after_all(partial(self._free, request, oldest))

        self._is_busy = True
        self._epoch.store.append(self._epoch.state, synced)

    def _free(self, request: m.WriteBase, oldest: dict[FileRing, int]) -> None:
        self._is_busy = False
        before = {(name, rank, output): time for name, rank, output, time in request.before}
        for ring, turn in oldest.items():
            ring.free(before, turn)


def _keeps_many(state: ShardState) -> bool:
    streams = (stream for *_, member in state.everyone() for stream in member.streams.values())
    feeds = [feed for stream in streams for feed in stream.feeds.values()]
    return sum(len(feed.reads) for feed in feeds) > _MOST_BLOBS or any(
        len(feed.unfolded) + sum(not blob.place for blob in feed.reads.values()) > MOST_KEPT_STEPS
        for feed in feeds
    )


def newest_whole(bases: Iterable[Base], at_hand: Collection[bytes]) -> Base | None:
    """A machine that has crashed may have kept a base, and lost some of its pieces."""
    memory = MemoryBudget(0)
    for base in sorted(bases, reverse=True):
        state = thaw(base.frozen, partial(Blob, memory))
        if all(blob.digest in at_hand for blob in freeze(state)[1]):
            return base
    return None
