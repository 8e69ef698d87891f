"""Grids whose seams and corners are hard to get right."""

import numpy as np

from gridlink import Grid

RING = np.linspace(-0.4, 359.6, 451).astype("f4")
CORNERS = [
    np.stack([c[:-1, :-1], c[:-1, 1:], c[1:, 1:], c[1:, :-1]], -1)
    for c in np.meshgrid(RING, [60, 61, 62])
]
GRIDS = {
    "ring": Grid.rectilinear(RING, [60, 61, 62]),
    "halo": Grid.rectilinear((np.arange(454) * 0.8 - 1.2).astype("f4"), [60, 61, 62]),
    "polygons": Grid.polygons(*CORNERS),
    "boxes": Grid.polygons(*CORNERS, parallels=True),
}


def reduced_corners(counts):
    counts = np.array(counts)
    row, column = np.repeat(range(len(counts)), counts), np.hstack([*map(np.arange, counts)])
    lon = np.add.outer(column, [-0.5, 0.5, 0.5, -0.5]) * 360 / counts[row, None]
    return lon, np.linspace(90, -90, len(counts) + 1)[np.add.outer(row, [1, 1, 0, 0])]
