"""A small atmosphere for the viewer to show."""

import numpy as np

from gridlink import Grid

GRID = Grid.rectilinear(np.linspace(0, 360, 13), np.linspace(-90, 90, 7))
AIR = """
run.start = "2030-01-01"
timeouts.lost = "1h"
[components.air]
ranks = 1
checkpoint_every = "2d"
outputs.state = { every = "1d", fields = { x = "1", y = "1e-3", z = "Pa" } }
"""
VIEWER = '[components.viewer]\nranks = 1\ninputs.air = "air.state"\n'


def put(link, day, x=2.0, y=35.0, z=101325.0):
    if day % 2 == 0:
        link.checkpoint(day * 86400)
    given = {"x": x, "y": y, "z": z}
    link.put("state", day * 86400, {n: value + np.zeros(GRID.shape) for n, value in given.items()})


def with_nan(value):
    return np.where(GRID.index == 40, np.nan, value)
