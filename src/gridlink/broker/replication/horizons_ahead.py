"""The far holder keeps horizons ahead of the readers that never wait for a disk.

Those are the ranks with checkpoints, and those with `lost_reads = "accept"`. Far confirms a get
only within its horizon, and renews the horizons in the background long before a get reaches one.
"""

from collections.abc import Callable
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.replication.horizon_gate import HorizonGate
from gridlink.broker.replication.stall_notice import StallNotice
from gridlink.broker.sessions import RankSession
from gridlink.wire import messages as m
from gridlink.wire.horizons import Gets, Horizons, gets_name

AHEAD, LEAST_AHEAD = 64, 48
"""In reads. A horizon is renewed to the first, once it is less than the second ahead."""


class HorizonsAhead:
    def __init__(self, epoch: ShardEpoch, gate: HorizonGate) -> None:
        self._epoch, self._gate = epoch, gate
        self._wanted: Gets = {}
        self._on_disks: Gets = {}
        self._held: dict[tuple[RankSession, str], tuple[int, Callable[[], None]]] = {}
        """By input, the last get of each attachment that has come to its horizon."""
        self.stall = StallNotice(epoch, lambda: bool(self._held))
        self.renew()

    def of(self, session: RankSession, input: str) -> int:
        """The last read that far may confirm."""
        if not self._applies_to(session.component, session.rank):
            return m.ANY
        return self._on_disks.get(gets_name(session.component, session.rank, input), -1)

    def hold(self, session: RankSession, call: m.ConfirmLife, again: Callable[[], None]) -> None:
        """Call back once the horizon has reached this get."""
        self._held[session, call.input] = call.time, again
        self.stall.watch()

    def follow(self, session: RankSession, input: str, time: int) -> None:
        """The rank has come to this read."""
        name = gets_name(session.component, session.rank, input)
        every = self._epoch.state.members[session.component][session.rank].cursors[input].every
        is_near = self._wanted.get(name, -1) < time + LEAST_AHEAD * every
        if is_near and self._applies_to(session.component, session.rank):
            self.renew()

    def renew(self) -> None:
        """Move all the shard's horizons, so that its ranks share one write."""
        state, news = self._epoch.state, Horizons()
        for component, rank, member in state.everyone():
            has_ended = member.closed or member.generation < self._epoch.view.run.fence
            if has_ended or not self._applies_to(component, rank):
                continue
            for input, cursor in member.cursors.items():
                name, time = gets_name(component, rank, input), cursor.kept + AHEAD * cursor.every
                if time > self._wanted.get(name, -1):
                    news.ahead[name] = time
                    if state.horizons.may_be_refused(name, state.generation):
                        news.exact[name] = state.generation, -1
        if news.ahead:
            self._wanted |= news.ahead
            self._gate.save(news, partial(self._saved, news.ahead))

    def _applies_to(self, component: str, rank: int) -> bool:
        """An unclean end drops every guest, so a guest needs no horizon."""
        accepts = self._epoch.state.members[component][rank].lost_reads == "accept"
        return accepts and not self._epoch.view.is_guest(component)

    def _saved(self, horizons: Gets) -> None:
        self._on_disks |= horizons
        self.stall.end()
        for (session, input), (time, again) in list(self._held.items()):
            if time <= self.of(session, input):
                del self._held[session, input]
                again()
