"""A put's labelled arrays as plain ones. What an array says about itself is used or checked."""

import re
import sys
from collections.abc import Hashable, Mapping
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeGuard

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridlink.client.frame import Frame
from gridlink.client.frame_axes import axes_of
from gridlink.client.level_check import REORDERED, is_reordered, other_levels, own_coordinate
from gridlink.client.putting.dates import DateCheck
from gridlink.client.putting.gathering import gathered, is_sequence
from gridlink.config.coupling import Coupling
from gridlink.config.directions import on_earth, on_grid
from gridlink.config.meaning import component_of, disagreement, put_vectors
from gridlink.config.spec import SCALARS, FieldSpec, Levels, RunSpec
from gridlink.config.times.periods import longest
from gridlink.config.units import same_units
from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats
from gridlink.grids.labelled import Arranger
from gridlink.grids.marks import as_numbers, in_either_precision, rounded_from
from gridlink.plan.registration import Registration

if TYPE_CHECKING:
    import xarray

_PLAIN = frozenset({np.ndarray, np.ma.MaskedArray})
_MARKS = "_FillValue", "missing_value"
_ENCODING = frozenset({*_MARKS, "scale_factor", "add_offset", "_Unsigned"})


def are_plain(fields: object) -> TypeGuard[Mapping[str, ArrayLike]]:
    return type(fields) is dict and _PLAIN.issuperset(map(type, fields.values()))


class Labels:
    """One for each link. It remembers the coordinates that it has checked."""

    def __init__(
        self, run: RunSpec, component: str, registration: Registration, notes: Path | None = None
    ) -> None:
        self._outputs = run.components[component].outputs if component in run.components else {}
        shares = {name: registration.grids[output.grid] for name, output in self._outputs.items()}
        self._cells = {name: share.cells for name, share in shares.items()}
        self._vectors = {name: put_vectors(run, component, name) for name in shares}
        self.dates = DateCheck(run, notes)
        self._arrangers = {name: Arranger(s.cells, s.places) for name, s in shares.items()}
        self._tiles = {
            name: cache(partial(axes_of, run, name, share.cells, share.places))
            for name, share in registration.grids.items()
        }
        self._grids = registration.grids
        self._renamed: dict[str, dict[str, str]] = {}

    def named(self, frame: Frame, coupling: Coupling) -> Frame:
        """Lets a frame name its dimensions and its vectors as a put will understand them."""
        if coupling.name not in self._renamed:
            self._renamed[coupling.name] = self._component_names(coupling)
        frame._tile, frame._renamed = self._tiles[coupling.input.grid], self._renamed[coupling.name]
        return frame

    def _component_names(self, coupling: Coupling) -> dict[str, str]:
        """The producer's standard names speak of its own axes."""
        is_turned = self._grids[coupling.input.grid].cells.angle is not None
        rename, fields = on_grid if is_turned else on_earth, coupling.fields
        return {n: rename(fields[n].standard_name) for pair in coupling.vectors for n in pair}

    def plain(self, output: str, fields: object, t: int) -> Mapping[str, ArrayLike]:
        """The fields of a put, in the order of the rank's cells."""
        if are_plain(fields):
            return fields
        if not isinstance(fields, Mapping):
            raise UsageError(
                "fields are a mapping from names to arrays, or an xarray Dataset, "
                f"not a {type(fields).__name__}."
            )
        for name, values in fields.items():
            if (array := _as_data_array(values)) is not None:
                self.dates.check(output, name, array, t, longest(self._outputs[output].every))
        return {name: self._field(output, name, values) for name, values in fields.items()}

    def _field(self, output: str, name: str, values: Any) -> Any:
        spec = self._outputs[output].fields.get(name)
        if spec is None:
            return values  # The writer names the fields that there are.
        if spec.levels and is_sequence(values):
            levels = [self._array(output, name, level, 0) for level in values]
            _check_listed_levels(name, spec, [_as_data_array(level) for level in values])
            return gathered(levels, f'field "{name}"')
        return self._array(output, name, values, spec.levels)

    def _array(self, output: str, name: str, values: Any, levels: int) -> Any:
        spec, array = self._outputs[output].fields[name], _as_data_array(values)
        said = {} if array is None else array.attrs
        quantity = values if array is None else array.variable._data
        units = getattr(quantity, "units", getattr(quantity, "unit", said.get("units", "")))
        standard_name = str(said.get("standard_name", ""))
        if problem := disagreement(spec, str(units), standard_name):
            raise UsageError(
                f'field "{name}" {problem}. Convert it, or correct its label or the run file.'
            )
        if component := component_of(standard_name):
            self._check_component(output, name, component)
        if array is None:
            return gathered(getattr(values, "magnitude", values), f'field "{name}"')
        if hasattr(quantity, "magnitude"):
            array = array.copy(data=quantity.magnitude)
        check_levels = partial(_check_stack, spec, array)
        if self._outputs[output].grid == SCALARS:  # It has no place, wherever it was taken from.
            array = array.drop_vars([key for key, each in array.coords.items() if not each.ndim])
        try:
            arranged = self._arrangers[output].arranged(array, levels, check_levels)
            array = _decoded(arranged, array.encoding)
        except ValueError as error:
            raise UsageError(f'field "{name}" {error}') from None
        return array.to_masked_array(copy=False)  # NaN is xarray's mark for missing.

    def _check_component(self, output: str, name: str, component: str) -> None:
        """A vector is taken along the grid's `angle` if it has one, and else eastward."""
        cells = self._cells[output]
        along, east = ("x", "y"), ("eastward", "northward")
        if cells.angle is None:
            taken = [east, along] if cells.rectilinear else [east]
        else:
            taken = [along] if cells.angle.any() else [along, east]
        for pair in self._vectors[output]:
            if name in pair and component not in (wanted := [t[pair.index(name)] for t in taken]):
                raise UsageError(
                    f'field "{name}" is the {component} component by its standard_name, but would '
                    f"be read as the {wanted[0]} one. Check the grid's angle, and the order in "
                    "`vectors`."
                )


