"""Answers planners' queries about a shard's cells on one grid.

On a dense schedule every consumer shard asks, so the cells are kept ready for a few seconds.
"""

from collections.abc import Callable
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.plan import codec
from gridlink.plan.cell_query import CellIndex, Query
from gridlink.wire.body import Body
from gridlink.wire.report import Failure

_KEPT = 5.0

Done = Callable[[Body], None]
Failed = Callable[[Failure], None]


class CellQueryServer:
    def __init__(
        self,
        epoch: ShardEpoch,
        chart: Callable[[Callable[[CellIndex], None], Failed], None],
        work: Callable[[Callable[[], Body], Done, Failed], None],
    ) -> None:
        """`chart` makes the index, and `work` runs a job, both on another thread."""
        self._chart, self._work = chart, work
        self._cell_index: CellIndex | None = None
        self._waiting: list[tuple[Body, Done, Failed]] = []
        self._expiry = epoch.timer(self._forget)

    def ask(self, query: Body, done: Done, failed: Failed) -> None:
        if self._cell_index:
            return self._work(partial(_answer, self._cell_index, query), done, failed)
        self._waiting.append((query, done, failed))
        if len(self._waiting) == 1:
            self._chart(self._charted, self._fail)

    def _charted(self, cell_index: CellIndex) -> None:
        self._cell_index, waiting, self._waiting = cell_index, self._waiting, []
        self._expiry.set(_KEPT)
        for question in waiting:
            self.ask(*question)

    def _fail(self, failure: Failure) -> None:
        waiting, self._waiting = self._waiting, []
        for _, _, failed in waiting:
            failed(failure)

    def _forget(self) -> None:
        self._cell_index = None


def _answer(cell_index: CellIndex, query: Body) -> Body:
    found = cell_index.answer(codec.decode(query.data, Query))
    return Body.of(codec.encode(found, compact=found.cells.rectilinear))
