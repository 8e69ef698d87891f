"""A grid whose halo differs from the cells that it repeats."""

import numpy as np

COLUMN, ROW = np.meshgrid(np.arange(-1, 13), np.arange(2))
HALO, CELLS = (COLUMN < 0) | (COLUMN > 11), ROW * 12 + COLUMN % 12
LON, LAT = 30.0 * (COLUMN[..., None] + [0, 1, 1, 0]), 20.0 * (ROW[..., None] + [0, 0, 1, 1])
UNFILLED = {
    "mask": HALO | (CELLS % 11 > 0),
    "angle": np.where(HALO, 0, 90.0),
    "model_area": np.where(HALO, 1, 0.2),
}