def _check_levels(levels: Levels, axes: Mapping[str, tuple[Any, Any]], dimension: str = "") -> None:
    """`axes` has each coordinate's value at every level, and its attributes."""
    labels = {name: each for name, (_, each) in axes.items()}
    varying = {name: each for name, (values, each) in axes.items() if len(set(values)) > 1}
    for name, each in varying.items():
        units, positive = (str(each.get(key, "")) for key in ("units", "positive"))
        if is_reordered(levels, axes[name][0], units, positive):
            raise ValueError(REORDERED)
    if not (own := own_coordinate(varying, dimension) or own_coordinate(labels, dimension)):
        return
    values, units = axes[own][0], str(labels[own]["units"])
    if problem := other_levels(levels, values, units):
        is_whole = any(not np.mod(each, 1).any() for each in (values, levels.values))
        if is_whole and same_units(units, "1"):
            return  # Either may only number the levels.
        raise ValueError(
            f"{problem}. Interpolate it, or correct its coordinate or the run file. If it is to "
            f'stand for those levels as it is, put it with .drop_vars("{own}").'
        )


def _check_stack(spec: FieldSpec, array: "xarray.DataArray", dimension: Hashable) -> None:
    """A level that was repeated along the dimension may have kept its scalar coordinate."""
    if spec.coordinate:
        axes = {
            str(name): (np.broadcast_to(each.values, spec.levels), each.attrs)
            for name, each in array.coords.variables.items()
            if each.dims in ((), (dimension,)) and each.dtype.kind in "fiu"
        }
        _check_levels(spec.coordinate, axes, str(dimension))


def _check_listed_levels(name: str, spec: FieldSpec, levels: list[Any]) -> None:
    """Each may say which level it is, as one of an array's does once it is selected."""
    if not spec.coordinate or len(levels) != spec.levels or any(each is None for each in levels):
        return
    axes = {}
    for key, first in levels[0].coords.items():
        found = [level.coords.variables.get(key) for level in levels]
        if all(c is not None and not c.ndim and c.dtype.kind in "fiu" for c in found):
            values, units = [c.item() for c in found], {str(c.attrs.get("units")) for c in found}
            if len(units) == 1:
                axes[str(key)] = values, first.attrs
    try:
        _check_levels(spec.coordinate, axes)
    except ValueError as error:
        raise UsageError(f'field "{name}" {error}') from None


