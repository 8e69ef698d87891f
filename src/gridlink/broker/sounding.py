"""Finds, for a consumer rank, the first read that all its producers still keep."""

from dataclasses import dataclass

from gridlink.broker.sessions import Session
from gridlink.broker.subscription import Subscription
from gridlink.wire import messages as m
from gridlink.wire.report import Failure


@dataclass
class _Sounding:
    session: Session
    ticket: int
    missing: set[str] | None = None
    """The producer shards that have not answered; None until they have been asked."""
    oldest: int = 0

    @property
    def awaited(self) -> bool:
        return self.session.waiting is not None and self.session.waiting.ticket == self.ticket


class Soundings:
    def __init__(self) -> None:
        self._by_rank: dict[int, _Sounding] = {}

    def begin(self, session: Session, ticket: int) -> None:
        self._by_rank[session.rank] = _Sounding(session, ticket)

    def missing(self, rank: int) -> list[str] | None:
        """None if the rank waits for no sounding."""
        sounding = self._by_rank.get(rank)
        return sorted(sounding.missing or ()) if sounding and sounding.awaited else None

    def unasked(self) -> list[int]:
        return [rank for rank, sounding in self._by_rank.items() if sounding.missing is None]

    def ask(self, rank: int, subscriptions: list[Subscription]) -> None:
        sounding = self._by_rank[rank]
        sounding.missing = {subscription.shard for subscription in subscriptions}
        for subscription in subscriptions:
            subscription.sound(rank, sounding.ticket)
        self._finish(rank)

    def ask_again(self, subscription: Subscription) -> None:
        for rank, sounding in self._by_rank.items():
            if subscription.shard in (sounding.missing or ()):
                subscription.sound(rank, sounding.ticket)

    def answer(self, sounded: m.Sounded) -> None:
        sounding = self._by_rank.get(sounded.rank)
        if sounding and sounding.missing and sounding.ticket == sounded.ticket:
            sounding.missing.discard(sounded.origin)
            sounding.oldest = max(sounding.oldest, sounded.oldest)
            self._finish(sounded.rank)

    def fail(self, failure: Failure) -> None:
        for sounding in self._by_rank.values():
            if sounding.awaited:
                sounding.session.fail(sounding.ticket, failure)
        self._by_rank = {}

    def _finish(self, rank: int) -> None:
        if not self._by_rank[rank].missing and (sounding := self._by_rank.pop(rank)).awaited:
            sounding.session.waiting = None
            sounding.session.peer.send(m.Oldest(sounding.ticket, sounding.oldest))
