"""Plans one coupling for one consumer shard, or for the run of its cells that a regrid worker has.

The task is idempotent and belongs to the shard, not to a broker: if the near holder dies, the next
one starts it again. Its result is logged like any write, and the first one stands.
"""

import logging
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from gridlink.broker.context import ShardEndpoint
from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.registry import AROUND, Ranks, Registry, as_failure
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.plan import codec, planner, repeats
from gridlink.plan.registration import seam_suffix
from gridlink.plan.registration_set import unpack_registrations
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import Change, ShardSchedule
from gridlink.plan.succession import change
from gridlink.plan.sums import offload
from gridlink.plan.tiling import tiles
from gridlink.plan.tiling.splicing import splice
from gridlink.plan.vectors_and_totals import plan_name, todays_revision
from gridlink.plan.weighting import GridRefused
from gridlink.upgrade.weights import excuses_grids, warning_of_grids
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

log = logging.getLogger(__name__)

T = TypeVar("T")
_BEFORE_THE_TILES = -1


class PlanRequest(NamedTuple):
    coupling: Coupling
    reader: str
    """The consumer shard."""
    assignment: Body | None = None
    """For a regrid worker: its run of that shard's cells."""
    revision: int = 0
    """Of its weights, if it serves the reads of an earlier release.

    Unless they are today's weights too, such a plan is stored, and cannot be made again.
    """
    seam: int = 0
    is_earlier_seam: bool = False
    """Whether an earlier release may have served some of the seam's reads."""

    @property
    def name(self) -> str:
        """Its key in the shard. A job that never stored its plan may have assigned other cells."""
        name = plan_name(self.coupling, self.revision) + seam_suffix(self.seam)
        return f"{name}/{self.assignment.digest.hex()}" if self.assignment else name

    @property
    def topic(self) -> str:
        """What the messages of its pulls and bundles have for `coupling`."""
        key = self.coupling.key
        return f"{key}/{self.revision}" if self.revision else key + seam_suffix(self.seam)


