"""Notices a disk that is slow or stuck, as when `fsync` never returns.

It times each write as a whole, and each small step of every read and write. So a large write may
take long, but may not stand still.
"""

from collections.abc import Callable, Iterable

from gridlink.broker.context import Context
from gridlink.broker.disk import SLOWEST, Disk
from gridlink.broker.storage.shard_store import ShardStore
from gridlink.cluster.disk_comparison import SLOW_SYNC
from gridlink.wire import messages as m

_SLOW = 10e6
"""Bytes a second, below which a disk is slow."""
_TELL_EVERY, _TELL_SELDOM = 0.5, 5.0
"""The second is for a lag that is shorter than the first."""
_STUCK = 10.0


class DiskWatch:
    def __init__(
        self, context: Context, disk: Disk, small_writes: Callable[[], Iterable[float]] = tuple
    ) -> None:
        """`small_writes` gives the start of each write of a mark or horizon that is under way."""
        self._context, self._disk, self._small_writes = context, disk, small_writes
        self._told_at = self._woke_at = context.env.now()
        self.error = ""

    def wake(self) -> None:
        """The broker has been frozen until now, which was no fault of the disk."""
        self._woke_at = self._context.env.now()

    def look(self, stores: Iterable[ShardStore]) -> None:
        context, self.error = self._context, ""
        spans = [store.writing for store in stores if store.writing]
        spans += [(max(began, self._woke_at), size) for began, size in self._disk.steps()]
        spans += [(max(began, self._woke_at), 0) for began in self._small_writes()]
        if not spans:
            return
        now = context.env.now()
        lag = max(now - began - size / _SLOW for began, size in spans)
        pause = _TELL_EVERY if lag > _TELL_EVERY else _TELL_SELDOM
        if lag > SLOW_SYNC and now - self._told_at >= pause:
            self._told_at = now
            context.tell(m.DiskLagging(lag))
        limit = min(_STUCK, context.view.spec.lost / 2)
        if any(now - began - size / SLOWEST > limit for began, size in spans):
            self.error = f"a read or write has not finished in {limit:g} s"
