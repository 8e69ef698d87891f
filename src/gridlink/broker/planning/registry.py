"""The registrations of a shard's ranks: their footprint, and the answers that planners need."""

import logging
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.planning import halo_owners, latest_puts
from gridlink.broker.planning.cell_queries import CellQueryServer
from gridlink.broker.planning.scatter_gather import Question, ScatterGather
from gridlink.broker.planning.weights_report import kept_reads
from gridlink.broker.storage.shard_store import Unreadable
from gridlink.cluster.changeover import reads_by_revision
from gridlink.config.coupling import Coupling
from gridlink.errors import GridlinkError
from gridlink.plan import codec
from gridlink.plan.cell_query import CellIndex
from gridlink.plan.footprint import Footprint, find_fault, footprint
from gridlink.plan.registration import SEAM, Registration
from gridlink.plan.registration_set import pack_registrations, unpack_registrations
from gridlink.plan.rivers import surroundings
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.shared_work import SharedWork
from gridlink.plan.vectors_and_totals import plan_name, stored_revisions
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure

log = logging.getLogger(__name__)

T = TypeVar("T")
Ranks = dict[int, Registration]
_SHARED_FOR = 30.0
"""Seconds for which weights are kept for other inputs."""
_OWNERS = "/owners"
AROUND = "/around"
"""After a component's name, the topic of a question of `halo_owners`."""


