"""Small netCDF files for the readers' tests."""

import netCDF4
import numpy as np
import pytest

from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid

EAST, NORTH = {"units": "degrees_east"}, {"units": "degrees_north"}
LON_EDGES, LAT_EDGES = np.linspace(0, 360, 13), np.linspace(-90, 90, 7)
LON, LAT = LON_EDGES[:-1] + 15, LAT_EDGES[:-1] + 15
SEA = np.arange(72).reshape(6, 12) % 5 > 0
SEA[0] = False


def write(path, variables, form="NETCDF4", unlimited=(), **attributes):
    """Each variable is (dimensions, values[, attributes]), and is stored exactly as given."""
    with netCDF4.Dataset(path, "w", format=form) as file:
        file.setncatts(attributes)
        for name, (dimensions, values, *rest) in variables.items():
            values, own = np.asarray(values), dict(*rest)
            if values.dtype == np.int64:
                values = values.astype(np.int32)
            for dimension, size in zip(dimensions.split(), values.shape, strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, None if dimension in unlimited else size)
            variable = file.createVariable(
                name, values.dtype, dimensions.split(), fill_value=own.pop("_FillValue", None)
            )
            variable.setncatts(own)
            variable.set_auto_maskandscale(False)
            variable[...] = values
    return path


def axes(lon=LON, lat=LAT):
    return {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)}


def pairs(edges):
    return np.column_stack([edges[:-1], edges[1:]])


def quads(nodes):
    return np.stack([nodes[:-1, :-1], nodes[:-1, 1:], nodes[1:, 1:], nodes[1:, :-1]], axis=-1)


def sheared(rows=4, columns=5, step=2.0, offset=0.0):
    """A lattice of points that is not rectilinear, across the date line."""
    j, i = np.indices((rows, columns)) + offset
    return (175 + step * (i + 0.3 * j) + 180) % 360 - 180, 10 + step * (j + 0.2 * i)


def refusal(path, **options):
    with pytest.raises(ConfigError) as caught:
        Grid.from_file(path, **options)
    return str(caught.value)
