"""What a rank brings to its shard from the last decomposition."""

from collections.abc import Mapping

from gridlink.broker.state.blob import Blob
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
        return self._keep(self._carried.registration)

    def restore(self, member: RankState, couplings: Mapping[str, Coupling]) -> None:
        """Gives a rank that has just joined its cursors, digests and kept steps."""
        position = self.position
        member.time, member.has_closed = position.time, position.has_closed
        member.recovered = position.recovered
        for name in member.cursors.keys() & position.cursors.keys():
            cursor = member.cursors[name]
            cursor.kept, cursor.unread, cursor.reach = position.cursors[name]
        for name, stream in member.streams.items():
            if kept := self._carried.streams.get(name):
                stream.next, stream.digests = kept.next, bytearray(kept.digests)
                for key, feed in stream.feeds.items():
                    fresh = carryover.KeptFeed(couplings[key].first_from(stream.next))
                    self._fill(feed, kept.feeds.get(key, fresh))

    def _keep(self, view: memoryview) -> Blob:
        own = Body(carryover.buffer(view).copy())  # Aligned, and freed by itself.
        return self._blobs.setdefault(own.digest, self._body.beside(own))

    def _fill(self, feed: Retention, old: carryover.KeptFeed) -> Retention:
        feed.floor = old.floor
        feed.reads = {time: self._keep(view) for time, view in old.reads.items()}
        feed.grafts = {time: self._keep(view) for time, view in old.grafts.items()}
        for time, view in old.totals.items():
            feed.through, feed.total = time, self._keep(view)
        feed.cuts = {put: self._fill(Retention(0), copy) for put, copy in old.cuts.items()}
        return feed
