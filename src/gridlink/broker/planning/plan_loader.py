"""Loads one coupling's schedule from the shard's state, once a plan job has put it there."""

import logging
from collections.abc import Callable
from typing import NamedTuple

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.plan_job import PlanJob, PlanRequest
from gridlink.broker.planning.registry import Registry, as_failure, guarded
from gridlink.plan import codec, offload, tiles
from gridlink.plan.broker_sums import summed_early
from gridlink.plan.early_sums import begun_early
from gridlink.plan.schedule import SendTable, ShardSchedule
from gridlink.plan.vectors_and_totals import earlier_plan_name
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

log = logging.getLogger(__name__)


class Loaded(NamedTuple):
    schedule: ShardSchedule
    """Its tables are of the shards that send bundles here."""
    followed: dict[str, SendTable]
    """Of the shards whose ranks are needed. They are the same unless there are regrid workers."""
    tables: dict[str, Body]
    """As they are sent. A large plan's are compressed, or they would fill a link for seconds."""
    assignments: dict[str, Body]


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
        self.has_workers = False
        self.given_up: Failure | None = None
        """The cause may pass, as an unreadable map file can, so the next get clears it."""

    @property
    def unanswered(self) -> list[str]:
        return self._job.unanswered if self._job else []

    def retry(self) -> None:
        self.given_up = None

    def review(self) -> None:
        epoch, coupling = self._epoch, self._coupling
        if self._loading or self.given_up:
            return
        if not epoch.context.subscriptions.has_neighbours(coupling, self._request.reader):
            return
        if blob := epoch.state.schedules.get(self._request.name):
            self._loading = True
            epoch.compute(
                "plan",
                [blob],
                lambda buffers: load(self._request, buffers[0]),
                guarded(coupling.consumer, self._loaded, self.give_up),
                lambda error: self.give_up(as_failure(error, coupling.consumer)),
            )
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

    def _loaded(self, loaded: Loaded) -> None:
        if self._coupling.key in self._epoch.state.couplings:
            self._stop_job()
            self.has_workers = bool(loaded.assignments)
            self._done(loaded)

    def give_up(self, failure: Failure) -> None:
        self._loading, self.given_up = False, failure
        self._stop_job()
        self._failed(failure)

    def _stop_job(self) -> None:
        self._job = None
        self._registry.queries.pop(self._coupling.key, None)
