"""Folds saved pieces into their time reductions, in step order and off the put's path.

Each holder folds at its own pace, and a producer that outruns it gets no credit. The bits do not
depend on how the pieces are batched.
"""

import logging
from collections.abc import Callable
from functools import partial

from gridlink.broker.epoch import LastReads, ShardEpoch
from gridlink.broker.state.blob import Blob
from gridlink.broker.state.rank_state import OutputState, Retention
from gridlink.broker.storage.shard_store import Unreadable
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import ordinal
from gridlink.plan.carryover import fold_grafting
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Peer

log = logging.getLogger(__name__)

BATCH = 8
"""Pieces folded at once: each fold reads and writes the total, however many it adds."""
_TELL_AFTER = 0.2
"""Seconds in which the totals that are finished share one message to the other holder."""
_HURRY_AT = 0.6
"""The share of the memory budget past which no piece waits for its batch: spills cost more."""


class TimeReducer:
    def __init__(self, epoch: ShardEpoch, folded: Callable[[str, int, int], None] | None) -> None:
        """`folded` is told the coupling, rank and read of each finished window."""
        self._epoch, self._state, self._folded = epoch, epoch.state, folded
        self._memory = epoch.context.memory
        self._busy: set[tuple[str, int]] = set()
        self._is_far = epoch.placement.far == epoch.context.me
        self._behind: dict[tuple[str, int], int] = {}
        """The oldest waiting puts of which the near holder has been told."""
        self._untold: LastReads = {}
        self._tell_timer = epoch.timer(self._tell_partner)
        epoch.handlers[m.Folded] = self._hear_partner
        for _, rank, member in self._state.everyone():
            for stream in member.streams.values():
                for key, feed in stream.feeds.items():
                    if self._state.couplings[key].reduced:  # The partner or a lender has these.
                        epoch.shared_totals.setdefault(key, {})[rank] = max(feed.reads, default=-1)
                    self._fold(key, rank)

    def notice(self, rank: int, stream: OutputState) -> None:
        """A piece was added to the stream. It need not be the last any more."""
        for key, feed in stream.feeds.items():
            if feed.unfolded:
                self._fold(key, rank)

    def _finished(self, key: str, rank: int, read: int) -> None:
        self._untold.setdefault(key, {})[rank] = read
        self._tell_timer.set(_TELL_AFTER)
        if self._folded:
            self._folded(key, rank, read)

    def _tell_partner(self) -> None:
        epoch, reads, self._untold = self._epoch, self._untold, {}
        epoch.context.peer(epoch.partner).send(m.Folded(epoch.shard, epoch.number, reads))

    def _hear_partner(self, _: Peer, folded: m.Folded, __: None) -> None:
        for key, reads in folded.reads.items():
            self._epoch.shared_totals.setdefault(key, {}).update(reads)

    def _report(self, key: str, rank: int, feed: Retention) -> None:
        """It is the near holder that gives credit, and it cannot see the far one's backlog."""
        oldest = next(iter(feed.unfolded)) if len(feed.unfolded) > BATCH else m.ANY
        if self._is_far and oldest != self._behind.get((key, rank), m.ANY):
            epoch, self._behind[key, rank] = self._epoch, oldest
            report = m.FoldsBehind(epoch.shard, epoch.number, key, rank, oldest)
            epoch.context.peer(epoch.partner).send(report)

    def _fold_again(self, key: str, rank: int) -> None:
        self._busy.discard((key, rank))
        self._fold(key, rank)

    def _is_hurried(self) -> bool:
        return self._memory.used > _HURRY_AT * self._memory.budget

    def _fold(self, key: str, rank: int) -> None:
        coupling, name = self._state.couplings.get(key), (key, rank)
        if coupling is None:
            self._behind.pop(name, None)
            return
        feed = self._state.feed(coupling, rank)
        self._report(key, rank, feed)
        if name in self._busy:
            return
        times = _batch(coupling, feed, rank) or ([*feed.unfolded] if self._is_hurried() else [])
        if not times:
            return
        total, pieces = feed.total, [feed.unfolded[time] for time in times]
        grafts = {time: feed.grafts[time] for time in times if time in feed.grafts}
        memory = self._memory

        def job(buffers: list[Buffer]) -> Body:
            puts = dict(zip(times, buffers, strict=False))
            ahead = dict(zip(grafts, buffers[len(times) :], strict=False))
            begun = buffers[-1] if total else None
            return Body(fold_grafting(coupling, begun, puts, ahead, feed.paired_from))

        def finish(result: Blob) -> None:
            self._busy.discard(name)
            if times[0] in feed.unfolded:  # or else it was released meanwhile
                read = feed.folded(coupling, times, result)
                if read is not None:
                    self._finished(key, rank, read)
            self._epoch.note_fold(key, rank)
            self._fold(key, rank)

        def failed(error: Exception) -> None:
            if isinstance(error, Unreadable):  # on both holders
                return finish(Blob(memory, bytes(16), 0))  # Nobody has this: its read is DataLost.
            log.error("cannot fold %s for rank %d, and will try again: %r", key, rank, error)
            self._epoch.retry(partial(self._fold_again, key, rank))

        self._busy.add(name)
        blobs = [*pieces, *grafts.values(), *([total] if total else [])]
        self._epoch.compute("fold", blobs, job, lambda b: finish(Blob.of(memory, b)), failed)


def _batch(coupling: Coupling, feed: Retention, rank: int) -> list[int]:
    """The puts to fold next. The ranks take turns, so that every step costs the same."""
    times, spec = [], coupling.input
    for time in feed.unfolded:
        times.append(time)
        if (
            not (ordinal(coupling.output.every, time) + rank) % BATCH
            or not (time + spec.lag) % spec.every
        ):
            return times
        if time + coupling.output.every in feed.cuts:  # which then keeps a total, and no pieces
            return times
    return []
