"""Plans a producer shard's own rows of a budget, for a send table that lacks them.

Nothing is stored: after a failover the table is sent again.
"""

from collections.abc import Callable

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.registry import Ranks, Registry
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.cell_query import SourceCells, around_own
from gridlink.plan.integrals.budget_rows import own_routes
from gridlink.plan.schedule import Route
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure


class BudgetJob:
    def __init__(
        self,
        epoch: ShardEpoch,
        registry: Registry,
        coupling: Coupling,
        topic: str,
        done: Callable[[], None],
        failed: Callable[[Failure], None],
    ) -> None:
        self._epoch, self._registry, self._coupling = epoch, registry, coupling
        self._topic = f"{coupling.key}/budget{topic.removeprefix(coupling.key)}"
        self._done, self._failed = done, failed
        self._has_begun = self._has_failed = False
        self.routes: dict[int, Route] | None = None
        self.review()

    def retry(self) -> None:
        """The cause of a failure may pass, as a lack of memory can."""
        if self._has_failed:
            self._has_begun = self._has_failed = False
            self.review()

    def review(self) -> None:
        epoch, coupling = self._epoch, self._coupling
        if self._has_begun or not self._registry.whole(coupling.producer):
            return
        if not epoch.context.subscriptions.has_neighbours(coupling, epoch.shard):
            return
        self._has_begun, producers = True, dict(epoch.view.footprints[coupling.producer])

        def queries(ranks: Ranks) -> dict[str, Body]:
            found = around_own(coupling.output.grid, ranks, producers)
            return {shard: Body.of(codec.encode(query)) for shard, query in found.items()}

        self._registry.compute(coupling.producer, queries, self._ask, self._fail)

    def _ask(self, queries: dict[str, Body]) -> None:
        self._registry.scatter(self._topic, m.QueryCells, queries, self._fill_in, self._fail)

    def _fill_in(self, answers: dict[str, Buffer]) -> None:
        def fill_in() -> dict[int, Route]:
            cells = {shard: codec.decode(each, SourceCells) for shard, each in answers.items()}
            return own_routes(self._coupling, self._epoch.shard, cells)

        self._registry.work(self._coupling.producer, fill_in, self._end, self._fail)

    def _end(self, routes: dict[int, Route]) -> None:
        self.routes = routes
        self._done()

    def _fail(self, failure: Failure) -> None:
        self._has_failed = True
        self._failed(failure)
