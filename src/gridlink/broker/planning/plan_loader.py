"""Loads one coupling's schedule from the shard's state, once a plan job has put it there.

A shard that also has a plan of Gridlink 0.4.0 waits for the coordinator to choose between the two.
"""

import logging
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning import weights_report
from gridlink.broker.planning.plan_job import PlanJob, PlanRequest, earlier_plan
from gridlink.broker.planning.registry import Registry, as_failure, guarded
from gridlink.broker.state.blob import Blob
from gridlink.plan import codec, offload, tiles
from gridlink.plan.broker_sums import summed_early
from gridlink.plan.early_sums import begun_early
from gridlink.plan.schedule import SendTable, ShardSchedule
from gridlink.plan.succession import needs_in, needs_of_both
from gridlink.plan.vectors_and_totals import earlier_plan_name
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

log = logging.getLogger(__name__)

T = TypeVar("T")
_KEPT = (
    "keeps the weights of Gridlink 0.4.0 for this job, and they may be wrong in some cells. Its "
    "saved steps lack cells that today's need, or only some ranks have made a read, or a replay "
    "must repeat one. The first job that begins past those reads has today's weights, so end this "
    "one early: at a checkpoint if it takes any, or else go back to one with `gridlink rewind`. "
    'If you can do neither, give its component replay = "keep-first" until that has a checkpoint '
    "past those reads."
)
_GAINED_TOO_SOON = (
    "has gained `vectors` or `extensive`, and so today's weights, which need cells that Gridlink "
    "0.4.0 did not keep of its saved steps. Nothing is lost. Stop the run, take the gain out of "
    "the run file, and put it back after a job that has gone past those steps."
)


class Loaded(NamedTuple):
    schedule: ShardSchedule
    """Its tables are of the shards that send bundles here."""
    followed: dict[str, SendTable]
    """Of the shards whose ranks are needed. They are the same unless there are regrid workers."""
    tables: dict[str, Body]
    """As they are sent. A large plan's are compressed, or they would fill a link for seconds."""
    assignments: dict[str, Body]
    unused: dict[int, list[int]] = {}
    """For each consumer rank, the producer ranks that are followed but not read."""


def load(request: PlanRequest, stored: Buffer) -> Loaded:
    schedule = codec.decode(stored, ShardSchedule)
    if schedule.workers:
        assignments = {name: Body.of(each.assignment) for name, each in schedule.workers.items()}
        return Loaded(offload.from_workers(schedule), schedule.tables, {}, assignments)
    schedule = summed_early(schedule, gain=0) if request.assignment else summed_early(schedule)
    schedule = begun_early(request.coupling, schedule)
    tables = schedule.tables
    routes = (route for table in tables.values() for route in table.routes)
    large = sum(len(route.operator.sources) for route in routes) > 2 * tiles.SOURCES
    encoded = {shard: Body.of(codec.encode(table, large)) for shard, table in tables.items()}
    return Loaded(schedule, tables, encoded, {})


def _decode(stored: list[Buffer]) -> tuple[ShardSchedule, ShardSchedule]:
    old, new = (codec.decode(each, ShardSchedule) for each in stored)
    return old, new


def _load_earlier(request: PlanRequest, stored: Buffer, new: Loaded) -> Loaded:
    """The producers keep steps for the `new` plan too, so that a later job can go by that."""
    old = load(request, stored)
    needs, later = (needs_in(each.followed.values()) for each in (old, new))
    return old._replace(
        schedule=old.schedule.with_fault(_KEPT),
        followed=needs_of_both(old.followed, new.followed),
        unused={rank: sorted(each.difference(needs.get(rank, ()))) for rank, each in later.items()},
    )


