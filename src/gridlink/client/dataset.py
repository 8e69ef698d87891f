"""A frame as an xarray Dataset. It is loaded only on use, since xarray is optional."""

from collections.abc import Callable, Mapping

import numpy as np
import xarray

from gridlink.client.frame_axes import FRAME_TIME, FrameAxes
from gridlink.client.frame_pool import Field
from gridlink.config.levels import attributes, axis_of, dimension_names
from gridlink.config.members import MEMBER_ATTRIBUTES
from gridlink.config.spec import FieldSpec
from gridlink.config.times.calendars import date_at
from gridlink.grids.arrays import Floats

_PLACES = {
    "lon": {"standard_name": "longitude", "units": "degrees_east"},
    "lat": {"standard_name": "latitude", "units": "degrees_north"},
}


def to_dataset(
    frame: Mapping[str, Field],
    time: int,
    fraction: Callable[[str], Floats] | None,
    specs: Mapping[str, FieldSpec] | None,
    axes: FrameAxes,
    standard_names: Mapping[str, str],
) -> xarray.Dataset:
    """NaN where missing, and each field's fraction as a coordinate."""

    def unused(name: str) -> str:
        """A field keeps its name."""
        return unused(f"{name}_") if name in frame else name

    dataset = xarray.Dataset()
    levels = dimension_names((specs or {}).values())
    for name in frame:
        spec, values = (specs or {}).get(name, FieldSpec()), frame[name]
        dims = across = _cell_dims(values.ndim - len(spec.axes), axes.roles)
        if spec.levels:
            dims = (unused(levels[axis_of(spec)]), *dims)
        if along := spec.coordinate:
            dataset.coords[dims[0]] = dims[0], list(along.values), attributes(along)
        if spec.members:
            dims = (unused("member"), *dims)
            dataset.coords[dims[0]] = dims[0], np.arange(spec.members), MEMBER_ATTRIBUTES
        labels = {key: getattr(spec, key) for key in ("units", "standard_name", "long_name")}
        if (turned := standard_names.get(name, spec.standard_name)) != spec.standard_name:
            labels["standard_name"] = turned
            labels["long_name"] = spec.long_name and turned.replace("_", " ")
        dataset[name] = dims, values.filled(np.nan), {k: v for k, v in labels.items() if v}
        if fraction:
            dataset.coords[unused(f"{name}_fraction")] = dims, fraction(name)
    for (name, labels), centres in zip(_PLACES.items(), axes.centres or (), strict=False):
        dataset.coords[unused(name)] = _without_repeats(xarray.Variable(across, centres, labels))
    dataset.coords[unused("time")] = _time(time, axes)
    return dataset


def on_whole_grid(
    fields: Mapping[str, Field],
    time: int,
    specs: Mapping[str, FieldSpec],
    axes: FrameAxes,
    angle: Floats | None,
) -> xarray.Dataset:
    """Where rows and columns follow latitudes and longitudes, those are the dimensions."""
    dataset = to_dataset(fields, time, None, specs, axes, {})
    if angle is not None and axes.centres and "angle" not in fields:
        labels = {"standard_name": "angle_of_rotation_from_east_to_x", "units": "degree"}
        dataset.coords["angle"] = axes.roles, angle.reshape(axes.centres[0].shape), labels
    if [dataset.coords[name].dims for name in _PLACES if name in dataset.coords] == [
        ("x",),
        ("y",),
    ]:
        return dataset.swap_dims(x="lon", y="lat")
    return dataset


def _without_repeats(centres: xarray.Variable) -> xarray.Variable:
    """A line, if that says it all. It is a copy, since the model may change it."""
    other = "y" if centres.attrs["standard_name"] == "longitude" else "x"
    if other in centres.dims and centres.size and (centres == centres[{other: 0}]).all():
        centres = centres[{other: 0}]
    return centres.copy()


def _time(t: int, axes: FrameAxes) -> xarray.Variable:
    """As xarray would decode it: a numpy date where that can be, or else one of cftime."""
    if not axes.start:
        return xarray.Variable((), t, {"long_name": FRAME_TIME, "units": "s"})
    date = date_at(axes.start, axes.calendar, t)
    if date.calendar in ("standard", "proleptic_gregorian") and 1678 <= date.year < 2262:
        date = np.datetime64(date.isoformat(), "ns")
    return xarray.Variable((), date, {"long_name": FRAME_TIME, "standard_name": "time"})


def _cell_dims(count: int, roles: tuple[str, ...]) -> tuple[str, ...]:
    return {1: ("cell",), 2: roles}.get(count) or tuple(f"dim_{n}" for n in range(count))
