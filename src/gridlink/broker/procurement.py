"""Gets a tail its intake for one coupling: from the ledger, once a planning has put it there."""

from collections.abc import Callable
from typing import NamedTuple

from gridlink.broker.holding import Holding
from gridlink.broker.planning import Planning, Task
from gridlink.broker.registry import Registry, as_failure
from gridlink.plan import codec, deputing, tiles
from gridlink.plan.beginning import begun_early
from gridlink.plan.schedule import Intake, Table
from gridlink.plan.summing import summed_early
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure


class Loaded(NamedTuple):
    intake: Intake
    """Its tables are of the shards that send bundles here."""
    followed: dict[str, Table]
    """Of the shards whose ranks are needed. They are the same unless there are deputies."""
    offers: dict[str, Body]
    """A large plan's tables, compressed, or they would fill this machine's link for seconds."""
    commissions: dict[str, Body]


def load(task: Task, stored: Buffer) -> Loaded:
    intake = codec.decode(stored, Intake)
    if intake.deputies:
        commissions = {name: Body.of(each.commission) for name, each in intake.deputies.items()}
        return Loaded(deputing.from_deputies(intake), intake.tables, {}, commissions)
    intake = summed_early(intake, gain=0) if task.commission else summed_early(intake)
    intake = begun_early(task.coupling, intake)
    tables = intake.tables
    routes = (route for table in tables.values() for route in table.routes)
    if sum(len(route.recipe.sources) for route in routes) <= 2 * tiles.SOURCES:
        return Loaded(intake, tables, {}, {})
    offers = {shard: Body.of(codec.encode(table, compact=True)) for shard, table in tables.items()}
    return Loaded(intake, tables, offers, {})


class Procurement:
    def __init__(
        self,
        holding: Holding,
        registry: Registry,
        task: Task,
        done: Callable[[Loaded], None],
        failed: Callable[[Failure], None],
    ) -> None:
        self._holding, self._registry = holding, registry
        self._task, self._coupling = task, task.coupling
        self._done, self._failed = done, failed
        self._planning: Planning | None = None
        self._loading = False
        self.given_up: Failure | None = None
        """The cause may pass, as an unreadable map file can, so the next get clears it."""

    @property
    def unanswered(self) -> list[str]:
        return self._planning.unanswered if self._planning else []

    def review(self) -> None:
        holding, coupling = self._holding, self._coupling
        if self._loading or self.given_up or not holding.view.sealed(coupling):
            return
        if blob := holding.ledger.intakes.get(self._task.name):
            self._loading = True
            holding.compute(
                "plan",
                [blob],
                lambda buffers: load(self._task, buffers[0]),
                self._loaded,
                lambda error: self._give_up(as_failure(error, coupling.consumer)),
            )
        elif self._planning:
            self._planning.review()
        elif self._task.commission or self._registry.whole(coupling.consumer):
            self._planning = Planning(holding, self._registry, self._task, self._give_up)

    def _loaded(self, loaded: Loaded) -> None:
        if self._coupling.key in self._holding.ledger.couplings:
            self._stop_planning()
            self._done(loaded)

    def _give_up(self, failure: Failure) -> None:
        self._loading, self.given_up = False, failure
        self._stop_planning()
        self._failed(failure)

    def _stop_planning(self) -> None:
        self._planning = None
        self._registry.canvasses.pop(self._coupling.key, None)
