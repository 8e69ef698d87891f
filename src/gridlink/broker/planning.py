"""Plans one coupling for one consumer shard.

The task is idempotent and belongs to the shard, not to a broker: if the tail dies, the next one
starts it again. Its result goes down the chain like any write, and the first one stands.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeVar

from gridlink.broker.canvass import Canvass
from gridlink.broker.context import Line
from gridlink.broker.holding import Holding
from gridlink.broker.registry import Ranks, Registry, as_failure
from gridlink.config.coupling import Coupling
from gridlink.plan import codec, planner, tiles
from gridlink.plan.beginning import begun_early
from gridlink.plan.schedule import Intake
from gridlink.plan.splicing import splice
from gridlink.plan.summing import summed_early
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

T = TypeVar("T")


class Loaded(NamedTuple):
    intake: Intake
    offers: dict[str, Body]
    """A large plan's tables, compressed, or they would fill this machine's link for seconds."""


def load(coupling: Coupling, stored: Buffer) -> Loaded:
    intake = begun_early(coupling, summed_early(codec.decode(stored, Intake)))
    routes = (route for table in intake.tables.values() for route in table.routes)
    if sum(len(route.recipe.sources) for route in routes) <= 2 * tiles.SOURCES:
        return Loaded(intake, {})
    tables = intake.tables.items()
    return Loaded(intake, {s: Body.of(codec.encode(table, compact=True)) for s, table in tables})


class Planning:
    def __init__(
        self,
        holding: Holding,
        registry: Registry,
        coupling: Coupling,
        failed: Callable[[Failure], None],
    ) -> None:
        self._holding, self._registry, self._coupling = holding, registry, coupling
        self._failed = failed
        self._tiles: list[tiles.Tile] = []
        self._planned: list[Intake] = []
        self._intake: Body | None = None
        self._sent: Line | None = None
        self._producers = producers = holding.view.producers_for(coupling, holding.shard)
        ranks = sum(holding.view.components[coupling.producer].shards[name] for name in producers)

        def cut(targets: Ranks) -> list[tiles.Tile]:
            return tiles.cut(coupling, targets, producers, ranks)

        registry.compute(coupling.consumer, cut, self._begin, failed)

    @property
    def unanswered(self) -> list[str]:
        canvass = self._registry.canvasses.get(self._coupling.key)
        return list(canvass.unanswered) if canvass else []

    def review(self) -> None:
        holding = self._holding
        if self._intake and (line := holding.context.line(holding.shard, "head")) != self._sent:
            self._sent = line
            if line:
                line[0].send(
                    m.Planned(holding.shard, holding.epoch, self._coupling.key), self._intake
                )

    def _begin(self, found: list[tiles.Tile]) -> None:
        self._tiles = found
        if len(found) > 1:
            self._coupling = tiles.bundled(self._coupling)
        self._work(self._queries, self._canvass)

    def _queries(self) -> dict[str, Body]:
        queries = planner.query(self._coupling, self._tiles[len(self._planned)], self._producers)
        return {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}

    def _canvass(self, queries: dict[str, Body]) -> None:
        key = self._coupling.key
        self._registry.canvasses[key] = Canvass(
            self._holding, key, queries, self._build, self._failed, tile=len(self._planned)
        )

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
            self._work(self._encoded, self._built)

    def _encoded(self) -> Body:
        """A plan of many tiles would hold up the shard's puts on its way down the chain."""
        if len(self._planned) == 1:
            return Body.of(codec.encode(self._planned[0]))
        return Body.of(codec.encode(splice(self._planned), compact=True))

    def _built(self, intake: Body) -> None:
        self._intake, self._tiles, self._planned = intake, [], []
        self.review()

    def _work(self, job: Callable[[], T], done: Callable[[T], None]) -> None:
        def failed(error: Exception) -> None:
            self._failed(as_failure(error, self._coupling.consumer))

        self._holding.compute("plan", [], lambda _: job(), done, failed)
