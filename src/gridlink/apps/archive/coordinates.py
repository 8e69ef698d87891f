"""The CF coordinates of an archive file: time, levels and the grid."""

from typing import Any

import netCDF4
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from gridlink import Grid
from gridlink.apps.archive.bands import cells_in, masked_cells
from gridlink.dates import time_units
from gridlink.geometry import Bools, Cells, Floats, vectors
from gridlink.spec import MEMBER_ATTRIBUTES, Axis, RunSpec, attributes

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
    time.axis = "T"


def define_levels(file: netCDF4.Dataset, name: str, axis: Axis) -> None:
    count, given = axis
    file.createDimension(name, count)
    numbers = file.createVariable(name, "f8" if given else "i4", (name,))
    counted = {"long_name": "level, in the model's order", "units": "1"}
    numbers.setncatts(attributes(given) if given else counted)
    numbers[:] = given.values if given else np.arange(count)
    if given and given.bounds:
        numbers.bounds = f"{name}_bnds"
        bounds = file.createVariable(numbers.bounds, "f8", (name, "bnds"))
        bounds[:] = sliding_window_view(given.bounds, 2)


def define_members(file: netCDF4.Dataset, count: int) -> None:
    file.createDimension("member", count)
    numbers = file.createVariable("member", "i4", ("member",))
    numbers.setncatts(MEMBER_ATTRIBUTES)
    numbers[:] = np.arange(count)


def coordinates_of(grid: Grid, mark_unknown: bool) -> "Coordinates | Stations":
    return Stations(grid) if grid.is_of_points else Coordinates(grid, mark_unknown)


class Stations:
    """As `Coordinates`, for CF's time series. Stations that have no names are numbered."""

    def __init__(self, grid: Grid) -> None:
        self._grid, self.lengths = grid, {"station": grid.size}
        longest = max(len(name.encode()) for name in grid.names or [""])
        self._width = longest // 4 * 4 + 4
        """In whole words, so that the names need no padding after them."""

    def define(self, file: netCDF4.Dataset) -> dict[str, str]:
        file.createDimension("station", 1)
        fill = None if self._grid.mask.all() else FILL
        for name, labels in _AXES.items():
            file.createVariable(name, "f8", ("station",), fill_value=fill).setncatts(labels)
        if not self._grid.names:
            numbers = file.createVariable("station", "i4", ("station",))
            numbers.setncatts({"long_name": "station number", "cf_role": "timeseries_id"})
            return {"coordinates": "lat lon"}
        file.createDimension("name_length", self._width)
        names = file.createVariable("station_name", "S1", ("station", "name_length"))
        names.setncatts({"long_name": "station", "cf_role": "timeseries_id", "_Encoding": "utf-8"})
        return {"coordinates": "lat lon station_name"}

    def values(self, band: range) -> dict[str, NDArray[Any]]:
        cells = cells_in(self._grid, band)
        known = cells.mask | (cells.lon[:, 0] != cells.lat[:, 0])
        found = {n: np.where(known, at, FILL) for n, at in zip(_AXES, cells.centres(), strict=True)}
        if not self._grid.names:
            return found | {"station": cells.index.astype(">i4")}
        names = [name.encode() for name in self._grid.names[band.start : band.stop]]
        return found | {"station_name": np.array(names, f"S{self._width}")}


class Coordinates:
    """A grid's variables. They are defined on dimensions of length 1, and written by bands."""

    def __init__(self, grid: Grid, mark_unknown: bool) -> None:
        self._grid, self._mark_unknown = grid, mark_unknown
        names = ("lat", "lon") if grid.is_rectilinear else ("y", "x")
        is_table = len(grid.shape) == 2
        self.lengths = dict(
            zip(names, grid.shape, strict=True) if is_table else [("cell", grid.size)]
        )
        """Of the dimensions of a field on this grid."""

    def define(self, file: netCDF4.Dataset) -> dict[str, str]:
        """Gives the attributes that tie a field to the coordinates."""
        if self._grid.is_rectilinear:
            for name in _AXES:
                file.createDimension(name, 1)
                _define_axis(file, name, (name, "bnds"), None)
                file[name].axis = "X" if name == "lon" else "Y"
            return {}
        for name in self.lengths:
            file.createDimension(name, 1)
        file.createDimension("vertices", self._grid.cells([]).lon.shape[1])
        has_gaps = self._mark_unknown and any(
            _placeless(cells).any() for cells in masked_cells(self._grid)
        )
        for name in _AXES:
            _define_axis(file, name, (*self.lengths, "vertices"), FILL if has_gaps else None)
        # Without this hint, CDO takes the levels of a mesh for the rows of a grid.
        hint = {"CDI_grid_type": "unstructured"} if "cell" in self.lengths else {}
        return {"coordinates": "lat lon", **hint}

    def values(self, band: range) -> dict[str, Floats]:
        """By variable, the rows from the band's start. The first band has a lattice's axes."""
        grid, found = self._grid, dict[str, Floats]()
        if grid.is_rectilinear:
            lines = grid.cells([]).centre_lines()
            for name, centres, edges in zip(_AXES, lines, (grid.lon, grid.lat), strict=True):
                found |= {name: centres, f"{name}_bnds": sliding_window_view(edges, 2)}
            return found if 0 in band else {}
        cells = cells_in(grid, band)
        lon, lat = np.nan_to_num(cells.centres())
        turns = np.round((cells.lon - lon[:, None]) / 360)
        corners = _anticlockwise(cells.lon - 360 * turns, cells.lat)
        placeless = _placeless(cells) & self._mark_unknown
        # One NaN among the bounds would spoil every area mean that CDO takes.
        unbounded = placeless[:, None] | (~np.isfinite(corners).all(axis=0) & self._mark_unknown)
        for name, centres, bounds in zip(_AXES, (lon, lat), corners, strict=True):
            found[name] = np.where(placeless, FILL, centres)
            found[f"{name}_bnds"] = np.where(unbounded, FILL, bounds)
        return found


def _placeless(cells: Cells) -> Bools:
    """No rank has told of such a cell, or its model has left the coordinates blank."""
    lon, lat = np.nan_to_num(cells.centres())
    shapeless = ~cells.mask & ~(cells.area() > 0)
    return np.asarray(shapeless & ((cells.lon_centres is None) | (lon == lat) | (abs(lat) > 90)))


def _define_axis(
    file: netCDF4.Dataset, name: str, dimensions: tuple[str, ...], fill: float | None
) -> None:
    axis = file.createVariable(name, "f8", dimensions[:-1], fill_value=fill)
    axis.setncatts(_AXES[name] | {"bounds": f"{name}_bnds"})
    file.createVariable(f"{name}_bnds", "f8", dimensions)


def _anticlockwise(lon: NDArray[Any], lat: NDArray[Any]) -> list[NDArray[Any]]:
    """The corners in the order that CF asks for. A grid may have them either way round."""
    points = vectors(lon, lat)
    spokes = points - points[:, :1]
    turn = (np.cross(spokes[:, :-1], spokes[:, 1:]).sum(axis=1) * points[:, 0]).sum(axis=1)
    return [np.where(turn[:, None] < 0, each[:, ::-1], each) for each in (lon, lat)]
