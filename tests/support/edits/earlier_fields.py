"""Jobs whose input changes its fields and its settings."""

import numpy as np

from gridlink import Grid
from tests.harness import PATIENCE
from tests.support.stories import GRID

PUT = {"u": 1, "v": 2, "taux": 100, "tauy": 200, "cover": 1, "sst": 300, "bergs": 5, "depth": 7}
TURNED = Grid.rectilinear(
    np.linspace(0, 360, 7), np.linspace(-90, 90, 5), angle=np.full(GRID.shape, 90.0)
)
_LON, _LAT = np.meshgrid(np.arange(6) * 60.0, np.arange(4) * 40.0 - 80)
OVERLAPPING = Grid.polygons(np.add.outer(_LON, [0, 65, 65, 0]), np.add.outer(_LAT, [0, 0, 40, 40]))
"""No conservative weights can be made from it."""


def text(put, read):
    return f"""
[components.ocean]
ranks = 1
outputs.out = {{ every = 1, fields = {put} }}
[components.air]
ranks = 1
inputs.in = {{ from = "ocean.out", max_behind = 9, fields = {read} }}
"""


def job(run, puts, reads, source=GRID, target=TURNED, input="in"):
    """The mean of each field, by read."""
    with run.link("ocean", grid=source) as ocean, run.link("air", grid=target) as air:
        for t in puts:
            names = ocean.spec.outputs["out"].fields
            ocean.put("out", t, {name: np.full(source.shape, float(PUT[name])) for name in names})
        frames = [air.get(input, t, timeout=PATIENCE) for t in reads]
        means = [{n: round(f[n].filled(np.nan).mean(), 6) for n in f} for f in frames]
    run.down()
    return means


def by(method):
    return text('["sst"]', f'["sst"], method = "{method}"')
