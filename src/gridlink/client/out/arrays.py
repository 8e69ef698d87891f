"""The arrays of a get's `out`. Whatever may refuse them comes before anything is written."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.client.dlpack import mark_changed, viewed_out
from gridlink.client.frame import Frame, Out
from gridlink.client.frame_pool import assign, handed_over
from gridlink.client.out.overlap import check_apart, claim_mask
from gridlink.config.coupling import Coupling
from gridlink.errors import UsageError
from gridlink.plan.pieces import field_shape

Forms = Mapping[str, tuple[tuple[int, ...], np.dtype[Any]]]
"""Each field's shape and dtype."""


def forms_of(coupling: Coupling, cell_shapes: Mapping[str, tuple[int, ...]]) -> Forms:
    cells, specs = cell_shapes[coupling.input.grid], coupling.fields.items()
    return {name: (field_shape(spec, cells), np.dtype(spec.dtype)) for name, spec in specs}


class OutArrays:
    def __init__(self, out: Out, forms: Forms, edited: bool = False) -> None:
        """Each frame of an `edited` input has the fields of its own time, which only it shows."""
        if not isinstance(out, Mapping):
            raise UsageError(f"out must map field names to arrays, not be {type(out).__name__}.")
        self._given, self._forms, self._edited = out, forms, edited
        self._arrays: Out = viewed_out(out)
        if not edited:
            _check(self._arrays, forms)

    def check(self, frame: Frame) -> None:
        """Raises UsageError unless they can be filled with this frame."""
        if self._edited:
            own = {name: (field.shape, field.dtype) for name, field in frame.items()}
            _check(self._arrays, {**self._forms, **own})
        for name, array in self._arrays.items():
            if isinstance(array, np.ma.MaskedArray):
                missing = vars(frame[name])["_mask"] if name in frame else True
                claim_mask(name, array, missing)

    def fill(self, frame: Frame) -> None:
        """The frame's fields are then views of them. One that is too new for it is all missing."""
        fields = frame._fields = frame._fields.copy()
        for name, array in self._arrays.items():
            if name in fields:
                fields[name] = handed_over(fields[name], array)
            else:
                assign(array, np.nan, True)
        if self._arrays is not self._given:
            mark_changed(self._given.values())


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
