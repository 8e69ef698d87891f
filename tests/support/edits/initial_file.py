"""Writes an input's `initial` file."""

import numpy as np

from tests.support.grids.gridfiles import EAST, NORTH, write


def initial_file(tmp_path, records):
    axes = {"lon": ("lon", [90.0, 270.0], EAST), "lat": ("lat", [-45.0, 45.0], NORTH)}
    axes["time"] = "time", np.arange(len(records)), {"units": "days since 2000-01-01"}
    x = "time lat lon", np.multiply.outer(records, np.ones((2, 2)))
    return write(tmp_path / "initial.nc", axes | {"x": x})
