"""A new life of a broker whose last life still seems to be connected.

That one may have lost its power a moment ago, or the user may have given one name to two brokers.
So it is asked, and the newcomer's messages wait. Only an answer to this very question counts:
anything else may have been on its way since before a crash.

A newcomer in another place is no restart, and the old life may only be paused. While its connection
lasts, it is given longer. So it is while it has yet to find a new coordinator, whose predecessor it
may have been.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.wire import messages as m
from gridlink.wire.env import Peer

_ANSWER_TICKS = 15
_LONGEST_PAUSE = 10.0


@dataclass
class _Claim:
    life: int
    name: str
    incumbent: Broker | None
    since: int
    messages: list[Any]
    elsewhere: bool


class Namesakes:
    def __init__(
        self, brokers: Membership, receive: Callable[[Peer, Any], None], lost: float
    ) -> None:
        self._pause_ticks = max(_ANSWER_TICKS, min(_LONGEST_PAUSE, lost / 2) / TICK)
        self._brokers, self._receive = brokers, receive
        self._claims: dict[Peer, _Claim] = {}
        self._unanswered: Broker | None = None

    def contests(self, peer: Peer, enlist: m.RegisterBroker, generation: int) -> bool:
        """True if it has to wait. A spare that was told to take the name does not."""
        card, brokers = enlist.card, self._brokers
        record, incumbent = brokers.known.get(card.name), brokers.by_name.get(card.name)
        if record is None or record.heir or card.life in (record.card.life, *record.past):
            return False
        elsewhere = (card.machine, card.data_dir) != (record.card.machine, record.card.data_dir)
        if incumbent is None:
            if not (elsewhere and record.generation == generation and self._may_come(card.name)):
                return False
        elif incumbent is self._unanswered or (incumbent.silent and not elsewhere):
            return False
        else:
            incumbent.peer.send(m.NameClaimed(card.life))
        claim = _Claim(card.life, card.name, incumbent, brokers.ticks, [enlist], elsewhere)
        self._claims[peer] = claim
        return True

    def _may_come(self, name: str) -> bool:
        """Whether a life that this coordinator has yet to hear from may only be paused."""
        brokers, record = self._brokers, self._brokers.known[name]
        left = record.draining or record.card.life in brokers.hung_up
        return brokers.ticks < self._pause_ticks and not (left or brokers.gone(record.card.holder))

    def holds(self, peer: Peer, message: Any) -> bool:
        if claim := self._claims.get(peer):
            claim.messages.append(message)
        return claim is not None

    def answered(self, incumbent: Broker, life: int) -> None:
        card = self._brokers.known[incumbent.holder.name].card
        for peer in [peer for peer, claim in self._claims.items() if claim.life == life]:
            del self._claims[peer]
            text = (
                f"a live broker has that name: process {card.pid} on {card.host}, with its data "
                f"in {card.data_dir}. Give this one another --name."
            )
            peer.send(m.Shutdown(refusal=text))

    def closed(self, peer: Peer) -> None:
        self._claims.pop(peer, None)
        self.review()

    def review(self) -> None:
        """Let in those whose namesakes are gone, or have not answered in time.

        A namesake that has connected meanwhile is asked in turn.
        """
        for peer, claim in list(self._claims.items()):
            if self._is_due(claim):
                del self._claims[peer]
                self._unanswered = claim.incumbent
                for message in claim.messages:
                    self._receive(peer, message)

    def _is_due(self, claim: _Claim) -> bool:
        if self._brokers.by_name.get(claim.name) is not claim.incumbent:
            return True
        if claim.incumbent is None:
            return not self._may_come(claim.name)
        brief = 0 if claim.incumbent.silent else _ANSWER_TICKS
        patience = self._pause_ticks if claim.elsewhere else brief
        return self._brokers.ticks - claim.since >= patience
