"""A native atmosphere on a 10° grid. It draws the sea towards the air's temperature."""

import numpy as np

import gridlink

grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 37), np.linspace(-90, 90, 19))
air = 250 + 50 * np.cos(np.radians(np.arange(-85, 90, 10)))[:, None]

with gridlink.join("atmosphere", grid=grid) as link:
    for t in link.times(3600):
        sst = link.get("sea", t)["sst"]
        link.put("fluxes", t, {"heat": 40 * (air - sst)})
