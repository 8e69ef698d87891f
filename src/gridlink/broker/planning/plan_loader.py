"""Loads one coupling's schedule from the shard's state, once a plan job has put it there.

If the input began with other weights, it waits for the changeover, and loads the stored plans too.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeVar

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning import weights_report
from gridlink.broker.planning.plan_job import PlanJob, PlanRequest, outgoing_plan
from gridlink.broker.planning.registry import Registry, as_failure, guarded
from gridlink.broker.planning.strays_search import StraysSearch
from gridlink.broker.state.blob import Blob
from gridlink.cluster.changeover import awaits_search, first_bounded, is_agreed, is_settled
from gridlink.plan import codec
from gridlink.plan.registration import seam_reads
from gridlink.plan.schedule import SendTable, ShardSchedule
from gridlink.plan.sums import offload
from gridlink.plan.sums.broker_sums import summed_early
from gridlink.plan.sums.early_sums import begun_early
from gridlink.plan.tiling import tiles
from gridlink.plan.vectors_and_totals import (
    has_plain_bearings,
    latest_revision,
    revision_of,
    todays_revision,
)
from gridlink.upgrade.weights import would_lose_totals
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.records import Changeover, ComponentRecord
from gridlink.wire.report import Failure

T = TypeVar("T")


class Loaded(NamedTuple):
    topic: str
    schedule: ShardSchedule
    """Its tables are of the shards that send bundles here."""
    followed: dict[str, SendTable]
    """Of the shards whose ranks are needed. They are the same unless there are regrid workers."""
    tables: dict[str, Body]
    """As they are sent. A large plan's are compressed, or they would fill a link for seconds."""
    assignments: dict[str, Body]
    reads: range = range(m.ANY)
    """The times that it serves."""
    earlier: tuple["Loaded", ...] = ()
    """The plans that serve the times before those, in order."""
    refusal: Failure | None = None
    """What a get of those reads is told instead, at every shard."""


