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

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import ShardState, freeze, thaw
from gridlink.broker.storage.put_log import Base, FileRing, Part
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.lines import Writer

MOST_KEPT_STEPS = 16
"""Of one feed, besides those on disk."""
STEPS_A_SYNC = 20
_MOST_BLOBS = 4096
"""A base names them all, where a synced record names only the new ones."""


class Bases:
    """One holder's, in one epoch."""

    def __init__(self, epoch: ShardEpoch, writer: Writer, files: FileRing, author: bytes) -> None:
        self._epoch, self._writer, self._files, self._author = epoch, writer, files, author
        files.keeper = lambda: self._keep if self._keeps_all() else None
        self.unlogged = 0
        """How many synced puts this disk has yet to write. A retry of one must wait for that."""
        self._is_busy = False

    def write(self, request: m.WriteBase) -> None:
        """The state has just been given this entry."""
        if self._is_busy:
            return
        state = self._epoch.state
        if self.unlogged or self._has_failed():
            return self._sync(request)
        if self._keeps_all() or _keeps_many(state):
            return self._sync(request) if self._files.has_more_than(STEPS_A_SYNC) else None
        frozen, blobs = freeze(state)
        needed = {blob.digest: blob.data for blob in blobs if not self._epoch.store.has(blob)}
        pieces = {digest: data for digest, data in needed.items() if data is not None}
        if len(pieces) < len(needed):
            return self._sync(request)
        for digest in self._files.renew(pieces):
            self._add(Part(digest), pieces[digest], lambda: None)
        body, oldest = Body.of(frozen), self._files.oldest_with(pieces)

        def written() -> None:
            if not self._epoch.sealed:
                self._sync(request) if self._has_failed() else self._free(request, oldest)

        self._is_busy = True
        self._add(Part(body.digest, state.number), body.data, written)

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
            self._epoch.store.adopt(self._epoch.state, partial(self._files.link, number))

    def _has_failed(self) -> bool:
        return bool(self._writer.progress()[2])

    def _add(self, part: Part, data: Buffer, then: Callable[[], None]) -> None:
        self._writer.write(self._author, part.encode(), data, then)

    def _sync(self, request: m.WriteBase) -> None:
        self._is_busy, free = True, partial(self._free, request, self._files.oldest_with(()))

        def synced() -> None:
            if not self._epoch.sealed:  # The writer may still have records for those files.
                self._writer.after_earlier(free)

        self._epoch.store.append(self._epoch.state, synced)

    def _free(self, request: m.WriteBase, oldest: int) -> None:
        self._is_busy = False
        if not self._epoch.sealed:
            before = {(name, rank, output): time for name, rank, output, time in request.before}
            self._files.free(before, oldest)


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
