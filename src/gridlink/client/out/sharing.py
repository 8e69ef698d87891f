"""Who else sees the mask or the values of a masked array that may be a view.

`big[1:-1]` keeps no reference to `big`. In every attribute it is like a slice of values that was
given some other array's mask, or none. Only the process's other masked arrays tell them apart.
"""

import gc
from typing import Any

import numpy as np
from numpy import shares_memory
from numpy.typing import NDArray

from gridlink.wire.reuse import is_unused


def owner(array: NDArray[Any]) -> NDArray[Any]:
    """The array that lives as long as any view of its memory."""
    return owner(array.base) if isinstance(array.base, np.ndarray) else array


def may_gain_mask(array: NDArray[Any]) -> bool:
    """Unless another masked array has its values, and so would not see that mask."""
    held, only_bases = [array.base], set()
    while isinstance(held[0], np.ndarray) and is_unused(held, 0, own_views=1):
        only_bases.add(id(held[0]))
        held = [held[0].base]
    return not isinstance(held[0], np.ndarray) or not any(
        id(other) not in only_bases and shares_memory(other, array) for other in _others(array)
    )


def may_set_mask(array: NDArray[Any]) -> bool:
    """Whether it is `other[...]`, or nothing sees its mask but masked arrays of the same values."""
    held = [owner(_mask(array))]
    if held[0] is owner(array) or (held[0].base is not None and owner(array).base is not None):
        return True  # Both lie in a frame's buffer, or in files. No count says who sees those.
    kin = [other for other in _others(array) if owner(_mask(other)) is held[0]]
    sharers = [other for other in kin if shares_memory(_mask(other), _mask(array))]
    if any(_place(other) == _place(array) for other in sharers):
        return True
    if not all(shares_memory(other, array) for other in sharers):
        return False
    if not sharers and all(each.nbytes == owner(each).nbytes for each in (array, _mask(array))):
        return True  # It is `other[...]` of an array that was not kept.
    masks = [id(_mask(each)) for each in (array, *kin)]
    return is_unused(held, 0, masks.count(id(held[0])) + len({*masks} - {id(held[0])}))


def _others(array: NDArray[Any]) -> list[NDArray[Any]]:
    """Every instance refers to its class. The collector does not show what it has frozen."""
    was_frozen = gc.get_freeze_count()
    gc.unfreeze()
    found = gc.get_referrers(np.ma.MaskedArray, type(array))
    if was_frozen:
        gc.freeze()
    kinds = np.ma.MaskedArray, type(array)
    return [each for each in found if type(each) in kinds and each is not array]


def _mask(array: NDArray[Any]) -> Any:
    return vars(array).get("_mask", np.ma.nomask)


def _place(array: NDArray[Any]) -> tuple[object, ...]:
    return array.ctypes.data, array.shape, array.strides