def load(request: PlanRequest, stored: Buffer) -> Loaded:
    schedule, topic = codec.decode(stored, ShardSchedule), request.topic
    if has_plain_bearings(request.coupling, request.revision):
        schedule = schedule.with_plain_bearings()
    if request.revision or request.is_earlier_seam:
        schedule = schedule.without_bounds()
    if schedule.workers:
        assignments = {name: Body.of(each.assignment) for name, each in schedule.workers.items()}
        return Loaded(topic, offload.from_workers(schedule), schedule.tables, {}, assignments)
    schedule = summed_early(schedule, gain=0) if request.assignment else summed_early(schedule)
    schedule = begun_early(request.coupling, schedule)
    tables = schedule.tables
    routes = (route for table in tables.values() for route in table.routes)
    large = sum(len(route.operator.sources) for route in routes) > 2 * tiles.SOURCES
    encode = codec.encode_for_link if large else codec.encode
    encoded = {shard: Body.of(encode(table)) for shard, table in tables.items()}
    return Loaded(topic, schedule, tables, encoded, {})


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
        self._search: StraysSearch | None = None
        self._planning = request
        seams = {} if request.assignment else seam_reads(request.coupling)
        self._seams = [(request._replace(seam=seam), reads) for seam, reads in seams.items()]
        self._loading = self._reporting = False
        self.given_up: Failure | None = None
        """The cause may pass, as an unreadable map file can, so the next get clears it."""

    @property
    def unanswered(self) -> list[str]:
        """Once it has reported, any other shard of the consumer may be holding the changeover."""
        topic = self._search.topic if self._search else self._topic
        asking = self._job or self._registry.queries.get(topic)
        if asking and asking.unanswered:
            return list(asking.unanswered)
        fellows = self._epoch.view.components[self._coupling.consumer].shards
        is_waiting = self._reporting or (self._search and self._search.has_reported)
        return sorted(fellows.keys() - {self._epoch.shard}) if is_waiting else []

    @property
    def has_reported(self) -> bool:
        asking = self._registry.queries.get(self._topic)
        return self._reporting and asking is not None and not asking.unanswered

    @property
    def _topic(self) -> str:
        return f"{self._request.topic}/kept"

    def retry(self) -> None:
        self.given_up = None

    def review(self) -> None:
        epoch, request, coupling = self._epoch, self._request, self._coupling
        if self._loading or self.given_up:
            return
        if not epoch.context.subscriptions.has_neighbours(coupling, request.reader):
            return
        record = epoch.view.components[coupling.consumer]
        if not request.assignment and awaits_search(record, coupling):
            return self._await_search(record.weights_of(coupling.name))
        self._stop_search()
        plans = epoch.state.schedules
        if self._job and self._planning.name in plans:
            self._stop_job()
        request = next((each for each, _ in self._seams if each.name not in plans), request)
        if blob := plans.get(request.name):
            guarded(coupling.consumer, self._take, self.give_up)(blob)
        elif self._job:
            self._job.review()
        elif request.revision not in (0, todays_revision(coupling)):
            text = f"{epoch.shard} has lost the weights of the earlier reads of {coupling.key}."
            self.give_up(Failure("DataLost", f"{text} Use `gridlink rewind`.", coupling.consumer))
        elif request.assignment or self._registry.whole(coupling.consumer):
            guarded(coupling.consumer, self._plan, self.give_up)(request)

    def _await_search(self, changeover: Changeover) -> None:
        epoch, coupling = self._epoch, self._coupling
        if epoch.state.generation < epoch.view.run.fence:
            return  # Its epoch is about to end.
        if refusal := changeover.impasse_in(epoch.view.run.fence):
            self.give_up(Failure("ConfigError", refusal, coupling.consumer))
        elif not self._search and self._registry.whole(coupling.consumer):
            self._search = StraysSearch(epoch, self._registry, coupling, self.give_up)
            self._search.begin()

    def _stop_search(self) -> None:
        if self._search:
            self._registry.queries.pop(self._search.topic, None)
        self._search = None

    def _plan(self, request: PlanRequest) -> None:
        self._planning = request
        self._job = PlanJob(self._epoch, self._registry, request, self.give_up)

    def _compute(
        self, blobs: list[Blob], job: Callable[[list[Buffer]], T], done: Callable[[T], None]
    ) -> None:
        consumer = self._coupling.consumer
        step = guarded(consumer, done, self.give_up)
        self._epoch.compute(
            "plan", blobs, job, step, lambda e: self.give_up(as_failure(e, consumer))
        )

    def _take(self, blob: Blob) -> None:
        """A regrid worker has one plan. Its reader knows which reads that serves."""
        view, request, coupling = self._epoch.view, self._request, self._coupling
        record = view.components[coupling.consumer]
        changeover = record.weights_of(coupling.name)
        if request.assignment or record.revision >= latest_revision(coupling):
            self._loading = True
            self._load(blob, self._seams)
        elif self._epoch.state.generation < view.run.fence:
            return  # Its cursors may be of another history, and its epoch is about to end.
        elif is_settled(record, coupling):
            self._loading = True
            self._load_with_earlier(blob, record)
        elif impasse := changeover.impasse_in(view.run.fence):
            self.give_up(Failure("ConfigError", impasse, coupling.consumer))
        elif not self._reporting:
            self._reporting = True
            self._report(blob)

    def _load_with_earlier(self, blob: Blob, record: ComponentRecord) -> None:
        request, coupling, plans = self._request, self._coupling, self._epoch.state.schedules
        refused, todays = record.weights_of(coupling.name).refusal, todays_revision(coupling)
        refusal = Failure("ConfigError", refused, coupling.consumer) if refused else None
        reads = self._registry.reads_by_revision(coupling)
        del reads[todays]
        requests = (request._replace(revision=each) for each in reads if reads[each])
        usable = [(each, reads[each.revision]) for each in requests if each.name in plans]
        bounded = first_bounded(record, coupling, self._epoch.state.rewinds)
        for seam, own in self._seams if record.revision >= todays else ():
            usable.append((seam._replace(is_earlier_seam=own.start < bounded), own))
        if not refusal and (own := range(usable[-1][1].stop if usable else 0, bounded)):
            usable.append((request._replace(revision=todays), own))
        self._load(blob, usable, refusal)

    def _load(
        self, blob: Blob, before: list[tuple[PlanRequest, range]], refusal: Failure | None = None
    ) -> None:
        """Today's plan, and those of the reads `before` its own."""
        request, plans = self._request, self._epoch.state.schedules

        def load_all(stored: list[Buffer]) -> Loaded:
            todays = load(request, stored[0])
            earlier = tuple(
                load(each, plan)._replace(reads=reads)
                for (each, reads), plan in zip(before, stored[1:], strict=True)
            )
            first = earlier[-1].reads.stop if earlier else 0
            return todays._replace(reads=range(first, m.ANY), earlier=earlier, refusal=refusal)

        self._compute([blob, *(plans[each.name] for each, _ in before)], load_all, self._loaded)

    def _report(self, blob: Blob) -> None:
        epoch, registry, request = self._epoch, self._registry, self._request
        keeps_plan = is_agreed(epoch.view.components[self._coupling.consumer], self._coupling)
        name = "" if keeps_plan else outgoing_plan(epoch, registry, request)

        def study(stored: list[Buffer]) -> tuple[list[ShardSchedule], bool]:
            stays = bool(name) and would_lose_totals(self._coupling, revision_of(name))
            return [codec.decode(each, ShardSchedule) for each in stored], stays

        def ask_producers(studied: tuple[list[ShardSchedule], bool]) -> None:
            plans, stays = studied

            def answered(answers: dict[str, Buffer]) -> None:
                kept: weights_report.KeptReads = {}
                for answer in answers.values():
                    kept |= codec.decode(answer, weights_report.KeptReads)
                outgoing = None
                if keeps_plan:  # Only its bounds are new.
                    revision = todays_revision(self._coupling)
                    outgoing = weights_report.Outgoing(revision, plans[0], is_usable=True)
                elif name:
                    usable = request._replace(revision=revision_of(name))
                    outgoing = weights_report.Outgoing(
                        usable.revision, plans[1], usable.name == name, stays
                    )
                if epoch.state.generation >= epoch.view.run.fence:
                    report = weights_report.report(epoch, self._coupling, outgoing, plans[0], kept)
                    epoch.context.tell(report, f"weights/{report.coupling}/{report.shard}")

            shards = {shard: None for plan in plans for shard in plan.tables}
            registry.scatter(self._topic, m.QueryKept, shards, answered, self.give_up)

        blobs = [blob, epoch.state.schedules[name]] if name else [blob]
        self._compute(blobs, study, ask_producers)

    def _loaded(self, loaded: Loaded) -> None:
        if self._coupling.key in self._epoch.state.couplings:
            self._done(loaded)

    def give_up(self, failure: Failure) -> None:
        self._loading = self._reporting = False
        self.given_up = failure
        self._stop_job()
        self._stop_search()
        self._registry.queries.pop(self._topic, None)
        self._failed(failure)

    def _stop_job(self) -> None:
        if self._job:
            self._registry.queries.pop(self._planning.topic, None)
        self._job = None
