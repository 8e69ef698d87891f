"""A run for puts of labelled arrays."""

import xarray as xr

from gridlink import Grid

RUN = """
[components.a]
ranks = 1
outputs.out = { every = 1, fields.t = { units = "K", standard_name = "air_temperature" } }
outputs.deep = { every = 1, fields.t = { levels = 2 } }
[components.b]
ranks = 1
inputs.in = { from = "a.out" }
inputs.deep = { from = "a.deep" }
"""
GRID = Grid.rectilinear([0, 180, 360], [-2, 0, 2])
VALUES = [[1.0, 2.0], [3.0, 4.0]]
FIELD = xr.DataArray(VALUES, {"lat": [-1, 1], "lon": [90, 270]}, attrs={"units": "kelvin"})
