"""What a producer shard can show of one read. All its outlets share one look at the ledger."""

from collections.abc import Mapping

from gridlink.broker.blob import Blob
from gridlink.broker.ledger import Ledger
from gridlink.config.coupling import Coupling
from gridlink.wire.report import Failure

Frontier = Mapping[tuple[str, int, str], int]
"""The first put of each stream that is not saved, and so may not be seen."""


class Stock:
    """By producer rank. It is told of each new piece, and void after any other change."""

    def __init__(self, ledger: Ledger, frontier: Frontier, coupling: Coupling, time: int) -> None:
        self._frontier, self.time = frontier, time
        self._producer, self._output = coupling.producer, coupling.input.output
        self._key, self._last = coupling.key, coupling.window(time)[1]
        self._members = ledger.members.get(self._producer, {})
        self.blobs: dict[int, Blob] = {}
        self.ready: set[int] = set()
        self.refusals: dict[int, Failure] = {}
        for rank in self._members:
            self.look_at(rank)

    def look_at(self, rank: int) -> None:
        producer, output, time = self._producer, self._output, self.time
        member = self._members[rank]
        stream = member.streams[output]
        feed = stream.feeds[self._key]
        if time < feed.floor:
            self.refusals[rank] = _released(producer, rank, time, feed.floor)
        elif time in feed.reads and self._frontier.get((producer, rank, output), 0) > self._last:
            self.blobs[rank] = feed.reads[time]
            self.ready.add(rank)
        elif member.closed and stream.next <= self._last:
            self.refusals[rank] = _ended(producer, rank, output, stream.next)


def _released(producer: str, rank: int, time: int, floor: int) -> Failure:
    text = (
        f"{producer} rank {rank} no longer keeps this read; its oldest is at t={floor}. "
        "link.next_time(input) gives the first read that this rank can make."
    )
    return Failure("StepReleased", text, producer, rank, time)


def _ended(producer: str, rank: int, output: str, unsaved: int) -> Failure:
    text = f'{producer} rank {rank} closed before its put of "{output}" at t={unsaved}.'
    return Failure("EndOfStream", text, producer, rank, unsaved)
