"""Answers planners' queries about a shard's cells on one grid.

On a dense schedule every consumer shard asks, so the cells are kept ready for a few seconds.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.plan import codec
from gridlink.plan.cell_query import CellIndex, Query
from gridlink.wire.body import Body
from gridlink.wire.report import Failure

_KEPT = 5.0
_MOST_A_JOB = 32
"""Queries. Handing a job to a thread costs about as much as a small answer."""
_WORTH_DEFLATING = 1000
"""Cells."""

Done = Callable[[Body], None]
Failed = Callable[[Failure], None]
Replies = list[Body]


class CellQueryServer:
    def __init__(
        self,
        epoch: ShardEpoch,
        chart: Callable[[Callable[[CellIndex], None], Failed], None],
        work: Callable[[Callable[[], Replies], Callable[[Replies], None], Failed], None],
    ) -> None:
        """`chart` makes the index, and `work` runs a job, both on another thread."""
        self._chart, self._work = chart, work
        self._cell_index: CellIndex | None = None
        self._waiting: list[tuple[Body, Done, Failed]] = []
        self._busy = False
        self._expiry = epoch.timer(self._forget)

    def ask(self, query: Body, done: Done, failed: Failed) -> None:
        self._waiting.append((query, done, failed))
        if not self._busy:
            self._go_on()

    def _go_on(self) -> None:
        self._busy = bool(self._waiting)
        if self._busy and (cell_index := self._cell_index):
            queries = [query for query, _, _ in self._waiting[:_MOST_A_JOB]]
            job = partial(_answers, cell_index, queries)
            self._work(job, self._answered, partial(self._fail, 1))
        elif self._busy:
            self._chart(self._charted, partial(self._fail, None))

    def _charted(self, cell_index: CellIndex) -> None:
        self._cell_index = cell_index
        self._expiry.set(_KEPT)
        self._go_on()

    def _answered(self, replies: Replies) -> None:
        for reply in replies:
            self._waiting.pop(0)[1](reply)
        self._go_on()

    def _fail(self, count: int | None, failure: Failure) -> None:
        for _, _, failed in self._waiting[:count]:
            failed(failure)
        del self._waiting[:count]
        self._go_on()

    def _forget(self) -> None:
        self._cell_index = None


def _answers(cell_index: CellIndex, queries: list[Body]) -> Replies:
    """They end before any query that fails, which will be the next job's first."""
    replies = [_answer(cell_index, queries[0])]
    with suppress(Exception):
        for query in queries[1:]:
            replies.append(_answer(cell_index, query))
    return replies


def _answer(cell_index: CellIndex, query: Body) -> Body:
    found = cell_index.answer(codec.decode(query.data, Query))
    compact = found.cells.rectilinear and len(found.cells) >= _WORTH_DEFLATING
    return Body.of(codec.encode(found, compact))
