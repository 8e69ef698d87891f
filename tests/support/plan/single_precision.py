"""Grids of each kind whose coordinates have single precision."""

import numpy as np

from gridlink.grids.grid import Grid
from tests.support.grids.gridfiles import quads
from tests.support.plan.exchange import Exchange, bits, dealt

LON, LAT = np.linspace(-0.4, 359.6, 151), np.linspace(-61.1, 70.3, 13)
"""In single precision, the ring overlaps itself."""
KINDS = {
    "lattice": Grid.rectilinear,
    "polygons": lambda *edges, mask: Grid.polygons(*map(quads, np.meshgrid(*edges)), mask=mask),
    "boxes": lambda *edges, mask: Grid.polygons(
        *map(quads, np.meshgrid(*edges)), mask=mask, parallels=True
    ),
}
VALUES = 1 + np.random.default_rng(0).random(12 * 150)
IS_SEA = np.random.default_rng(1).random((12, 150)) > 0.3


def read(coupling, source, target, values=VALUES):
    found = Exchange(coupling, source, target).read({"f": values})
    split = Exchange(coupling, source, target, dealt(source, 3, 1), dealt(target, 7), (1, 1))
    assert bits(split.read({"f": values})) == bits(found)
    return found["f"]
