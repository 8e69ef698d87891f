"""Weights by any method, for any part of the target grid."""

from gridlink.config.spec import Method
from gridlink.grids.cells import Cells
from gridlink.regrid import separable
from gridlink.regrid.rows import Rows


def weights(method: Method, source: Cells, target: Cells) -> Rows:
    """One row for each of `target`'s cells.

    A row has the same bits whichever other cells are given, as long as `source` holds every
    unmasked cell within `reach` of that target cell.
    """
    return separable.conservative(source.counted(), target.unmasked()).scattered(target.mask)


def reach(method: Method, source_diameter: float, target_diameter: float) -> float:
    """How far from a target cell, in degrees, a source cell may be and still affect its row.

    The diameters are the greatest `Cells.diameter` of any part of each grid.
    """
    if method == "conservative":
        return 0.0
    if method == "nearest":
        return source_diameter + target_diameter
    return 2 * source_diameter