def _as_data_array(values: Any) -> "xarray.DataArray | None":
    """A program that has not imported xarray has none of its arrays, and is spared the import."""
    if "xarray" not in sys.modules:
        return None
    import xarray

    if isinstance(values, xarray.Variable):
        return xarray.DataArray(values)
    return values if isinstance(values, xarray.DataArray) else None


def _decoded(array: "xarray.DataArray", encoding: Mapping[Any, Any]) -> "xarray.DataArray":
    """An array that was opened without decoding still has its packing and its marks."""
    if array.dtype.kind == "f":
        return _without_marks(array, encoding)
    if _ENCODING.isdisjoint(array.attrs):
        return array
    texts = {key: _numbers(key, v) for key in _MARKS if isinstance(v := array.attrs.get(key), str)}
    array = array.assign_attrs({key: marks for key, marks in texts.items() if marks.size})
    decoded = _by_xarray(array.variable)
    if not (rounded := rounded_from(*map(array.attrs.get, _MARKS))).size:
        return decoded
    return decoded.copy(data=np.where(np.isin(array.values, rounded), np.nan, decoded.values))


def _by_xarray(stored: Any) -> "xarray.DataArray":
    import xarray

    dataset = xarray.Dataset({"field": stored})
    return xarray.decode_cf(dataset, decode_times=False, decode_timedelta=False)["field"]


def _without_marks(array: "xarray.DataArray", encoding: Mapping[Any, Any]) -> "xarray.DataArray":
    """Even decoding leaves a mark that is in another precision than its attribute."""
    if _is_packed(array.attrs):
        raise ValueError(
            "has a scale_factor or an add_offset, but holds floats that may be unpacked already. "
            "If they are, remove those attributes, and if not, apply xarray.decode_cf."
        )
    marks = _marks_meant(array.attrs)
    if marks.size:
        marks = in_either_precision(marks, array.dtype)
    marks = np.append(marks, _left_by_decoding(encoding, array.dtype))
    if not marks.size:
        return array
    return array.copy(deep=False, data=np.where(np.isin(data := array.values, marks), np.nan, data))


def _left_by_decoding(encoding: Mapping[Any, Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """What has become of the marks that xarray did not find, since it compares exactly.

    One that it did find is not among them: a value that equals it was set since.
    """
    if not (marks := _marks_meant(encoding)).size:
        return marks
    is_packed = _is_packed(encoding)
    stored = np.dtype(encoding.get("dtype", dtype))
    stored = stored if is_packed or stored.kind in "iu" else dtype
    if stored.kind == "f":
        forms = in_either_precision(marks, stored)
        forms = forms[np.isin(forms, marks) | (np.isfinite(forms) & (forms != 0))]
    else:
        with np.errstate(invalid="ignore"):
            forms = marks.astype(stored)[marks.astype(stored) == marks]
    numeric = {key: v for key in _MARKS if not isinstance(v := encoding.get(key), str | bytes)}
    left: NDArray[Any] = forms[~np.isin(forms, _marks(numeric))]
    if not (is_packed and left.size):
        return left
    packing = {key: encoding[key] for key in _ENCODING - {*_MARKS} if encoding.get(key) is not None}
    return np.asarray(_by_xarray(("mark", left, packing)), dtype)


def _marks(labels: Mapping[Any, Any]) -> Floats:
    marks: Floats = np.concatenate([_numbers(key, labels.get(key)) for key in _MARKS])
    return marks.compress(~np.isnan(marks))


def _marks_meant(labels: Mapping[Any, Any]) -> Floats:
    return np.append(_marks(labels), rounded_from(*map(labels.get, _MARKS)))


def _numbers(key: str, mark: Any) -> Floats:
    """Text may be a list, in which each number is written as CDL, C or Fortran would."""
    if not isinstance(mark, str) or not re.search(r"\d", mark):
        return as_numbers(mark)
    words = [word.rstrip("bdflsBDFLS") for word in re.split(r",\s+|\s+", mark.strip())]
    if not (numbers := as_numbers([word.lower().replace("d", "e") for word in words])).size:
        raise ValueError(f'has the text "{mark}" as its {key}. Make that a number, or remove it.')
    return numbers


def _is_packed(labels: Mapping[Any, Any]) -> bool:
    scale, offset = (set(np.ravel(labels.get(key, []))) for key in ("scale_factor", "add_offset"))
    return bool(scale - {1, None} or offset - {0, None})
