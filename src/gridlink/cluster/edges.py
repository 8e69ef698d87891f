"""Decides when a restarted component's new puts may be served.

A crash can leave one rank's piece of a step saved, and another's not. If the model does not restart
to the same bits, a read of that step would mix two lives. So each shard withholds the puts that a
rank makes after it has joined again. The earliest such put is the component's *edge*. From there
on, a step is served only once every rank has *vouched* for its saved piece of that step, usually by
putting the same bytes again. `client.net.vouching` lists the other ways.

A *launch* is one start of the component's ranks. A new one begins when a rank joins for the second
time since the last one began, or for the first time since a restart or a stop of the run, or from
another start of `mpirun` or `srun`. What was vouched in an earlier launch counts only if that life
shows that it is still there, or has finished and is not being started again.

Shards report what their ranks owe, and the coordinator records the sum in the component's record.
A new coordinator is sent the last reports again.
"""

from collections.abc import Callable, Iterable
from copy import copy
from dataclasses import dataclass, field
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.spec import ComponentSpec
from gridlink.wire import messages as m
from gridlink.wire.records import ComponentRecord


def needs_vouching(spec: ComponentSpec, record: ComponentRecord) -> bool:
    """Whether the component's restart could mix two lives in a read, against its user's wish.

    A single rank has launches only if an edit has given it the withheld puts of several.
    """
    may_replay = bool(spec.outputs) and not spec.restarts_at_cut
    return may_replay and (spec.ranks > 1 or record.launch > 0) and spec.replay != "keep-first"


class Launch(Struct):
    """The coordinator's own record of a component's latest launch."""

    number: int
    restarts: int
    fence: int
    """The component's `restarts` and the run's `fence` as it began. Any change ends it."""
    ranks: set[int]
    """Those that have a life in it."""
    start: str = ""
    """The last start of all the ranks that a launcher has named."""


@dataclass
class _ShardSummary:
    epoch: int
    ranks: dict[int, m.Ranges] = field(default_factory=dict)
    """What each rank owes, for the ranks of which that is known."""
    owed: set[tuple[str, int, int]] = field(default_factory=set)
    """The same without repeats, so that a large run's sum takes one look at each shard."""
    edge: dict[str, int] = field(default_factory=dict)


class Edge:
    """The shards' reports on one launch of one component."""

    def __init__(self, launch: int, ranks: int) -> None:
        self.launch, self._count = launch, ranks
        self._shards: dict[str, _ShardSummary] = {}

    def snapshot(self) -> "Edge":
        other = copy(self)
        other._shards = dict(self._shards)
        return other

    def hear(self, shard: str, epoch: int, ranks: Iterable[m.RankVouching]) -> None:
        """Take in what is known of a shard's ranks, unless a later holder has reported."""
        if shard in self._shards and self._shards[shard].epoch > epoch:
            return
        summary = self._shards[shard] = _ShardSummary(epoch)
        for each in ranks:
            summary.ranks[each.rank] = each.unvouched
            summary.owed.update((output, *times) for output, times in each.unvouched.items())
            _lower(summary.edge, each.edge.items())

    def unvouched(self) -> m.Ranges | None:
        """The puts from the edge on that some rank owes, or None while any rank is unknown."""
        summaries = self._shards.values()
        if sum(len(each.ranks) for each in summaries) < self._count:
            return None
        edge: dict[str, int] = {}
        _lower(edge, (entry for each in summaries for entry in each.edge.items()))
        found: m.Ranges = {}
        for output, first, stop in sorted(set().union(*(each.owed for each in summaries))):
            if (first := max(first, edge.get(output, m.ANY))) < stop:
                earliest, latest = found.get(output, (first, stop))
                found[output] = min(first, earliest), max(stop, latest)
        return found

    def awaited(self, output: str, withheld_from: int, time: int) -> list[int]:
        """The ranks that hold up a put at `time`, in a stream that is withheld from that time."""
        known = {rank: owes for each in self._shards.values() for rank, owes in each.ranks.items()}
        if len(known) < self._count:
            return [rank for rank in range(self._count) if rank not in known]
        ranges = ((rank, owes[output]) for rank, owes in sorted(known.items()) if output in owes)
        early = [(rank, stop) for rank, (first, stop) in ranges if first <= time]
        return [rank for rank, stop in early if stop > withheld_from] or [rank for rank, _ in early]


