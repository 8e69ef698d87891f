"""Plans one coupling for one consumer shard.

The task is idempotent and belongs to the shard, not to a broker: if the tail dies, the next one
starts it again. Its result goes down the chain like any write, and the first one stands.
"""

from collections.abc import Callable

from gridlink.broker.canvass import Canvass
from gridlink.broker.context import Line
from gridlink.broker.holding import Holding
from gridlink.broker.registry import Ranks, Registry
from gridlink.config.coupling import Coupling
from gridlink.plan import codec, planner
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure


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
        self._intake: Body | None = None
        self._sent: Line | None = None
        producers = holding.view.producers_for(coupling, holding.shard)

        def ask(targets: Ranks) -> dict[str, Body]:
            queries = planner.query(coupling, targets, producers)
            return {shard: Body.of(codec.encode(query)) for shard, query in queries.items()}

        registry.compute(coupling.consumer, ask, self._canvass, failed)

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

    def _canvass(self, queries: dict[str, Body]) -> None:
        key = self._coupling.key
        self._registry.canvasses[key] = Canvass(
            self._holding, key, queries, self._build, self._failed
        )

    def _build(self, answers: dict[str, Buffer]) -> None:
        coupling, cores = self._coupling, self._holding.context.cores

        def build(targets: Ranks) -> Body:
            excerpts = {s: codec.decode(answer, planner.Excerpt) for s, answer in answers.items()}
            return Body.of(codec.encode(planner.build(coupling, targets, excerpts, cores)))

        self._registry.compute(coupling.consumer, build, self._built, self._failed)

    def _built(self, intake: Body) -> None:
        self._intake = intake
        self.review()
