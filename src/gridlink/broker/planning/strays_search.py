"""Searches one consumer shard's cells for what its input would lose, and tells the coordinator.

No shard plans the input until all have found nothing. So a refusal reaches every rank before any
frame does, and the producers still have all their steps. Nothing is stored in the shard: after a
failover the next holder searches again.
"""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.registry import Ranks, Registry
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.plan import codec
from gridlink.plan import loss_search as search
from gridlink.plan.cell_query import Query, SourceCells
from gridlink.plan.footprint import Footprint
from gridlink.plan.registration_set import unpack_registrations
from gridlink.upgrade.weights import keeps_totals_for_good
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

T = TypeVar("T")
_SOURCES, _FELLOWS, _ALL_FELLOWS, _ALL_SOURCES = range(4)


class StraysSearch:
    def __init__(
        self,
        epoch: ShardEpoch,
        registry: Registry,
        coupling: Coupling,
        failed: Callable[[Failure], None],
    ) -> None:
        self._epoch, self._registry, self._coupling = epoch, registry, coupling
        self._failed = failed
        self.topic = f"{coupling.key}/strays"
        self.has_reported = False
        self._fence = epoch.view.run.fence
        self._may_lack_cells = False

    def begin(self) -> None:
        coupling = self._coupling
        producers = self._producers()
        reads = self._registry.reads_by_revision(coupling)
        is_first = self._epoch.shard == min(self._epoch.view.components[coupling.consumer].shards)

        def survey(ranks: Ranks) -> Callable[[], None]:
            if keeps_totals_for_good(coupling, reads):
                return partial(self._report, "")
            self._may_lack_cells = search.may_lack_cells(coupling, ranks, is_first)
            targets = search.Targets.of(coupling, ranks)
            queries = search.queries(coupling, targets, producers)
            if not queries:
                return partial(self._go_on, "")
            bodies = {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}
            return partial(self._ask, bodies, partial(self._sift, targets), _SOURCES)

        job = partial(self._naming_input, survey)
        self._registry.compute(coupling.consumer, job, lambda go_on: go_on(), self._failed)

    def _producers(self) -> dict[str, Footprint]:
        """All that have ranks, since the shard's partners lie only under its unmasked cells."""
        shards = self._epoch.view.footprints[self._coupling.producer]
        grid = self._coupling.output.grid
        return {name: shards[name] for name in sorted(shards) if grid in shards[name].grids}

    def _sift(self, targets: search.Targets, answers: dict[str, Buffer]) -> None:
        def find() -> search.Suspects:
            return search.suspects(self._coupling, targets, _sources(answers))

        self._work(find, self._ask_fellows)

    def _ask_fellows(self, found: search.Suspects) -> None:
        coupling, epoch = self._coupling, self._epoch
        if not len(found.cells):
            return self._go_on(found.refusal)

        def conclude(answers: dict[str, Buffer]) -> str:
            return search.refusal(coupling, found, self._targets(answers).unmasked)

        shards = search.shards_around(coupling, found, epoch.view.footprints[coupling.consumer])
        self._ask(
            dict.fromkeys([epoch.shard, *shards]),
            lambda answers: self._work(partial(conclude, answers), self._go_on),
            _FELLOWS,
        )

    def _go_on(self, refusal: str) -> None:
        """Report, unless the shard has yet to look for cells that no rank has described."""
        if refusal or not self._may_lack_cells:
            return self._report(refusal)

        def gather(answers: dict[str, Buffer]) -> search.Targets | None:
            whole = self._targets(answers)
            return whole if search.lacks_cells(whole) else None

        self._ask(
            dict.fromkeys(self._epoch.view.components[self._coupling.consumer].shards),
            lambda answers: self._work(partial(gather, answers), self._ask_all_sources),
            _ALL_FELLOWS,
        )

    def _ask_all_sources(self, whole: search.Targets | None) -> None:
        coupling = self._coupling
        producers = self._producers()
        shards = [
            n for n, each in producers.items() if each.grids[coupling.output.grid].owned.count
        ]
        if whole is None or not shards:
            return self._report("")

        def conclude(answers: dict[str, Buffer]) -> str:
            return search.refusal_of_unseen(coupling, whole, _sources(answers))

        self._ask(
            dict.fromkeys(shards, Body.of(codec.encode(Query()))),
            lambda answers: self._work(partial(conclude, answers), self._report),
            _ALL_SOURCES,
        )

    def _targets(self, answers: dict[str, Buffer]) -> search.Targets:
        ranks: Ranks = {}
        for answer in answers.values():
            ranks |= unpack_registrations(answer)
        return search.Targets.of(self._coupling, ranks)

    def _ask(
        self,
        questions: dict[str, Body | None] | dict[str, Body],
        done: Callable[[dict[str, Buffer]], None],
        step: int,
    ) -> None:
        self._registry.scatter(self.topic, m.QueryCells, questions, done, self._failed, step)

    def _work(self, job: Callable[[], T], done: Callable[[T], None]) -> None:
        named = partial(self._naming_input, job)
        self._registry.work(self._coupling.consumer, named, done, self._failed)

    def _naming_input(self, job: Callable[..., T], *arguments: object) -> T:
        try:
            return job(*arguments)
        except ConfigError as error:
            raise ConfigError(f"input {self._coupling.key}: {error}") from None

    def _report(self, refusal: str) -> None:
        key, shard, self.has_reported = self._coupling.key, self._epoch.shard, True
        text = refusal and f"input {key}: {refusal}"
        if refusal and self._epoch.view.is_guest(self._coupling.consumer):
            text += " As guests, `gridlink archive` and `view` take it as --strays."
        report = m.ReportWeights(key, shard, self._fence, strays=text)
        self._epoch.context.tell(report, f"weights/{key}/{shard}")


def _sources(answers: dict[str, Buffer]) -> Cells:
    return Cells.merge([codec.decode(answer, SourceCells).cells for answer in answers.values()])
