"""What a producer shard can show of one read. All its outlets share one look at the ledger."""

from collections.abc import Mapping
from math import inf

from gridlink.broker.blob import Blob
from gridlink.broker.ledger import Ledger
from gridlink.config.coupling import Coupling
from gridlink.wire.body import Buffer
from gridlink.wire.report import Failure

Frontier = Mapping[tuple[str, int, str], int]
"""The first put of each stream that is not saved, and so may not be seen."""


class Stock:
    """By producer rank. It holds for the turn in which it was taken."""

    def __init__(self, ledger: Ledger, frontier: Frontier, coupling: Coupling, time: int) -> None:
        self.time = time
        self.blobs: dict[int, Blob] = {}
        self.pieces: dict[int, Buffer] = {}
        """Those that are in memory."""
        self.refusals: dict[int, Failure] = {}
        producer, output, key = coupling.producer, coupling.input.output, coupling.key
        last = coupling.window(time)[1]
        for rank, member in ledger.members.get(producer, {}).items():
            stream = member.streams[output]
            feed = stream.feeds[key]
            if time < feed.floor:
                self.refusals[rank] = _released(producer, rank, time, feed.floor)
            elif time in feed.reads and frontier.get((producer, rank, output), 0) > last:
                self.blobs[rank] = blob = feed.reads[time]
                if blob.data is not None:
                    self.pieces[rank] = blob.data
            elif member.closed and stream.next <= last:
                self.refusals[rank] = _ended(producer, rank, output, stream.next)
        self.ready = frozenset(self.blobs)

    def size_in_memory(self, ranks: frozenset[int]) -> float:
        """Infinite if one of these pieces is only on disk."""
        if not ranks <= self.pieces.keys():
            return inf
        return sum(map(len, map(self.pieces.__getitem__, ranks)))


def _released(producer: str, rank: int, time: int, floor: int) -> Failure:
    text = (
        f"{producer} rank {rank} no longer keeps this read; its oldest is at t={floor}. "
        "link.next_time(input) gives the first read that this rank can make."
    )
    return Failure("StepReleased", text, producer, rank, time)


def _ended(producer: str, rank: int, output: str, unsaved: int) -> Failure:
    text = f'{producer} rank {rank} closed before its put of "{output}" at t={unsaved}.'
    return Failure("EndOfStream", text, producer, rank, unsaved)