class PlanLoader:
    def __init__(
        self,
        epoch: ShardEpoch,
        registry: Registry,
        request: PlanRequest,
        done: Callable[[Loaded], None],
        failed: Callable[[Failure], None],
    ) -> None:
        self._epoch, self._registry = epoch, registry
        self._request, self._coupling = request, request.coupling
        self._done, self._failed = done, failed
        self._job: PlanJob | None = None
        self._loading = False
        self._unchosen: Loaded | None = None
        """Today's plan, while the coordinator has yet to choose."""
        self._reporting = False
        self.planned: ShardSchedule | None = None
        """Today's, whichever is chosen."""
        self.has_workers = False
        self.given_up: Failure | None = None
        """The cause may pass, as an unreadable map file can, so the next get clears it."""

    @property
    def unanswered(self) -> list[str]:
        asking = self._job or self._registry.queries.get(self._topic)
        return list(asking.unanswered) if asking else []

    @property
    def _topic(self) -> str:
        return f"{self._coupling.key}/kept"

    def retry(self) -> None:
        self.given_up = None

    def review(self) -> None:
        epoch, coupling = self._epoch, self._coupling
        if self._unchosen:
            return self._choose(self._unchosen)
        if self._loading or self.given_up:
            return
        if not epoch.context.subscriptions.has_neighbours(coupling, self._request.reader):
            return
        if blob := epoch.state.schedules.get(self._request.name):
            self._loading = True
            self._compute([blob], lambda buffers: load(self._request, buffers[0]), self._decoded)
        elif self._job:
            self._job.review()
        elif self._request.assignment or self._registry.whole(coupling.consumer):
            if earlier_plan_name(coupling) in epoch.state.schedules:
                log.warning(
                    "%s is planned again, since Gridlink 0.4.0 gave some cells wrong weights. Its "
                    "reads from now on may differ there from those already made.",
                    coupling.key,
                )
            guarded(coupling.consumer, self._plan, self.give_up)(self._request)

    def _plan(self, request: PlanRequest) -> None:
        self._job = PlanJob(self._epoch, self._registry, request, self.give_up)

    def _compute(
        self, blobs: list[Blob], job: Callable[[list[Buffer]], T], done: Callable[[T], None]
    ) -> None:
        consumer = self._coupling.consumer
        step = guarded(consumer, done, self.give_up)
        self._epoch.compute(
            "plan", blobs, job, step, lambda e: self.give_up(as_failure(e, consumer))
        )

    def _decoded(self, loaded: Loaded) -> None:
        self._stop_job()
        self.planned = loaded.schedule
        self._choose(loaded)
        if self._unchosen and self._request.assignment:  # Its reader needs the outline first.
            self._registry.changed()

    def _choose(self, new: Loaded) -> None:
        epoch, request, coupling = self._epoch, self._request, self._coupling
        earlier, view = earlier_plan(epoch, self._registry, request), epoch.view
        choice = view.components[coupling.consumer].weights_of(coupling.name)
        verdict, self._unchosen = choice.verdict_in(view.run.fence), None
        if earlier is None or verdict == "replaced":
            guarded(coupling.consumer, self._loaded, self.give_up)(new)
        elif verdict == "open":
            self._unchosen = new
            if not (self._reporting or request.assignment):
                self._reporting = True
                self._compute([earlier, epoch.state.schedules[request.name]], _decode, self._report)
        elif self._has_gained():
            text = f"{coupling.key} {_GAINED_TOO_SOON}"
            self.give_up(Failure("ConfigError", text, coupling.consumer))
        else:
            log.warning("%s %s", coupling.key, _KEPT)
            self._compute([earlier], lambda old: _load_earlier(request, old[0], new), self._loaded)

    def _has_gained(self) -> bool:
        return self._request.earlier_name not in self._epoch.state.schedules

    def _report(self, plans: tuple[ShardSchedule, ShardSchedule]) -> None:
        def answered(answers: dict[str, Buffer]) -> None:
            kept: weights_report.KeptReads = {}
            for answer in answers.values():
                kept |= codec.decode(answer, weights_report.KeptReads)
            self._registry.report(
                weights_report.report(self._epoch, self._coupling, plans, kept, self._has_gained())
            )

        shards = dict.fromkeys(plans[0].tables | plans[1].tables)
        self._registry.scatter(self._topic, m.QueryKept, shards, answered, self.give_up)

    def _loaded(self, loaded: Loaded) -> None:
        if self._coupling.key in self._epoch.state.couplings:
            self.has_workers = bool(loaded.assignments)
            self._done(loaded)

    def give_up(self, failure: Failure) -> None:
        self._loading = self._reporting = False
        self.given_up, self._unchosen, self.planned = failure, None, None
        self._stop_job()
        self._registry.queries.pop(self._topic, None)
        self._failed(failure)

    def _stop_job(self) -> None:
        self._job = None
        self._registry.queries.pop(self._coupling.key, None)
