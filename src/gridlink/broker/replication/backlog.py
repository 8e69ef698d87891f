"""A *partial* holder takes new puts at once, and copies the shard's older steps behind them.

Its state is whole from the start, and names every blob. Only bytes are missing, and those never
change, so the copy needs no order with the epoch's writes.
"""

from collections.abc import Callable, Sequence
from itertools import islice
from weakref import WeakValueDictionary

from gridlink.broker.epoch import BLOBS_A_TURN, LastReads, ShardEpoch, find_unreadable
from gridlink.broker.state.blob import Blob
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.shard_store import RETRY, SPILL_AT
from gridlink.config.times.periods import longest
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer

LARGE = 4 << 20
"""The bytes of a backlog that is worth copying behind the puts. They wait for a smaller one."""
WINDOW = 16 << 20
"""The most bytes of blobs asked for at a time, if there are several, and written at once."""
_BURST = 0.1
"""Seconds that a window should take. A rest as long follows, since the puts share its link."""
_LONGEST_REST = 1.0
_MOST_ROUNDS = 20
"""Of asking for blobs that the partner has released, and this holder has yet to."""


def backlog_of(state: ShardState, shared_totals: LastReads) -> dict[bytes, Blob]:
    """The blobs that may be copied late, because both earlier holders are sure to have had them.

    An output's last put may have reached only one, and each of them folds at its own pace. So a
    total counts only once the other has said that it has made it too.
    """
    old: dict[bytes, Blob] = {}
    recent: list[Blob | None] = []
    for _, rank, member in state.everyone():
        for stream in member.streams.values():
            for key, feed in stream.feeds.items():
                coupling = state.couplings[key]
                old |= {blob.digest: blob for blob in feed.reads.values()}
                if coupling.reduced:
                    shared = shared_totals.get(key, {}).get(rank, -1)
                    recent += (blob for time, blob in feed.reads.items() if time > shared)
                else:
                    end, newest = stream.next - longest(stream.period), reversed(feed.reads.items())
                    recent += (b for t, b in islice(newest, 1) if coupling.window(t)[1] >= end)
                for each in (feed, *feed.cuts.values()):
                    recent += each.total, *each.unfolded.values(), *each.grafts.values()
    for blob in filter(None, recent):
        old.pop(blob.digest, None)
    return old


