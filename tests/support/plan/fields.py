"""A mask of continents, and a smooth field."""

import numpy as np


def smooth(grid):
    x, y, z = grid.cells().points().T
    return 2 + x * y + z


def continents(grid):
    x, y, z = grid.cells().points().T
    return (np.sin(4 * x + 1) * np.cos(3 * y) + z / 2 < 0.3).reshape(grid.shape)
