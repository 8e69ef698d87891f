"""Writes a map file, and runs a job through it."""

import netCDF4
import numpy as np

from tests.support.stories import INDEX, check, put


def write_map(path, shift):
    with netCDF4.Dataset(path, "w") as file:
        for name in ("n_s", "n_a", "n_b"):
            file.createDimension(name, INDEX.size)
        file.createVariable("row", "i4", ("n_s",))[:] = INDEX.ravel() + 1
        file.createVariable("col", "i4", ("n_s",))[:] = np.roll(INDEX, shift).ravel() + 1
        file.createVariable("S", "f8", ("n_s",))[:] = 1


def job(run, end, shift):
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(ocean.restart_time, end, 10):
        put(ocean, t)
        check(air.get("ocean", t), t, np.roll(INDEX, shift))
        if (t + 10) % 40 == 0:
            ocean.checkpoint(t + 10), air.checkpoint(t + 10)
    ocean.close(), air.close()
    run.down()
