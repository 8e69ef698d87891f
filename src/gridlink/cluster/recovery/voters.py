"""Gives the voters' seats to machines that do not fail together, and fills lost ones."""

import logging
from collections.abc import Callable, Sequence
from itertools import combinations
from math import inf

from gridlink.cluster.membership import TICK, Membership, natural_order
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.seating import Seating
from gridlink.wire.status import SEEDS

log = logging.getLogger(__name__)

_KEY = "seating"
_FAR_ENOUGH = 3
"""In shares. Machines that are closer are taken to be on one blade."""
_LEAST_ABSENCE = 30.0
"""Seconds before a voter is replaced. One that restarts is back sooner, and at less cost."""
_SLOW_LEARNER = 4
"""One whose broker runs has so many times as long to come to vote."""


class Voters:
    def __init__(
        self,
        view: ClusterMetadata,
        brokers: Membership,
        records: WriteBatcher,
        seating: Callable[[], Seating],
    ) -> None:
        """`seating` gives the one that this coordinator's own broker goes by."""
        self._view, self._brokers, self._records, self._seating = view, brokers, records, seating
        self._decided: Seating = records.load(_KEY, Seating).get("", Seating())
        self._voted_at = [0] * SEEDS

    @property
    def is_leaving_store(self) -> bool:
        """Whether other voters are to form a new one, so that no rank may be recorded in this."""
        return self._is_pending and not self._decided.run

    @property
    def _is_pending(self) -> bool:
        return self._decided.number > self._seating().number

    def spread(self) -> None:
        """For a new run whose machines have all come. Its store has nothing to keep yet."""
        if self._decided.number or self._seating().number:
            return
        cards = [self._brokers.known[name].card for name in self._brokers.by_name]
        chosen: list[BrokerInfo] = []
        for seat in range(SEEDS):
            chosen += filter(None, [_furthest(cards, seat, chosen)])
        seeds = [card for card in cards if card.seed]
        if len(chosen) == SEEDS and _least_gap(seeds) < _FAR_ENOUGH <= _least_gap(chosen):
            log.info("%s are to be the voters", ", ".join(card.name for card in chosen))
            self._decide(Seating().giving(dict(enumerate(card.voter for card in chosen)), ""))

    def review(self) -> None:
        """A seat changes hands only while the other two vote."""
        brokers, seating, run = self._brokers, self._seating(), self._view.run
        if self._is_pending:
            return self._records.after(self._tell)
        cards = [brokers.known[broker.holder.name].card for broker in brokers.live()]
        seated = {seating.seat_of(card.voter): card for card in cards if card.voter}
        voting = {
            seat: card
            for seat, card in seated.items()
            if seat is not None and brokers.by_name[card.name].health.votes
        }
        for seat in voting:
            self._voted_at[seat] = brokers.ticks
        if len(voting) != SEEDS - 1 or not run.identity.run:
            return None
        (seat,) = set(range(SEEDS)) - voting.keys()
        old, patience = seating.voters[seat], max(_LEAST_ABSENCE, self._view.spec.lost / 2)
        if seat in seated:
            patience *= _SLOW_LEARNER
        elif old and brokers.named(old.name):  # With another disk.
            patience = 0
        if (brokers.ticks - self._voted_at[seat]) * TICK < patience:
            return None
        fit = [card for card in cards if brokers.fit(card.holder) and card != seated.get(seat)]
        if new := _furthest(fit, seat, list(voting.values())):
            log.warning("%s takes the place of a lost voter", new.name)
            self._decide(seating.giving({seat: new.voter}, run.identity.run))
        return None

    def _decide(self, seating: Seating) -> None:
        self._decided, self._voted_at = seating, [self._brokers.ticks] * SEEDS
        self._records.write(_KEY, seating.for_storing())
        self._records.after(self._tell)

    def _tell(self) -> None:
        for broker in self._brokers.by_name.values():
            broker.peer.send(m.Seated(self._decided))


def _furthest(cards: list[BrokerInfo], seat: int, others: list[BrokerInfo]) -> BrokerInfo | None:
    """A seed is given no seat but its own, so that `recover` can give any seat back to its seed."""
    free = [c for c in cards if c.voter and c.voter.seed in (None, seat) and c not in others]
    free.sort(key=lambda card: natural_order(card.share + card.name))
    return max(free, key=lambda c: min((_gap(c, o) for o in others), default=inf), default=None)


def _least_gap(cards: Sequence[BrokerInfo]) -> float:
    return min((_gap(*pair) for pair in combinations(cards, 2)), default=inf)


def _gap(one: BrokerInfo, other: BrokerInfo) -> float:
    if one.machine == other.machine:
        return -1
    if one.domain and other.domain:
        return 0 if one.domain == other.domain else inf
    if not (one.machines and other.machines):
        return inf
    return abs(int(one.share.partition("/")[0]) - int(other.share.partition("/")[0]))
