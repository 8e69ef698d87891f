"""A producer shard's tail sums a run of another shard's cells. `plan.deputing` says when, and why.

To the producers it is one more consumer shard, which pulls but has no cursors: those come from the
shard that it serves. It stores nothing. After a failover it is commissioned again, and plans anew.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from gridlink.broker.drafting import Drafting
from gridlink.broker.holding import Holding
from gridlink.broker.registry import Registry
from gridlink.broker.subscription import Subscription
from gridlink.config.coupling import Coupling
from gridlink.plan import codec, deputing, tiles
from gridlink.plan.beginning import begun_early
from gridlink.plan.delivery import is_relayed
from gridlink.plan.gathering import unpack_registrations
from gridlink.plan.packing import Tray
from gridlink.plan.schedule import Intake
from gridlink.plan.summing import summed_early
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure, Holdup


class _Plan(NamedTuple):
    coupling: Coupling
    intake: Intake
    outline: Body
    """What the client is told of it."""


@dataclass
class _Read:
    askers: dict[int, dict[Peer, m.Requisition]] = field(default_factory=dict)
    """By consumer rank. Two connections may be in use, and either may be the later one."""
    missing: dict[int, set[str]] = field(default_factory=dict)
    """For each rank that was pulled for, the shards that have not answered."""
    tray: Tray | None = None


class Deputy:
    def __init__(
        self, holding: Holding, registry: Registry, key: str, client: str, commission: Body
    ) -> None:
        self._holding, self._registry = holding, registry
        self._key, self._client, self._commission = key, client, commission
        self._plan: _Plan | None = None
        self._begun = self._drafting = self._given_up = False
        self._planners: dict[Peer, m.Commission] = {}
        self._subscriptions: dict[str, Subscription] = {}
        self._reads: dict[int, _Read] = {}

    @property
    def dismissed(self) -> bool:
        """A guest's coupling may be unknown here at first. It ends when the guest is detached."""
        return self._begun and self._key not in self._holding.view.couplings

    def commissioned(self, peer: Peer, commission: m.Commission, cells: Body) -> None:
        if cells.digest != self._commission.digest:
            raise ValueError("a deputy has other cells of this input")
        self._planners[peer], self._given_up = commission, False
        self.review()

    def requisitioned(self, peer: Peer, requisition: m.Requisition) -> None:
        read = self._reads.setdefault(requisition.time, _Read())
        for rank in requisition.ranks:
            read.askers.setdefault(rank, {})[peer] = requisition
        if self._plan:
            self._pull(requisition.time, read)
        else:
            self._given_up = False
            self.review()

    def review(self) -> None:
        view = self._holding.view
        coupling = view.couplings.get(self._key)
        if coupling is None or not view.sealed(coupling):
            return
        if self._plan:
            self._renew(self._plan.outline)
        elif not (self._drafting or self._given_up):
            self._draft(coupling)

    def holdups(self) -> Iterator[Holdup]:
        """Once there is a plan, the producers' shards say who is awaited."""
        for time, read in () if self._plan else self._reads.items():
            yield Holdup(self._key, "get", time, list(read.askers), [])

    def receive(self, message: m.Bundle | m.Refusal, body: Body | None) -> None:
        time = message.time
        read = self._reads.get(time)
        if read is None or read.tray is None:
            return
        if isinstance(message, m.Refusal):
            return self._refuse(time, message.ranks, message.failure)
        assert body is not None
        read.tray.add(message.origin, message.ranks, body.data)
        for rank in message.ranks or self._subscriptions[message.origin].needs:
            if missing := read.missing.get(rank):
                missing.discard(message.origin)
                if not missing:
                    packet = Body(read.tray.take(rank))
                    for peer, asked in self._settle(time, rank).items():
                        peer.send(m.Bundle(*asked.way_back(), time, [rank], {}), packet)

    def _draft(self, coupling: Coupling) -> None:
        holding, bundled = self._holding, tiles.bundled(coupling)
        producers = holding.view.producers_for(coupling, self._client)
        commission = self._commission.data

        def cut() -> list[tiles.Tile]:
            return tiles.cut(bundled, unpack_registrations(commission), producers, 0)

        def finish(drafted: Intake) -> _Plan:
            intake = summed_early(drafted, gain=0)
            outline = deputing.outline(coupling, holding.shard, commission.tobytes(), intake)
            return _Plan(coupling, begun_early(coupling, intake), Body.of(codec.encode(outline)))

        begin = partial(Drafting, holding, self._registry, bundled, producers)
        self._begun = self._drafting = True
        self._registry.work(
            coupling.consumer,
            cut,
            lambda found: begin(found, finish, self._drafted, self._give_up),
            self._give_up,
        )

    def _drafted(self, plan: _Plan) -> None:
        self._plan, self._drafting = plan, False
        coupling, intake, _ = plan
        relayed = is_relayed(coupling, intake, shards=1)
        self._subscriptions = {
            shard: Subscription(self._holding, coupling, shard, table, False, relayed, None)
            for shard, table in intake.tables.items()
        }
        self.review()
        for time, read in self._reads.items():
            self._pull(time, read)

    def _give_up(self, failure: Failure) -> None:
        """The cause may pass, so the next request tries again."""
        self._drafting, self._given_up = False, True
        self._advise(failure, None)
        for time, read in list(self._reads.items()):
            self._refuse(time, list(read.askers), failure)

    def _advise(self, failure: Failure | None, outline: Body | None) -> None:
        planners, self._planners = self._planners, {}
        for peer, commission in planners.items():
            peer.send(m.Advice(*commission.way_back(), failure, commission.tile), outline)

    def _renew(self, outline: Body) -> None:
        self._advise(None, outline)
        for shard, subscription in self._subscriptions.items():
            if subscription.renew_tail():
                for time, read in self._reads.items():
                    waiting = [rank for rank, left in read.missing.items() if shard in left]
                    subscription.pull(time, waiting)

    def _pull(self, time: int, read: _Read) -> None:
        assert self._plan
        coupling, intake, _ = self._plan
        read.tray = read.tray or Tray(coupling, intake)
        ranks = [rank for rank in read.askers if rank not in read.missing]
        read.missing |= {rank: set(intake.senders[rank]) for rank in ranks}
        for subscription in self._subscriptions.values():
            subscription.pull(time, ranks)

    def _refuse(self, time: int, ranks: list[int], failure: Failure) -> None:
        for rank in self._reads[time].askers.keys() & ranks:
            for peer, asked in self._settle(time, rank).items():
                peer.send(m.Refusal(*asked.way_back(), time, [rank], failure))

    def _settle(self, time: int, rank: int) -> dict[Peer, m.Requisition]:
        """Forget a rank's request, and say who made it."""
        read = self._reads[time]
        read.missing.pop(rank, None)
        askers = read.askers.pop(rank)
        if not read.askers:
            del self._reads[time]
        return askers