class BacklogCopy:
    def __init__(self, epoch: ShardEpoch, finished: Callable[[], None], transfer: float) -> None:
        """The state took `transfer` seconds to come, with each output's last put. The ranks now
        repeat as many puts, which have waited through the whole failover, so those go first."""
        self._epoch = epoch
        self._finished: Callable[[], None] | None = finished
        absent = [blob for blob in freeze(epoch.state)[1] if blob.data is None]
        self._lacking = WeakValueDictionary({b.digest: b for b in absent if not b.place})
        """A step that is released meanwhile drops out."""
        self._queue = list(self._lacking)
        self._asked: dict[Peer, set[bytes]] = {}
        self._awaited: dict[bytes, list[Callable[[], None]]] = {}
        self._received: list[Blob] = []
        self._window: set[bytes] = set()
        self._width, self._asked_at = WINDOW / 64, 0.0
        self._rounds = 0
        self._checking = self._resting = True
        self._rest_timer = epoch.timer(self._end_rest)
        self._rest_timer.set(min(transfer, _LONGEST_REST))
        self._round_timer = epoch.timer(self._next_round)
        self._repaired = epoch.handlers[m.BlobData]
        epoch.handlers[m.BlobData], epoch.fetch_first = self._fill, self._fetch_first
        find_unreadable(epoch.context, epoch.store, [b for b in absent if b.place], self._checked)
        self._next_window()

    def lacking_steps(self, component: str, rank: int) -> dict[str, tuple[int, int]]:
        """By output, the times of the first and the last put that have yet to come."""
        state, found = self._epoch.state, {}
        for name, stream in state.members[component][rank].streams.items():
            times: list[int] = []
            for key, feed in stream.feeds.items():
                reads = [t for t, blob in feed.reads.items() if not blob.is_at_hand]
                for read in reads[:1] + reads[-1:]:
                    times += state.couplings[key].window(read)
            if times:
                found[name] = min(times), max(times)
        return found

    def tick(self) -> None:
        for peer in [peer for peer in self._asked if peer.closed]:
            self._ask(sorted(self._asked.pop(peer)), urgent=False)

    def awaited_senders(self) -> list[Peer]:
        """Only while a read waits for a blob."""
        return [peer for peer, asked in self._asked.items() if not asked.isdisjoint(self._awaited)]

    def _fetch_first(self, blobs: Sequence[Blob], then: Callable[[], None]) -> bool:
        lacking = [blob.digest for blob in blobs if self._lacking.get(blob.digest) is blob]
        if lacking:
            self._ask([digest for digest in lacking if digest not in self._awaited], urgent=True)
            for digest in lacking:
                self._awaited.setdefault(digest, [])
            self._awaited[lacking[-1]].append(then)
        return bool(lacking)

    def _ask(self, digests: list[bytes], urgent: bool) -> None:
        if digests:
            epoch = self._epoch
            peer = epoch.context.peer(epoch.partner, "totals" if urgent else "backlog")
            self._asked.setdefault(peer, set()).update(digests)
            peer.send(m.GetBlobs(epoch.shard, epoch.number, digests))

    def _checked(self, unreadable: list[Blob]) -> None:
        self._checking = False
        self._lacking.update({blob.digest: blob for blob in unreadable})
        self._queue += (blob.digest for blob in unreadable)
        self._next_window()

    def _next_window(self) -> None:
        if self._window or self._resting or self._epoch.sealed:
            return
        size, self._asked_at = 0, self._epoch.env.now()
        while self._queue and size < self._width and len(self._window) < BLOBS_A_TURN:
            if blob := self._lacking.get(self._queue.pop()):
                self._window.add(blob.digest)
                size += blob.size
        self._ask(sorted(self._window), urgent=False)
        if not (self._window or self._checking):
            self._round_timer.set(RETRY if self._lacking else 0)

    def _fill(self, peer: Peer, fill: m.BlobData, body: Body | None) -> None:
        epoch, digest = self._epoch, fill.digest
        if digest not in self._asked.get(peer, ()):
            return self._repaired(peer, fill, body)
        self._asked[peer].remove(digest)
        if (blob := self._lacking.get(digest)) and body and body.digest == digest:
            blob.fill(body.data)
            self._received.append(blob)
            self._strike(digest)
        elif epoch.placement.source == epoch.context.me:  # The partner has asked all that had any.
            self._strike(digest)
        if digest in self._window:
            self._window.remove(digest)
            if not self._window:
                self._end_window()

    def _strike(self, digest: bytes) -> None:
        self._lacking.pop(digest, None)
        for then in self._awaited.pop(digest, ()):
            then()

    def _end_window(self) -> None:
        """A log's later records have only new steps, so these need files of their own."""
        store, memory, now = self._epoch.store, self._epoch.context.memory, self._epoch.env.now
        took, self._resting = now() - self._asked_at, True
        self._width = min(WINDOW, max(WINDOW / 64, self._width * (2 if took < _BURST else 0.5)))

        def rest() -> None:
            may_put = any(not member.closed for _, _, member in self._epoch.state.everyone())
            until = self._asked_at + took + min(took, _LONGEST_REST)
            self._rest_timer.set(max(0.0, until - now()) if may_put else 0.0)

        if sum(blob.size for blob in self._received) < WINDOW:
            return rest()
        received, self._received = self._received, []
        if store.disk_state or store.busy or memory.used > SPILL_AT * memory.budget:
            store.spill(received, rest)
        else:
            rest()

    def _end_rest(self) -> None:
        self._resting = False
        self._next_window()

    def _next_round(self) -> None:
        named = {blob.digest for blob in freeze(self._epoch.state)[1]}
        for digest in [each for each in self._lacking if each not in named]:
            self._strike(digest)
        self._queue, self._rounds = list(self._lacking), self._rounds + 1
        if self._queue and self._rounds > _MOST_ROUNDS:
            self._epoch.broken("its holders keep different steps")
        elif self._queue:
            self._next_window()
        elif finished := self._finished:
            self._finished, self._received = None, []
            finished()
