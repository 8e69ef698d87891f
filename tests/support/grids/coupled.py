"""Couples two grids by each method."""

import numpy as np

import gridlink
from tests.harness import results

METHODS = ["conservative", "conservative2", "bilinear", "nearest"]
RUN = """
[components.ocean]
ranks = {ranks}
[components.ocean.outputs.surface]
every = 1
fields.sst = {{}}
[components.atmosphere]
ranks = 1
"""
INPUT = """
[components.atmosphere.inputs.{0}]
from = "ocean.surface"
method = "{0}"
"""


def couple(start_run, source, target, values, parts):
    """Each ocean rank knows only its own cells' corners."""
    run = start_run(RUN.format(ranks=len(parts)) + "".join(map(INPUT.format, METHODS)))

    def ocean(rank):
        own = parts[rank]
        known = source.lon[own], source.lat[own], source.mask.ravel()[own]
        grid = gridlink.Grid.polygons(*known, cells=own, shape=source.shape)
        with gridlink.join("ocean", grid=grid, cells=own) as link:
            link.put("surface", 0, {"sst": values[own]})

    ranks = run.spawn_all("ocean", ocean)
    with run.join("atmosphere", grid=target) as link:
        found = {method: link.get(method, 0)["sst"].filled(np.nan) for method in METHODS}
    results(ranks)
    return found
