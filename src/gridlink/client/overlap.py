"""Arrays that cannot all be filled, since they share memory."""

import gc
from collections.abc import Mapping
from typing import Any
from weakref import WeakValueDictionary, finalize

import numpy as np
from numpy import shares_memory
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.errors import UsageError

_filled: dict[tuple[int, int], WeakValueDictionary[tuple[int, int], NDArray[Any]]] = {}
"""For each mask, the living values that gets have filled under it. Keys are bounds in memory."""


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


def claim_mask(name: str, array: NDArray[Any], missing: NDArray[Any] | bool) -> None:
    """Raises UsageError if setting the array's mask would change that of an earlier get's array."""
    mask = np.ma.getmask(array)
    if not isinstance(mask, np.ndarray) or not mask.size:
        return
    key, own = byte_bounds(mask), byte_bounds(array)
    if key not in _filled:
        finalize(_owner(mask), _filled.pop, key, None)
    users = _filled.setdefault(key, WeakValueDictionary())
    if set(users) - {own} and (mask != missing).any() and _masks_other_values(mask, array):
        raise UsageError(
            f"{name} shares its mask with an array that an earlier get filled, whose missing cells "
            "this read would change. Give each array a mask of its own: mask=land.copy()."
        )
    users[own] = _owner(array)


def _masks_other_values(mask: NDArray[Any], own: NDArray[Any]) -> bool:
    """Whether any masked array that still exists joins this mask to other values.

    One made for a get alone is gone, though its values live on. So is a view such as `big[1:-1]`,
    but then `big` is not, and numpy keeps no way from the one to the other.
    """
    return any(
        shares_memory(np.ma.getmask(other), mask) and not shares_memory(other, own)
        for other in gc.get_objects()
        if issubclass(type(other), np.ma.MaskedArray)
    )


def _owner(array: NDArray[Any]) -> NDArray[Any]:
    """The array that lives as long as any view of its memory."""
    return _owner(array.base) if isinstance(array.base, np.ndarray) else array


def _overlaps_itself(array: NDArray[Any]) -> bool:
    reach = array.itemsize
    for stride, length in sorted(zip(map(abs, array.strides), array.shape, strict=True)):
        if length > 1 and stride < reach:
            return True
        reach += stride * (length - 1)
    return False
