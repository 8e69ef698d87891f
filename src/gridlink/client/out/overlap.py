"""Arrays that cannot all be filled, since they share memory."""

from collections.abc import Mapping
from typing import Any
from weakref import WeakValueDictionary, finalize

import numpy as np
from numpy import shares_memory
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.errors import UsageError
from gridlink.wire.reuse import is_unused

_CLAIM = "_gridlink_claim"
"""An attribute of a masked array. Unlike numpy's `sharedmask`, it does not pass on to `-array`."""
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
    """Raises UsageError if setting a masked array's mask would change one that is not its own.

    An array is examined until its mask is found to be its own. Views of it may be taken after that.
    """
    state, is_borrowed = vars(array), False
    if state["_mask"] is np.ma.nomask or not array.size:
        state[_CLAIM] = 0, (0, 0)  # The one that it will get is its own.
        return
    mask_id, key = state.get(_CLAIM, (0, None))
    if mask_id != id(state["_mask"]) or key not in _filled:
        is_borrowed = _CLAIM not in state and _borrows_mask(array)
        if (key := byte_bounds(state["_mask"])) not in _filled:
            finalize(_owner(state["_mask"]), _filled.pop, key, None)
        _filled.setdefault(key, WeakValueDictionary())[byte_bounds(array)] = _owner(array)
        if not is_borrowed:
            state[_CLAIM] = id(state["_mask"]), key
    if (is_borrowed or len(_filled[key]) > 1) and (state["_mask"] != missing).any():
        _filled[key].pop(byte_bounds(array), None)
        if not is_borrowed:
            state[_CLAIM] = 0, (0, 0)
        raise UsageError(
            f'out["{name}"] shares its mask with another array, which this read would change. Use '
            "its .copy(). If the other is meant to change, as a view of it is, give array[...]."
        )


def _borrows_mask(array: NDArray[Any]) -> bool:
    """Whether anything else refers to its mask, as after `mask=land` or `-sst`. Neither copies."""
    if _may_be_a_view(array):
        return False
    held = [vars(array)["_mask"], vars(array)["_mask"].base]
    if held[1] is not None and held[1] is array.base:
        return False  # A frame's field, whose values and mask lie in one buffer.
    return not (is_unused(held, 0, own_views=1) and (held[1] is None or is_unused(held, 1, 1)))


def _may_be_a_view(array: NDArray[Any]) -> bool:
    """Of a masked array `big`, whose mask it must then set."""
    base, mask = array.base, np.ma.getmaskarray(array)
    if not isinstance(base, np.ma.MaskedArray):  # `big[1:-1]` does not refer to `big`.
        beneath = getattr(base, "base", None)
        if isinstance(beneath, np.ndarray):
            return mask.base is not None
        return beneath is not None and _owner(mask).base is not None  # both in files or buffers
    # `big.T` refers to `big`, or else to a masked array that gave `big` only its values.
    is_whole_view = mask.base is not None and mask.nbytes == _owner(mask).nbytes
    is_rearranged = (array.shape, array.strides) != (base.shape, base.strides)
    return (is_whole_view and is_rearranged) or shares_memory(mask, np.ma.getmask(base))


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
