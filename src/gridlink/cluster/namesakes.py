"""A new life of a broker whose last life still seems to be connected.

That one may have lost its power a moment ago, or the user may have given one name to two brokers.
So it is asked, and the newcomer's messages wait. Only an answer to this very question counts:
anything else may have been on its way since before a crash.

A newcomer in another place is no restart, and the old life may only be paused. While its connection
lasts, it is given longer.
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
    incumbent: Broker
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

    def contests(self, peer: Peer, enlist: m.RegisterBroker) -> bool:
        """True if it has to wait. A spare that was told to take the name does not."""
        card = enlist.card
        incumbent = self._brokers.by_name.get(card.name)
        if incumbent is None or incumbent is self._unanswered:
            return False
        record = self._brokers.known[card.name]
        if record.heir or card.life in (record.card.life, *record.past):
            return False
        elsewhere = (card.machine, card.data_dir) != (record.card.machine, record.card.data_dir)
        if incumbent.silent and not elsewhere:
            return False
        self._claims[peer] = _Claim(card.life, incumbent, self._brokers.ticks, [enlist], elsewhere)
        incumbent.peer.send(m.NameClaimed(card.life))
        return True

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
        """Let in those whose namesakes are gone, or have not answered in time."""
        brokers = self._brokers
        for peer, claim in list(self._claims.items()):
            incumbent = claim.incumbent
            gone = brokers.by_name.get(incumbent.holder.name) is not incumbent
            brief = 0 if incumbent.silent else _ANSWER_TICKS
            patience = self._pause_ticks if claim.elsewhere else brief
            if gone or brokers.ticks - claim.since >= patience:
                del self._claims[peer]
                self._unanswered = incumbent
                for message in claim.messages:
                    self._receive(peer, message)
