"""A stand-in makes a put that is read ahead at its own time, as a model would."""

import sys

import numpy as np
import xarray as xr

from tests.support.launch.rewinding import component, job, prepare

AIR = f"""
run = {{ start = "2030-01-01", end = "4d" }}
[components.air]
ranks = 1
command = "{sys.executable} -m gridlink stand-in air forcing.nc --stamped instant"
checkpoint_every = "4d"
outputs.state = {{ every = "1d", fields = ["x"] }}
outputs.water = {{ every = "1d", fields = ["y"] }}
"""
READS = """inputs.water = "air.water"
inputs.state = { from = "air.state", every = "6h", between = "linear", max_behind = 1 }
"""


def test_so_that_put_holds_none_of_its_other_outputs_back(start_run):
    sea = """
        for t in link.times(DAY // 4):
            for name in "water", "state":
                if link.due(name, t):
                    link.get(name, t)
    """
    run = prepare(start_run, AIR + component("sea", READS), sea=sea)
    coordinates = {
        "time": ("time", np.arange(6), {"units": "days since 2030-01-01"}),
        "lon": ("lon", np.arange(8) * 45 + 22.5, {"units": "degrees_east"}),
        "lat": ("lat", np.arange(4) * 45 - 67.5, {"units": "degrees_north"}),
    }
    fields = dict.fromkeys("xy", (("time", "lat", "lon"), np.ones((6, 4, 8))))
    xr.Dataset(fields, coordinates).to_netcdf(run.path / "forcing.nc")
    assert (done := job(run)).returncode == 0, done.stderr
