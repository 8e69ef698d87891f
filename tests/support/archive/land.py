"""An archiver that has one rank wholly over land."""

import numpy as np

from tests.harness import gridlink_command
from tests.support.stories import INDEX, globe

DAY = 86400
SEA = globe(6, 4, mask=INDEX >= 6)


def text(ranks):
    return f"""
run = {{ start = "2030-02-01", end = "28d" }}
[components.ocean]
ranks = 1
outputs.out = {{ every = "1d", fields.x = "K" }}
[components.archiver]
ranks = {ranks}
inputs.sea = {{ from = "ocean.out", every = "1d", reduce = "mean", lag = "1d" }}
"""


def archivers(run):
    command = gridlink_command("archive", "--component", "archiver", "--monthly")
    return [run.start(command, rank) for rank in range(run.spec.components["archiver"].ranks)]


def put(ocean, days):
    for day in days:
        ocean.put("out", day * DAY, {"x": np.full(SEA.shape, float(day))})
