"""Plans one coupling for one consumer shard.

The task is idempotent and belongs to the shard, not to a broker: if the tail dies, the next one
starts it again. Its result goes down the chain like any write, and the first one stands.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from gridlink.broker.context import Line
from gridlink.broker.drafting import Drafting
from gridlink.broker.holding import Holding
from gridlink.broker.registry import Ranks, Registry
from gridlink.config.coupling import Coupling
from gridlink.plan import codec, deputing, tiles
from gridlink.plan.beginning import begun_early
from gridlink.plan.schedule import Intake, Table
from gridlink.plan.summing import summed_early
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

_Division = dict[str, bytes] | list[tiles.Tile]
"""Commissions for deputies, or else the tiles that are planned here."""


class Loaded(NamedTuple):
    intake: Intake
    """Its tables are of the shards that send bundles here."""
    followed: dict[str, Table]
    """Of the shards whose ranks are needed. They are the same unless there are deputies."""
    offers: dict[str, Body]
    """A large plan's tables, compressed, or they would fill this machine's link for seconds."""
    commissions: dict[str, Body]


def load(coupling: Coupling, stored: Buffer) -> Loaded:
    intake = codec.decode(stored, Intake)
    if intake.deputies:
        commissions = {name: Body.of(each.commission) for name, each in intake.deputies.items()}
        return Loaded(deputing.from_deputies(intake), intake.tables, {}, commissions)
    intake = begun_early(coupling, summed_early(intake))
    tables = intake.tables
    routes = (route for table in tables.values() for route in table.routes)
    if sum(len(route.recipe.sources) for route in routes) <= 2 * tiles.SOURCES:
        return Loaded(intake, tables, {}, {})
    offers = {shard: Body.of(codec.encode(table, compact=True)) for shard, table in tables.items()}
    return Loaded(intake, tables, offers, {})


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
        view = holding.view
        self._producers = producers = view.producers_for(coupling, holding.shard)
        senders, readers = (
            view.components[c].shards for c in (coupling.producer, coupling.consumer)
        )
        ranks = sum(senders[name] for name in producers)
        deputies = deputing.eligible(holding.shard, readers, senders)

        def divide(targets: Ranks) -> _Division:
            commissions = deputing.commissions(coupling, targets, producers, ranks, deputies)
            return commissions or tiles.cut(coupling, targets, producers, ranks)

        registry.compute(coupling.consumer, divide, self._begin, failed)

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

    def _begin(self, division: _Division) -> None:
        registry, coupling = self._registry, self._coupling
        if isinstance(division, dict):
            asked = {name: Body.of(commission) for name, commission in division.items()}
            registry.canvass(coupling.key, m.Commission, asked, self._assemble, self._failed)
        else:
            finish = partial(_encoded, compact=len(division) > 1)
            task = coupling, self._producers, division
            Drafting(self._holding, registry, *task, finish, self._built, self._failed)

    def _assemble(self, answers: dict[str, Buffer]) -> None:
        """The runs were dealt out in order of name, as the answers are."""

        def assemble() -> Body:
            outlines = [codec.decode(answer, Intake) for answer in answers.values()]
            return _encoded(deputing.assemble(outlines), compact=True)

        self._registry.work(self._coupling.consumer, assemble, self._built, self._failed)

    def _built(self, intake: Body) -> None:
        self._intake = intake
        self.review()


def _encoded(intake: Intake, compact: bool) -> Body:
    """A large plan would hold up the shard's puts on its way down the chain, unless `compact`."""
    return Body.of(codec.encode(intake, compact))