class PlanJob:
    def __init__(
        self,
        epoch: ShardEpoch,
        registry: Registry,
        request: PlanRequest,
        failed: Callable[[Failure], None],
    ) -> None:
        self._epoch, self._registry, self._request = epoch, registry, request
        self._coupling = coupling = request.coupling
        self._failed = failed
        self._earlier = epoch.state.schedules.get(outgoing_plan(epoch, registry, request))
        record = epoch.view.components[coupling.consumer]
        stored = registry.stored_plans.get(coupling.key, {})
        self._excuses_grids = excuses_grids(record, coupling, stored)
        self._excused: list[ConfigError] | None = None
        """A stored plan still serves its reads, so a refusal must not stop the planning."""
        if self._earlier or self._excuses_grids:
            self._excused = []
        self._tiles: list[tiles.Tile] = []
        self._fellows: Ranks = {}
        self._planned: list[ShardSchedule] = []
        self._schedule: Body | None = None
        self._sent: ShardEndpoint | None = None
        self._producers = producers = epoch.view.producers_for(coupling, request.reader)
        self._whereabouts = epoch.view.footprints[coupling.consumer][request.reader].whereabouts
        self._diameters = epoch.view.diameters(coupling)
        if cells := request.assignment:
            self._coupling = bundled = tiles.bundled(coupling)
            self._work(
                lambda: tiles.cut(bundled, unpack_registrations(cells.data), producers), self._begin
            )
            return
        senders = epoch.view.components[coupling.producer].shards
        ranks = sum(senders[name] for name in producers)
        readers = epoch.view.components[coupling.consumer].shards
        workers = [] if request.seam else offload.eligible(request.reader, readers, senders)
        consumers = dict(epoch.view.footprints[coupling.consumer])

        def survey(targets: Ranks) -> Callable[[], None]:
            if rivals := surroundings.rivals(coupling, request.reader, consumers):
                question = Body.of(surroundings.question(coupling, targets, self._diameters))
                return partial(
                    self._ask_around, dict.fromkeys(rivals, question), partial(divide, targets)
                )
            return divide(targets, [])

        def divide(targets: Ranks, around: list[Cells]) -> Callable[[], None]:
            targets = dict(surroundings.with_cells(coupling, targets, around))
            rank = targets[min(targets)]
            if near := repeats.may_hold_originals(coupling, request.reader, consumers, rank):
                return partial(self._ask_for_cells, targets, dict.fromkeys(near))
            if assignments := offload.assignments(coupling, targets, producers, ranks, workers):
                return partial(self._offload, assignments)
            return partial(self._begin, tiles.cut(coupling, targets, producers, ranks))

        registry.compute(coupling.consumer, survey, lambda go_on: go_on(), failed)

    @property
    def unanswered(self) -> list[str]:
        queries, topic = self._registry.queries, self._request.topic
        scatter = queries.get(topic + AROUND) or queries.get(topic)
        return list(scatter.unanswered) if scatter else []

    def review(self) -> None:
        epoch = self._epoch
        if (
            self._schedule
            and (endpoint := epoch.context.endpoint(epoch.shard, "far")) != self._sent
        ):
            self._sent = endpoint
            if endpoint:
                endpoint[0].send(
                    m.StoreSchedule(epoch.shard, epoch.number, self._request.name), self._schedule
                )

    def _ask_around(
        self, questions: dict[str, Body], divide: Callable[[list[Cells]], Callable[[], None]]
    ) -> None:
        topic = self._request.topic + AROUND

        def answered(answers: dict[str, Buffer]) -> None:
            self._registry.queries.pop(topic, None)
            cells = (codec.decode(answer, Cells) for answer in answers.values())
            self._work(lambda: divide(list(cells)), lambda go_on: go_on())

        self._registry.scatter(topic, m.QueryCells, questions, answered, self._failed)

    def _ask_for_cells(self, targets: Ranks, shards: dict[str, None]) -> None:
        """An input with a budget or a total is one tile, whose repeats and seam must be known."""

        def mark(answers: dict[str, Buffer]) -> list[tiles.Tile]:
            for answer in answers.values():
                self._fellows |= unpack_registrations(answer)
            grid = self._coupling.input.grid
            return [repeats.with_repeats(grid, targets, self._fellows.values())]

        def answered(answers: dict[str, Buffer]) -> None:
            self._work(partial(mark, answers), self._begin)

        key = self._request.topic
        self._registry.scatter(key, m.QueryCells, shards, answered, self._failed, _BEFORE_THE_TILES)

    def _offload(self, assignments: dict[str, bytes]) -> None:
        bodies = {name: Body.of(cells) for name, cells in assignments.items()}
        key = self._coupling.key
        self._registry.scatter(key, m.AssignCells, bodies, self._assemble, self._failed)

    def _assemble(self, answers: dict[str, Buffer]) -> None:
        """The runs were dealt out in order of name, as the answers are."""

        def assemble() -> Body:
            outlines = [codec.decode(answer, ShardSchedule) for answer in answers.values()]
            whole = offload.assemble(outlines).with_fault(max(each.fault for each in outlines))
            return Body.of(codec.encode(whole, compact=True))

        self._work(assemble, self._built)

    def _begin(self, found: list[tiles.Tile]) -> None:
        self._tiles = found
        if len(found) > 1 or self._request.seam:
            self._coupling = tiles.bundled(self._coupling)
        self._work(self._queries, self._scatter)

    def _queries(self) -> dict[str, Body]:
        tile, in_seam = self._tiles[len(self._planned)], bool(self._request.seam)
        queries = planner.query(self._coupling, tile, self._producers, in_seam)
        for query in [*queries.values()][:1]:
            if self._whereabouts and query.cells is not None:
                self._whereabouts.refuse_other_links(self._coupling, query.cells)
        return {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}

    def _scatter(self, queries: dict[str, Body]) -> None:
        key, tile = self._request.topic, len(self._planned)
        self._registry.scatter(key, m.QueryCells, queries, self._build, self._failed, tile)

    def _build(self, answers: dict[str, Buffer]) -> None:
        tile, cores = self._tiles[len(self._planned)], self._epoch.context.cores
        shared_work = self._registry.shared_work(self._coupling)
        members = self._epoch.view.spec.members or 1

        def build() -> ShardSchedule:
            source_cells = {
                s: codec.decode(answer, planner.SourceCells) for s, answer in answers.items()
            }
            with shared_work:
                return planner.build(
                    self._coupling,
                    tile,
                    source_cells,
                    cores,
                    self._excused,
                    self._fellows,
                    self._diameters,
                    members,
                )

        self._work(build, self._tile_built)

    def _tile_built(self, schedule: ShardSchedule) -> None:
        self._planned.append(schedule)
        if len(self._planned) < len(self._tiles):
            self._work(self._queries, self._scatter)
        else:
            self._work(self._encoded, self._built)

    def _encoded(self) -> Body:
        """A plan of many tiles would hold up the shard's puts on its way down the chain."""
        many = len(self._planned) > 1
        schedule = splice(self._planned) if many else self._planned[0]
        fault = ""
        for refusal in reversed(self._excused or ()):
            text = f"input {self._coupling.key}: {refusal}"
            if self._excuses_grids and isinstance(refusal, GridRefused):
                fault = warning_of_grids(refusal)
            elif self._earlier:
                schedule = replace(schedule, refusal=text)
            else:
                raise ConfigError(text)
        if fault:
            log.warning("%s %s", self._coupling.key, fault)
            schedule = schedule.with_fault(fault)
        return Body.of(codec.encode(schedule, compact=many))

    def _built(self, schedule: Body) -> None:
        def compare(earlier: list[Buffer]) -> Body:
            old, new = (codec.decode(each, ShardSchedule) for each in (*earlier, schedule.data))
            if new.workers and _assignments(old) == _assignments(new):  # Each has compared its own.
                return schedule
            found = Change.CELLS if new.workers else change(old, new)
            return Body.of(codec.encode(replace(new, change=found), compact=True))

        def failed(error: Exception) -> None:
            self._failed(as_failure(error, self._coupling.consumer))

        if self._earlier is None:
            self._store(schedule)
        else:
            self._epoch.compute("plan", [self._earlier], compare, self._store, failed)

    def _store(self, schedule: Body) -> None:
        self._schedule, self._tiles, self._planned = schedule, [], []
        self.review()

    def _work(self, job: Callable[[], T], done: Callable[[T], None]) -> None:
        self._registry.work(self._coupling.consumer, job, done, self._failed)


def outgoing_plan(epoch: ShardEpoch, registry: Registry, request: PlanRequest) -> str:
    """The name of any stored plan that today's takes over from, whatever its fields meant."""
    stored = registry.stored_plans.get(request.coupling.key, {})
    earlier = registry.reads_by_revision(request.coupling).keys() - {
        todays_revision(request.coupling)
    }
    if (revision := max(earlier, default=0)) not in stored:
        return ""
    name = request._replace(revision=revision).name
    return name if name in epoch.state.schedules else stored[revision]


def _assignments(schedule: ShardSchedule) -> dict[str, bytes]:
    return {name: each.assignment for name, each in schedule.workers.items()}
