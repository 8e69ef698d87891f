"""A run with levels, and arrays at given depths."""

import xarray

from tests.support.stand_in.parts import RUN

DEPTHS = 'values = [5, 15, 30], units = "m", positive = "down"'


def started(start_run, levels):
    return start_run(
        RUN.replace('fields = ["x"]', f"scalars = true, fields.z.levels = {{{levels}}}")
    )


def at_depths(*depths, **others):
    coordinates = {"depth": list(depths), **others}
    labelled = {name: ("depth", values, {"units": "m"}) for name, values in coordinates.items()}
    return xarray.DataArray([1.0, 2.0, 3.0], labelled, "depth")
