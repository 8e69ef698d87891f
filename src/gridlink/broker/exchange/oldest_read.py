"""Finds, for a consumer rank, the first read that all its producers still keep."""

from dataclasses import dataclass, field

from gridlink.broker.exchange.cursors import CursorReporter
from gridlink.broker.sessions import RankSession
from gridlink.wire import messages as m
from gridlink.wire.report import Failure


@dataclass
class _Query:
    session: RankSession
    ticket: int
    missing: set[str] | None = None
    """The producer shards that have not answered; None until they have been asked."""
    oldest: int = 0
    lost: set[int] = field(default_factory=set)


class OldestReadQueries:
    def __init__(self, cursors: CursorReporter) -> None:
        self._cursors = cursors
        self._by_rank: dict[int, _Query] = {}

    def begin(self, session: RankSession, ticket: int) -> None:
        self._by_rank[session.rank] = _Query(session, ticket)

    def missing(self, rank: int) -> list[str] | None:
        """None if the rank waits for no such answer."""
        query = self._by_rank.get(rank)
        return (
            sorted(query.missing or ()) if query and query.session.waits_on(query.ticket) else None
        )

    def ask(self, renewed: list[str]) -> None:
        """Ask what is new, and ask these shards again."""
        cursors = self._cursors
        for rank, query in list(self._by_rank.items()):
            if query.missing is None:
                cursors.report(cursors.unread())  # Its cursor then holds what it is told of.
                shards = [shard for shard, needs in cursors.needs.items() if rank in needs]
                query.missing = set(shards)
            else:
                shards = [shard for shard in renewed if shard in query.missing]
            for shard in shards:
                cursors.ask_low_watermark(shard, rank, query.ticket)
            self._finish(rank)

    def answer(self, answer: m.LowWatermark) -> None:
        query = self._by_rank.get(answer.rank)
        if query and query.missing and query.ticket == answer.ticket:
            query.missing.discard(answer.origin)
            query.oldest = max(query.oldest, answer.oldest)
            query.lost.update(answer.lost)
            self._finish(answer.rank)

    def fail(self, failure: Failure) -> None:
        for query in self._by_rank.values():
            if query.session.waits_on(query.ticket):
                query.session.fail(query.ticket, failure)
        self._by_rank = {}

    def _finish(self, rank: int) -> None:
        if not self._by_rank[rank].missing:
            query = self._by_rank.pop(rank)
            if query.session.waits_on(query.ticket):
                query.session.reply(m.OldestRead(query.ticket, query.oldest, sorted(query.lost)))
