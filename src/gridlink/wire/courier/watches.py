"""The courier's watch on how far a shard's ranks have read one input."""

from gridlink.wire.courier import _native
from gridlink.wire.courier.core import Action, Courier
from gridlink.wire.segment import ALARM, RETURNED, Segment


class ReadWatch:
    """It sets the ranks' alarms, and takes their rings, so that Python wakes once for them all."""

    def __init__(self, courier: Courier, segments: list[Segment], word: int, moved: Action) -> None:
        self._courier = courier
        self._token = courier.listen(lambda _: moved())
        memories = tuple(segment.memory for segment in segments)
        self._item = _native.watch(courier.item, self._token, memories, word, ALARM, RETURNED)

    def arm(self, due: int, limits: list[int]) -> None:
        """Call `moved` once, when all notes have reached `due`, or any has reached its limit."""
        _native.arm(self._item, due, limits)

    def spread(self) -> tuple[int, int, int]:
        """The least receipt, the least note and the greatest note."""
        return _native.spread(self._item)

    def end(self) -> None:
        _native.withdraw(self._item)
        self._courier.forget(self._token)
