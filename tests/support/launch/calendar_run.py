"""An atmosphere, an ocean, a yearly ice sheet and an archiver, with periods of days and months."""

import netCDF4
import numpy as np

from tests.harness import gridlink_command

_TEXT = """
run = {{ start = "{start}", calendar = "{calendar}", end = "{months}months" }}
storage.recover = "{recover}"

[components.atmosphere]
ranks = {ranks}
{model}
env.STEP = "12h"
outputs.air = {{ every = "12h", {fields} }}
inputs.sea = {{ from = "ocean.daily", lag = "1d" }}
inputs.season = {{ from = "ocean.monthly", every = "2months", reduce = "mean", lag = "1month" }}
inputs.ice = {{ from = "ice.sheet" }}

[components.ocean]
ranks = {ranks}
{model}
env.STEP = "1d"
outputs.daily = {{ every = "1d", {fields} }}
outputs.monthly = {{ every = "1month", {fields} }}
inputs.air = {{ from = "atmosphere.air", every = "1d", reduce = "mean", lag = "12h" }}
inputs.rain = {{ from = "atmosphere.air", every = "1month", reduce = "sum", lag = "12h" }}
inputs.late = {{ from = "atmosphere.air", every = "1month", lag = "3d", max_behind = 1 }}

[components.ice]
ranks = 1
{model}
env.STEP = "1month"
outputs.sheet = {{ every = "1year", {fields} }}
inputs.snow = {{ from = "atmosphere.air", every = "1year", reduce = "mean", lag = "12h" }}
inputs.shelf = {{ from = "ocean.monthly", lag = "1month", max_behind = 1 }}
inputs.coldest = {{ from = "ocean.daily", every = "1month", reduce = "min", lag = "1month" }}

[components.archiver]
ranks = 1
command = "gridlink archive"
inputs.sea = {{ from = "ocean.daily", every = "1month", reduce = "mean", lag = "1d" }}
"""


def run_file(months, recover="alone", start="2000-01-01", calendar="standard", ranks=2):
    model = 'command = "python -m tests.support.launch.calendar_model"\ncheckpoint_every = "1month"'
    return _TEXT.format(**locals(), fields='fields = ["x", "day"]')


def job(run, *options):
    return run.start(gridlink_command("run", run.file, "--dir", run.dir, *options))


def ends_with(status, process):
    assert process.wait() == status, process.output
    return process.output


def restart_files(run):
    return {file.name: file.read_bytes() for file in run.path.glob("*.npy")}


def archive(run):
    """By file: its bounds in days, its mean day, and the bits of `x`."""
    found = {}
    for file in sorted(run.path.glob("*/archive/*.nc")):
        with netCDF4.Dataset(file) as data:
            bounds = (data["time_bnds"][0] / 86400).tolist()
            found[file.name] = bounds, np.mean(data["day"][:]), data["x"][:].tobytes()
    return found


def assert_same_bits(run, unbroken):
    assert restart_files(run) == restart_files(unbroken) != {}
    assert archive(run) == archive(unbroken) != {}
    assert not [*run.path.glob("crash-*")]
