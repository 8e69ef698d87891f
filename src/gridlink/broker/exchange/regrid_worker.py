"""A producer shard's near holder sums a run of another shard's cells. `plan.offload` says why.

To the producers it is one more consumer shard, which pulls but has no cursors: those come from the
shard that it serves. To that shard it is one more sender. Its plan is in its shard's state, and the
rest is renewed after a failover.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.fetcher import Fetcher, PendingRead
from gridlink.broker.planning.plan_job import PlanRequest
from gridlink.broker.planning.plan_loader import Loaded, PlanLoader
from gridlink.broker.planning.registry import Registry
from gridlink.plan import codec
from gridlink.plan.packing import Packer
from gridlink.plan.registration_set import ranks_in
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.sums import offload
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure, WaitEdge


@dataclass
class _Wish:
    askers: dict[Peer, m.PullSums] = field(default_factory=dict)
    """Two connections may be in use, and either may be the later one."""
    answered: set[int] = field(default_factory=set)
    """The consumer ranks that have been served or refused."""
    urgent: bool = False


class RegridWorker:
    def __init__(
        self, epoch: ShardEpoch, registry: Registry, topic: str, reader: str, cells: Body
    ) -> None:
        self._epoch, self._registry = epoch, registry
        self._key, _, revision = topic.partition("/")
        self._revision, self._reader, self._cells = int(revision or 0), reader, cells
        self._all_ranks = ranks_in(cells.data)
        """Read now, so that bad cells close their sender's connection, and not a survey's."""
        self._loader: PlanLoader | None = None
        """None until this shard knows the coupling, which may be a new guest's."""
        self._schedule: ShardSchedule | None = None
        self._packer: Packer | None = None
        self._ranks: list[int] = []
        self.fetcher: Fetcher | None = None
        self._planners: dict[Peer, m.AssignCells] = {}
        self._wishes: dict[int, _Wish] = {}

    @property
    def dismissed(self) -> bool:
        return self._loader is not None and self._key not in self._epoch.state.couplings

    def assigned(self, peer: Peer, assignment: m.AssignCells, cells: Body) -> None:
        if cells.digest != self._cells.digest:
            raise ValueError("a regrid worker has other cells of this input")
        self._planners[peer] = assignment
        self._try_again()

    def pulled(self, peer: Peer, pull: m.PullSums) -> None:
        for time in pull.times:
            if not pull.urgent:
                wish = self._wishes.setdefault(time, _Wish())
                wish.askers[peer], wish.answered = pull, set()
                if self.fetcher is not None:
                    self.fetcher.outdate(time)
            elif time in self._wishes:
                self._wishes[time].urgent = True
        if self.fetcher is None:
            self._try_again()
        else:
            self._fetch(self.fetcher, [time for time in pull.times if time in self._wishes])

    def review(self) -> None:
        epoch = self._epoch
        coupling = epoch.state.couplings.get(self._key)
        if coupling is None or self._key not in epoch.view.couplings:
            return
        if self._loader is None:
            request = PlanRequest(coupling, self._reader, self._cells, self._revision)
            self._loader = PlanLoader(epoch, self._registry, request, self._begin, self._fail_all)
        self._loader.review()
        if self._planners and (planned := self._schedule):
            outline = offload.outline(coupling, epoch.shard, self._cells.data.tobytes(), planned)
            self._advise(None, Body.of(codec.encode(outline)))
        if self.fetcher is not None:
            self.fetcher.renew()

    def wait_edges(self) -> Iterator[WaitEdge]:
        """Once there is a plan, the producers' shards say who is awaited."""
        for time, wish in () if self._schedule else self._wishes.items():
            if wish.urgent:
                yield WaitEdge(self._key, "get", time, self._all_ranks, [])

    def _try_again(self) -> None:
        if self._loader:
            self._loader.retry()
        self.review()

    def _begin(self, loaded: Loaded) -> None:
        coupling = self._epoch.state.couplings[self._key]
        schedule = loaded.schedule
        self._ranks = [rank for rank, senders in schedule.senders.items() if senders]
        if self._ranks:  # A run with no sources under it is never pulled.
            self._packer = Packer(coupling, offload.deliveries_end_to_end(schedule), of_rows=True)
        self.fetcher = Fetcher(self._epoch, coupling, loaded, self._answered)
        self._schedule = schedule
        self.review()
        self._fetch(self.fetcher, list(self._wishes))

    def _fetch(self, fetcher: Fetcher, times: list[int]) -> None:
        fetcher.pull([time for time in times if time not in fetcher.reads])
        for time in times:
            read = fetcher.reads[time]
            fetcher.pull_again(read, set(self._ranks) - self._wishes[time].answered)
            if self._wishes[time].urgent:
                fetcher.hasten(
                    read, sorted({s for r in self._ranks for s in fetcher.lacking(read, r)})
                )
            self._serve(fetcher, read)

    def _answered(self, read: PendingRead, _: str, refusal: m.Refusal | None) -> None:
        assert self.fetcher is not None
        if refusal:
            self._refuse(read.time, refusal.ranks, refusal.failure)
        self._serve(self.fetcher, read)

    def _serve(self, fetcher: Fetcher, read: PendingRead) -> None:
        assert self._packer is not None
        wish, time = self._wishes[read.time], read.time
        ready = [rank for rank in self._ranks if fetcher.is_complete(read, rank)]
        whole = len(ready) == len(self._ranks)
        fresh = self._ranks if whole else [rank for rank in ready if rank not in wish.answered]
        if fresh and (wish.urgent or len(wish.answered.union(fresh)) == len(self._ranks)):
            sums = Body(self._packer.pack({rank: fetcher.delivery(read, rank) for rank in fresh}))
            wish.answered.update(fresh)
            for peer, pull in wish.askers.items():
                peer.send(m.Bundle(*pull.way_back(), time, None if whole else fresh, {}), sums)
        if len(wish.answered) == len(self._ranks):
            del self._wishes[time], fetcher.reads[time]

    def _advise(self, failure: Failure | None, outline: Body | None) -> None:
        planners, self._planners = self._planners, {}
        for peer, assignment in planners.items():
            peer.send(m.QueryReply(*assignment.way_back(), failure, assignment.tile), outline)

    def _fail_all(self, failure: Failure) -> None:
        self._advise(failure, None)
        for time in self._wishes:
            self._refuse(time, self._all_ranks, failure)
        self._wishes = {}

    def _refuse(self, time: int, ranks: list[int], failure: Failure) -> None:
        wish = self._wishes[time]
        wish.answered.update(ranks)
        for peer, pull in wish.askers.items():
            peer.send(m.Refusal(*pull.way_back(), time, ranks, failure, pull.number))
