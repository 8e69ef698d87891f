"""The arrays of a get's `out`. Whatever may refuse them comes before anything is written."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.dlpack import mark_changed, viewed_out
from gridlink.client.frame import Frame, Out
from gridlink.client.frame_pool import note_own_mask
from gridlink.client.out.masks import copy_masks_for_borrowers, may_set_mask
from gridlink.client.out.overlap import check_apart
from gridlink.config.coupling import Coupling
from gridlink.errors import UsageError
from gridlink.plan.pieces import field_shape
from gridlink.regrid._apply import layout

Forms = Mapping[str, tuple[tuple[int, ...], np.dtype[Any]]]
"""Each field's shape and dtype."""

_PLAIN = frozenset({np.ndarray})
_OF_NUMPY = frozenset({np.ndarray, np.ma.MaskedArray})
_REMEMBERED = 16
"""A model may rotate its arrays between time levels."""


class OutForms:
    """What one input's arrays must be like, and which have been found so."""

    def __init__(
        self, coupling: Coupling, cell_shapes: Mapping[str, tuple[int, ...]], edited: bool = False
    ) -> None:
        """Each frame of an `edited` input has the fields of its own time, which only it shows."""
        cells, specs = cell_shapes[coupling.input.grid], coupling.fields.items()
        self.fields: Forms = {n: (field_shape(s, cells), np.dtype(s.dtype)) for n, s in specs}
        self.edited = edited or bool(coupling.input.versions)
        self.checked: dict[tuple[object, ...], bool] = {}
        """By their layout and names: whether they are contiguous."""


class OutArrays:
    __slots__ = ("_arrays", "_forms", "_given", "_is_plain", "_masks", "_owners", "contiguous")

    def __init__(self, out: Out, forms: OutForms) -> None:
        if type(out) is not dict and not isinstance(out, Mapping):
            raise UsageError(f"out must map field names to arrays, not be {type(out).__name__}.")
        self._forms, self._arrays = forms, {**out}
        self._masks: dict[str, Any] = {}
        """Those that were given beside their values, in pairs."""
        written = [*self._arrays.values()]
        self._is_plain = is_known = _PLAIN.issuperset(map(type, written))
        if not self._is_plain:
            self._view_as_numpy()
            written = [*self._arrays.values(), *self._masks.values()]
            is_known = _OF_NUMPY.issuperset(map(type, written))
            written += [getattr(array, "_mask", array) for array in written]
        key = layout(written), *self._arrays, *self._masks
        is_contiguous = forms.checked.get(key) if is_known else None
        if is_contiguous is None and not forms.edited:
            _check(self._arrays, self._masks, forms.fields)
            if len(forms.checked) >= _REMEMBERED:
                forms.checked.clear()
            is_contiguous = forms.checked[key] = all(a.flags.carray for a in self._arrays.values())
        self.contiguous = self._arrays if is_contiguous and self._is_plain else None
        """The arrays, if a kernel can write them, and nothing else has to be done to them."""

    def _view_as_numpy(self) -> None:
        self._given: list[Any] = []
        for name, given in self._arrays.items():
            if isinstance(given, tuple) and len(given) == 2:
                given, mask = given
                self._masks[name] = viewed_out(mask, f'the mask of out["{name}"]')
                self._given.append(mask)
            self._arrays[name] = viewed_out(given, f'out["{name}"]')
            self._given.append(given)

    def check(self, frame: Frame) -> None:
        """Raises UsageError unless they can be filled with this frame."""
        if self._forms.edited:
            own = {name: (field.shape, field.dtype) for name, field in frame.items()}
            _check(self._arrays, self._masks, {**self._forms.fields, **own})
        if self._is_plain:
            return
        self._owners = set()
        """The fields whose masked arrays have masks of their own, or will get them."""
        changes = []
        for name, array in self._arrays.items():
            if isinstance(array, np.ma.MaskedArray):
                missing = vars(frame[name])["_mask"] if name in frame else True
                if may_set_mask(name, array, missing):
                    self._owners.add(name)
                    changes.append((array, missing))
        copy_masks_for_borrowers(changes)

    def fill(self, frame: Frame) -> None:
        """After `check`. An array whose field is too new for the frame is all missing."""
        fields = frame._fields
        if self._is_plain:
            for name, array in self._arrays.items():
                array[...] = fields.get(name, np.nan)
            return
        for name, array in self._arrays.items():
            np.asarray(array)[...] = fields.get(name, np.nan)
            missing = vars(fields[name])["_mask"] if name in fields else True
            if name in self._masks:
                self._masks[name][...] = missing
            elif name in self._owners:
                if np.ma.getmask(array) is np.ma.nomask:
                    array.mask = False
                    note_own_mask(array)
                np.ma.getmaskarray(array)[...] = missing  # A hard mask is set too.
        mark_changed(self._given)


def copy_back(out: Out, frame: Frame) -> None:
    """Gives a frame that was built in the model's arrays values of its own."""
    for name, array in out.items():
        np.copyto(frame._fields[name], array)


def _check(out: Out, masks: Out, forms: Forms) -> None:
    """Raises UsageError unless each array has its field's shape and dtype, and its own memory."""
    written: dict[str, NDArray[Any]] = {}
    for name, array in out.items():
        if name not in forms:
            raise UsageError(f'out has "{name}", but the fields are {list(forms)}.')
        what, (shape, dtype) = f'out["{name}"]', forms[name]
        _check_form(what, array, shape, dtype)
        written[what] = array
        if name in masks:
            if any(isinstance(each, np.ma.MaskedArray) for each in (array, masks[name])):
                raise UsageError(
                    f"{what} is a pair, so it must hold plain arrays, as (sst.data, sst.mask) does."
                )
            if masks[name] is np.ma.nomask:
                raise UsageError(
                    f"the mask of {what} is one False, as for a masked array that has no mask yet. "
                    "Set that array's .mask = False first."
                )
            _check_form(f"the mask of {what}", masks[name], shape, np.dtype(bool))
            written[f"the mask of {what}"] = masks[name]
        elif isinstance(mask := np.ma.getmask(array), np.ndarray):
            if not mask.flags.writeable:
                raise UsageError(f"the mask of {what} is read-only, but a get sets it.")
            written[f"the mask of {what}"] = mask
    check_apart(written)


def _check_form(what: str, array: Any, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
    if type(array) is not np.ndarray and any(hasattr(array, a) for a in ("dims", "units", "unit")):
        raise UsageError(
            f"{what} has labels, which a get would not heed. Give a numpy array in the "
            "order of the cells and the units of the run file, or use frame.to_xarray()."
        )
    if not isinstance(array, np.ndarray):
        found = f"{getattr(array, 'dtype', type(array).__name__)} {getattr(array, 'shape', '')}"
    elif not array.flags.writeable:
        found = f"{array.dtype} {array.shape} and read-only"
    elif (array.shape, array.dtype) != (shape, dtype):
        found = f"{array.dtype} {array.shape}"
    else:
        return
    raise UsageError(
        f"{what} must be a writable {dtype} array of shape {shape}, but is {found.rstrip()}."
    )
