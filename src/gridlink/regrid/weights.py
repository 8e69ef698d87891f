"""Weights by any method, for any part of the target grid."""

import numpy as np

from gridlink.config.spec import Method
from gridlink.grids.arrays import distinct
from gridlink.grids.cells import Cells
from gridlink.regrid import bilinear, clipping, nearest, second_order, separable
from gridlink.regrid.rows import Rows


def weights(method: Method, source: Cells, target: Cells) -> Rows:
    """One row for each of `target`'s cells.

    Under every method, a row is empty exactly if its cell is masked or overlaps no unmasked source.
    A row has the same bits whichever other cells are given, as long as `source` holds every
    unmasked cell within `reach` of that target cell.
    """
    source, existing = source.counted(), target.unmasked()
    overlap = separable if source.rectilinear and existing.rectilinear else clipping
    rows: Rows = overlap.conservative(source, existing, moments=method == "conservative2")
    if method == "conservative2":
        rows = second_order.with_slopes(rows, source, existing)
    elif method != "conservative":
        covered = np.diff(rows.starts) > 0
        existing, rows = (
            existing.take(covered),
            Rows(distinct(rows.starts), rows.sources, rows.weights),
        )
        if method == "bilinear":
            rows = bilinear.interpolate(source, existing, rows)
        else:
            count = len(existing)
            rows = Rows(np.arange(count + 1), nearest.closest(existing, source)[0], np.ones(count))
        rows = rows.scattered(covered)
    return rows.scattered(target.mask)


def reach(method: Method, source_diameter: float, target_diameter: float) -> float:
    """How far from a target cell, in degrees, a source cell may be and still affect its row.

    The diameters are the greatest `Cells.diameter` of any part of each grid.
    """
    if method == "conservative":
        return 0.0
    if method == "nearest":
        return source_diameter + target_diameter
    return 2 * source_diameter
