"""Asks all brokers about their ranks, when a wait has grown long or someone wants the status.

A large run's answers take many turns to work through. They are all judged by a snapshot of the
records, which is taken when the last answer has come. What follows from them is done in one turn,
unless the run has begun again meanwhile.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from math import inf

from gridlink.cluster import membership
from gridlink.cluster.diagnosis.headway import HeadwayLog
from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root, Waiter
from gridlink.cluster.diagnosis.status import add_ranks, outline, whole_holders
from gridlink.cluster.diagnosis.stragglers import Stragglers
from gridlink.cluster.diagnosis.wait_graph import GRAVITY, Memory, WaitForGraph
from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.walks import (
    Walk,
    Walker,
    emptied,
    listed,
    ordered,
    portions,
    without_collection,
)
from gridlink.wire import messages as m
from gridlink.wire.env import Env
from gridlink.wire.records import Placement
from gridlink.wire.report import Pace, RankReport, merge_wait_edges, restore_repeated_shards
from gridlink.wire.status import Cause, Status, Timing

_REST = 0.25
"""Between surveys, for every hundred brokers or fewer."""
_CALM_REST = 1.0
_FEW_RANKS = 100
"""A survey costs about a tenth of a millisecond for each rank, at each of its holders."""
_STILL_SHARE = 0.5
"""Surveys rest for this share of the time for which no waiting or awaited rank has moved."""
_STILL_FROM, _STILL_REST = 2.0, 8.0
_CALM = ("computing", "absent", "behind")
_REASSURE = 3.0
"""Well within the 10 s after which a broker with waits may take itself to be cut off."""
_MACHINES_A_TICK = 20
"""A run of 1,000 has 5 s from its last join to plan in."""
_ANSWER_TICKS = 10
_QUIET = 2.0
_PATIENT = 60.0


class WaitCollector:
    def __init__(
        self,
        env: Env,
        view: ClusterMetadata,
        brokers: Membership,
        registry: RankRegistry,
        name: str,
        reasons: Callable[[], dict[Rank, str]],
    ) -> None:
        """`reasons` gives those of the ranks that wait at the coordinator, unknown to brokers."""
        self._view, self._brokers, self._registry = view, brokers, registry
        self._name, self._reasons = name, reasons
        self.headway = HeadwayLog(brokers)
        self.stragglers = Stragglers(view)
        self.mind_roots: Callable[[list[Root], Findings], Iterable[int]] = lambda *_: ()
        """A walk through each whole survey. It may put off the errors of those who wait."""
        self._walker, self._is_working = Walker(env), False
        self._round = 0
        self._asked: set[Broker] | None = None
        self._answers: dict[Broker, m.WaitReport] = {}
        self._began = self._ended = self._reassured = 0
        self._inquirers: list[Callable[[Status], None]] = []
        self._next_inquirers: list[Callable[[Status], None]] = []
        self._memory = Memory()
        self._calm = False
        self._still_rest = 0.0
        self._unserved_since: dict[tuple[str, int], int] = {}
        """By shard, and the last epoch in which it served."""

    def end(self) -> None:
        self._walker.end()

    def stir(self) -> None:
        """A broker's ranks have begun to wait, or have stopped."""
        self._still_rest = 0.0

    def inquire(self, answer: Callable[[Status], None]) -> None:
        self._next_inquirers.append(answer)
        if self._asked is None and not self._is_working:
            self._begin()

    def tick(self) -> None:
        brokers = self._brokers
        if brokers.changed or brokers.ticks % 10 == 0:
            self._note_unserved()
        if self._asked is not None:
            if brokers.ticks - self._began > _ANSWER_TICKS or not self._awaited():
                self._conclude()
        elif not self._is_working and (brokers.ticks - self._ended) * TICK >= self._rest():
            if self._next_inquirers:
                self._begin()
            elif brokers.ticks % max(1, len(brokers.known) // 100) == 0:
                self._mind_waits()

    def collect(self, broker: Broker, answer: m.WaitReport) -> None:
        broker.health = answer.health
        if self._asked is not None and answer.round == self._round:
            restore_repeated_shards(answer.ranks)
            self._answers[broker] = answer
            self._asked.discard(broker)
            if not self._asked:
                self._conclude()

    def _mind_waits(self) -> None:
        """A daily reader always waits, and that alone must not keep a large run surveyed."""
        if self._is_starting():
            return
        brokers, live = self._brokers, self._brokers.live()
        waiting = [broker for broker in live if broker.waiting]
        if waiting and not self._healthy({broker.pace for broker in live}):
            self._begin()
        elif waiting and (brokers.ticks - self._reassured) * TICK >= _REASSURE:
            self._reassured, self._calm = brokers.ticks, False
            for broker in waiting:
                broker.peer.send(m.AllWell())

    def _is_starting(self) -> bool:
        """While a large run's ranks keep joining, a survey would only take the core from them."""
        brokers = self._brokers
        settling = len(brokers.known) // _MACHINES_A_TICK
        recent = (brokers.ticks - self._ended) * TICK < self._view.spec.lost / 3
        return recent and brokers.ticks - self._registry.joined_at < settling

    def _healthy(self, paces: set[Pace]) -> bool:
        """A small run is cheap to survey, and so has its waits explained at once."""
        records = (r for name, r in self._view.components.items() if not self._view.is_lost(name))
        return (
            (len(self._brokers.known) > membership.FEW or self._view.spec.ranks > _FEW_RANKS)
            and paces - {"none"} == {"steady"}
            and not self._unserved_since
            and all(record.registration == "sealed" or record.detached for record in records)
        )

    def _rest(self) -> float:
        hundreds = len(self._brokers.known) / 100
        if not self._calm or self._next_inquirers or self._unserved_since:
            return _REST * max(1, hundreds)
        size = hundreds if hundreds > 1 else min(1, self._view.spec.ranks / _FEW_RANKS / 4)
        return max(_REST, min(_CALM_REST * size, self._view.spec.lost / 3), self._still_rest)

    def _rest_if_still(self, roots: list[Root], findings: Findings) -> Walk[float]:
        """Models may compute for hours. No rest outlasts the time at which an error is due."""
        ages: list[float] = []
        for some in portions(findings.ranks.values()):
            ages += [wait.seconds for report in some for wait in report.waits]
            yield len(some)
        still = min([*ages, *(r.idle for r in roots if r.kind == "computing")], default=0.0)
        longest = max(_STILL_REST, 2 * _CALM_REST * len(self._brokers.known) / 100)
        limits = longest, self._view.spec.lost / 3, *(root.left for root in roots)
        return min(_STILL_SHARE * still, *limits) if still >= _STILL_FROM else 0.0

    def _awaited(self) -> bool:
        return any(self._brokers.alive(broker.holder) for broker in self._asked or ())

    def _note_unserved(self) -> None:
        brokers, since = self._brokers, self._unserved_since

        def began(placement: Placement) -> int:
            earlier = (brokers.earlier_silence(holder.life) for holder in placement.holders)
            return brokers.ticks - max(earlier, default=0)

        self._unserved_since = {
            (key := (shard, placement.complete_epoch)): since.get(key, began(placement))
            for shard, placement in self._view.placements.items()
            if not placement.active or not all(map(brokers.alive, placement.holders))
        }

    def _begin(self) -> None:
        self._round += 1
        self._began = self._brokers.ticks
        self._asked = set(live := self._brokers.live())
        self._inquirers, self._next_inquirers = self._next_inquirers, []
        for broker in live:
            broker.peer.send(m.CollectWaits(self._round))

    def _conclude(self) -> None:
        """If a live broker has not answered, its silence must not convict its ranks."""
        is_whole = not self._awaited()
        answers, self._answers, self._asked = self._answers, {}, None
        self._is_working = True
        self._walker.add(self._answer(answers, is_whole))

    def _answer(self, answers: dict[Broker, m.WaitReport], is_whole: bool) -> Walk[None]:
        inquirers, self._inquirers = self._inquirers, []
        try:
            work = self._work_through(answers, is_whole, bool(inquirers))
            status = yield from without_collection(work)
        finally:
            self._is_working, self._ended = False, self._brokers.ticks
        if status is None:
            self._next_inquirers += inquirers
        else:
            for answer in inquirers:
                answer(status)

    def _work_through(
        self, answers: dict[Broker, m.WaitReport], is_whole: bool, needs_status: bool
    ) -> Walk[Status | None]:
        view = self._view.snapshot()
        registry, reasons = self._registry.snapshot(view), self._reasons()
        status = outline(view, self._brokers, self._name) if needs_status else None
        holders = whole_holders(view, self._brokers) if needs_status else {}
        findings = self._findings_but_ranks(answers)
        findings.ranks = yield from _merged(each.ranks for each in answers.values())
        for key, reason in reasons.items():
            if report := findings.ranks.get(key):
                report.reason = report.reason or reason
        graph = WaitForGraph(view, registry, findings, self._memory)
        roots = yield from graph.roots()
        earlier, self._memory = self._memory, graph.memory
        yield from emptied(earlier.still, earlier.unexplained, earlier.advanced)
        if is_whole:
            yield from self.stragglers.note(findings.ranks)
            yield from self.mind_roots(roots, findings)
        groups = yield from _grouped(roots)
        self._calm = bool(roots) and all(root.kind in _CALM for root in roots)
        self._still_rest = (yield from self._rest_if_still(roots, findings)) if is_whole else 0.0
        if is_whole:
            guests = _dead_guests(view, roots)
            diagnoses = yield from _diagnoses(roots, groups, guests, answers)
            if self._is_as_in(view):
                self._act(roots, findings, self._not_back_since(registry, guests))
                for broker, message in diagnoses.items():
                    broker.peer.send(message)
        if status:
            for group in groups:
                status.causes.append(_cause(group[0], *(yield from _counted(group))))
            yield from add_ranks(status, view, registry, holders, findings)
            for rank in status.ranks if self.stragglers.found else ():
                if straggler := self.stragglers.found.get((rank.component, rank.rank)):
                    rank.slowdown = straggler.slowdown
        yield from emptied(*groups, roots, *(a.ranks for a in answers.values()), findings.ranks)
        return status if self._is_as_in(view) else None

    def _findings_but_ranks(self, answers: dict[Broker, m.WaitReport]) -> Findings:
        self._note_unserved()
        ticks = self._brokers.ticks
        return Findings(
            {},
            merge_wait_edges([edge for answer in answers.values() for edge in answer.wait_edges]),
            {shard: (ticks - since) * TICK for (shard, _), since in self._unserved_since.items()},
            dict(each for answer in answers.values() for each in answer.stalled.items()),
            self.headway.by_shard(),
            dict(each for answer in answers.values() for each in answer.workers_quiet.items()),
            {broker.holder.name: answer.health.disk_error for broker, answer in answers.items()},
        )

    def _is_as_in(self, snapshot: ClusterMetadata) -> bool:
        now, then = self._view.run, snapshot.run
        return (now.generation, now.history) == (then.generation, then.history)

    def _not_back_since(self, snapshot: RankRegistry, guests: set[str]) -> set[str]:
        """A new life may have joined while the survey was worked through."""
        now = self._registry
        return {name for name in guests if now.ranks(name).lives == snapshot.ranks(name).lives}

    def _act(self, roots: list[Root], findings: Findings, dead_guests: set[str]) -> None:
        gone = (findings.ranks.get((r.component, r.rank)) for r in roots if r.kind == "lost")
        self._registry.note_awaited(filter(None, gone), findings.ranks)
        for each in roots:
            if each.closed_life:
                self._registry.end_cuts(each.component, each.rank, each.closed_life)
        for guest in sorted(dead_guests):
            self._registry.detach(m.Detach(0, guest))  # A guest's death does not end the run.


def _dead_guests(view: ClusterMetadata, roots: list[Root]) -> set[str]:
    gone = (root for root in roots if root.due and root.kind != "deadlock")
    return {root.component for root in gone if view.is_guest(root.component)}


def _diagnoses(
    roots: list[Root],
    groups: list[list[Root]],
    dead_guests: set[str],
    answers: dict[Broker, m.WaitReport],
) -> Walk[dict[Broker, m.Diagnoses]]:
    texts = yield from _texts(groups)
    root_of: dict[Waiter, Root] = {}
    speakers: dict[str, float] = {}
    """Each component's first rank that waits."""
    for waiter, cause in ((waiter, root) for root in roots for waiter in root.waiters):
        root_of[waiter], (component, rank) = cause, waiter.key
        speakers[component] = min(rank, speakers.get(component, inf))
        yield 1
    found = {}
    for broker, answer in answers.items():
        diagnoses: dict[object, m.Diagnosis] = {}
        for report in answer.ranks:
            for wait in report.waits:
                key = component, rank = report.component, report.rank
                root = root_of.get(Waiter(key, "" if wait is report.wait else wait.name))
                if root and wait.seconds >= 0.2:
                    fails = root.due and root.component not in dead_guests
                    aloud = speakers[component] == rank and _worth_logging(root, wait.seconds)
                    text = texts[root.kind, root.component, root.coupling]
                    told = text, aloud, root.failure if fails else None
                    diagnosis = diagnoses.setdefault(told, m.Diagnosis([], *told))
                    diagnosis.calls.append((*key, report.life, wait.ticket))
            yield 1
        if diagnoses:
            found[broker] = m.Diagnoses(list(diagnoses.values()))
    return found


def _worth_logging(root: Root, waited: float) -> bool:
    """Waiting for a partner to start, or to compute, is no news for a while."""
    if root.kind == "computing":
        return min(root.idle, waited) > _PATIENT
    return waited > (_PATIENT if root.kind == "absent" else _QUIET)


def _merged(answers: Iterable[list[RankReport]]) -> Walk[dict[Rank, RankReport]]:
    """One report for each rank, from those of its holders."""
    by_life: dict[tuple[int, bool], list[RankReport]] = defaultdict(list)
    for reports in answers:
        for report in reports:
            by_life[report.life, report.registered].append(report)
        yield len(reports)
    merged: dict[Rank, RankReport] = {}
    for report in (each for life in sorted(by_life, reverse=True) for each in by_life[life]):
        yield 1
        first = merged.setdefault((report.component, report.rank), report)
        if first is report or first.life != report.life:
            continue
        for mine, theirs in ((first.outputs, report.outputs), (first.inputs, report.inputs)):
            for name, time in theirs.items():
                mine[name] = max(mine.get(name, 0), time)
        if report.away is not None:
            first.idle = report.idle if first.away is None else min(first.idle, report.idle)
            first.away = report.away if first.away is None else min(first.away, report.away)
        first.closed |= report.closed
        first.ended |= report.ended
        first.broke_off |= report.broke_off
        first.unplanned |= report.unplanned
        first.uncommitted |= report.uncommitted
        first.one_copy |= report.one_copy
        first.reason = first.reason or report.reason
        first.exit_cause = first.exit_cause or report.exit_cause
        first.polls = first.polls or report.polls
        if _seconds(report.timing) > _seconds(first.timing):  # A rank tells only one holder.
            first.timing, first.speed = report.timing, report.speed
        if report.wait and (first.wait is None or report.wait.ticket > first.wait.ticket):
            first.wait = report.wait
    return merged


def _seconds(timing: Timing | None) -> float:
    return timing.computing + timing.waiting + timing.inside if timing else -1


def _gravity(root: Root) -> tuple[int, float, int]:
    return GRAVITY.index(root.kind), -root.idle, root.time


def _grouped(roots: list[Root]) -> Walk[list[list[Root]]]:
    """The roots of one kind in one component make one cause. The gravest come first."""
    groups: dict[tuple[str, str], list[Root]] = defaultdict(list)
    for some in portions((yield from ordered(roots, _gravity))):
        for root in some:
            groups[root.kind, root.component].append(root)
        yield len(some)
    return list(groups.values())


def _texts(groups: list[list[Root]]) -> Walk[dict[tuple[str, str, str], str]]:
    """By kind, component and coupling. A rank is told of the step that it needs, and no other."""
    texts: dict[tuple[str, str, str], str] = {}
    for group in groups:
        counts = yield from _counted(group)
        for first in {root.coupling: root for root in reversed(group)}.values():
            texts[first.kind, first.component, first.coupling] = _cause(first, *counts).text
    return texts


def _counted(group: list[Root]) -> Walk[tuple[Counter[str], int]]:
    """How many ranks of each component wait for these roots, and how many ranks they are."""
    ranks = dict.fromkeys((yield from listed(w.key for root in group for w in root.waiters)))
    return Counter(component for component, _ in ranks), len({root.rank for root in group})


def _cause(first: Root, waiters: Counter[str], count: int) -> Cause:
    *some, last = sorted(waiters)
    who = f"{', '.join(some)} and {last} wait" if some else f"{last} waits"
    others = count - 1
    text = f"{who} for {first.component} rank {first.rank}, which {first.state}" + (
        f", and likewise for {others} more of its ranks." if others else "."
    )
    return Cause(
        kind=first.kind,
        component=first.component,
        rank=first.rank,
        time=first.time,
        text=first.state if first.kind == "deadlock" else text,
        idle=first.idle,
        waiters=dict(waiters),
    )
