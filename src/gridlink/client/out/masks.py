"""Decides whether a get may set a masked array's mask, which numpy shares without saying so.

`np.ma.array(values, mask=land)`, `-sst` and `big[1:-1]` all use another array's mask. A get sets a
mask only if nothing else can reach it, which reference counts show. See journal/masks-in-out.md.
"""

import gc
from collections import Counter
from functools import partial
from typing import Any
from weakref import ref

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from gridlink.client.frame_pool import Field, has_own_mask, note_own_mask
from gridlink.errors import UsageError
from gridlink.wire.reuse import is_unused

_known_views: dict[int, tuple[list[ref[Field]], object]] = {}
"""By the `id` of an array's own mask: the array's views, and what ends the entry with that mask."""


def may_set_mask(name: str, array: Field, missing: NDArray[Any] | bool) -> bool:
    """Whether the mask is the array's own. If not, raises UsageError unless it is right already.

    A mask that is found to be its own stays so, and views of it that are taken later follow it.
    """
    if has_own_mask(array):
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


def copy_masks_for_borrowers(changes: list[tuple[Field, NDArray[Any] | bool]]) -> None:
    """Before these arrays get new masks, give copies to the arrays that have borrowed the old ones.

    A borrower has values of its own, as `-sst` has, or `np.ma.array(flux, mask=sst.mask)`. A view
    such as `sst[0]` shares the values too, and goes on sharing the mask.
    """
    lenders = [
        each for each, new in changes if _may_be_lent(each) and (_mask_of(each) != new).any()
    ]
    others = _heap.search() if lenders else []
    for array in lenders:
        mask = np.ma.getmaskarray(array)
        sharing = [e for e in others if e is not array and np.shares_memory(_mask_of(e), mask)]
        views = [each for each in sharing if np.shares_memory(each, array)]
        _detach(mask, [each for each in sharing if not np.shares_memory(each, array)])
        _known_views[id(mask)] = [*map(ref, views)], ref(mask, partial(_forget_views, id(mask)))


def _mask_of(array: Field) -> Any:
    return vars(array)["_mask"]


def _forget_views(key: int, _: object) -> None:
    _known_views.pop(key, None)


def _may_be_lent(array: Field) -> bool:
    """Whether anything can reach its mask, besides the views that the last search found."""
    known = _known_views.get(id(_mask_of(array)), ([], None))[0]
    holders = [array, *(view for each in known if (view := each()) is not None)]
    masks = [*{id(_mask_of(each)): _mask_of(each) for each in holders}.values()]
    if masks[0] is np.ma.nomask:
        return False
    uses, owner = Counter(id(_mask_of(each)) for each in holders), [masks[0].base]
    return not (
        all(is_unused(masks, k, uses[id(masks[k])]) for k in range(len(masks)))
        and is_unused(owner, 0, sum(each.base is owner[0] for each in masks))
    )


def _detach(mask: NDArray[Any], borrowers: list[Field]) -> None:
    """They get one copy, so that a borrower and its own views go on sharing their mask."""
    low, high = byte_bounds(mask)
    memory = np.empty(high - low if borrowers else 0, bool)
    for each in borrowers:
        old = _mask_of(each)
        new = np.ndarray(old.shape, bool, memory, old.ctypes.data - low, old.strides)
        new[...] = old
        vars(each)["_mask"] = new


def _has_masked_relative(array: Field) -> bool:
    """Whether another masked array has some of its values."""
    return any(each is not array and np.shares_memory(each, array) for each in _heap.search())


class _Heap:
    """Finds all the masked arrays of this process, even those that `gc.freeze` hides."""

    def __init__(self) -> None:
        self._frozen: list[ref[Field]] = []
        self._sentinel: object = vars(np.ma)
        """Refers to the class, so a search finds it, unless there has been another freeze.

        It is older than every masked array that is not in `_frozen`.
        """

    def search(self) -> list[Field]:
        """This takes about 10 ms, so it is done only where reference counts leave a doubt."""
        found = self._referrers()
        if not any(each is self._sentinel for each in found):
            # Freezing again takes in newer objects too, so do it once for each of the program's.
            gc.unfreeze()
            found = self._referrers()
            gc.freeze()
            self._frozen = [ref(each) for each in found if _is_masked_array(each)]
            self._sentinel = [np.ma.MaskedArray]
        found += [each() for each in self._frozen]
        return [*{id(each): each for each in found if _is_masked_array(each)}.values()]

    @staticmethod
    def _referrers() -> list[Any]:
        return gc.get_referrers(*_with_subclasses(np.ma.MaskedArray))


_heap = _Heap()


def _is_masked_array(each: object) -> bool:
    return issubclass(type(each), np.ma.MaskedArray) and "_mask" in vars(each)


def _with_subclasses(kind: type[Any]) -> list[type]:
    return [kind, *(each for child in kind.__subclasses__() for each in _with_subclasses(child))]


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
