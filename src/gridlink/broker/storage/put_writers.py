"""A holder's writers of one shard's puts in one epoch. Each has a thread and a ring of files.

A file takes one write at a time, so a shard of many ranks needs several. A rank keeps its writer.
"""

from collections.abc import Callable
from contextlib import suppress

from gridlink.broker.storage.file_ring import FileRing, Keeper
from gridlink.broker.storage.put_log import PutLog
from gridlink.plan.disk_use import RANKS_A_WRITER


class PutWriters:
    def __init__(self, puts: PutLog, epoch: int, keeper: Keeper) -> None:
        self._puts, self._numbers, self._keeper = puts, puts.numbers(epoch), keeper
        self.rings = [FileRing(puts, self._numbers, keeper)]
        self._of_rank: dict[tuple[str, int], FileRing] = {}

    @property
    def error(self) -> int:
        """The `errno` of a failure, if any has failed."""
        return max(ring.writer.progress()[2] for ring in self.rings)

    @property
    def is_full(self) -> bool:
        return any(ring.is_full for ring in self.rings)

    def ring_of(self, component: str, rank: int) -> FileRing:
        if (key := (component, rank)) not in self._of_rank:
            is_open = not (self.error or self.rings[0].writer.is_closed)
            if len(self._of_rank) >= RANKS_A_WRITER * len(self.rings) and is_open:
                with suppress(OSError):  # There may be no room for one more thread.
                    self.rings.append(FileRing(self._puts, self._numbers, self._keeper))
            self._of_rank[key] = self.rings[-1]
        return self._of_rank[key]

    def after_all(self, then: Callable[[], None]) -> None:
        """Call back, in order, once each has dealt with all that it has been given."""
        left = [*self.rings]

        def passed() -> None:
            left.pop()
            if not left:
                then()

        for ring in self.rings:
            ring.writer.after_earlier(passed)

    def fail(self, error: int) -> None:
        for ring in self.rings:
            ring.writer.fail(error)

    def close(self) -> None:
        self._keeper = lambda: None
        for ring in self.rings:
            ring.close()
