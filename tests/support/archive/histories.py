"""Jobs of an archived run with daily puts, and rewinds between them."""

import re

import numpy as np
import xarray

import gridlink
from tests.harness import cli
from tests.support.archive import ocean
from tests.support.archive.archiver import start_archiver
from tests.support.archive.jobs import names
from tests.support.archive.ocean import DAY

DAILY = """
run.start = "1980-01-01"
[components.ocean]
ranks = {ranks}
checkpoint_every = "2d"
outputs.surface = {{ every = "1d", fields = ["x"] }}
[components.archiver]
ranks = {ranks}
{archiver}
"""
SEA = 'inputs.sea = "ocean.surface"'
NORTHERN = gridlink.Grid.rectilinear(ocean.LON, ocean.LAT, np.arange(72).reshape(6, 12) >= 36)
NO_LAND = gridlink.Grid.rectilinear(ocean.LON, ocean.LAT)
HALVES = NORTHERN.index[:3], NORTHERN.index[3:]


def put_daily(link, days, value=0):
    for day in days:
        if day % 2 == 0 and link.spec.checkpoint_every:
            link.checkpoint(day * DAY)
        link.put("surface", day * DAY, {"x": np.full(link.cell_shapes[""], value + day, float)})


def daily_job(run, days, *options, value=0):
    rank = start_archiver(run.up(), *options)
    with run.join("ocean", grid=NORTHERN) as link:
        put_daily(link, days, value)
    rank.wait()
    run.down()
    return rank


def means(folder, name="sea"):
    files = [file for file in names(folder) if re.match(rf"{name}_1980", file)]
    return [float(xarray.load_dataset(folder / file).x.mean()) for file in files]


def rewind(run, to):
    done = cli("rewind", "--dir", run.dir, "--to", to)
    assert done.returncode == 0, done.stderr
