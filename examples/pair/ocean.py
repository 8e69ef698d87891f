import os

import numpy as np

import gridlink

grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 361), np.linspace(-90, 90, 181))
rows = np.array_split(grid.index, 2)[int(os.environ["GRIDLINK_RANK"])]

with gridlink.join("ocean", grid=grid, cells=rows) as link:
    for t in range(0, 3 * 3600, 1800):
        link.put("surface", t, {"sst": np.full(rows.shape, 288 + t / 3600)})
