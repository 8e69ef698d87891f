"""Follows each wait to its root cause, from one survey of all the brokers.

The brokers' reports are not from one instant. So each claim that one rank holds up another is
checked against that rank's own state, and a cycle counts as a deadlock only if every rank in it
was already in the same call at the survey before.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf

from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root, RootCauseClassifier
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.config.coupling import Coupling
from gridlink.wire.report import BRIEF, Failure, Wait, WaitEdge
from gridlink.wire.status import CauseKind

Call = tuple[str, int, int, int]
"""Component, rank, life and ticket."""

GRAVITY: list[CauseKind] = [
    "deadlock",
    "lost",
    "brokers",
    "absent",
    "closed",
    "behind",
    "computing",
]
_UNEXPLAINED = 10.0
"""The least time that brokers are given to pass on what they have."""
_IN_TRANSIT = 1.0
"""Before this, such a wait is just an answer on its way."""


class WaitForGraph:
    def __init__(
        self, view: ClusterMetadata, registry: RankRegistry, findings: Findings, earlier: "Memory"
    ) -> None:
        self._view, self._registry, self._earlier = view, registry, earlier
        self._ranks, self._unserved = findings.ranks, findings.unserved
        self._judge = RootCauseClassifier(view, registry, findings)
        self._waits = {k: wait for k, r in self._ranks.items() if (wait := r.wait or r.poll)}
        self._blocked = {key for key, report in self._ranks.items() if report.wait}
        """A rank between polls is free to go on, so no chain leads through it."""
        self._needs: dict[object, list[object]] = {key: [] for key in self._waits}
        self._roots: dict[object, Root] = {}
        self._unregistered: dict[str, list[Rank]] = {}
        self.memory = Memory({self._call(key) for key in self._blocked})
        for edge in sorted(findings.wait_edges, key=lambda h: h.coupling):  # for a steady text
            if coupling := view.couplings.get(edge.coupling):
                self._link(coupling, edge)
        for key, wait in self._waits.items():
            self._link_shards(key, wait)

    def roots(self) -> list[Root]:
        """Each with the ranks whose waits it decides."""
        needed_by: dict[object, list[object]] = defaultdict(list)
        for node, needs in self._needs.items():
            for need in needs:
                needed_by[need].append(node)
        claimed: set[object] = set()

        def claim(root: Root, start: Iterable[object]) -> None:
            reached = [node for node in start if node not in claimed]
            claimed.update(reached)
            for node in reached:
                if isinstance(node, tuple):
                    root.waiters.append(node)
                fresh = [other for other in needed_by[node] if other not in claimed]
                claimed.update(fresh)
                reached += dict.fromkeys(fresh)

        found = []
        stuck = self._stuck(needed_by)
        for node in stuck:
            if node not in claimed:
                cycle = _cycle_from(node, lambda at: next(n for n in self._needs[at] if n in stuck))
                found.append(self._deadlock([rank for rank in cycle if isinstance(rank, tuple)]))
                claim(found[-1], cycle)
        for root in sorted(self._roots.values(), key=_urgency):
            claim(root, [root])
            found.append(root)
        return [root for root in found if root.waiters]

    def _call(self, key: Rank) -> Call:
        return *key, self._ranks[key].life, self._waits[key].ticket

    def _link(self, coupling: Coupling, edge: WaitEdge) -> None:
        puts = edge.call == "put"
        component = coupling.producer if puts else coupling.consumer
        call = edge.call, coupling.input.output if puts else coupling.name, edge.time
        waiters = [
            (component, rank)
            for rank in edge.waiters
            if (wait := self._waits.get((component, rank)))
            and (wait.call, wait.name, wait.time) == call
            and not (wait.only_asks and edge.blockers)
        ]
        if not waiters:
            return
        seconds = max(self._waits[each].seconds - self._waits[each].unasked for each in waiters)
        time = edge.time if puts else coupling.window(edge.time)[1]
        needs: list[object] = [
            key
            if key in self._blocked and not (puts and coupling.name in self._ranks[key].unplanned)
            else self._root(key, coupling, puts, time, seconds)
            for key in self._blockers(coupling, edge, time)
        ]
        if not needs and not edge.blockers:
            needs = [
                self._shard_root(shard, name, time)
                for name in (coupling.producer, coupling.consumer)
                for shard in self._view.components[name].shards
                if shard in self._unserved
            ]
        if not needs and not edge.blockers:
            state = f"is still being given its schedule for {coupling.name!r}"
            planning = Root("computing", coupling.consumer, 0, edge.time, state)
            needs = [self._roots.setdefault(coupling.key, planning)]
        if needs:
            group = object()
            self._needs[group] = needs
            for waiter in waiters:
                self._needs[waiter].append(group)

    def _blockers(self, coupling: Coupling, edge: WaitEdge, time: int) -> list[Rank]:
        producer, consumer = coupling.producer, coupling.consumer
        if not edge.blockers:
            unplanned = self._missing(producer) + self._missing(consumer)
            return unplanned + (self._absconded(coupling) if edge.call == "put" else [])
        if edge.call == "get":
            keys = ((producer, rank) for rank in edge.blockers)
            return [key for key in keys if not self._has_put(key, coupling.input.output, time)]
        behind = [
            (consumer, rank)
            for rank in edge.blockers
            if not (report := self._ranks.get((consumer, rank)))
            or coupling.held_from(report.inputs.get(coupling.name, 0)) <= time
        ]
        if edge.overdue and self._overdue(coupling, time):
            late = [
                (consumer, rank) for rank in self._registry.behind_checkpoint(consumer, self._ranks)
            ]
            behind += [key for key in late if not self._has_gone_on(key)] or late
        return behind

    def _has_put(self, key: Rank, output: str, time: int) -> bool:
        if (report := self._ranks.get(key)) is None:
            return False
        coming = key in self._blocked and report.uncommitted.get(output) == time
        return coming or report.outputs.get(output, 0) > time

    def _has_gone_on(self, key: Rank) -> bool:
        """It has returned from a checkpoint, of which another rank of its shard was to tell."""
        complete = self._view.components[key[0]].checkpoint
        return key in self._blocked and max(self._ranks[key].checkpoints, default=0) > complete

    def _overdue(self, coupling: Coupling, time: int) -> bool:
        checkpoint = self._view.components[coupling.consumer].checkpoint
        return coupling.checkpoint_every != 0 and coupling.overdue_from(checkpoint) <= time

    def _missing(self, component: str) -> list[Rank]:
        if component not in self._unregistered:
            keys = ((component, rank) for rank in range(self._view.specs[component].ranks))
            self._unregistered[component] = [
                key for key in keys if not (key in self._ranks and self._ranks[key].registered)
            ]
        return self._unregistered[component]

    def _absconded(self, coupling: Coupling) -> list[Rank]:
        """A plan that has failed is tried again only by a get, which these ranks cannot make."""
        return [
            key
            for key, report in self._ranks.items()
            if key[0] == coupling.consumer and report.registered
            if (
                coupling.name in report.unplanned
                if report.closed or report.wait
                else report.away != 0
            )
        ]

    def _link_shards(self, key: Rank, wait: Wait) -> None:
        """A wait that no rank explains lies with the brokers."""
        coupling = self._view.couplings.get(f"{key[0]}.{wait.name}")
        other = coupling.producer if coupling else None
        if self._unserved:
            for shard in filter(self._unserved.__contains__, wait.shards):
                self._needs[key].append(self._shard_root(shard, other, wait.time))
        if not self._needs[key] and (stalled := self._judge.stalled):
            shard = next((each for each in wait.shards if each in stalled), min(stalled))
            self._needs[key].append(self._shard_root(shard, other, wait.time))
        if not self._needs[key]:
            call = *key, self._ranks[key].life, wait.name, wait.time
            since = min(self._earlier.unexplained.get(call, inf), wait.seconds)
            self.memory.unexplained[call] = since
            if wait.seconds - since < _IN_TRANSIT:
                return
            shard = wait.shards[0] if wait.shards else self._registry.ranks(key[0]).shards[key[1]]
            allowed, waited = max(self._view.spec.lost, _UNEXPLAINED), wait.seconds - since
            slow = shard not in self._unserved and waited < self._judge.grace
            root = self._shard_root(shard, other, wait.time, slow)
            if root.failure:
                root.left = min(root.left, allowed - waited)
            self._needs[key].append(root)

    def _shard_root(self, shard: str, component: str | None, time: int, slow: bool = False) -> Root:
        if (shard, component, slow) not in self._roots:
            components = self._view.components
            there = (n for n, c in components.items() if shard in c.shards and not c.detached)
            name = (
                component
                if component and shard in components[component].shards
                else next(there, "")
            )
            rank = self._registry.ranks(name).shards.index(shard) if name else 0
            judge = self._judge.slow if slow else self._judge.unreachable
            judge = self._judge.disks if shard in self._judge.stalled else judge
            self._roots[shard, component, slow] = judge((name, rank), shard, time)
        return self._roots[shard, component, slow]

    def _root(self, key: Rank, coupling: Coupling, puts: bool, time: int, waited: float) -> Root:
        root = self._roots.get((key, puts))
        if root is None:
            root = self._roots[key, puts] = self._judge.rank(key, coupling, puts, time, waited)
        if root.kind == "absent" and root.failure:
            root.left = min(root.left, self._judge.left_to_join(key[0], waited))
        return root

    def _stuck(self, needed_by: dict[object, list[object]]) -> dict[object, None]:
        """The nodes from which a confirmed cycle can be reached."""
        confirmed = {n for n in self._needs if not isinstance(n, tuple) or self._is_settled(n)}
        counts = Counter({n: sum(need in confirmed for need in self._needs[n]) for n in confirmed})
        free = [node for node in confirmed if not counts[node]]
        for node in free:
            for other in needed_by[node]:
                if other in confirmed:
                    counts[other] -= 1
                    if not counts[other]:
                        free.append(other)
        return {node: None for node in self._needs if counts[node] > 0}

    def _is_settled(self, key: Rank) -> bool:
        wait = self._waits[key]
        may_time_out = wait.call == "get" and wait.seconds < BRIEF
        return self._call(key) in self._earlier.calls and not may_time_out

    def _way_out(self, cycle: list[Rank]) -> str:
        for key, (reader, _) in zip(cycle, [*cycle[1:], cycle[0]], strict=True):
            wait = self._waits[key]
            for coupling in self._view.couplings.values() if wait.call == "put" else ():
                ends = coupling.producer, coupling.input.output, coupling.consumer
                if ends == (key[0], wait.name, reader) and self._overdue(coupling, wait.time):
                    last = self._view.components[reader].checkpoint
                    return (
                        f"{reader} has completed no checkpoint since t={last}, and is two "
                        "intervals overdue. Have all its ranks call checkpoint(), or raise its "
                        "checkpoint_every."
                    )
        return "Put before getting, give one input a lag, or raise max_behind."

    def _deadlock(self, cycle: list[Rank]) -> Root:
        first = cycle.index(min(cycle))
        cycle = cycle[first:] + cycle[:first]
        steps = [f"{key[0]} rank {key[1]} in {call_text(self._waits[key])}" for key in cycle[:8]]
        chain = ", which waits for ".join([*steps[1:], f"{cycle[0][0]} rank {cycle[0][1]}"])
        text = f"deadlock: {steps[0]} waits for {chain}. {self._way_out(cycle)}"
        time = self._waits[cycle[0]].time
        return Root(
            "deadlock", *cycle[0], time, text, Failure("Deadlock", text, *cycle[0], time), 0
        )


@dataclass
class Memory:
    """What one survey leaves for the next."""

    calls: set[Call] = field(default_factory=set)
    unexplained: dict[tuple[str, int, int, str, int], float] = field(default_factory=dict)
    """How long a life had waited for a step, in all its polls, when no rank was to blame."""


def call_text(wait: Wait) -> str:
    return f'{wait.call}("{wait.name}", t={wait.time})'


def _urgency(root: Root) -> tuple[float, int, float, str, int]:
    return min(root.left, 1e-9), GRAVITY.index(root.kind), -root.idle, root.component, root.rank


def _cycle_from(node: object, step: Callable[[object], object]) -> list[object]:
    path: dict[object, int] = {}
    while node not in path:
        path[node] = len(path)
        node = step(node)
    return list(path)[path[node] :]
