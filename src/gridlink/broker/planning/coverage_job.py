"""Answers `link.coverage` for one input of a shard's ranks, at their near holder.

An input's own weights may be of any method, so this plans apart from them, and only when asked.
Nothing is stored: after a failover the ranks ask again, and get the same bits.
"""

from collections.abc import Callable
from typing import TypeVar

import numpy as np

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.planning.registry import Ranks, Registry
from gridlink.broker.sessions import RankSession
from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Floats
from gridlink.plan import codec, planner
from gridlink.plan.coverage import coverage, plain
from gridlink.plan.field_groups import field_groups
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.tiling import tiles
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.report import Failure

T = TypeVar("T")


class _Questions:
    def __init__(self) -> None:
        self._asking: dict[int, tuple[RankSession, int]] = {}

    def begin(self, session: RankSession, ticket: int) -> None:
        self._asking[session.rank] = session, ticket

    def awaited_by(self, session: RankSession) -> bool:
        return session.rank in self._asking and session.waits_on(self._asking[session.rank][1])

    def fail(self, failure: Failure) -> None:
        asking, self._asking = self._asking, {}
        for session, ticket in asking.values():
            if session.waits_on(ticket):
                session.fail(ticket, failure)

    def _reply(self, shares_of: Callable[[int], list[Floats]]) -> None:
        asking, self._asking = self._asking, {}
        for rank, (session, ticket) in asking.items():
            if session.waits_on(ticket):
                shares = np.concatenate(shares_of(rank)).astype("<f8")
                session.reply(m.Coverage(ticket), Body.of(shares.tobytes()))


class PlannedCoverage(_Questions):
    """By the input's own weights. A read from an `initial` file is filled where that is none."""

    def answer(self, coupling: Coupling, schedule: ShardSchedule) -> None:
        def covers(rank: int) -> list[Floats]:
            groups = zip(field_groups(coupling), schedule.parts[rank].finishes, strict=True)
            return [finish.cover for group, finish in groups if not group.budget]

        self._reply(covers)


class CoverageJob(_Questions):
    def __init__(self, epoch: ShardEpoch, registry: Registry, coupling: Coupling) -> None:
        self._epoch, self._registry, self._input = epoch, registry, coupling
        self._topic = f"{coupling.key}/coverage"
        super().__init__()
        self._tiles: list[tiles.Tile] | None = None
        """Those that are left, once it has begun."""
        self._asked = 0
        self._found: dict[int, list[Floats]] = {}
        self._done = False

    @property
    def unanswered(self) -> list[str]:
        scatter = self._registry.queries.get(self._topic)
        return list(scatter.unanswered) if scatter else []

    def review(self) -> None:
        if not self._asking:
            return
        epoch, coupling, consumer = self._epoch, plain(self._input), self._input.consumer
        if self._done:
            return self._answer()
        sealed = epoch.context.subscriptions.has_neighbours(coupling, epoch.shard)
        if self._tiles is None and sealed and self._registry.whole(consumer):
            self._tiles, self._found = [], {}
            self._producers = epoch.view.producers_for(coupling, epoch.shard)
            self._diameters = epoch.view.diameters(coupling)

            def cut(targets: Ranks) -> list[tiles.Tile]:
                return tiles.cut(coupling, targets, self._producers)

            self._registry.compute(consumer, cut, self._next, self._give_up)

    def _give_up(self, failure: Failure) -> None:
        self._tiles = None
        self.fail(failure)

    def _next(self, left: list[tiles.Tile]) -> None:
        self._tiles, self._done = left, not left
        if self._done:
            self._registry.queries.pop(self._topic, None)
            return self._answer()
        coupling, tile = plain(self._input), left[0]

        def queries() -> dict[str, Body]:
            found = planner.query(coupling, tile, self._producers)
            return {shard: Body.of(codec.encode(query)) for shard, query in found.items()}

        def scatter(bodies: dict[str, Body]) -> None:
            self._asked += 1
            self._registry.scatter(
                self._topic, m.QueryCells, bodies, cover, self._give_up, self._asked
            )

        def cover(answers: dict[str, Buffer]) -> None:
            source_cells = (
                (s, codec.decode(answer, planner.SourceCells)) for s, answer in answers.items()
            )
            self._work(
                lambda: coverage(self._input, tile, dict(source_cells), self._diameters), covered
            )

        def covered(shares: dict[int, Floats]) -> None:
            for rank, share in shares.items():
                self._found.setdefault(rank, []).append(share)
            self._next(left[1:])

        self._work(queries, scatter)

    def _answer(self) -> None:
        self._reply(self._found.__getitem__)

    def _work(self, job: Callable[[], T], done: Callable[[T], None]) -> None:
        self._registry.work(self._input.consumer, job, done, self._give_up)
