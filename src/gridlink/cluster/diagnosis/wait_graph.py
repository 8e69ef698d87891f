"""Follows each wait to its root cause, from one survey of all the brokers.

The brokers' reports are not from one instant. So each claim that one rank holds up another is
checked against that rank's own state.

On a large dense schedule, thousands of gets each wait for ranks on hundreds of shards. Each get is
then linked to one shard's ranks only: those with the gravest state. So every link is true, and a
get that needs a lost rank leads to it. One that needs it only by way of another waiting rank may be
put down to a rank that computes, until that one has put.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import filterfalse
from math import inf
from operator import itemgetter

from msgspec.structs import replace

from gridlink.cluster.diagnosis.cycles import (
    CycleFinder,
    Edges,
    Standing,
    Stillness,
    is_overdue,
    reverse,
)
from gridlink.cluster.diagnosis.next_cut import awaited_ranks
from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root, RootCauseClassifier, Waiter
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.walks import Walk, emptied, filtered, listed, ordered
from gridlink.config.coupling import Coupling
from gridlink.wire.messages import ANY
from gridlink.wire.report import Wait, WaitEdge, order_of_blame
from gridlink.wire.status import CauseKind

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
MOST_LINKS = 20_000
"""Of gets to the shards that they wait for. Past so many, each get has only one."""
_NAMES_AN_ITEM = 32
"""Of a walk, where a set or a filter goes through them."""


class WaitForGraph:
    def __init__(
        self, view: ClusterMetadata, registry: RankRegistry, findings: Findings, earlier: "Memory"
    ) -> None:
        self._view, self._registry, self._earlier = view, registry, earlier
        self._findings, self._ranks, self._unserved = findings, findings.ranks, findings.unserved
        self._judge = RootCauseClassifier(view, registry, findings)
        self._waits: dict[Waiter, Wait] = {}
        self._blocked: set[Rank] = set()
        """A rank between polls is free to go on, so no chain leads through it."""
        self._needs: Edges = {}
        self._roots: dict[object, Root] = {}
        self._readers: dict[object, Callable[[], Root]] = {}
        """For each group of held puts: a consumer that holds them, as the end of their chain."""
        self._unregistered: dict[str, list[Rank]] = {}
        self._departed: dict[str, list[Rank]] = defaultdict(list)
        """By shard."""
        self.memory = Memory()

    def roots(self) -> Walk[list[Root]]:
        """Each with the waits that it decides."""
        yield from self._link_all()
        cycles = CycleFinder(self._view, self._ranks, self._waits)
        self.memory.still = yield from cycles.compare(self._earlier.still)
        needed_by = yield from reverse(self._needs)
        found: dict[Root, None] = {}
        claimed: set[object] = set()
        held: dict[object, None] = {}
        """The puts behind a read that is slow to come. Its reader lives, so they wait on."""

        def claim(root: Root, start: Iterable[object]) -> Walk[None]:
            found[root] = None
            reached = [node for node in start if node not in claimed]
            claimed.update(reached)
            for node in reached:
                if isinstance(node, Waiter):
                    root.waiters.append(node)
                for other in (others := needed_by.get(node, ())):
                    if root.in_transit and other in self._readers:
                        held[other] = None
                    elif other not in claimed:
                        claimed.add(other)
                        reached.append(other)
                yield 1 + len(others)

        yield from cycles.find(self._needs, claimed, claim)
        for root in (yield from ordered(self._roots.values(), _urgency)):
            yield from claim(root, [root])
        for puts in held:
            yield from claim(self._readers[puts](), [puts])
        roots = [root for root in found if root.waiters]
        found.clear()
        claimed.clear()
        self._readers.clear()
        yield from emptied(needed_by, self._needs, self._roots, self._waits)
        return roots

    def _link_all(self) -> Walk[None]:
        for key, report in self._ranks.items():
            for wait in report.waits:
                waiter = Waiter(key, "" if wait is report.wait else wait.name)
                self._waits[waiter], self._needs[waiter] = wait, []
            if report.wait:
                self._blocked.add(key)
            if self._unserved and report.away and report.joined and not report.closed:
                self._departed[self._shard_of(key)].append(key)
            yield 1
        couplings = self._view.couplings
        edges = [edge for edge in self._findings.wait_edges if edge.coupling in couplings]
        gets = [edge for edge in edges if edge.awaits_puts]
        if sum(len(edge.waiters) for edge in gets) > MOST_LINKS:
            edges = [edge for edge in edges if not edge.awaits_puts]
            edges += yield from self._one_for_each_get(gets)
        for edge in sorted(edges, key=lambda h: h.coupling):  # a steady text
            yield from self._link(couplings[edge.coupling], edge)
        for waiter, wait in self._waits.items():
            self._link_shards(waiter, wait)
            yield 1 + len(wait.shards) // _NAMES_AN_ITEM

    def _one_for_each_get(self, edges: list[WaitEdge]) -> Walk[list[WaitEdge]]:
        """Leaves each waiter only in the edge with its gravest blocker."""
        ranked = []
        for edge in edges:
            coupling = self._view.couplings[edge.coupling]
            rank_order = partial(self._order_of_blame, coupling, coupling.window(edge.time)[1])
            ranked.append((min(map(rank_order, edge.blockers)), edge))
            yield len(edge.blockers)
        linked: dict[tuple[str, int], set[int]] = defaultdict(set)
        kept = []
        for _, edge in (yield from ordered(ranked, itemgetter(0))):
            others = linked[edge.coupling, edge.time]
            if waiters := [*filterfalse(others.__contains__, edge.waiters)]:
                others.update(waiters)
                kept.append(replace(edge, waiters=waiters))
            yield 1 + len(edge.waiters) // _NAMES_AN_ITEM
        return kept

    def _order_of_blame(self, coupling: Coupling, time: int, rank: int) -> tuple[object, ...]:
        """A producer that has put since its shard's report comes last."""
        has_put = self._has_put(key := (coupling.producer, rank), coupling.input.output, time)
        return has_put, order_of_blame(self._ranks.get(key)), rank

    def _shard_of(self, key: Rank) -> str:
        return self._registry.ranks(key[0]).shards[key[1]]

    def _link(self, coupling: Coupling, edge: WaitEdge) -> Walk[None]:
        puts = edge.call == "put"
        component = coupling.producer if puts else coupling.consumer
        call = edge.call, coupling.input.output if puts else coupling.name, edge.time
        waiters, seconds = [], -inf
        for rank in edge.waiters:
            for poll in ("", call[1]):
                wait = self._waits.get(waiter := Waiter((component, rank), poll))
                is_that = wait and (wait.call, wait.name, wait.time) == call
                if wait and is_that and not (wait.only_asks and edge.blockers):
                    waiters.append(waiter)
                    seconds = max(seconds, wait.seconds - wait.unasked)
            yield 1
        if not waiters:
            return
        if edge.after_cut is not None:
            return (yield from self._link_cut(coupling, edge, waiters, seconds))
        time = edge.time if puts else coupling.window(edge.time)[1]
        blockers = yield from self._blockers(coupling, edge, time)
        found = yield from listed(
            Waiter(key)
            if key in self._blocked and not (puts and coupling.name in self._ranks[key].unplanned)
            else self._root(key, coupling, puts, time, seconds)
            for key in blockers
        )
        needs: list[object] = [*found]
        if not puts:
            needs += yield from self._awaited_for_vouching(coupling, edge.blockers, time, seconds)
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
            if puts and (reader := next(filter(self._blocked.__contains__, blockers), None)):
                self._readers[group] = partial(self._root, reader, coupling, puts, time, seconds)
            for waiter in waiters:
                self._needs[waiter].append(group)

    def _awaited_for_vouching(
        self, coupling: Coupling, blockers: list[int], time: int, waited: float
    ) -> Walk[list[object]]:
        """What a get waits for, if some of these ranks have made its put and that is withheld."""
        producer, output = coupling.producer, coupling.input.output
        reports = filter(None, (self._ranks.get((producer, rank)) for rank in blockers))
        saved = (each for each in reports if each.outputs.get(output, 0) > time)
        if (first := min((each.withheld.get(output, ANY) for each in saved), default=ANY)) > time:
            return []
        needs: list[object] = []
        for rank in self._registry.edges.of(producer).awaited(output, first, time):
            if (key := (producer, rank)) not in self._blocked:
                needs.append(self._vouching_root(key, coupling, first, waited))
            elif self._owes_past_its_get(key, output, time):
                needs.append(Waiter(key))
            yield 1
        return needs

    def _owes_past_its_get(self, key: Rank, output: str, time: int) -> bool:
        """Whether a waiting rank can vouch for this put only once its call has returned.

        Otherwise its word is on its way. A put waits only if it is new, and has then vouched for
        all. A get reaches the holders behind whatever it has vouched for.
        """
        report = self._ranks[key]
        is_getting = report.wait is not None and report.wait.call == "get"
        return is_getting and report.unvouched.get(output, ANY) <= time

    def _vouching_root(self, key: Rank, coupling: Coupling, time: int, waited: float) -> Root:
        if (root := self._roots.get(name := (key, "vouching", coupling.key, time))) is None:
            root = self._roots[name] = self._judge.unvouched(key, coupling, time, waited)
            root.coupling = coupling.key
        if root.kind == "absent" and root.failure:
            root.left = min(root.left, self._judge.left_to_join(key[0], waited))
        return root

    def _link_cut(
        self, coupling: Coupling, edge: WaitEdge, waiters: list[Waiter], seconds: float
    ) -> Walk[None]:
        if edge.after_cut != self._view.last_cut() or self._view.cuts_have_ended():
            return  # Its holder is about to hear.
        awaited = yield from awaited_ranks(self._view, self._ranks)
        needs = yield from listed(
            Waiter(key)
            if key in self._blocked
            else self._roots.setdefault(
                (key, "cut"), self._judge.short_of_cut(key, coupling, edge.time, seconds)
            )
            for key in awaited
        )
        self._needs[group := object()] = [*needs]
        for waiter in waiters if needs else ():
            self._needs[waiter].append(group)

    def _blockers(self, coupling: Coupling, edge: WaitEdge, time: int) -> Walk[list[Rank]]:
        producer, consumer, output = coupling.producer, coupling.consumer, coupling.input.output
        if not edge.blockers:
            unplanned = (yield from self._missing(producer)) + (yield from self._missing(consumer))
            return unplanned + (self._absconded(coupling) if edge.call == "put" else [])
        if edge.call == "get":
            keys = ((producer, rank) for rank in edge.blockers)
            return (yield from filtered(lambda key: not self._has_put(key, output, time), keys))

        def is_behind(key: Rank) -> bool:
            report = self._ranks.get(key)
            return not report or coupling.held_from(report.inputs.get(coupling.name, 0)) <= time

        behind = yield from filtered(is_behind, ((consumer, rank) for rank in edge.blockers))
        if edge.overdue and is_overdue(self._view, coupling, time):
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

    def _missing(self, component: str) -> Walk[list[Rank]]:
        if component not in self._unregistered:
            keys = ((component, rank) for rank in range(self._view.specs[component].ranks))
            self._unregistered[component] = yield from filtered(
                lambda key: not (key in self._ranks and self._ranks[key].registered), keys
            )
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

    def _link_shards(self, waiter: Waiter, wait: Wait) -> None:
        """A wait that no rank explains lies with the brokers."""
        coupling = self._view.couplings.get(f"{waiter.key[0]}.{wait.name}")
        other, needs = coupling.producer if coupling else None, self._needs[waiter]
        for shard in filter(self._unserved.__contains__, wait.shards if self._unserved else ()):
            needs.append(self._shard_root(shard, other, wait.time))
            if coupling and wait.call == "get" and shard in self._findings.headway:
                needs += self._dead_producers(shard, coupling, wait)
        if not needs and (stalled := self._judge.stalled):
            shard = next((each for each in wait.shards if each in stalled), min(stalled))
            needs.append(self._shard_root(shard, other, wait.time))
        if not needs and (root := self._unexplained(waiter.key, wait, other)):
            needs.append(root)

    def _dead_producers(self, shard: str, coupling: Coupling, wait: Wait) -> list[Root]:
        """A shard says who waits for its ranks only once it serves. Its copy must not hide them."""
        time = coupling.window(wait.time)[1]
        roots = (
            self._root(key, coupling, False, time, wait.seconds)
            for key in self._departed[shard]
            if key[0] == coupling.producer and not self._has_put(key, coupling.input.output, time)
        )
        is_late = self._unserved[shard] >= self._view.spec.lost and not wait.only_asks
        return [root for root in roots if root.due] if is_late else []

    def _unexplained(self, key: Rank, wait: Wait, other: str | None) -> Root | None:
        """All brokers are up, and have what they need to answer."""
        call = *key, self._ranks[key].life, wait.name, wait.time
        since = min(self._earlier.unexplained.get(call, inf), wait.seconds)
        self.memory.unexplained[call] = since
        if (waited := wait.seconds - since) < _IN_TRANSIT:
            return None
        judge, findings, shards = self._judge, self._findings, wait.shards or [self._shard_of(key)]
        working, workers = filter(findings.headway.__contains__, shards), findings.workers_quiet
        busiest = min(working, key=findings.quiet, default=shards[0])
        rows = min([wait.quiet, *(workers[each] for each in filter(workers.__contains__, shards))])
        quiet, allowed = min(rows, findings.quiet(busiest)), max(self._view.spec.lost, _UNEXPLAINED)
        quiet = min(quiet, max(0.0, wait.seconds - self._earlier.advanced.get(call, -inf)))
        self.memory.advanced[call] = wait.seconds - quiet
        is_work = findings.quiet(busiest) < min(rows, allowed / 2)
        advances = quiet < min(waited, allowed) / 2
        shard = busiest if advances and is_work else shards[0]
        if shard in self._unserved:
            return self._shard_root(shard, other, wait.time)
        slow = waited < judge.grace
        if (name := (shard, other, slow, advances)) not in self._roots:
            rank = self._rank_in(shard, other)
            if advances and not slow:
                work = findings.headway[shard].work if is_work else "its data is in transit"
                self._roots[name] = judge.advancing(rank, wait.time, work, inf)
            else:
                self._roots[name] = (judge.slow if slow else judge.unreachable)(
                    rank, shard, wait.time
                )
        root = self._roots[name]
        root.in_transit = True
        if root.failure:
            root.left = min(root.left, judge.left(waited, quiet, allowed))
        return root

    def _shard_root(self, shard: str, component: str | None, time: int) -> Root:
        if (shard, component) not in self._roots:
            judge = self._judge.disks if shard in self._judge.stalled else self._judge.unreachable
            self._roots[shard, component] = judge(self._rank_in(shard, component), shard, time)
        return self._roots[shard, component]

    def _rank_in(self, shard: str, component: str | None) -> Rank:
        """One by which to name the shard, and of this component if it can be."""
        components = self._view.components
        if not (component and shard in components[component].shards):
            there = (n for n, c in components.items() if shard in c.shards and not c.detached)
            component = next(there, "")
        return component, self._registry.ranks(component).shards.index(shard) if component else 0

    def _root(self, key: Rank, coupling: Coupling, puts: bool, time: int, waited: float) -> Root:
        root = self._roots.get(name := (key, puts, coupling.key, time))
        if root is None:
            root = self._roots[name] = self._judge.rank(key, coupling, puts, time, waited)
            root.coupling = coupling.key
        if root.kind == "absent" and root.failure:
            root.left = min(root.left, self._judge.left_to_join(key[0], waited))
        return root


@dataclass
class Memory:
    """What one survey leaves for the next."""

    still: dict[Standing, Stillness] = field(default_factory=dict)
    unexplained: dict[tuple[str, int, int, str, int], float] = field(default_factory=dict)
    """How long a life had waited for a step, in all its polls, when no rank was to blame."""
    advanced: dict[tuple[str, int, int, str, int], float] = field(default_factory=dict)
    """And how long when its answer last advanced. The stage that it was in may be over."""


def _urgency(root: Root) -> tuple[float, int, float, str, int, int]:
    gravity = GRAVITY.index(root.kind)
    return min(root.left, 1e-9), gravity, -root.idle, root.component, root.rank, root.time
