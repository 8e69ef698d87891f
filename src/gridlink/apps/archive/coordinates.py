"""The CF coordinates of an archive file: time, levels and the grid."""

from typing import Any

import netCDF4
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from gridlink import Grid
from gridlink.dates import time_units
from gridlink.geometry import vectors
from gridlink.spec import Axis, RunSpec, attributes

FILL = 9.969209968386869e36
"""NetCDF's default, which float32 holds exactly."""
_AXES = {
    "lon": {"standard_name": "longitude", "units": "degrees_east"},
    "lat": {"standard_name": "latitude", "units": "degrees_north"},
}


def define_time(file: netCDF4.Dataset, run: RunSpec, bounded: bool) -> None:
    file.createDimension("time", None)
    file.createDimension("bnds", 2)
    time = file.createVariable("time", "f8", ("time",))
    time.setncatts({"standard_name": "time", "units": time_units(run), "calendar": run.calendar})
    if not run.start:
        time.comment = "The run has no start date: only the time since its start has meaning."
    if bounded:
        time.bounds = "time_bnds"
        file.createVariable("time_bnds", "f8", ("time", "bnds"))
    time.axis = "T"  # Last, because the layout finds the record by it.


def define_levels(file: netCDF4.Dataset, name: str, axis: Axis) -> None:
    count, given = axis
    file.createDimension(name, count)
    numbers = file.createVariable(name, "f8" if given else "i4", (name,))
    counted = {"long_name": "level, in the model's order", "units": "1"}
    numbers.setncatts(attributes(given) if given else counted)
    numbers[:] = given.values if given else np.arange(count)


def define_grid(
    file: netCDF4.Dataset, grid: Grid, mark_unknown: bool
) -> tuple[tuple[str, ...], dict[str, str]]:
    """The dimensions of a field on this grid, and the attributes that tie it to the coordinates."""
    if grid.is_rectilinear:
        lines = grid.cells([]).centre_lines()
        for name, centres, edges in zip(_AXES, lines, (grid.lon, grid.lat), strict=True):
            file.createDimension(name, len(centres))
            _define_axis(file, name, (name, "bnds"), centres, sliding_window_view(edges, 2))
            file[name].axis = "X" if name == "lon" else "Y"
        return ("lat", "lon"), {}
    sizes = (
        {"y": grid.shape[0], "x": grid.shape[1]} if len(grid.shape) == 2 else {"cell": grid.size}
    )
    for name, size in (sizes | {"vertices": grid.lon.shape[1]}).items():
        file.createDimension(name, size)
    cells = grid.cells()
    lon, lat = np.nan_to_num(cells.centres())
    turns = np.round((cells.lon - lon[:, None]) / 360)
    corners = _anticlockwise(cells.lon - 360 * turns, cells.lat)
    # No rank has told of such a cell, or its model has left the coordinates blank.
    shapeless = ~cells.mask & ~(cells.area() > 0) & mark_unknown
    placeless = shapeless & ((cells.lon_centres is None) | (lon == lat) | (abs(lat) > 90))
    # One NaN among the bounds would spoil every area mean that CDO takes.
    unbounded = placeless[:, None] | (~np.isfinite(corners).all(axis=0) & mark_unknown)
    for name, centres, bounds in zip(_AXES, (lon, lat), corners, strict=True):
        known = np.ma.masked_array(centres, placeless), np.where(unbounded, FILL, bounds)
        _define_axis(file, name, (*sizes, "vertices"), *known)
    # Without this hint, CDO takes the levels of a mesh for the rows of a grid.
    hint = {"CDI_grid_type": "unstructured"} if "cell" in sizes else {}
    return tuple(sizes), {"coordinates": "lat lon", **hint}


def _define_axis(
    file: netCDF4.Dataset,
    name: str,
    dimensions: tuple[str, ...],
    centres: NDArray[Any],
    bounds: NDArray[Any],
) -> None:
    fill = FILL if np.ma.is_masked(centres) else None
    axis = file.createVariable(name, "f8", dimensions[:-1], fill_value=fill)
    axis.setncatts(_AXES[name] | {"bounds": f"{name}_bnds"})
    axis[:] = centres.reshape(axis.shape)
    ends = file.createVariable(f"{name}_bnds", "f8", dimensions)
    ends[:] = bounds.reshape(ends.shape)


def _anticlockwise(lon: NDArray[Any], lat: NDArray[Any]) -> list[NDArray[Any]]:
    """The corners in the order that CF asks for. A grid may have them either way round."""
    points = vectors(lon, lat)
    spokes = points - points[:, :1]
    turn = (np.cross(spokes[:, :-1], spokes[:, 1:]).sum(axis=1) * points[:, 0]).sum(axis=1)
    return [np.where(turn[:, None] < 0, each[:, ::-1], each) for each in (lon, lat)]
