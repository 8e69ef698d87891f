"""Lets a holder write over its oldest files of puts, with no sync.

A *base* is the shard's state, written into the log of puts. It names its pieces by their digests,
and only what no file has, such as a mean's total, is written with it. After an unclean end, the
shard goes on from the newest state that is whole, be that a base or a synced one.

Both holders write theirs at one entry of the log, so any newer state has the puts that this entry
names. A file is spent once it holds only such puts, and the holder's base needs none of its pieces.

A holder that keeps many steps, as for a reader with checkpoints, syncs its state instead.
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


class Bases:
    """One holder's, in one epoch."""

    def __init__(self, epoch: ShardEpoch, writer: Writer, files: FileRing, author: bytes) -> None:
        self._epoch, self._writer, self._files, self._author = epoch, writer, files, author
        self.unlogged = 0
        """How many synced puts this disk has yet to write. A retry of one must wait for that."""
        self._is_busy = False

    def write(self, request: m.WriteBase) -> None:
        """The state has just been given this entry."""
        if self._is_busy:
            return
        self._is_busy, state = True, self._epoch.state
        if self.unlogged or self._has_failed() or _kept_steps(state) > MOST_KEPT_STEPS:
            return self._sync(request)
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

        self._add(Part(body.digest, state.number), body.data, written)

    def _has_failed(self) -> bool:
        return bool(self._writer.progress()[2])

    def _add(self, part: Part, data: Buffer, then: Callable[[], None]) -> None:
        self._writer.write(self._author, part.encode(), data, then)

    def _sync(self, request: m.WriteBase) -> None:
        free = partial(self._free, request, self._files.oldest_with(()))
        self._epoch.store.append(self._epoch.state, free)

    def _free(self, request: m.WriteBase, oldest: int) -> None:
        self._is_busy = False
        if not self._epoch.sealed:
            before = {(name, rank, output): time for name, rank, output, time in request.before}
            self._files.free(before, oldest)


def _kept_steps(state: ShardState) -> int:
    streams = (stream for *_, member in state.everyone() for stream in member.streams.values())
    feeds = (feed for stream in streams for feed in stream.feeds.values())
    return max((len(feed.reads) + len(feed.unfolded) for feed in feeds), default=0)


def newest_whole(bases: Iterable[Base], at_hand: Collection[bytes]) -> Base | None:
    """A machine that has crashed may have kept a base, and lost some of its pieces."""
    memory = MemoryBudget(0)
    for base in sorted(bases, reverse=True):
        state = thaw(base.frozen, partial(Blob, memory))
        if all(blob.digest in at_hand for blob in freeze(state)[1]):
            return base
    return None
