"""Small netCDF files on a grid of two rows and `columns` columns."""

import numpy as np
import xarray as xr

from gridlink import Grid


def grid_of(columns, mask=None):
    return Grid.rectilinear(np.linspace(0, 360, columns + 1), [-90, 0, 90], mask)


def dataset(values, name="x", days=None, units="K", since="2030-01-01", calendar="standard"):
    values = np.asarray(values, float)
    columns = values.shape[-1]
    coords = {"lat": [-45.0, 45.0], "lon": (np.arange(columns) + 0.5) * 360 / columns}
    dims = ["lat", "lon"]
    if values.ndim > 2 + (days is not None):
        dims.insert(0, "category")
    if days is not None:
        dims.insert(0, "time")
        coords["time"] = "time", days, {"units": f"days since {since}", "calendar": calendar}
    labels = {"units": units} | ({} if days is None else {"cell_methods": "time: point"})
    return as_a_model_writes(xr.Dataset({name: (dims, values, labels)}, coords))


def as_a_model_writes(data):
    """Only xarray gives coordinates a fill value, which makes a file's labels doubtful."""
    for name in data.coords:
        data[name].encoding["_FillValue"] = None
    return data


def as_xarray_writes(data):
    for name in data.coords:
        data[name].encoding.pop("_FillValue", None)
    return data
