"""What a rank brings to its shard from the last decomposition."""

from collections.abc import Callable, Mapping

from gridlink.broker.state.blob import Blob
from gridlink.broker.state.cursor import NONE_BEGUN, Cursor
from gridlink.broker.state.rank_state import RankState, Retention
from gridlink.config.coupling import Coupling
from gridlink.wire import carryover
from gridlink.wire.body import Body


def registration_in(body: Body) -> Body:
    """Raises on a body that is no carryover, before anything has been changed."""
    return Body(carryover.buffer(carryover.decode(body.data).registration))


class Carryover:
    """The body of a rank's `Join`, taken apart into blobs."""

    def __init__(self, body: Blob) -> None:
        assert body.data is not None
        self._body = body
        self._carried = carryover.decode(body.data)
        self._blobs: dict[bytes, Blob] = {}
        self.position = self._carried.standing

    def registration(self) -> Blob:
        return self._keep(self._carried.with_seams or self._carried.registration)

    def lost_puts(self) -> dict[str, dict[int, bytes]]:
        """By output."""
        return {name: kept.lost for name, kept in self._carried.streams.items() if kept.lost}

    def restore(self, member: RankState, couplings: Mapping[str, Coupling]) -> None:
        """Gives a rank that has just joined its cursors, digests and kept steps."""
        position = self.position
        member.time, member.has_closed = position.time, position.has_closed
        member.recovered = position.recovered
        if self._carried.with_seams:
            member.joined_with = Body(carryover.buffer(self._carried.registration)).digest
        for name in member.cursors.keys() & position.early.keys():
            member.cursors[name].early = position.early[name]
        for name in member.cursors.keys() & position.cursors.keys():
            member.cursors[name] = Cursor(
                member.cursors[name].every,
                *position.cursors[name],
                early=position.early.get(name, 0),
                finished=position.finished.get(name, 0),
                finished_early=position.finished_early.get(name, 0),
                begun=NONE_BEGUN,
                offered=position.offered.get(name, 0),
                traced=position.traced.get(name, (0, -1))[0],
            )
        for name, stream in member.streams.items():
            if kept := self._carried.streams.get(name):
                stream.next, stream.digests = kept.next, bytearray(kept.digests)
                stream.withheld_from = position.withheld.get(name, stream.withheld_from)
                for key in stream.feeds:
                    fresh = carryover.KeptFeed(couplings[key].first_from(stream.next))
                    stream.feeds[key] = retention(kept.feeds.get(key, fresh), self._keep)

    def _keep(self, view: memoryview) -> Blob:
        own = Body(carryover.buffer(view).copy())  # Aligned, and freed by itself.
        return self._blobs.setdefault(own.digest, self._body.beside(own))


def retention(kept: carryover.KeptFeed, blob: Callable[[memoryview], Blob]) -> Retention:
    feed = Retention(kept.floor, whole_from=kept.whole_from, paired_from=kept.paired_from)
    feed.reads = {time: blob(view) for time, view in kept.reads.items()}
    feed.grafts = {time: blob(view) for time, view in kept.grafts.items()}
    for time, view in kept.totals.items():
        feed.through, feed.total = time, blob(view)
    feed.cuts = {put: retention(copy, blob) for put, copy in kept.cuts.items()}
    feed.partial = kept.partial
    return feed
