"""A consumer shard's standing business with one of its deputies, renewed after any failover."""

from gridlink.broker.context import Line
from gridlink.broker.holding import Holding
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body


class Mandate:
    def __init__(
        self, holding: Holding, key: str, shard: str, table: Table, commission: Body
    ) -> None:
        self._holding, self._shard, self._commission = holding, shard, commission
        self.needs = table.needs
        self._origin = holding.shard, holding.epoch, key
        self._tail: Line | None = None

    def renew_tail(self) -> bool:
        """True if the tail is a new one, which knows of no earlier pull."""
        line = self._holding.context.line(self._shard, "tail")
        if line is None or line == self._tail:
            return False
        self._tail = peer, epoch = line
        peer.send(m.Commission(self._shard, epoch, *self._origin), self._commission)
        return True

    def pull(self, time: int, ranks: list[int]) -> None:
        if self._tail and (ranks := [rank for rank in ranks if rank in self.needs]):
            peer, epoch = self._tail
            peer.send(m.Requisition(self._shard, epoch, *self._origin, time, ranks))