class Registry:
    def __init__(self, epoch: ShardEpoch, changed: Callable[[], None]) -> None:
        self._epoch, self._view, self._state = epoch, epoch.view, epoch.state
        self.changed = changed
        self._footprints: dict[str, Footprint | None] = {}
        self._early: list[tuple[Peer, m.QueryCells, Body | None]] = []
        self._cell_servers: dict[tuple[str, str, int], CellQueryServer] = {}
        """By component and grid, or for a seam by component and coupling."""
        self._reached: dict[bytes, Body] = {}
        """By a schedule's digest. Each rank of an archiver asks every shard."""
        self._shared_work: SharedWork | None = None
        self._shared_expiry = epoch.timer(self._forget_shared_work)
        self.queries: dict[str, ScatterGather] = {}
        self.stored_plans = stored_revisions(self._state.schedules)
        """Those that the epoch began with."""
        self.handlers: Handlers = {
            m.QueryKept: self._query_kept,
            m.QueryCells: self._query,
            m.QueryReply: self._reply,
            m.Inspect: self._inspect,
        }

    def whole(self, component: str) -> bool:
        """Whether all its ranks in this shard have joined, with the cells that the run knows."""
        known, own = self._known(component), self._footprints.get(component)
        return bool(known and own and own.has_cells_of(known))

    def _known(self, component: str) -> Footprint | None:
        return self._view.footprints.get(component, {}).get(self._epoch.shard)

    def compute(
        self,
        component: str,
        job: Callable[[Ranks], T],
        done: Callable[[T], None],
        failed: Callable[[Failure], None],
    ) -> None:
        step = guarded(component, done, failed)
        self._compute(component, job, step, lambda error: failed(as_failure(error, component)))

    def _compute(
        self,
        component: str,
        job: Callable[[Ranks], T],
        done: Callable[[T], None],
        failed: Callable[[Exception], None],
    ) -> None:
        members = dict(sorted(self._state.members[component].items()))

        def run(buffers: list[Buffer]) -> T:
            decoded = (codec.decode(buffer, Registration) for buffer in buffers)
            return job(dict(zip(members, decoded, strict=True)))

        blobs = [member.registration for member in members.values()]
        self._epoch.compute("plan", blobs, run, done, failed)

    def work(
        self,
        component: str,
        job: Callable[[], T],
        done: Callable[[T], object],
        failed: Callable[[Failure], None],
    ) -> None:
        """Run a job of planning that needs no registrations."""
        step = guarded(component, done, failed)
        self._epoch.compute(
            "plan", [], lambda _: job(), step, lambda e: failed(as_failure(e, component))
        )

    def shared_work(self, coupling: Coupling) -> AbstractContextManager[None]:
        """For a job's thread to plan within. An input with no like one keeps nothing."""

        def ends(each: Coupling) -> tuple[str, ...]:
            return each.producer, each.output.grid, each.consumer, each.input.grid

        if [*map(ends, self._view.couplings.values())].count(ends(coupling)) < 2:
            return nullcontext()
        self._shared_work = self._shared_work or SharedWork()
        self._shared_expiry.set(_SHARED_FOR)
        return self._shared_work.in_use()

    def _forget_shared_work(self) -> None:
        self._shared_work = None

    def scatter(
        self,
        topic: str,
        kind: Question,
        questions: Mapping[str, Body | None],
        done: Callable[[dict[str, Buffer]], None],
        failed: Callable[[Failure], None],
        tile: int = 0,
    ) -> None:
        step = guarded(topic.partition(".")[0], done, failed)
        self.queries[topic] = ScatterGather(self._epoch, topic, kind, questions, step, failed, tile)

    def review(self) -> None:
        shard = self._epoch.shard
        for guest in self._footprints.keys() - self._state.members.keys():
            del self._footprints[guest]
        for component, members in self._state.members.items():
            record = self._view.components.get(component)
            if record is None or record.shards.get(shard) != len(members):
                continue
            if component not in self._footprints:
                self._footprints[component] = None
                self._measure(component)
            audits = record.registration == "suspect" and shard == min(record.shards)
            if audits and not record.fault and component not in self.queries:
                self.scatter(
                    component,
                    m.QueryCells,
                    dict.fromkeys(record.shards),
                    partial(self._audit, component),
                    partial(self._blame, component),
                )
        for scatter in self.queries.values():
            scatter.review()
        early, self._early = self._early, []
        for peer, query, body in early:
            if not peer.closed:
                self._query(peer, query, body)

    def reads_by_revision(self, coupling: Coupling) -> dict[int, range]:
        record, stored = (
            self._view.components[coupling.consumer],
            self.stored_plans.get(coupling.key, {}),
        )
        return reads_by_revision(record, coupling, self._state.rewinds, stored)

    def _measure(self, component: str) -> None:
        """Only what is wrong with the registrations themselves is the component's fault."""
        epoch = self._epoch

        def again() -> None:
            if component in self._state.members:
                self._measure(component)

        def failed(error: Exception) -> None:
            known = self._known(component)
            if isinstance(error, MemoryError):
                log.error("no memory to check the cells of %s; trying again", component)
                epoch.retry(again)
            elif isinstance(error, Unreadable) and known:  # Only a job that needs them will fail.
                self._footprints[component] = known
                self.changed()
            else:
                self._blame(component, as_failure(error, component))

        inputs = [each for each in self._view.couplings.values() if each.consumer == component]
        spec, first = self._view.specs[component], self._known(component)

        def job(ranks: Ranks) -> Footprint:
            if first is None:
                return footprint(spec, ranks, inputs)
            return replace(footprint(spec, ranks), whereabouts=first.whereabouts)

        self._compute(component, job, partial(self._measured, component), failed)

    def _measured(self, component: str, found: Footprint) -> None:
        """The first shard's footprint waits for the check that no sum of footprints can make."""
        view, question = self._view, None
        record = view.components.get(component)
        if record and record.registration == "open" and view.checks_halos(component):
            is_first = self._epoch.shard == min(record.shards, default="")
            question = (
                halo_owners.first_question(view.specs[component], found) if is_first else None
            )
        self._seek_owners(component, found, question or "")

    def _seek_owners(
        self, component: str, found: Footprint, step: halo_owners.Question | str
    ) -> None:
        if not step:
            return self._reported(component, found)
        if isinstance(step, str):
            return self._blame(component, Failure("ConfigError", step))

        def answered(answers: dict[str, Buffer]) -> None:
            def conclude(ranks: Ranks) -> halo_owners.Question | str:
                own = halo_owners.answer(step, ranks)
                return halo_owners.conclude(component, step, [own, *answers.values()])

            self.compute(component, conclude, partial(self._seek_owners, component, found), failed)

        def failed(failure: Failure) -> None:
            """It is no fault of the cells. A shard that cannot read its own says so itself."""
            log.error("could not check the halos of %s; trying again: %s", component, failure.text)
            self._epoch.retry(partial(self._measure, component))

        others = sorted(self._view.components[component].shards.keys() - {self._epoch.shard})
        questions = dict.fromkeys(others, Body.of(codec.encode(step)))
        self.scatter(component + _OWNERS, m.QueryCells, questions, answered, failed, step.number)

    def _reported(self, component: str, found: Footprint) -> None:
        shard = self._epoch.shard
        self._footprints[component] = found
        report = m.ReportFootprint(component, shard, codec.encode(found))
        self._epoch.context.tell(report, f"footprint/{component}/{shard}")
        self.changed()

    def _blame(self, component: str, failure: Failure) -> None:
        fault = m.Fault(component, failure.text, failure.kind)
        self._epoch.context.tell(fault, f"fault/{component}")

    def _audit(self, component: str, answers: dict[str, Buffer]) -> None:
        """Sums have shown that something is wrong. Finding the cell takes all the registrations."""

        def find() -> Failure:
            ranks: Ranks = {}
            for answer in answers.values():
                ranks.update(unpack_registrations(answer))
            text = find_fault(component, self._view.specs[component], dict(sorted(ranks.items())))
            return Failure("ConfigError", text)

        blame = partial(self._blame, component)
        self._epoch.env.work("plan", find, blame, lambda e: blame(as_failure(e, component)))

    def _query(self, peer: Peer, query: m.QueryCells, body: Body | None) -> None:
        coupling = self._view.couplings.get(query.coupling.partition("/")[0])
        component = query.coupling.removesuffix(_OWNERS)
        if coupling:  # With no query, a consumer's shard asks its fellows for their cells.
            of_fellows = body is None or query.coupling.endswith(AROUND)
            component = coupling.consumer if of_fellows else coupling.producer
        if not self.whole(component):
            return self._early.append((peer, query, body))

        def done(answer: Body) -> None:
            peer.send(m.QueryReply(*query.way_back(), None, query.tile), answer)

        def failed(failure: Failure) -> None:
            peer.send(m.QueryReply(*query.way_back(), failure, query.tile))

        if body is not None and query.coupling == component + _OWNERS:
            return self.compute(component, partial(_owners, body), done, failed)
        if coupling is None or body is None:
            return self.compute(component, _packed, done, failed)
        if query.coupling.endswith(AROUND):
            return self.compute(component, partial(_around, coupling, body), done, failed)
        grid, seam = coupling.output.grid, int(query.coupling.partition(SEAM)[2] or 0)
        place = component, coupling.key if seam else grid, seam
        if place not in self._cell_servers:
            index = partial(CellIndex, grid, key=coupling.key, seam=seam)
            chart = partial(self.compute, component, index)
            self._cell_servers[place] = CellQueryServer(
                self._epoch, chart, partial(self.work, component)
            )
        self._cell_servers[place].ask(body, done, failed)

    def _query_kept(self, peer: Peer, query: m.QueryKept, _: None) -> None:
        coupling = self._state.couplings.get(query.coupling.partition("/")[0])
        answer = Body.of(codec.encode(kept_reads(self._epoch, coupling) if coupling else {}))
        peer.send(m.QueryReply(*query.way_back(), None, query.tile), answer)

    def _reply(self, _: Peer, reply: m.QueryReply, body: Body | None) -> None:
        if scatter := self.queries.get(reply.coupling):
            scatter.answer(reply, body)

    def _inspect(self, peer: Peer, inspect: m.Inspect, _: None) -> None:
        def done(body: Body) -> None:
            peer.send(m.Okay(inspect.ticket), body)

        def failed(failure: Failure) -> None:
            peer.send(m.Failed(inspect.ticket, failure))

        key, *seam = inspect.name.partition(SEAM)
        coupling = self._state.couplings.get(key)
        blob = self._state.schedules.get(plan_name(coupling) + "".join(seam)) if coupling else None
        if inspect.what in ("piece", "latest"):
            is_latest = inspect.what == "latest"
            if is_latest and (data := latest_puts.take(self._state, inspect.name)) is not None:
                return self.work("", partial(Body, data), done, failed)
            blob = self._state.piece_named(inspect.name)
        if inspect.what == "put":
            peer.send(m.Okay(inspect.ticket), latest_puts.set_aside(self._state, inspect.name))
        elif inspect.what == "kept" and coupling:
            done(Body.of(codec.encode(kept_reads(self._epoch, coupling))))
        elif inspect.what == "registrations" and self.whole(inspect.name):
            self.compute(inspect.name, _packed, done, failed)
        elif blob:
            digest = blob.digest

            def answer(buffers: list[Buffer]) -> Body:
                if inspect.what != "reached":
                    return Body(buffers[0])
                if digest not in self._reached:
                    self._reached[digest] = _reached(codec.decode(buffers[0], ShardSchedule))
                return self._reached[digest]

            self._epoch.compute("plan", [blob], answer, done, lambda e: failed(as_failure(e, "")))
        else:
            peer.send(m.Okay(inspect.ticket))


