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
from gridlink.plan.cell_query import SourceCells
from gridlink.plan.registration_set import unpack_registrations
from gridlink.upgrade.weights import keeps_totals_for_good
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

T = TypeVar("T")
_SOURCES, _FELLOWS = 0, 1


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

    def begin(self) -> None:
        coupling = self._coupling
        producers = self._epoch.view.producers_for(coupling, self._epoch.shard)
        reads = self._registry.reads_by_revision(coupling)

        def survey(ranks: Ranks) -> Callable[[], None]:
            if keeps_totals_for_good(coupling, reads):
                return partial(self._report, "")
            targets = search.Targets.of(coupling, ranks)
            queries = search.queries(coupling, targets, producers)
            bodies = {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}
            return partial(self._ask, bodies, partial(self._sift, targets), _SOURCES)

        job = partial(self._naming_input, survey)
        self._registry.compute(coupling.consumer, job, lambda go_on: go_on(), self._failed)

    def _sift(self, targets: search.Targets, answers: dict[str, Buffer]) -> None:
        def find() -> search.Suspects:
            parts = [codec.decode(answer, SourceCells).cells for answer in answers.values()]
            return search.suspects(self._coupling, targets, Cells.merge(parts))

        if answers:
            self._work(find, self._ask_fellows)
        else:
            self._report("")

    def _ask_fellows(self, found: search.Suspects) -> None:
        coupling, epoch = self._coupling, self._epoch
        if not len(found.cells):
            return self._report("")

        def conclude(answers: dict[str, Buffer]) -> str:
            ranks: Ranks = {}
            for answer in answers.values():
                ranks |= unpack_registrations(answer)
            return search.refusal(coupling, found, search.Targets.of(coupling, ranks).unmasked)

        shards = search.shards_around(coupling, found, epoch.view.footprints[coupling.consumer])
        self._ask(
            dict.fromkeys([epoch.shard, *shards]),
            lambda answers: self._work(partial(conclude, answers), self._report),
            _FELLOWS,
        )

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
