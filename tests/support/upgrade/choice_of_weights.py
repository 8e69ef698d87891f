"""A run whose weights under 0.4.0 differ from today's."""

import os
from unittest.mock import patch

import numpy as np

from tests.support.stories import globe

TEXT = """
[components.land]
ranks = 1
outputs.out = { every = 1, fields.x = { units = "m3 s-1", extensive = true } }
[components.sea]
ranks = 2
inputs.in = { from = "land.out", max_behind = 8 }
[components.ocean]
ranks = 6
grid = { file = "ocean.nc", variable = "sst" }
outputs.out = { every = 1, fields.x = "K" }
[components.air]
ranks = 2
grid = "air.nc"
[components.air.inputs.in]
from = "ocean.out"
weights = "map.nc"
fill = "nearest"
max_behind = 8
delivery = "bundled"
"""
AS_IF_LARGE = """
from gridlink.plan.sums import offload
from gridlink.plan.tiling import tiles

tiles.SOURCES, offload.SOURCES, offload.COARSER, offload.FEWEST = 1, 1, 0, 1
"""
BROKERS = 8


def join(run, component, rank, broker, **options):
    with patch.dict(os.environ, GRIDLINK_BROKER=f"b{broker}"):
        return run.join(component, rank, **options)


def put(run, *times):
    """Each of the ocean's ranks puts its number."""
    for rank, cells in enumerate(np.arange(648).reshape(6, -1)):
        with join(run, "ocean", rank, rank + 2, cells=cells) as link:
            for t in times:
                link.put("out", t, {"x": np.full(108, float(rank))})


def read(run, component, *ends):
    """Each rank has a shard of its own. Gives the last cell of each of its reads."""
    if component == "sea":
        shares = [{"grid": globe(1, 2), "cells": np.array([rank])} for rank in (0, 1)]
    else:
        shares = [{"cells": cells} for cells in np.split(np.arange(104), [16])]
    links = [join(run, component, rank, rank, **share) for rank, share in enumerate(shares)]
    got = [
        [
            link.get("in", t, timeout=60)["x"].filled(-1)[-1]
            for t in range(link.next_time("in"), end)
        ]
        for link, end in zip(links, ends, strict=True)
    ]
    for link in links:
        link.close()
    return [np.round(each, 2).tolist() for each in got]
