"""The start of a relayed exchange. No relay is trusted: what has no receipt goes by one hop."""

import logging
from functools import partial

from gridlink.broker.detour import Detour, Stepwise
from gridlink.broker.freight import Carrier, Parcel
from gridlink.broker.gathering import Gathering
from gridlink.wire import messages as m
from gridlink.wire.env import Env

log = logging.getLogger(__name__)

LEAST_PATIENCE, MOST_PATIENCE = 0.3, 1.5
"""A receipt is overdue after twice the time of the slowest lately, within these bounds."""
SHUN = 10.0
"""For how long a relay is not used after that, unless that receipt comes after all."""
_FADE = 0.99


class Reputations:
    """What this broker knows of its relays, each by its life."""

    def __init__(self, env: Env) -> None:
        self._env = env
        self._slowest = 0.0
        self.shunned: dict[int, float] = {}
        """Until when."""

    @property
    def patience(self) -> float:
        return min(max(LEAST_PATIENCE, 2 * self._slowest), MOST_PATIENCE)

    def delivered(self, relay: int, seconds: float, overdue: bool) -> None:
        """Other receipts excuse nothing, since the relay may be cut off from just one receiver."""
        if overdue:
            self.shunned.pop(relay, None)
        self._slowest = max(min(seconds, MOST_PATIENCE), _FADE * self._slowest)

    def shun(self, relay: int) -> None:
        self.shunned[relay] = until = self._env.now() + SHUN
        self._env.later(SHUN, partial(self._forgive, relay, until))

    def _forgive(self, relay: int, until: float) -> None:
        if self.shunned.get(relay) == until:
            del self.shunned[relay]


class Dispatch:
    """This broker's own parcels on one topic."""

    def __init__(self, env: Env, carrier: Carrier, reputations: Reputations, topic: str) -> None:
        self._env, self._carrier, self._reputations, self._topic = env, carrier, reputations, topic
        self._gathering = Gathering(env, self._flush)
        self._loads: dict[int, dict[tuple[Detour, int], Parcel]] = {}
        """By relay, then by detour and number."""

    def post(self, relay: int, detour: Detour, message: Stepwise, parcel: Parcel) -> None:
        self._loads.setdefault(relay, {})[detour, parcel.number] = parcel
        time = min(message.unread, default=0) if isinstance(message, m.Cursors) else message.time
        self._gathering.hear((message.origin, message.shard), time)

    def _flush(self) -> None:
        loads, self._loads = self._loads, {}
        pending = {relay: list(load) for relay, load in loads.items()}
        began = self._env.now()

        def settle(relay: int, arrived: bool) -> None:
            if arrived:
                self._reputations.delivered(relay, self._env.now() - began, relay not in pending)
            for detour, number in pending.pop(relay, ()):
                detour.settle(number, arrived)

        def overdue() -> None:
            if pending:
                log.info("%d relays gave no receipt for %s in time", len(pending), self._topic)
            for relay in list(pending):
                self._reputations.shun(relay)
                settle(relay, False)

        for relay, load in loads.items():
            time, parcels = self._gathering.time, list(load.values())
            self._carrier.ship(relay, self._topic, time, parcels, partial(settle, relay))
        self._env.later(self._reputations.patience, overdue)
