"""A consumer shard's standing business with one producer shard, renewed after any failover."""

from collections.abc import Mapping

from gridlink.broker.context import Line
from gridlink.broker.holding import Holding
from gridlink.broker.ledger import Member
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.schedule import Table
from gridlink.wire import messages as m
from gridlink.wire.body import Body


class Subscription:
    def __init__(
        self,
        holding: Holding,
        coupling: Coupling,
        shard: str,
        table: Table | None,
        direct: bool,
        relayed: bool,
        encoded: Body | None,
        patient: bool = False,
    ) -> None:
        """Without a table, the shard is only told that nothing of it is needed."""
        self._holding, self._coupling, self.shard = holding, coupling, shard
        self._table, self._direct, self._relayed = table, direct, relayed
        self._encoded, self._patient = encoded, patient
        self.needs = table.needs if table else {}
        self._origin = holding.shard, holding.epoch, coupling.key
        self._head: Line | None = None
        self._tail: Line | None = None
        self._reported: tuple[list[int], list[int], list[bool]] | None = None

    def renew_head(self, members: Mapping[int, Member], unread: Mapping[int, int]) -> bool:
        """True if the head is a new one, which knows of no earlier request."""
        line = self._holding.context.line(self.shard, "head", self._relayed)
        if line is None or line == self._head:
            return False
        self._head, self._reported = line, None
        line[0].send(m.Follow(self.shard, line[1], *self._origin, self.needs))
        self.report(members, unread)
        return True

    def renew_tail(self) -> bool:
        """True if the tail is a new one, which knows of no earlier pull."""
        if self._table is None:
            return False
        line = self._holding.context.line(self.shard, "tail", self._relayed)
        if line is None or line == self._tail:
            return False
        self._tail = line
        offer = m.Offer(self.shard, line[1], *self._origin, self._direct, self._patient)
        line[0].send(offer, self._encoded or Body.of(codec.encode(self._table)))
        return True

    def report(self, members: Mapping[int, Member], unread: Mapping[int, int]) -> None:
        """What may be released is taken from the ledger alone, which both holders have."""
        if not (self._head and self.needs):
            return
        name, ranks = self._coupling.name, [members[rank] for rank in self.needs]
        kept = [member.cursors[name].kept for member in ranks]
        state = [unread[rank] for rank in self.needs], kept, [member.closed for member in ranks]
        if state != self._reported:
            self._reported = state
            peer, epoch = self._head
            peer.send(
                m.Cursors(self.shard, epoch, *self._origin, self._holding.ledger.number, *state)
            )

    def pull(self, time: int, ranks: list[int]) -> None:
        if self._tail and (ranks := [rank for rank in ranks if rank in self.needs]):
            peer, epoch = self._tail
            peer.send(m.Pull(self.shard, epoch, *self._origin, time, ranks))

    def sound(self, rank: int, ticket: int) -> None:
        if self._head:
            peer, epoch = self._head
            peer.send(m.Sound(self.shard, epoch, *self._origin, rank, ticket))
