"""The start of an epoch: one holder, the source, gives the other the whole shard.

A holder that is receiving it keeps its old state until the new one is whole, because the next
epoch may have to start from it.
"""

import logging
from collections.abc import Callable
from functools import partial

from msgspec import msgpack

from gridlink.broker import epoch
from gridlink.broker.context import Context
from gridlink.broker.epoch import BLOBS_A_TURN, Handlers, at_hand, send_from
from gridlink.broker.exchange.closes import forget_closes
from gridlink.broker.state.blob import Blob
from gridlink.broker.state.shard_state import ShardState, freeze, thaw
from gridlink.broker.storage.digest_log import Digests
from gridlink.broker.storage.shard_store import RETRY, SPILL_AT, ShardStore, succeeds
from gridlink.config.cuts import CANDIDATES, cut_period, cuts_apart
from gridlink.plan.vectors_and_totals import todays_revision
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.records import Placement

log = logging.getLogger(__name__)

WINDOW = 64 << 20
"""The most bytes of blobs asked for at a time, if there are several."""


def begin_epoch(
    context: Context, placement: Placement, store: ShardStore, state: ShardState | None
) -> ShardState:
    """The source's state for a new epoch, given the one that it has in memory."""
    from_disk = placement.start in ("disk", "rollback")
    if state is None:
        assert placement.start != "memory"
        state = (store.load() if from_disk else None) or ShardState(placement.generation)
    if state.generation < placement.generation:
        forget_closes(context.view, state)
    if from_disk or state.generation < placement.generation:
        exact = not from_disk or state.disk_state().stamp >= placement.closed_at
        has_reads = exact or (placement.start == "disk" and state.syncs_reads)
        state.resume(placement.generation, context.view.run.fence, exact, has_reads)
        if placement.start == "rollback" and not exact:
            # The donor takes this back unless the digests are whole.
            state.loss_traced = not state.has_unknown_loss
            state.recovered_in, state.checkpoints_at_loss = len(state.rewinds), {}
            if context.view.spec.recovers_together:
                state.untraced, state.loss_traced = "unkept", False
    state.go_by(todays_revision())
    state.follow(context.view.run.rewinds, context.view.couplings)
    if (state.recovered or state.recovered_in >= 0) and not state.checkpoints_at_loss:
        names, records = context.view.spec.components, context.view.components
        state.checkpoints_at_loss = {name: records[name].checkpoint for name in names}
    state.cut_period = cut_period(context.view.spec)
    state.cuts_apart = cuts_apart(context.view.spec)
    if context.view.spec.recovers_together:  # After a detach, no input may bound a model's lead.
        state.cuts_apart += CANDIDATES
    state.keep_only(context.view.cuts())
    state.stored |= from_disk or placement.durable
    # After an edit the shard begins anew. A disk from before that must not pass for a copy of it.
    state.stored |= placement.start == "empty" and context.view.run.fence > 1
    state.epoch, state.syncs_reads = placement.epoch, placement.durable
    return state


class Donor:
    """It counts as a copy once it has read back its disk, and mended it from the other holder's."""

    def __init__(
        self,
        context: Context,
        placement: Placement,
        store: ShardStore,
        state: ShardState,
        finished: Callable[[ShardState], None],
        made: Digests | None,
    ) -> None:
        """After a power cut, `made` has the puts that this broker knew of."""
        self._context, self._placement, self._state = context, placement, state
        self._made = made
        """Until the other holder has said which it knew of."""
        self._finished: Callable[[ShardState], None] | None = finished
        self._damaged: dict[bytes, list[Blob]] = {}
        self._peer: Peer | None = None
        self.mended = True
        """False if the other holder lacked a blob too. It may yet get it from the spare."""
        self._frozen, blobs = freeze(state)
        self._at_hand = known = at_hand(blobs)
        self.handlers: Handlers = {
            m.GetSnapshot: self._send_snapshot,
            m.GetBlobs: lambda peer, lack, _: send_from(context, store, peer, lack, known),
            m.BlobData: self._fill,
        }
        self._checking = placement.start in ("disk", "rollback") or placement.last_resort
        if self._checking:
            _find_unreadable(context, store, blobs, self._checked)
        else:
            self._finish()

    def tick(self) -> None:
        if self._damaged and self._finished and (self._peer is None or self._peer.closed):
            placement = self._placement
            other = next(holder for holder in placement.holders if holder != self._context.me)
            self._peer = self._context.peer(other)
            self._peer.send(m.GetBlobs(placement.shard, placement.epoch, list(self._damaged)))

    def seal(self) -> None:
        self._finished, self.handlers = None, {}

    def _send_snapshot(self, peer: Peer, request: m.GetSnapshot, made: Body | None) -> None:
        if own := self._made:
            if made:
                own.merge(msgpack.decode(made.data.data, type=Digests))
            self._state.note_lost(own.puts)
            placement, me = self._placement, self._context.me
            sound = {h.name for h in placement.holders if (own if h == me else request).whole}
            if placement.traced and len(sound) < 2 and sound.issubset(placement.lagging):
                log.error("%s: no disk has the digests of its lost steps", request.shard)
                self._state.untraced = "untold"
            self._state.loss_traced &= self._placement.traced and not self._state.untraced
            self._made, self._frozen = None, freeze(self._state)[0]
            self._finish()
        peer.send(m.Snapshot(request.shard, request.epoch), Body.of(self._frozen))

    def _checked(self, unreadable: list[Blob]) -> None:
        self._checking = False
        for blob in unreadable:
            self._damaged.setdefault(blob.digest, []).append(blob)
        if unreadable:
            log.warning("%s: bytes on disk are damaged; asking for them", self._placement.shard)
        self.tick()
        self._finish()

    def _fill(self, _: Peer, fill: m.BlobData, body: Body | None) -> None:
        if fill.digest in self._damaged:
            for blob in self._damaged.pop(fill.digest):
                if body and body.digest == blob.digest:
                    blob.fill(body.data)
                    self._at_hand[blob.digest] = blob
                else:
                    self.mended = False
            self._finish()

    def _finish(self) -> None:
        if self._finished and not (self._checking or self._damaged or self._made):
            finished, self._finished = self._finished, None
            finished(self._state)