def guarded(
    component: str, step: Callable[[T], object], failed: Callable[[Failure], None]
) -> Callable[[T], None]:
    """A step of planning whose exception fails the calls that wait, as that of a job does."""

    def take(result: T) -> None:
        try:
            step(result)
        except Exception as error:
            failed(as_failure(error, component))

    return take


def as_failure(error: Exception, component: str) -> Failure:
    if isinstance(error, GridlinkError):
        return Failure(type(error).__name__, str(error), component)
    if isinstance(error, Unreadable):
        return Failure("DataLost", f"both copies of {component}'s schedule are damaged.", component)
    log.error("planning for %s failed", component, exc_info=error)
    return Failure("GridlinkError", f"planning failed in a broker: {error!r}", component)


def _packed(ranks: Ranks) -> Body:
    return Body.of(pack_registrations(ranks))


def _reached(schedule: ShardSchedule) -> Body:
    parts = schedule.parts.items()
    return Body.of(codec.encode({rank: any(f.size for f in p.finishes) for rank, p in parts}))


def _around(coupling: Coupling, question: Body, ranks: Ranks) -> Body:
    return Body.of(codec.encode(surroundings.answer(coupling, bytes(question.data), ranks)))


def _owners(question: Body, ranks: Ranks) -> Body:
    return Body.of(halo_owners.answer(codec.decode(question.data, halo_owners.Question), ranks))
