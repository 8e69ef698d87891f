"""A producer shard's tail sums a run of another shard's cells. `plan.deputing` says when, and why.

To the producers it is one more consumer shard, which pulls but has no cursors: those come from the
shard that it serves. Its plan is in its shard's ledger, and the rest is renewed after a failover.
"""

from collections.abc import Iterator

from gridlink.broker.holding import Holding
from gridlink.broker.planning import Task
from gridlink.broker.procurement import Loaded, Procurement
from gridlink.broker.read import Read
from gridlink.broker.registry import Registry
from gridlink.broker.subscription import Subscription
from gridlink.plan import codec, deputing
from gridlink.plan.delivery import is_patient, is_relayed
from gridlink.plan.schedule import Intake
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure, Holdup

_Askers = dict[Peer, m.Requisition]
"""Two connections may be in use, and either may be the later one."""


class Deputy:
    def __init__(
        self, holding: Holding, registry: Registry, key: str, reader: str, cells: Body
    ) -> None:
        self._holding, self._registry = holding, registry
        self._key, self._reader, self._cells = key, reader, cells
        self._procurement: Procurement | None = None
        """None until this shard knows the coupling, which may be a new guest's."""
        self._intake: Intake | None = None
        self._planners: dict[Peer, m.Commission] = {}
        self._subscriptions: dict[str, Subscription] = {}
        self._asked: dict[int, dict[int, _Askers]] = {}
        """By read and consumer rank."""
        self._reads: dict[int, Read] = {}

    @property
    def dismissed(self) -> bool:
        return self._procurement is not None and self._key not in self._holding.ledger.couplings

    def commissioned(self, peer: Peer, commission: m.Commission, cells: Body) -> None:
        if cells.digest != self._cells.digest:
            raise ValueError("a deputy has other cells of this input")
        self._planners[peer] = commission
        self._try_again()

    def requisitioned(self, peer: Peer, requisition: m.Requisition) -> None:
        asked = self._asked.setdefault(requisition.time, {})
        for rank in requisition.ranks:
            asked.setdefault(rank, {})[peer] = requisition
        if self._intake:
            self._pull(self._intake, requisition.time)
        else:
            self._try_again()

    def review(self) -> None:
        holding = self._holding
        coupling = holding.ledger.couplings.get(self._key)
        if coupling is None or self._key not in holding.view.couplings:
            return
        if self._procurement is None:
            task = Task(coupling, self._reader, self._cells)
            self._procurement = Procurement(
                holding, self._registry, task, self._subscribe, self._fail_all
            )
        if self._intake is None:
            return self._procurement.review()
        if self._planners:
            cells = self._cells.data.tobytes()
            outline = deputing.outline(coupling, holding.shard, cells, self._intake)
            self._advise(None, Body.of(codec.encode(outline)))
        for shard, subscription in self._subscriptions.items():
            if subscription.renew_tail():
                for time, read in self._reads.items():
                    subscription.pull(time, read.waiting_for(shard))

    def holdups(self) -> Iterator[Holdup]:
        """Once there is a plan, the producers' shards say who is awaited."""
        for time, asked in () if self._intake else self._asked.items():
            yield Holdup(self._key, "get", time, list(asked), [])

    def receive(self, message: m.Bundle | m.Refusal, body: Body | None) -> None:
        time = message.time
        read = self._reads.get(time)
        if read is None:
            return
        if isinstance(message, m.Refusal):
            return self._refuse(time, message.ranks, message.failure)
        assert body is not None
        for rank in read.add(message, body):
            packet = Body(read.tray.take(rank))
            for peer, asked in self._settle(time, rank).items():
                peer.send(m.Bundle(*asked.way_back(), time, [rank], {}), packet)

    def _try_again(self) -> None:
        if self._procurement:
            self._procurement.given_up = None
        self.review()

    def _subscribe(self, loaded: Loaded) -> None:
        holding, coupling = self._holding, self._holding.ledger.couplings[self._key]
        self._intake = intake = loaded.intake
        relayed, patient = is_relayed(coupling, intake, shards=1), is_patient(intake)
        for shard, table in intake.tables.items():
            self._subscriptions[shard] = Subscription(
                holding, coupling, shard, table, False, relayed, loaded.offers.get(shard), patient
            )
        self.review()
        for time in self._asked:
            self._pull(intake, time)

    def _pull(self, intake: Intake, time: int) -> None:
        if time not in self._reads:
            self._reads[time] = Read(self._holding.ledger.couplings[self._key], intake)
        ranks = self._reads[time].expect(self._asked[time])
        for subscription in self._subscriptions.values():
            subscription.pull(time, ranks)

    def _advise(self, failure: Failure | None, outline: Body | None) -> None:
        planners, self._planners = self._planners, {}
        for peer, commission in planners.items():
            peer.send(m.Advice(*commission.way_back(), failure, commission.tile), outline)

    def _fail_all(self, failure: Failure) -> None:
        self._advise(failure, None)
        for time, asked in list(self._asked.items()):
            self._refuse(time, list(asked), failure)

    def _refuse(self, time: int, ranks: list[int], failure: Failure) -> None:
        for rank in self._asked[time].keys() & ranks:
            for peer, asked in self._settle(time, rank).items():
                peer.send(m.Refusal(*asked.way_back(), time, [rank], failure))

    def _settle(self, time: int, rank: int) -> _Askers:
        """Forget a rank's request, and say who made it."""
        askers = self._asked[time].pop(rank)
        if not self._asked[time]:
            del self._asked[time]
            self._reads.pop(time, None)
        elif read := self._reads.get(time):
            del read.missing[rank]
        return askers
