"""Enters a rank in the ledger with what it has inherited from the last decomposition."""

from gridlink.broker.blob import Blob, Meter
from gridlink.broker.ledger import Ledger
from gridlink.config.spec import ComponentSpec
from gridlink.wire import inheritance
from gridlink.wire import messages as m
from gridlink.wire.body import Body


def registration_in(body: Body) -> Body:
    """Raises on a body that is no heritage, before anything has been changed."""
    return Body(inheritance.buffer(inheritance.decode(body.data).registration))


def join_as_heir(
    ledger: Ledger, meter: Meter, entry: m.Entry, join: m.Join, spec: ComponentSpec, body: Blob
) -> None:
    """Only for a rank that the ledger does not have."""
    assert body.data is not None
    heritage = inheritance.decode(body.data)
    blobs: dict[bytes, Blob] = {}

    def keep(view: memoryview) -> Blob:
        own = Body(inheritance.buffer(view).copy())  # Aligned, and freed by itself.
        return blobs.setdefault(own.digest, Blob.of(meter, own))

    ledger.join(entry, join, spec, keep(heritage.registration))
    member, standing = ledger.members[entry.component][entry.rank], heritage.standing
    ledger.checkpoint(member, standing.checkpoint)
    member.time, member.has_closed = standing.time, standing.has_closed
    member.recovered = standing.recovered
    for name in member.cursors.keys() & standing.cursors.keys():
        cursor = member.cursors[name]
        cursor.kept, cursor.unread, cursor.reach = standing.cursors[name]
    for name, stream in member.streams.items():
        if kept := heritage.streams.get(name):
            stream.next, stream.digests = kept.next, bytearray(kept.digests)
            for key, feed in stream.feeds.items():
                fresh = inheritance.KeptFeed(ledger.couplings[key].first_from(stream.next))
                old = kept.feeds.get(key, fresh)
                feed.floor = old.floor
                feed.reads = {time: keep(view) for time, view in old.reads.items()}
                feed.grafts = {time: keep(view) for time, view in old.grafts.items()}
                for time, view in old.totals.items():
                    feed.through, feed.total = time, keep(view)
