"""The run whose archive 0.3.0 left in mid-month."""

import numpy as np

from gridlink import Grid

DAY = 86400
TEXT = """
[run]
start = "2030-02-01"
[components.ocean]
ranks = 1
[components.ocean.outputs.surface]
every = "12h"
fields.flow = {}
fields.u = { standard_name = "sea_water_x_velocity" }
fields.v = { standard_name = "sea_water_y_velocity" }
[components.archiver]
ranks = 2
[components.archiver.inputs.sea]
from = "ocean.surface"
every = "1d"
reduce = "mean"
"""
GAINED = TEXT.replace("flow = {}", 'flow = { extensive = true }\nvectors = [["u", "v"]]')
GRID = Grid.rectilinear([0, 10, 20], [0, 10, 20], centres=([4, 14], [3, 13]), angle=[[90] * 2] * 2)
CELLS = np.arange(4.0).reshape(2, 2)


def put_days(link, first, last):
    for t in range(first * DAY + DAY // 2 if first else 0, last * DAY + 1, DAY // 2):
        link.put("surface", t, {"flow": CELLS + t / DAY, "u": CELLS, "v": -2 * CELLS})
