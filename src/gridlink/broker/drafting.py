"""Computes the intake of some target cells, tile by tile, from the producer shards' excerpts."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Generic, TypeVar

from gridlink.broker.holding import Holding
from gridlink.broker.registry import Registry
from gridlink.config.coupling import Coupling
from gridlink.plan import codec, planner, tiles
from gridlink.plan.footprint import Footprint
from gridlink.plan.schedule import Intake
from gridlink.plan.splicing import splice
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

T = TypeVar("T")
U = TypeVar("U")


class Drafting(Generic[T]):
    def __init__(
        self,
        holding: Holding,
        registry: Registry,
        coupling: Coupling,
        producers: Mapping[str, Footprint],
        cut: list[tiles.Tile],
        finish: Callable[[Intake], T],
        done: Callable[[T], None],
        failed: Callable[[Failure], None],
    ) -> None:
        """`finish` runs on the planning thread, and `done` is given its result."""
        self._holding, self._registry, self._producers = holding, registry, producers
        self._coupling = tiles.bundled(coupling) if len(cut) > 1 else coupling
        self._tiles = cut
        self._planned: list[Intake] = []
        self._finish, self._done, self._failed = finish, done, failed
        self._work(self._queries, self._canvass)

    def _queries(self) -> dict[str, Body]:
        queries = planner.query(self._coupling, self._tiles[len(self._planned)], self._producers)
        return {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}

    def _canvass(self, queries: dict[str, Body]) -> None:
        key, tile = self._coupling.key, len(self._planned)
        self._registry.canvass(key, m.Consult, queries, self._build, self._failed, tile)

    def _build(self, answers: dict[str, Buffer]) -> None:
        tile, cores = self._tiles[len(self._planned)], self._holding.context.cores

        def build() -> Intake:
            excerpts = {s: codec.decode(answer, planner.Excerpt) for s, answer in answers.items()}
            return planner.build(self._coupling, tile, excerpts, cores)

        self._work(build, self._tile_built)

    def _tile_built(self, intake: Intake) -> None:
        self._planned.append(intake)
        if len(self._planned) < len(self._tiles):
            self._work(self._queries, self._canvass)
        else:
            planned, self._planned, self._tiles = self._planned, [], []
            self._work(partial(self._finished, planned), self._done)

    def _finished(self, planned: list[Intake]) -> T:
        return self._finish(splice(planned) if len(planned) > 1 else planned[0])

    def _work(self, job: Callable[[], U], done: Callable[[U], None]) -> None:
        self._registry.work(self._coupling.consumer, job, done, self._failed)
