"""Runs the policy: gathers its facts, commits its record, and only then gives a launcher orders."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec import msgpack
from msgspec.structs import replace

from gridlink.cluster.diagnosis.collector import WaitCollector
from gridlink.cluster.diagnosis.root_cause import Findings, Root
from gridlink.cluster.diagnosis.status import reached
from gridlink.cluster.generations import Generations
from gridlink.cluster.hangs import Hangs
from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.missing_machines import MissingMachines
from gridlink.cluster.outcomes import Outcomes
from gridlink.cluster.pace import Pace
from gridlink.cluster.policy import table
from gridlink.cluster.policy.exits import LEAST_PATIENCE
from gridlink.cluster.policy.facts import Facts, Rank, Survey
from gridlink.cluster.policy.turn import Act, GiveUp, Replace
from gridlink.cluster.rank_registry import RankRegistry, refusal
from gridlink.cluster.resuming import resumed
from gridlink.cluster.share_supervision import ShareSupervision
from gridlink.cluster.walks import Walk
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.job import (
    FAILED,
    SPARE,
    JobRecord,
    Orders,
    Outcome,
    Process,
    Report,
    TaskKey,
    TaskRecord,
)
from gridlink.wire.records import STOPPED, RunRecord
from gridlink.wire.status import Status

_KEY = "job"
_STALL_TICKS = 10
"""A commit that takes longer stops the policy's clock."""
_TURNS_A_TICK = 64
"""One survey may answer thousands of launchers, and the coordinator must not fall silent for it."""

Send = Callable[[m.Reply], None]


@dataclass
class _Launcher:
    """One launcher's record, and what need not outlast this coordinator."""

    record: JobRecord
    heard: int
    heard_at: float
    exits: dict[TaskKey, tuple[Process, float]] = field(default_factory=dict)
    """Each as it was last reported, and since when it has been so."""


