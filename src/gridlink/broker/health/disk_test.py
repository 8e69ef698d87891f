"""A broker's part in `cluster/disk_tests.py`: it writes a little, and then tells its health."""

from collections.abc import Callable
from functools import partial

from gridlink.broker.context import Context
from gridlink.broker.disk import Disk
from gridlink.wire import messages as m
from gridlink.wire.report import Health

_NO_SHARD = ".test"


class DiskTester:
    def __init__(self, context: Context, disk: Disk | None, health: Callable[[], Health]) -> None:
        self._context, self._disk, self._health = context, disk, health
        self._orders: dict[str, m.TestDisk] = {}

    def begin(self, order: m.TestDisk) -> None:
        """A write that fails is answered too, since the move then shows what is wrong."""
        busy, self._orders[order.shard] = bool(self._orders), order
        if not busy:
            write = partial(self._write, order.size)
            answer = partial(self._answer, self._context.env.now())
            self._context.env.work("disk", write, answer, answer)

    def _write(self, size: int) -> None:
        if self._disk:
            try:
                self._disk.write(_NO_SHARD, 0, 0, [bytes(size or self._disk.block)])
            finally:
                self._disk.remove(_NO_SHARD, [0])

    def _answer(self, began: float, error: Exception | None) -> None:
        seconds = None if error else self._context.env.now() - began
        orders, self._orders = self._orders, {}
        for order in orders.values():
            self._context.tell(m.TestDiskReply(order.shard, order.epoch, self._health(), seconds))
