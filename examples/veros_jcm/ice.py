"""Couples the sea ice."""

import sys

import numpy as np
from ice_model import FREEZING, first_thickness, grow, surface
from planet import CELLS, DAY, GRID

import gridlink

with gridlink.join("ice", grid=GRID, cells=CELLS) as link:
    restart_file = f"{link.folder.path}/ice.{{}}.npy".format
    thickness = np.load(restart_file(link.restart_time)) if link.restart_time else first_thickness()
    for t in range(link.restart_time, int(sys.argv[1]) * DAY, DAY):
        air = link.get("air", t)["temperature"] if link.due("air", t) else FREEZING
        link.put("surface", t, surface(thickness, air))
        thickness, fluxes = grow(thickness, link.get("sea", t)["sst"])
        link.put("fluxes", t, fluxes)
        if link.checkpoint_due(t + DAY):
            np.save(restart_file(t + DAY), thickness)
            link.checkpoint(t + DAY)