class Joiner:
    def __init__(
        self,
        context: Context,
        placement: Placement,
        store: ShardStore,
        old: ShardState | None,
        copied_ahead: dict[bytes, Blob],
        finished: Callable[[ShardState], None],
        made: Digests | None,
    ) -> None:
        self._context, self._placement, self._store = context, placement, store
        self._made = Body.of(msgpack.encode(made)) if made else None
        self._request = m.GetSnapshot(placement.shard, placement.epoch, not made or made.whole)
        self._finished: Callable[[ShardState], None] | None = finished
        self.whole = True
        """False if it has had to do without a blob."""
        old = old or store.load()
        self._known = {blob.digest: blob for blob in freeze(old)[1]} if old else {}
        self._known |= copied_ahead
        self._state: ShardState | None = None
        self._thawing = False
        self._lacking: list[Blob] = []
        self._window: dict[bytes, Blob] = {}
        self._received: list[Blob] = []
        self._peer: Peer | None = None
        self._borrowed: dict[bytes, Peer] = {}
        """The blobs that the spare was asked for."""
        self.handlers: Handlers = {m.Snapshot: self._snapshot, m.BlobData: self._fill}
        self.tick()

    def tick(self) -> None:
        placement = self._placement
        for digest, peer in list(self._borrowed.items()):
            if peer.closed and placement.last_resort:  # Only the spare can say that it has none.
                self._borrow(digest)
            elif peer.closed:
                self._fill(peer, m.BlobData(placement.shard, placement.epoch, digest), None)
        if self._finished and placement.source and (self._peer is None or self._peer.closed):
            self._peer = self._context.peer(placement.source)
            if self._state is None:
                self._peer.send(self._request, self._made)
            elif self._window:
                self._peer.send(m.GetBlobs(placement.shard, placement.epoch, list(self._window)))

    def seal(self) -> None:
        """Its handlers would keep it and its state in a cycle, past a slow disk job."""
        self._finished, self.handlers = None, {}

    def _snapshot(self, _: Peer, __: m.Snapshot, body: Body) -> None:
        if self._state is not None or self._thawing:
            return
        blobs: dict[bytes, Blob] = {}
        known, memory, placement = self._known, self._context.memory, self._placement

        def find(digest: bytes, size: int) -> Blob:
            if digest not in blobs:
                blobs[digest] = known.get(digest) or Blob(memory, digest, size)
            return blobs[digest]

        def thawed(state: ShardState) -> None:
            self._state, self._known = state, {}
            if self._finished:
                _find_unreadable(self._context, self._store, list(blobs.values()), checked)

        def failed(error: Exception) -> None:
            log.error("cannot take in %s's state, and will ask again: %r", placement.shard, error)
            self._thawing = False
            if self._peer:
                self._peer.close()

        def checked(lacking: list[Blob]) -> None:
            self._lacking = lacking
            self._next_window()

        if len(body.data) <= epoch.SHARED:
            return thawed(thaw(body.data.data, find))
        self._thawing = True
        self._context.env.work("compute", lambda: thaw(body.data.data, find), thawed, failed)

    def _next_window(self) -> None:
        if not (self._finished and self._state and self._peer):
            return
        if not self._lacking:
            finished, self._finished = self._finished, None
            return finished(self._state)
        size = 0
        while self._lacking and size < WINDOW and len(self._window) < BLOBS_A_TURN:
            blob = self._lacking.pop()
            self._window[blob.digest] = blob
            size += blob.size
        self._peer.send(
            m.GetBlobs(self._placement.shard, self._placement.epoch, list(self._window))
        )

    def _borrow(self, digest: bytes) -> None:
        placement = self._placement
        assert placement.spare
        lender = self._borrowed[digest] = self._context.peer(placement.spare)
        lender.send(m.GetBlobs(placement.shard, placement.epoch, [digest]))

    def _fill(self, peer: Peer, fill: m.BlobData, body: Body | None) -> None:
        if fill.digest not in self._window:
            return
        spare = self._placement.spare
        if body is None and spare and peer is not self._borrowed.get(fill.digest):
            if fill.digest not in self._borrowed:
                self._borrow(fill.digest)
            return
        blob = self._window.pop(fill.digest)
        self._borrowed.pop(fill.digest, None)
        if body and body.digest == blob.digest:
            blob.fill(body.data)
            self._received.append(blob)
        elif self._placement.source and not self._placement.last_resort:
            self.seal()
            source, cause = self._placement.source.life, "its source's copy is damaged"
            return self._context.end_epoch(m.EpochFailed(fill.shard, fill.epoch, source, cause))
        else:
            log.error("%s: neither holder has a sound copy of a step", self._placement.shard)
            self.whole = False
        if self._window:
            return
        memory = self._context.memory
        if self._lacking and self._received and memory.used > SPILL_AT * memory.budget:
            received, self._received = self._received, []
            self._store.spill(received, self._next_window)
        else:
            self._next_window()


def _find_unreadable(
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

    context.env.work("disk", unreadable, checked, failed)
