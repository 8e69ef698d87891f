"""Arrays that cannot all be filled, since they share memory."""

from collections.abc import Mapping
from typing import Any

from numpy import shares_memory
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.errors import UsageError


def check_apart(arrays: Mapping[str, NDArray[Any]]) -> None:
    """Raises UsageError unless every element has memory of its own. Keys are for the message."""
    for name, array in arrays.items():
        if not array.flags.forc and _overlaps_itself(array):
            raise UsageError(f"{name} has cells that share memory, as after a broadcast. Copy it.")
    if len(arrays) < 2:
        return
    reaching: list[tuple[int, str]] = []
    for (start, end), name in sorted((byte_bounds(a), name) for name, a in arrays.items()):
        reaching = [each for each in reaching if each[0] > start]
        for _, other in reaching:
            if shares_memory(arrays[other], arrays[name]):
                raise UsageError(
                    f"{other} and {name} share memory, so one would overwrite the other. Give "
                    "each its own, or leave out a field that is not wanted."
                )
        reaching.append((end, name))


def _overlaps_itself(array: NDArray[Any]) -> bool:
    reach = array.itemsize
    for stride, length in sorted(zip(map(abs, array.strides), array.shape, strict=True)):
        if length > 1 and stride < reach:
            return True
        reach += stride * (length - 1)
    return False