class Edges:
    def __init__(
        self, view: ClusterMetadata, records: WriteBatcher, publish: Callable[[str, Any], None]
    ) -> None:
        self._view, self._records, self._publish = view, records, publish
        self._launches: dict[str, Launch] = records.load("launch/", Launch)
        self._edges: dict[str, Edge] = {}

    def snapshot(self, view: ClusterMetadata) -> "Edges":
        other = copy(self)
        other._view, other._edges = view, {n: each.snapshot() for n, each in self._edges.items()}
        return other

    def of(self, component: str) -> Edge:
        launch = self._view.components[component].launch
        if component not in self._edges or self._edges[component].launch != launch:
            self._edges[component] = Edge(launch, self._view.specs[component].ranks)
        return self._edges[component]

    def begin_life(self, component: str, rank: int, lives: list[int], start: str) -> None:
        """Put a rank's new life, which `lives` already counts, in this launch or in a new one."""
        record, launch = self._view.components[component], self._launches.get(component)
        if not needs_vouching(self._view.specs[component], record):
            return
        now = record.launch, record.restarts, self._view.run.fence
        if launch is None and not record.launch and sum(lives) == 1:  # Nothing has been put yet.
            self._launches[component] = Launch(*now, set(), start)
        elif start and not (launch and launch.start == start):
            self._begin(component, record.launch + 1, start)
        elif (
            not launch
            or rank in launch.ranks
            or self._is_replaced(component, launch, lives)
            or (launch.number, launch.restarts, launch.fence) != now
        ):
            self._begin(component, record.launch + 1)
        self._add(component, {rank})

    def _is_replaced(self, component: str, launch: Launch, lives: list[int]) -> bool:
        """Whether a supervisor has restarted the model.

        It spares only ranks that have detached, so any other rank's life tells.
        """
        detached = self._view.components[component].detached_ranks
        for rank in launch.ranks:
            if self._view.was_replaced(component, rank, lives[rank]):
                return True
            if rank not in detached:
                break
        return False

    def hear(self, report: m.VouchingReport, is_current: Callable[[m.RankVouching], bool]) -> None:
        """`is_current` says whether the registry, too, takes a rank's life to be as reported."""
        component = report.component
        if report.newest > self._view.components[component].launch:
            self._begin(component, report.newest + 1)
        record = self._view.components[component]
        if report.launch != record.launch or record.unvouched == {}:
            return
        ranks = [each for each in report.ranks if each.state != "unknown" and is_current(each)]
        self._add(component, {each.rank for each in ranks if each.state == "present"})
        (edge := self.of(component)).hear(report.shard, report.epoch, ranks)
        if (unvouched := edge.unvouched()) not in (None, record.unvouched):
            self._publish(f"component/{component}", replace(record, unvouched=unvouched))

    def _begin(self, component: str, number: int, new_start: str = "") -> None:
        record, last = self._view.components[component], self._launches.get(component)
        if new_start:
            record = replace(record, whole_launch=number)
        now, start = (record.restarts, self._view.run.fence), last.start if last else ""
        self._launches[component] = Launch(number, *now, set(), new_start or start)
        self._publish(f"component/{component}", replace(record, launch=number, unvouched=None))

    def _add(self, component: str, ranks: set[int]) -> None:
        if (launch := self._launches.get(component)) and not ranks <= launch.ranks:
            launch.ranks |= ranks
            self._records.write(f"launch/{component}", launch)


def _lower(times: dict[str, int], others: Iterable[tuple[str, int]]) -> None:
    for output, time in others:
        times[output] = min(time, times.get(output, time))
