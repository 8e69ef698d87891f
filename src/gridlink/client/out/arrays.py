"""The arrays of a get's `out`. Whatever may refuse them comes before anything is written."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.dlpack import mark_changed, viewed_out
from gridlink.client.frame import Frame, Out
from gridlink.client.frame_pool import assign
from gridlink.client.out.overlap import check_apart, claim_mask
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
    __slots__ = ("_arrays", "_forms", "_given", "_is_plain", "contiguous")

    def __init__(self, out: Out, forms: OutForms) -> None:
        if type(out) is not dict and not isinstance(out, Mapping):
            raise UsageError(f"out must map field names to arrays, not be {type(out).__name__}.")
        self._given, self._forms, self._arrays = out, forms, {**out}
        written = [*self._arrays.values()]
        self._is_plain = is_known = _PLAIN.issuperset(map(type, written))
        if not self._is_plain:
            self._arrays = viewed_out(out)
            written = [*self._arrays.values()]
            is_known = _OF_NUMPY.issuperset(map(type, written))
            written += [getattr(array, "_mask", array) for array in written]
        key = layout(written), *self._arrays
        is_contiguous = forms.checked.get(key) if is_known else None
        if is_contiguous is None and not forms.edited:
            _check(self._arrays, forms.fields)
            if len(forms.checked) >= _REMEMBERED:
                forms.checked.clear()
            is_contiguous = forms.checked[key] = all(a.flags.carray for a in self._arrays.values())
        self.contiguous = self._arrays if is_contiguous and self._is_plain else None
        """The arrays, if a kernel can write them, and nothing else has to be done to them."""

    def check(self, frame: Frame) -> None:
        """Raises UsageError unless they can be filled with this frame."""
        if self._forms.edited:
            own = {name: (field.shape, field.dtype) for name, field in frame.items()}
            _check(self._arrays, {**self._forms.fields, **own})
        for name, array in () if self._is_plain else self._arrays.items():
            if isinstance(array, np.ma.MaskedArray):
                missing = vars(frame[name])["_mask"] if name in frame else True
                claim_mask(name, array, missing)

    def fill(self, frame: Frame) -> None:
        """An array whose field is too new for the frame is all missing."""
        fields, arrays = frame._fields, self._arrays
        for name, array in arrays.items():
            if name not in fields:
                assign(array, np.nan, True)
            elif self._is_plain:
                array[...] = fields[name]
            else:
                assign(array, fields[name], vars(fields[name])["_mask"])
        if not self._is_plain:
            mark_changed(self._given.values())


def copy_back(out: Out, frame: Frame) -> None:
    """Gives a frame that was built in the model's arrays values of its own."""
    for name, array in out.items():
        np.copyto(frame._fields[name], array)


def _check(out: Out, forms: Forms) -> None:
    """Raises UsageError unless each array has its field's shape and dtype, and its own memory."""
    written: dict[str, NDArray[Any]] = {}
    for name, array in out.items():
        if name not in forms:
            raise UsageError(f'out has "{name}", but the fields are {list(forms)}.')
        shape, dtype = forms[name]
        if type(array) is not np.ndarray and any(
            hasattr(array, a) for a in ("dims", "units", "unit")
        ):
            raise UsageError(
                f'out["{name}"] has labels, which a get would not heed. Give a numpy array in the '
                "order of the cells and the units of the run file, or use frame.to_xarray()."
            )
        if not (
            isinstance(array, np.ndarray)
            and array.shape == shape
            and array.dtype == dtype
            and array.flags.writeable
        ):
            found = f"{getattr(array, 'dtype', type(array).__name__)} {np.shape(array)}"
            if isinstance(array, np.ndarray) and not array.flags.writeable:
                found += " and read-only"
            raise UsageError(
                f'out["{name}"] must be a writable {dtype} array of shape {shape}, but is {found}.'
            )
        written[f'out["{name}"]'] = array
        if isinstance(mask := np.ma.getmask(array), np.ndarray):
            if not mask.flags.writeable:
                raise UsageError(f'the mask of out["{name}"] is read-only, but a get sets it.')
            written[f'the mask of out["{name}"]'] = mask
    check_apart(written)
