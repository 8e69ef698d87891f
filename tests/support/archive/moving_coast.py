"""An archived producer whose mask changes from day to day."""

import numpy as np

from gridlink import Grid
from gridlink.launch import local
from tests.harness import results
from tests.support.archive.archiver import start_archiver
from tests.support.stories import INDEX

DAY = 86400
TEXT = """
run.start = "2030-02-01"
storage.recover = "together"
[components.ocean]
ranks = 1
checkpoint_every = "1d"
outputs.out = {{ every = {0}, fields = ["x"] }}
[components.archiver]
ranks = 2
command = "gridlink archive"
inputs.sea = {{ from = "ocean.out", every = "2d", reduce = "mean", lag = {0} }}
"""
LON, LAT = np.meshgrid(np.arange(0.0, 60, 10), np.arange(0.0, 40, 10))
DAILY = TEXT.format(DAY).replace('"2d"', '"1d"').replace('"x"', '"v"')


def curvilinear(sea, **more):
    corners = np.add.outer(LON, [0, 10, 10, 0]), np.add.outer(LAT, [0, 0, 10, 10])
    return Grid.polygons(*corners, sea, **more)


def one_day(run, sea, *options, cells=INDEX, remask=True, **more):
    local.up(run.spec, run.folder, remask=remask)
    ranks = [start_archiver(run, *options, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=curvilinear(sea, **more), cells=cells) as ocean:
        ocean.put("out", t := ocean.restart_time, {"v": cells})
        ocean.checkpoint(t + DAY)
    results(ranks), run.down()
