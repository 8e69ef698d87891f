"""Where the courier finds the puts of a shard's ranks. An outlet is one output of one rank."""

from collections.abc import Mapping

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.closes import Closes, Rank
from gridlink.broker.sessions import RankSession
from gridlink.broker.state.rank_state import OutputState
from gridlink.wire import messages as m
from gridlink.wire.courier.core import DUE, Action, Item
from gridlink.wire.courier.orders import Outlet
from gridlink.wire.segment import Segment

Name = tuple[str, int, str]
"""A component, a rank and an output."""


class Outlets:
    def __init__(
        self,
        epoch: ShardEpoch,
        closes: Closes,
        attached: Mapping[Rank, tuple[RankSession, Segment]],
        take_commits: Action,
    ) -> None:
        self._state, self._closes, self._attached = epoch.state, closes, attached
        self._courier = epoch.env.courier
        self._take_commits = take_commits
        self._outlets: dict[Name, Outlet] = {}
        self.hidden: dict[Name, set[int]] = {}
        """The puts still on their way to the disks, which hide later ones too. A new life's puts
        may overtake them."""

    def listen(self, failed: Action) -> int:
        """A token for orders. When one fails, all commits are taken in before `failed` is told."""

        def hear(news: int) -> None:
            self._take_commits()
            failed() if news & DUE else self._courier.nudge()

        return self._courier.listen(hear)

    def of(self, name: Name) -> Item:
        if name not in self._outlets:
            self._outlets[name] = Outlet(self._courier, name[2])
            self.aim(name)
        return self._outlets[name].item

    def taken_in(self, name: Name, stream: OutputState) -> None:
        """Its slot may be let go of before the courier has seen its commit."""
        if (outlet := self._outlets.get(name)) and outlet.known[0] < m.ANY:
            outlet.known[0] = stream.next - 1

    def aim(self, name: Name) -> None:
        """After any change but a commit."""
        if outlet := self._outlets.get(name):
            rank, member = name[:2], self._state.member(*name[:2])
            last = member.streams[name[2]].next - 1 if member else -1
            outlet.known[0] = m.ANY if rank in self._closes.ended else last
            attached = None if name in self.hidden else self._attached.get(rank)
            outlet.aim(attached[1] if attached else None)

    def aim_rank(self, rank: Rank) -> None:
        member = self._state.member(*rank)
        for output in member.streams if member else ():
            self.aim((*rank, output))

    def review(self) -> None:
        for name in self._outlets:
            self.aim(name)
