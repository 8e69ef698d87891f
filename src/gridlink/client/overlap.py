"""Arrays that cannot all be filled, since they share memory."""

import gc
from collections import Counter
from collections.abc import Mapping
from typing import Any
from weakref import WeakValueDictionary, finalize

import numpy as np
from numpy import shares_memory
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.errors import UsageError
from gridlink.wire.reuse import is_unused

_OWNS_MASK = "_gridlink_owns_mask"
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
    """Raises UsageError if setting the array's mask would change one that is not its own."""
    if not (isinstance(array, np.ma.MaskedArray) and array.size):
        return
    if np.ma.getmask(array) is np.ma.nomask:
        vars(array)[_OWNS_MASK] = True  # The one that it will get is its own.
        return
    is_borrowed = _borrows_mask(array)  # before this function refers to the mask
    mask = np.ma.getmaskarray(array)
    key, own = byte_bounds(mask), byte_bounds(array)
    if key not in _filled:
        finalize(_owner(mask), _filled.pop, key, None)
    users = _filled.setdefault(key, WeakValueDictionary())
    others = set(users) - {own}
    if (is_borrowed or others) and (mask != missing).any():
        del mask
        if others or not _only_views_share_mask(array):
            raise UsageError(
                f"{name} shares its mask with another array, which this read would change. Use "
                "its .copy(). If the other is meant to change, give array[...]."
            )
        vars(array)[_OWNS_MASK] = True
    users[own] = _owner(array)


def _borrows_mask(array: NDArray[Any]) -> bool:
    """Whether it was made with `mask=land`, or as `-sst`, and that still exists. Neither copies.

    A mask that nothing else refers to is marked as the array's own, so views may be taken later.
    """
    state, base = vars(array), array.base
    if state.get(_OWNS_MASK) or _may_be_a_view(array):
        return False
    held = [state["_mask"], state["_mask"].base]
    if held[1] is not None and held[1] is base:
        return False  # A frame's field, whose values and mask lie in one buffer.
    is_alone = is_unused(held, 0, own_views=1) and (held[1] is None or is_unused(held, 1, 1))
    state[_OWNS_MASK] = is_alone
    return not is_alone


def _only_views_share_mask(array: NDArray[Any]) -> bool:
    """Whether masked arrays of the same values account for every reference to its mask.

    `big.squeeze()` may not refer to `big`, so this searches the whole process, and is the last
    resort before a refusal. An array that it misses, as after `gc.freeze()`, counts as a stranger.
    """
    held, references = _masks_of_views(array)
    return all(is_unused(held, k, references[id(held[k])]) for k in range(len(held)))


def _masks_of_views(array: NDArray[Any]) -> tuple[list[object], Counter[int]]:
    """Those masks and their bases, and by `id` how often the arrays and masks refer to each."""
    held: list[object] = []
    owner, references = _owner(np.ma.getmaskarray(array)), Counter[int]()
    for view in {id(each): each for each in [array, *gc.get_referrers(type(array))]}.values():
        mask = vars(view).get("_mask") if type(view) is type(array) else None
        if isinstance(mask, np.ndarray) and _owner(mask) is owner and shares_memory(view, array):
            while mask is not None:
                references[id(mask)] += 1
                if references[id(mask)] > 1:
                    break
                held.append(mask)
                mask = getattr(mask, "base", None)
    return held, references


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
