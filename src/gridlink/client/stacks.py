"""A frame's fields as a few stacked arrays, so that one call of numpy serves many fields.

A rank has few cells and cold caches, so a call for each field would cost more than its arithmetic.
"""

from collections.abc import Callable, Iterable, Mapping
from contextvars import Context
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.frame_pool import FrameBuffer, FramePool
from gridlink.config.spec import FieldSpec


def arithmetic() -> Callable[..., Any]:
    """Gives what calls a function under numpy's settings for stacks, cheaper than `errstate` does.

    An unmasked NaN or infinity is data. With longer buffers, numpy would copy what it broadcasts.
    """
    context = Context()
    context.run(np.seterr, all="ignore")
    context.run(np.setbufsize, 512)
    return context.run


class StackedPool(FramePool):
    """Its stacks are those of the buffer that was last taken. Keeping one keeps that from reuse."""

    def __init__(
        self, fields: Mapping[str, FieldSpec], cells: tuple[int, ...], order: Iterable[str]
    ) -> None:
        super().__init__(fields, cells, order)
        self.places = {
            name: (stack, row)
            for stack, run in enumerate(self._runs)
            for row, name in enumerate(run.names)
        }

    def take(self) -> FrameBuffer:
        self._last = super().take()
        return self._last

    def values(self, stack: int) -> NDArray[Any]:
        run = self._runs[stack]
        return np.ndarray(run.shape, run.dtype, self._last.memory[0], run.values_at)

    def missing(self, stack: int) -> NDArray[np.bool_]:
        run = self._runs[stack]
        return np.ndarray(run.shape, bool, self._last.flags, run.missing_at)
