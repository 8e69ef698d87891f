"""The memory of frames, and the masked arrays over it. Both are used again once they are dropped.

A rank's caches are cold at every get, and making its masked arrays afresh would then cost more than
filling them.
"""

import math
from collections.abc import Iterable, Mapping
from itertools import groupby
from typing import Any, NamedTuple
from weakref import ref

import numpy as np
from numpy.typing import NDArray

from gridlink.config.spec import FieldSpec
from gridlink.plan.pieces import field_shape
from gridlink.regrid._apply import fingerprint
from gridlink.regrid.blocks import BYTE, Buffer
from gridlink.wire.reuse import is_unused

Field = np.ma.MaskedArray[Any, np.dtype[Any]]

_SPARES = 3
_OWN_MASK = "_gridlink_own_mask"
"""A masked array's attribute with a weak reference to its mask. Views do not inherit it."""


class _Bare(np.ndarray[Any, np.dtype[Any]]):
    """Laid out like a MaskedArray, but with no Python code in its making."""

    mask_ids: dict[int, int]
    """In the base of some fields: the `id` of each one's mask, by its own. It holds neither."""


_STATE = vars(np.ma.MaskedArray(np.zeros(1), mask=np.zeros(1, bool)))


def _masked(values: Any, missing: NDArray[Any]) -> Field:
    """Turns a _Bare array into a true MaskedArray, in a tenth of the constructor's time."""
    values.__dict__ = {**_STATE, "_mask": missing}
    values.__class__ = np.ma.MaskedArray
    return values  # type: ignore[no-any-return]


def new_field(values: NDArray[Any], missing: NDArray[Any]) -> Field:
    """A frame's field over these arrays, which nothing else may use."""
    field: Field = np.ma.MaskedArray(values, missing)
    note_own_mask(field)
    return field


def note_own_mask(array: Field) -> None:
    """From now on a get may set this mask, whatever else comes to refer to it.

    The mask becomes a view. Later views then refer to its base, and do not add to its own count.
    """
    mask = np.ma.getmaskarray(array).view()
    vars(array).update({"_mask": mask, _OWN_MASK: ref(mask)})


def has_own_mask(array: Field) -> bool:
    """Whether that was noted, or it is a pool's field with the mask that it was made with."""
    state, base = vars(array), array.base
    if type(base) is _Bare and base.mask_ids.get(id(array)) == id(state["_mask"]):
        return state["_mask"].base is base.base
    return _OWN_MASK in state and state[_OWN_MASK]() is state["_mask"]


class FrameBuffer:
    """One field group's fields for one frame. Their values lie end to end through `memory`."""

    __slots__ = ("fields", "flags", "made", "memory")

    def __init__(self, memory: list[Any], flags: Buffer) -> None:
        self.memory, self.flags = memory, flags
        self.fields: dict[str, Field] = {}
        self.made = 0
        """The fingerprint of the fields when they were new."""

    def clear(self) -> bool:
        """Lets go of the fields. True if nothing then refers to their memory."""
        self.fields, self.made = {}, 0
        return is_unused(self.memory, 0, own_views=1)


class _Run(NamedTuple):
    """Neighbouring fields of one dtype and shape, and where they lie in a buffer."""

    names: list[str]
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    values_at: int
    missing_at: int


class FramePool:
    """Hands out buffers. `fields` are in the order of their planes, and `order` is the frame's."""

    def __init__(
        self, fields: Mapping[str, FieldSpec], cells: tuple[int, ...], order: Iterable[str]
    ) -> None:
        self._no_fields: dict[str, Any] = {name: None for name in order if name in fields}
        self._spares: list[FrameBuffer] = []
        self._runs: list[_Run] = []
        values = flags = 0
        for (dtype, _), alike in groupby(fields.items(), lambda f: (f[1].dtype, f[1].levels)):
            specs, kind = dict(alike), np.dtype(dtype)
            values += -values % kind.itemsize
            shape = len(specs), *field_shape(next(iter(specs.values())), cells)
            self._runs.append(_Run(list(specs), shape, kind, values, flags))
            values += math.prod(shape) * kind.itemsize
            flags += math.prod(shape)
        self._sizes = values, flags

    def take(self) -> FrameBuffer:
        """A buffer that nobody else can see, with arrays that are as good as new."""
        for buffer in self._spares:
            found = fingerprint(buffer.fields)
            if found and found == buffer.made:
                return buffer
            if found and buffer.clear():
                break
        else:
            buffer = self._new_buffer()
            self._spares = [*self._spares[1 - _SPARES :], buffer]
        buffer.fields = self._fields_over(buffer.memory[0])
        buffer.made = fingerprint(buffer.fields)
        return buffer

    def _new_buffer(self) -> FrameBuffer:
        memory = np.empty(sum(self._sizes), BYTE)
        return FrameBuffer([memory], memory[self._sizes[0] :])

    def _fields_over(self, memory: Buffer) -> dict[str, Field]:
        fields = self._no_fields.copy()
        for names, shape, dtype, values_at, missing_at in self._runs:
            block = _Bare(shape, dtype, memory, values_at)
            values: Any = block
            missing: Any = np.ndarray(shape, bool, memory, self._sizes[0] + missing_at)
            if len(shape) == 1:  # Scalars, which iteration would copy.
                values, missing = ([a[k, ...] for k in range(len(a))] for a in (values, missing))
            masks = [*missing]
            made = [*map(_masked, values, masks)]
            block.mask_ids = dict(zip(map(id, made), map(id, masks), strict=False))
            fields.update(zip(names, made, strict=False))
        return fields
