"""Folds saved pieces into their time reductions, in step order and off the put's path."""

import logging
from collections.abc import Callable

from gridlink.broker.blob import Blob
from gridlink.broker.holding import Holding
from gridlink.broker.ledger import Feed, Stream
from gridlink.broker.lull import Lull
from gridlink.broker.storage import Unreadable
from gridlink.config.coupling import Coupling
from gridlink.plan.recut import fold_grafting
from gridlink.wire.body import Body, Buffer

log = logging.getLogger(__name__)

BATCH = 4
"""Pieces folded at once: each fold reads and writes the total, however many it adds."""
_AFTER_EXCHANGE = 0.15
"""A fold that no model waits for begins when the shard has been quiet so long, or half a step."""
_LONGEST_WAIT = 1.0


class Folding:
    def __init__(self, holding: Holding, folded: Callable[[str, int, int], None] | None) -> None:
        """`folded` is told the coupling, rank and read of each finished window."""
        self._holding, self._ledger = holding, holding.ledger
        self._folded = folded
        self._due: dict[tuple[str, int], None] = {}
        self._busy: set[tuple[str, int]] = set()
        self._started = holding.env.now()
        self._alarm = holding.alarm(self._start)
        self._lull = Lull(holding, self._start)
        for _, rank, member in self._ledger.everyone():
            for stream in member.streams.values():
                self.notice(rank, stream)

    def notice(self, rank: int, stream: Stream) -> None:
        """A piece was added to the stream."""
        self._holding.stirred_at = now = self._holding.env.now()
        for key, feed in stream.feeds.items():
            if feed.unfolded and _batch(coupling := self._ledger.couplings[key], feed):
                self._due[key, rank] = None
                spec = self._holding.view.specs.get(coupling.consumer)
                model_waits = self._folded and spec and spec.outputs
                if model_waits or len(feed.unfolded) >= 2 * BATCH:
                    self._alarm.set()
                elif not self._lull.pending:
                    pause = min(_AFTER_EXCHANGE, (now - self._started) / (2 * BATCH))
                    self._lull.expect(pause, _LONGEST_WAIT)

    def _start(self) -> None:
        due, self._due, self._started = self._due, {}, self._holding.env.now()
        for key, rank in due:
            self._fold(key, rank)

    def _fold(self, key: str, rank: int) -> None:
        coupling, name = self._ledger.couplings.get(key), (key, rank)
        if coupling is None or name in self._busy:
            return
        feed = self._ledger.feed(coupling, rank)
        times = _batch(coupling, feed)
        if not times:
            return
        total, pieces = feed.total, [feed.unfolded[time] for time in times]
        grafts = {time: feed.grafts[time] for time in times if time in feed.grafts}
        meter = self._holding.context.meter

        def job(buffers: list[Buffer]) -> Body:
            puts = dict(zip(times, buffers, strict=False))
            ahead = dict(zip(grafts, buffers[len(times) :], strict=False))
            return Body(fold_grafting(coupling, buffers[-1] if total else None, puts, ahead))

        def finish(result: Blob) -> None:
            self._busy.discard(name)
            if times[0] in feed.unfolded:  # or else it was released meanwhile
                for time in times:
                    del feed.unfolded[time]
                    feed.grafts.pop(time, None)
                feed.total, feed.through = result, times[-1]
                read = coupling.read_of(times[-1])
                assert read is not None
                if coupling.window(read)[1] == times[-1]:
                    feed.reads[read], feed.total = result, None
                    if self._folded:
                        self._folded(coupling.key, rank, read)
            self._fold(key, rank)

        def failed(error: Exception) -> None:
            if not isinstance(error, Unreadable):
                log.error("cannot fold %s for rank %d: %r", coupling.key, rank, error)
            finish(Blob(meter, bytes(16), 0))  # No holder has this blob: its read is DataLost.

        self._busy.add(name)
        blobs = [*pieces, *grafts.values(), *([total] if total else [])]
        self._holding.compute("compute", blobs, job, lambda b: finish(Blob.of(meter, b)), failed)


def _batch(coupling: Coupling, feed: Feed) -> list[int]:
    """The puts to fold next, once there are enough of them or they end a window."""
    times = []
    for time in feed.unfolded:
        times.append(time)
        if len(times) == BATCH or (time + coupling.input.lag) % coupling.input.every == 0:
            return times
    return []
