"""Map files, and exchanges through them."""

import numpy as np

from gridlink.config.spec import FieldSpec
from gridlink.regrid.weights import weights
from tests.support.grids.gridfiles import write
from tests.support.plan.exchange import globe

RUNOFF = {"f": FieldSpec(extensive=True)}


def saved(path, matrix, source, target, areas=True, **attributes):
    row, column = matrix.nonzero()
    variables = {
        "row": ("n_s", row + 1),
        "col": ("n_s", column + 1),
        "S": ("n_s", matrix[row, column]),
    }
    for side, cells in ("a", source.cells()), ("b", target.cells()):
        for axis, centres, corners in zip(
            "xy", cells.centres(), cells.corner_degrees(), strict=True
        ):
            variables[f"{axis}c_{side}"] = (f"n_{side}", centres)
            variables[f"{axis}v_{side}"] = (f"n_{side} four", corners)
        variables[f"area_{side}"] = (f"n_{side}", cells.area() * areas)
    return str(write(path / "map.nc", variables, **attributes))


def dense(method, source, target):
    rows, matrix = (
        weights(method, source, target.cells()),
        np.zeros((target.size, np.prod(source.shape))),
    )
    matrix[rows.targets(), rows.sources] = rows.weights
    return matrix


def second_order(path, **said):
    """Each half of a cell has that cell's value, and some of a centred slope."""
    matrix = np.zeros((16, 8))
    for half in range(16):
        cell, slope = half // 2, (half % 2 - 0.5) / (3 + half // 2)
        matrix[half, [cell, (cell + 1) % 8, cell - 1]] = 1, slope, -slope
    return saved(path, matrix, globe(8, 1), globe(16, 1), **said), matrix


RIVERS = np.ma.masked_equal([0, 0, 50, 900, 70, 0, 30, 0.0], 0)
