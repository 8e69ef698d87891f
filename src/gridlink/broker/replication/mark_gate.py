"""The near holder answers no synced put until a third broker's disk has a mark that reaches it.

Otherwise an old copy of one holder's disk, beside the other's lost one, would pass for the whole
shard. Any one of the keepers will do. If none answers in time, puts go on without: they are saved.
"""

from collections.abc import Callable

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.storage.ack_mark import mark_of
from gridlink.broker.storage.horizon_log import PATIENCE
from gridlink.wire import messages as m
from gridlink.wire.env import Peer


class MarkGate:
    def __init__(self, epoch: ShardEpoch, opened: Callable[[], None]) -> None:
        self._epoch, self._opened = epoch, opened
        self._wanted = self._kept = 0
        """Numbers of writes that both holders' disks have."""
        self._asked: dict[int, Peer] = {}
        """By life, the keepers that have yet to answer."""
        self._since, self._is_open = 0.0, not epoch.placement.mark_keepers

    def passes(self, number: int, synced: int) -> bool:
        """Whether that write may be answered. Both holders' disks have those up to `synced`."""
        if number > self._wanted:
            self._wanted, self._since = synced, self._epoch.env.now()
            self._ask()
        return self._is_open or number <= self._kept

    def kept(self, _: Peer, answer: m.MarkKept, __: None) -> None:
        self._asked.pop(answer.life, None)
        self._kept = max(self._kept, answer.number)
        self._is_open &= self._epoch.env.now() - answer.sent >= PATIENCE
        self._ask()
        self._opened()

    def tick(self) -> None:
        if self._kept < self._wanted:
            self._asked = {life: peer for life, peer in self._asked.items() if not peer.closed}
            if not self._is_open:
                self._is_open = self._epoch.env.now() - self._since >= PATIENCE
                self._opened() if self._is_open else self._ask()

    def _ask(self) -> None:
        epoch = self._epoch
        keepers = epoch.view.placements[epoch.shard].mark_keepers
        for keeper in keepers if self._kept < self._wanted else ():
            if keeper.life not in self._asked:
                mark = mark_of(epoch.placement, self._wanted)
                peer = self._asked[keeper.life] = epoch.context.peer(keeper, "marks")
                peer.send(m.KeepMark(epoch.shard, epoch.number, mark, keeper.life, epoch.env.now()))