class JobSupervision:
    def __init__(
        self,
        view: ClusterMetadata,
        records: WriteBatcher,
        brokers: Membership,
        registry: RankRegistry,
        collector: WaitCollector,
        outcomes: Outcomes,
        generations: Generations,
        machines: MissingMachines,
    ) -> None:
        self._view, self._records, self._brokers, self._registry = view, records, brokers, registry
        self._collector, self._outcomes, self._generations = collector, outcomes, generations
        loaded: list[JobRecord] = [*records.load(_KEY, JobRecord).values()]
        self._now = self._surveyed_at = max((record.now for record in loaded), default=0.0)
        self._launchers = {r.terms.share: _Launcher(r, r.heard, self._now) for r in loaded}
        """By share. A launcher that has all the tasks has none."""
        self._commit: tuple[float | None, int] = None, 0
        """When the batch that is being committed left, and the ticks that it has taken."""
        self._hangs, self._machines = Hangs(view, registry), machines
        self._pace = Pace(view)
        self._resumed: tuple[int, dict[str, int]] = 0, {}
        """With its generation."""
        self._surveyed: deque[Callable[[], None]] = deque()
        """The turns whose survey has come, and that wait for a later tick."""
        self._turns_left = _TURNS_A_TICK
        self._shares = ShareSupervision(view, brokers, records, collector, lambda: self._now)
        for record in loaded:
            self._shares.load(record)
        collector.mind_roots = self._mind_roots

    def tick(self) -> None:
        since, ticks = self._commit
        is_same = since is not None and since == self._records.busy_since
        self._commit = self._records.busy_since, ticks + 1 if is_same else 0
        if self._commit[1] < _STALL_TICKS and not self._view.run.waking:
            self._now += TICK
            self._shares.tick()
        self._turns_left = _TURNS_A_TICK
        self._take_surveyed_turns()

    def _take_surveyed_turns(self) -> None:
        while self._surveyed and self._turns_left:
            self._turns_left -= 1
            self._surveyed.popleft()()

    def begins_job(self, request: m.Supervise) -> bool:
        """Records that lack what the launcher has been told are as good as none."""
        known = self._launchers.get(request.report.terms.share)
        if request.report.terms.share == SPARE or self._is_relieved(request):
            return False
        return (
            not known
            or known.record.id != request.report.job
            or known.record.version < request.version
        )

    def _is_relieved(self, request: m.Supervise) -> bool:
        """Whether a spare runs this launcher's ranks now, and has left its broker alone."""
        report, known = request.report, self._launchers.get(request.report.terms.share)
        if not (known and report.terms.share and request.version) or known.record.id == report.job:
            return False
        terms = known.record.terms
        is_kept = not terms.has_broker and terms.command == report.terms.command
        return is_kept or not report.terms.has_broker

    def hear_spare(self, request: m.Supervise, send: Send) -> None:
        orders = Orders(version=0, vacancy=self._shares.place(request.report))
        self._records.after(partial(send, m.SuperviseReply(request.ticket, orders)))

    def explain(self, status: Status) -> Status:
        for broker in status.brokers:
            broker.unfinished = self._shares.is_unfinished(broker.name)
        return status

    def hear(self, request: m.Supervise, send: Send) -> None:
        if not self._fits(request.report):
            return send(refusal(request, "This launcher's tasks are not those of the run."))
        if self.begins_job(request) or self._is_relieved(request):
            return self._take_turn(request, send, None)
        record = self._launchers[request.report.terms.share].record
        if not self._needs_survey(record, request):
            return self._take_turn(request, send, None)
        stops, self._surveyed_at = record.stops, self._now

        def surveyed(status: Status) -> None:
            self._surveyed.append(partial(take_turn, status, self._view.run))
            self._take_surveyed_turns()

        def take_turn(status: Status, run: RunRecord) -> None:
            if (run.generation, run.history) != (self._view.run.generation, self._view.run.history):
                return self._collector.inquire(surveyed)
            missing, hung = self._registry.missing(), self._hangs.found
            judge = partial(self._outcomes.verdict, status=status)
            self._take_turn(request, send, Survey(status, stops, missing, hung, judge))

        # The holders must first have heard which lives are replaced.
        self._records.after(partial(self._collector.inquire, surveyed))

    def _fits(self, report: Report) -> bool:
        specs, machines = self._view.spec.components, {each.name for each in report.machines}
        return all(
            name in specs
            and (rank is None or 0 <= rank < specs[name].ranks)
            and not 0 < len(homes) < (specs[name].ranks if rank is None else 1)
            and machines.issuperset(homes)
            for (name, rank), homes in report.homes
        )

    def _needs_survey(self, record: JobRecord, request: m.Supervise) -> bool:
        """A launcher that has missed some orders gets them first: a survey may outlast its wait."""
        if request.version < record.version:
            return False
        if any(each.exit for each in request.report.processes):
            return True
        restarts = not record.is_starting_over and _has_pending(record)
        troubled, tasks = [*self._registry.missing(), *self._hangs.found], _by_key([record])
        has_trouble = any(_task_of(tasks, rank) for rank in troubled)
        has_trouble |= self._machines.needs_survey(record)
        is_due = self._hangs.is_look_due(self._now)
        if len(request.report.machines) > 1:  # Only surveys show a rank's pace.
            is_due |= self._now >= self._surveyed_at + self._collector.stragglers.window / 2
        return restarts or has_trouble or is_due

    def _mind_roots(self, roots: list[Root], findings: Findings) -> Walk[None]:
        """Without a launcher, nobody would restart a rank, so its partners get their error."""
        since = self._now - max(self._view.spec.lost, LEAST_PATIENCE)
        tasks: dict[TaskKey, TaskRecord] = {}
        for each in list(self._launchers.values()):
            if each.heard_at > since and each.record.fence == self._view.run.fence:
                tasks |= _by_key([each.record])
                yield len(each.record.tasks)
        yield from self._hangs.mind(roots, findings, partial(_task_of, tasks), self._now)
        self._surveyed_at = self._now

    def _take_turn(self, request: m.Supervise, send: Send, survey: Survey | None) -> None:
        run, report, before = self._view.run, request.report, b""
        share = report.terms.share
        known = self._launchers.get(share)
        if run.stopping or (known and self._has_outlived_its_run(known.record, report)):
            return self._records.after(partial(send, m.Failed(request.ticket, STOPPED)))
        if run.waking:  # It has begun to since the request came, and the launcher will ask again.
            return None
        if self._is_relieved(request):
            orders = Orders(version=request.version, is_settled=True, is_done=True)
            orders.is_over, orders.outcome = (
                self._shares.verdict.is_over,
                self._shares.verdict.outcome,
            )
            return self._records.after(partial(send, m.SuperviseReply(request.ticket, orders)))
        if share and known and request.version and known.record.id != report.job:
            return send(refusal(request, f"Another machine has taken over --share {share}."))
        if known and not self.begins_job(request):
            before = msgpack.encode(known.record)
        else:
            first = table.first_record(report, known.record if known else None)
            known = self._launchers[share] = _Launcher(first, 0, self._now)
            known.record.version, known.record.said_count = request.version, request.said_count
        if request.number < known.heard:
            return None
        record, known.heard, known.heard_at = known.record, request.number, self._now
        facts = self._facts(known, report, survey)
        for task in record.tasks:  # A close may be a model's answer to its machine's shutdown.
            if task.component in report.closes and not facts.is_in_doubt(task):
                self._registry.note_meant_closes(task.component, report.closes[task.component])
        for act in table.decide(record, facts):
            if isinstance(reply := self._carry_out(act), m.Failed):
                record.outcome = record.outcome or Outcome(FAILED, error=reply.failure)
        if msgpack.encode(record) != before:
            record.version, record.heard, record.now = record.version + 1, known.heard, self._now
            self._records.write(f"{_KEY}/{share}", record)
        self._shares.note(record, report)
        orders = self._orders(record, facts, request.said_count)
        orders.is_settled &= not self._machines.needs_survey(record)
        self._records.after(partial(send, m.SuperviseReply(request.ticket, orders)))

    def _has_outlived_its_run(self, record: JobRecord, report: Report) -> bool:
        """Whether the run was stopped and started again since the launcher's job began."""
        run = self._view.run
        return record.id == report.job and record.fence < run.fence and run.fenced_by == "down"

    def _facts(self, launcher: _Launcher, report: Report, survey: Survey | None) -> Facts:
        exits = {each.task: each for each in report.processes if each.exit}
        known = {key: at for key, (each, at) in launcher.exits.items() if exits.get(key) == each}
        launcher.exits = {key: (each, known.get(key, self._now)) for key, each in exits.items()}
        return Facts(
            now=self._now,
            view=self._view,
            machines={each.name: each for each in report.machines},
            processes={each.task: each for each in report.processes},
            reported_at={key: known.get(key) for key in exits},
            survey=survey,
            spared=self._registry.spared,
            is_replayable=self._generations.is_replayable,
            resumed=self._find_resumed,
            losses=self._machines.look(report, launcher.record, survey, self._now),
            shares=self._shares.verdict,
            stragglers={
                key: each
                for key, each in self._collector.stragglers.found.items()
                if not self._registry.is_replaced(*key, each.life)
            },
            slow_shares=[
                self._brokers.known[name].card.share
                for name, slowness in self._brokers.slow.items()
                if slowness == "processor"
            ],
            time_left=report.time_left,
            next_cut_needs=self._pace.next_cut_needs(self._now) if report.time_left else 0.0,
        )

    def _find_resumed(self) -> dict[str, int]:
        """It looks at every shard, and each share asks."""
        if self._resumed[0] != self._view.run.generation or not self._resumed[1]:
            self._resumed = self._view.run.generation, resumed(self._view)
        return self._resumed[1]

    def _carry_out(self, act: Act) -> m.Reply | None:
        if isinstance(act, m.RollBack):
            self._generations.roll_back(act.generation)
            return None
        if isinstance(act, Replace):
            self._brokers.appoint_heir(*act)
            return None
        if isinstance(act, GiveUp):
            self._registry.give_up_member(*act)
            return None
        if isinstance(act, m.Restart):
            return self._registry.restart(act)
        if isinstance(act, m.Detach):
            return self._registry.detach(act)
        return self._registry.hear_supervisor(act)

    def _orders(self, record: JobRecord, facts: Facts, said_count: int) -> Orders:
        """A copy, since the record may have changed again by the time that it is committed."""
        lingers = any(t.state == "pending" and t.key in facts.processes for t in record.tasks)
        unsaid = min(record.said_count - said_count, len(record.said))
        losses = facts.losses
        absent = {broker.card.life for broker in losses.absent}
        return Orders(
            version=record.version,
            tasks=[replace(task) for task in record.tasks],
            heirs=dict(record.heirs),
            broker_moves=[move for move in record.broker_moves.values() if move.life in absent],
            absent=[broker.card for broker in losses.absent],
            missing=list(losses.missing),
            ending=list(losses.ending),
            is_rewinding=record.is_starting_over
            and (record.rewind_from is not None or self._view.run.fenced_by == "rewind"),
            rewind_from=None if lingers or losses.holds_up_a_shard else record.rewind_from,
            said=record.said[len(record.said) - unsaid :],
            said_count=record.said_count,
            is_settled=not (_has_pending(record) or any(map(facts.exit, record.tasks))),
            is_done=table.is_done(record, facts),
            is_over=self._shares.verdict.is_over,
            outcome=record.outcome,
            reached=reached(self._view, self._brokers),
        )


def _has_pending(record: JobRecord) -> bool:
    return any(task.state == "pending" for task in record.tasks)


def _by_key(records: Iterable[JobRecord]) -> dict[TaskKey, TaskRecord]:
    return {task.key: task for record in records for task in record.tasks}


def _task_of(tasks: dict[TaskKey, TaskRecord], rank: Rank) -> TaskRecord | None:
    return tasks.get(rank) or tasks.get((rank[0], None))
