"""A broker that cannot reach the coordinator goes by a tunnel through a seed that can.

It cannot tell whether a seed that it does not reach is the coordinator: the one that it follows may
have been replaced. So it asks the other seeds, which answer only if they follow that one. Nobody so
digs towards a dead seed for long. The direct way is still dialled, and is taken once it answers.
"""

import logging
from dataclasses import dataclass

from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer

log = logging.getLogger(__name__)

_ASK_TICKS = 5
"""Before the first question, and at least between two. A mere reset is mended by then."""
_QUESTIONS_A_TICK = 10
"""By all the brokers together, while a seed is away."""
_DIAL_TICKS = 50
"""A connection that has lasted so long was answered."""
_PING_TICKS = 10
_SILENT_TICKS = 50
"""After which a tunnel is given up. Its seed may be frozen, and no election would mend that."""


@dataclass
class _Doubt:
    ask_in: int = _ASK_TICKS
    since_failure: int = 0


class CoordinatorDetour:
    def __init__(self, env: Env) -> None:
        self._env = env
        self._doubts: dict[str, _Doubt] = {}
        """By address, the seeds whose connections have failed."""
        self.tunnel: Peer | None = None
        self._leads_to = ""
        self._ticks = self._silent = 0

    def failed(self, seed: str) -> None:
        self._doubts.setdefault(seed, _Doubt()).since_failure = 0

    def reached(self, seed: str) -> None:
        self._doubts.pop(seed, None)

    def heard(self) -> None:
        """The coordinator has answered through the tunnel."""
        self._silent = 0

    def closed(self, peer: Peer) -> None:
        if peer is self.tunnel:
            self.tunnel, self._leads_to = None, ""

    def tick(self, ticks: int, coordinator: Peer | None, brokers: int) -> m.WhoReaches | None:
        """Gives what to ask the seeds, when that is due."""
        if self.tunnel:
            self._tend(self.tunnel, ticks, is_used=self.tunnel is coordinator)
        due = set()
        for seed, doubt in list(self._doubts.items()):
            doubt.ask_in -= ticks
            doubt.since_failure += ticks
            if doubt.since_failure > _DIAL_TICKS:
                del self._doubts[seed]
            elif doubt.ask_in <= 0 and seed != self._leads_to:
                doubt.ask_in = max(_ASK_TICKS, brokers // _QUESTIONS_A_TICK)
                due.add(seed)
        places = [at for at, seed in enumerate(self._env.seeds()) if seed in due] if due else []
        return m.WhoReaches(places) if places else None

    def dig(self, place: int, via: str) -> Peer | None:
        """To the seed in that place, if it is still in doubt."""
        seed = dict(enumerate(self._env.seeds())).get(place, "")
        if seed not in self._doubts or seed == self._leads_to:
            return None
        if self.tunnel:
            self.tunnel.close()
        log.info("the coordinator does not answer; trying by way of %s", via)
        self.tunnel, self._leads_to, self._silent = self._env.dial(via), seed, 0
        self.tunnel.send(m.TunnelToLeader(place))
        return self.tunnel

    def _tend(self, tunnel: Peer, ticks: int, is_used: bool) -> None:
        """One that is not used is not pinged, and so is closed in the end."""
        self._ticks += ticks
        self._silent += ticks
        if self._silent > _SILENT_TICKS:
            tunnel.close()
        elif is_used and self._ticks % _PING_TICKS < ticks:
            tunnel.send(m.Ping())
