"""Decides whether a get may set a masked array's mask, which numpy shares without saying so.

`np.ma.array(values, mask=land)`, `-sst` and `big[1:-1]` all use another array's mask. A get sets a
mask only if nothing else can reach it, which reference counts show. See journal/masks-in-out.md.
"""

import gc
from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.frame_pool import Field, has_own_mask, note_own_mask
from gridlink.errors import UsageError
from gridlink.wire.reuse import is_unused


def may_set_mask(name: str, array: Field, missing: NDArray[Any] | bool) -> bool:
    """Whether the mask is the array's own. If not, raises UsageError unless it is right already.

    A mask that is found to be its own stays so, and views of it that are taken later follow it.
    """
    if has_own_mask(array):
        _copy_mask_for_results(array, missing)
        return True
    if np.ma.getmask(array) is np.ma.nomask:
        if not _Graph(array).may_have_masked_parent():
            return True
        if np.any(missing):
            if not _has_masked_relative(array):
                return True
            raise UsageError(
                f'out["{name}"] has no mask, and may be a view of another masked array, in which '
                "this read's missing cells would stay unmasked. If it is, set big.mask = False, "
                "and give a pair such as (big.data[1:-1], big.mask[1:-1]). If no other array is "
                "to be masked, make this one with mask=False."
            )
    elif not _Graph(array).shares_mask():
        note_own_mask(array)
        return True
    elif (np.ma.getmask(array) != missing).any():
        raise UsageError(
            f'out["{name}"] shares its mask with another array, which this read would change. '
            "Give it a copy, as with mask=land.copy(). If the other is meant to change too, give "
            "values and mask as a pair: (array.data, array.mask)."
        )
    return False


def _copy_mask_for_results(array: Field, missing: NDArray[Any] | bool) -> None:
    """Before the mask changes, give a copy to each array that was computed from this one.

    numpy gives `-sst` and `np.exp(sst)` the very mask of `sst`, whereas `sst[0]` has a view of it.
    """
    mask = [np.ma.getmask(array)]
    if is_unused(mask, 0, own_views=1) or (mask[0] == missing).all():
        return
    for other in _other_masked_arrays(array)[0]:
        if vars(other).get("_mask") is mask[0] and not np.may_share_memory(other, array):
            vars(other)["_mask"] = mask[0].copy()


def _has_masked_relative(array: Field) -> bool:
    """Whether another masked array has some of its values, or might."""
    others, are_all = _other_masked_arrays(array)
    return not are_all or any(np.shares_memory(other, array) for other in others)


def _other_masked_arrays(array: Field) -> tuple[list[Field], bool]:
    """Those of this process, and whether they are all. `gc.freeze` hides the ones made before it.

    This search takes about 10 ms, so it is made only where reference counts leave a doubt.
    """
    found = gc.get_referrers(np.ma.MaskedArray, *np.ma.MaskedArray.__subclasses__(), type(array))
    others = [e for e in found if issubclass(type(e), np.ma.MaskedArray) and e is not array]
    return others, any(each is vars(np.ma) for each in found)  # That module is older than them all.


class _Graph:
    """An array, and all that it refers to through bases and masks. Objects go by their numbers.

    Only `_objects` may hold one of them while references are counted. The array is number 0.
    """

    def __init__(self, array: Field) -> None:
        self._objects: list[Any] = [array]
        self._bases: dict[int, int] = {}
        self._masks: dict[int, int] = {}
        self._explore()
        inner = Counter([*self._bases.values(), *self._masks.values()])
        self._held = {k for k, count in inner.items() if not is_unused(self._objects, k, count)}
        """Those that something outside the graph refers to."""

    def shares_mask(self) -> bool:
        """Whether anything else can reach the mask's memory."""
        owner = self._chain(self._masks[0])[-1]
        is_foreign = not isinstance(self._objects[owner], np.ndarray | bytes)  # Pickle gives bytes.
        return is_foreign or owner in self._reachable()

    def may_have_masked_parent(self) -> bool:
        """Whether another masked array may hold the values.

        `big[1:-1]` does not refer to `big`, but to a slice of the plain array beneath it. That
        slice, which nobody else holds, tells it from an array that was made of whole values.
        """
        bases = [k for k in self._chain(0)[1:] if isinstance(self._objects[k], np.ndarray)]
        masked = {k for k in bases if isinstance(self._objects[k], np.ma.MaskedArray)}
        return bool(masked & self._reachable() or self._held.intersection(bases[1:]))

    def _explore(self) -> None:
        numbers = {id(self._objects[0]): 0}
        for number, each in enumerate(self._objects):  # The list grows meanwhile.
            base = each.base if isinstance(each, np.ndarray) else None
            for edges, target in (self._bases, base), (self._masks, np.ma.getmask(each)):
                if target is not None and target is not np.ma.nomask:
                    edges[number] = numbers.setdefault(id(target), len(numbers))
                    if edges[number] == len(self._objects):
                        self._objects.append(target)

    def _chain(self, number: int) -> list[int]:
        """That object, and its bases in turn."""
        return [number, *self._chain(self._bases[number])] if number in self._bases else [number]

    def _reachable(self) -> set[int]:
        """Those that can be reached from outside, other than through the array itself."""
        found, waiting = set(), list(self._held)
        while waiting:
            if (number := waiting.pop()) not in found:
                found.add(number)
                waiting += [each[number] for each in (self._bases, self._masks) if number in each]
        return found
