"""What a get's arrays held before it, so that one that raises leaves them unchanged.

A read is noted only once the arrays are filled. An interrupt, or the run's end, may come between.
"""

from collections.abc import Mapping
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from gridlink.client.dlpack import viewed_out
from gridlink.client.frame import Out


class Backup:
    """As a context, it is restored if the block raises."""

    def __init__(self) -> None:
        self._copies: list[tuple[NDArray[Any], NDArray[Any]]] = []
        self._masks: list[tuple[NDArray[Any], Any]] = []
        """Arrays, with copies of their masks. A mask that were held here would count as shared."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            self.restore()

    def take(self, out: Out | None) -> None:
        """Whatever a get would refuse is passed over."""
        for array in viewed_out(out).values() if isinstance(out, Mapping) else ():
            if isinstance(array, np.ndarray) and array.flags.writeable:
                self._copies.append((bare := np.asarray(array), bare.copy("K")))
            if isinstance(array, np.ma.MaskedArray):
                self._masks.append((array, np.ma.getmask(array).copy()))

    def restore(self) -> None:
        for array, copy in self._copies:
            np.copyto(array, copy)
        for array, copy in self._masks:
            if not isinstance(copy, np.ndarray):
                vars(array)["_mask"] = np.ma.nomask
            elif (mask := np.ma.getmaskarray(array)).flags.writeable:
                np.copyto(mask, copy)
