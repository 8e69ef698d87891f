"""Couples Veros."""

import sys

from ocean_setup import INSIDE, OWN, Ocean
from planet import CELLS, DAY, GRID

import gridlink

with gridlink.join("ocean", grid=GRID, cells=CELLS[OWN]) as link:
    restart_file = f"{link.folder.path}/ocean.{{}}.h5".format
    ocean = Ocean(restart_file(link.restart_time) if link.restart_time else None)
    vs = ocean.state.variables
    for t in range(link.restart_time, int(sys.argv[1]) * DAY, DAY):
        link.put("surface", t, {"sst": vs.temp[INSIDE][..., -1, vs.tau]})
        for name, values in {**link.get("fluxes", t), **link.get("wind", t)}.items():
            ocean.assign(name, values)
        ocean.step(ocean.state)
        taken = {"heat": vs.forc_temp_surface[INSIDE], "salt": vs.forc_salt_surface[INSIDE]}
        link.put("taken", t, taken)
        if link.checkpoint_due(t + DAY):
            ocean.write_restart(restart_file(t + DAY))
            link.checkpoint(t + DAY)
