"""Public: the geometry of a grid's cells, for programs that describe or draw them."""

from gridlink.config.spec import EARTH_RADIUS
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.polygons import MAX_CORNERS, measure, vectors
from gridlink.plan.registration import scalar_grid

__all__ = [
    "EARTH_RADIUS",
    "MAX_CORNERS",
    "Bools",
    "Cells",
    "Floats",
    "Ints",
    "measure",
    "scalar_grid",
    "vectors",
]
