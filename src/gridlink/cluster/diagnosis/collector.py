"""Asks all brokers about their ranks, when a wait has grown long or someone wants the status."""

from collections import Counter
from collections.abc import Callable, Iterable
from operator import attrgetter

from gridlink.cluster import membership
from gridlink.cluster.diagnosis.headway import HeadwayLog
from gridlink.cluster.diagnosis.root_cause import Findings, Rank, Root, Waiter
from gridlink.cluster.diagnosis.status import overview
from gridlink.cluster.diagnosis.stragglers import Stragglers
from gridlink.cluster.diagnosis.wait_graph import GRAVITY, Memory, WaitForGraph
from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.util.sign_of_life import long_walk, with_signs
from gridlink.wire import messages as m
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
        self.mind_roots: Callable[[list[Root], Findings], None] = lambda *_: None
        """It sees each whole survey first, and may put off the errors of those who wait."""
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

    def stir(self) -> None:
        """A broker's ranks have begun to wait, or have stopped."""
        self._still_rest = 0.0

    def inquire(self, answer: Callable[[Status], None]) -> None:
        self._next_inquirers.append(answer)
        if self._asked is None:
            self._begin()

    def tick(self) -> None:
        brokers = self._brokers
        if brokers.changed or brokers.ticks % 10 == 0:
            self._note_unserved()
        if self._asked is not None:
            if brokers.ticks - self._began > _ANSWER_TICKS or not self._awaited():
                self._conclude()
        elif (brokers.ticks - self._ended) * TICK >= self._rest():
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

    def _rest_if_still(self, roots: list[Root], findings: Findings) -> float:
        """Models may compute for hours. No rest outlasts the time at which an error is due."""
        ages = [wait.seconds for r in findings.ranks.values() for wait in r.waits]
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

    @long_walk()
    def _conclude(self) -> None:
        """If a live broker has not answered, its silence must not convict its ranks."""
        partial = self._awaited()
        answers, self._answers, self._asked = self._answers, {}, None
        ticks = self._ended = self._brokers.ticks
        self._note_unserved()
        findings = Findings(
            _merged(report for answer in answers.values() for report in answer.ranks),
            merge_wait_edges([edge for answer in answers.values() for edge in answer.wait_edges]),
            {shard: (ticks - since) * TICK for (shard, _), since in self._unserved_since.items()},
            dict(each for answer in answers.values() for each in answer.stalled.items()),
            self.headway.by_shard(),
            dict(each for answer in answers.values() for each in answer.workers_quiet.items()),
            {broker.holder.name: answer.health.disk_error for broker, answer in answers.items()},
        )
        for key, reason in self._reasons().items():
            if report := findings.ranks.get(key):
                report.reason = report.reason or reason
        graph = WaitForGraph(self._view, self._registry, findings, self._memory)
        roots, self._memory = graph.roots(), graph.memory
        if not partial:
            self.stragglers.note(findings.ranks)
            self.mind_roots(roots, findings)
        groups = _grouped(roots)
        self._calm = bool(roots) and all(root.kind in _CALM for root in roots)
        self._still_rest = 0.0 if partial else self._rest_if_still(roots, findings)
        if not partial:
            gone = (findings.ranks.get((r.component, r.rank)) for r in roots if r.kind == "lost")
            self._registry.note_awaited(filter(None, gone), findings.ranks)
            self._announce(roots, _texts(groups), answers)
        inquirers, self._inquirers = self._inquirers, []
        if inquirers:
            found = [_cause(group[0], group) for group in groups]
            status = overview(
                self._view, self._brokers, self._registry, self._name, findings, found
            )
            for rank in status.ranks:
                if straggler := self.stragglers.found.get((rank.component, rank.rank)):
                    rank.slowdown = straggler.slowdown
            for answer in inquirers:
                answer(status)

    def _announce(
        self,
        roots: list[Root],
        texts: dict[Root, str],
        answers: dict[Broker, m.WaitReport],
    ) -> None:
        root_of = {waiter: root for root in with_signs(roots) for waiter in root.waiters}
        gone = (root for root in roots if root.due and root.kind != "deadlock")
        guests = {root.component for root in gone if self._view.is_guest(root.component)}
        for each in roots:
            if each.closed_life:
                self._registry.end_cuts(each.component, each.rank, each.closed_life)
        for guest in sorted(guests):
            self._registry.detach(m.Detach(0, guest))  # A guest's death does not end the run.
        speakers = dict(sorted((waiter.key for waiter in root_of), reverse=True))
        for broker, answer in answers.items():
            diagnoses: dict[object, m.Diagnosis] = {}
            waits = ((each, wait) for each in answer.ranks for wait in each.waits)
            for report, wait in with_signs(waits):
                key = component, rank = report.component, report.rank
                root = root_of.get(Waiter(key, "" if wait is report.wait else wait.name))
                if root and wait.seconds >= 0.2:
                    fails = root.due and root.component not in guests
                    aloud = speakers[component] == rank and _worth_logging(root, wait.seconds)
                    told = texts[root], aloud, root.failure if fails else None
                    diagnosis = diagnoses.setdefault(told, m.Diagnosis([], *told))
                    diagnosis.calls.append((*key, report.life, wait.ticket))
            if diagnoses:
                broker.peer.send(m.Diagnoses(list(diagnoses.values())))


def _worth_logging(root: Root, waited: float) -> bool:
    """Waiting for a partner to start, or to compute, is no news for a while."""
    if root.kind == "computing":
        return min(root.idle, waited) > _PATIENT
    return waited > (_PATIENT if root.kind == "absent" else _QUIET)


def _merged(reports: Iterable[RankReport]) -> dict[Rank, RankReport]:
    """One report for each rank, from those of its holders."""
    merged: dict[Rank, RankReport] = {}
    for report in with_signs(sorted(reports, key=attrgetter("life", "registered"), reverse=True)):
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


def _grouped(roots: list[Root]) -> list[list[Root]]:
    """The roots of one kind in one component make one cause. The gravest come first."""
    groups: dict[tuple[str, str], list[Root]] = {}
    for root in with_signs(sorted(roots, key=_gravity)):
        groups.setdefault((root.kind, root.component), []).append(root)
    return list(groups.values())


def _texts(groups: list[list[Root]]) -> dict[Root, str]:
    """A rank is told of the step that it needs, and not of another reader's."""
    texts: dict[Root, str] = {}
    for group in groups:
        firsts = {root.coupling: root for root in reversed(group)}
        by_coupling = {coupling: _cause(first, group).text for coupling, first in firsts.items()}
        texts |= {root: by_coupling[root.coupling] for root in group}
    return texts


def _cause(first: Root, group: list[Root]) -> Cause:
    ranks = {waiter.key: None for root in with_signs(group) for waiter in root.waiters}
    waiters = Counter(component for component, _ in ranks)
    *some, last = sorted(waiters)
    who = f"{', '.join(some)} and {last} wait" if some else f"{last} waits"
    others = len({root.rank for root in group}) - 1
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
