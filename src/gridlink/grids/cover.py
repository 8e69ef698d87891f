"""Which parts of the sphere some cells may touch, as a coarse map of bins.

A cover is booleans shaped (rows, 2 * rows): equal steps of latitude from the South Pole, and of
longitude from 0°. Unlike one bounding box, it stays tight for scattered decompositions.
"""

import numpy as np

from gridlink.grids.arrays import Bools, Floats, Ints

_SLACK = 1e-3
"""Degrees added all round a box, so that copies of a cell that differ by rounding go together."""


def widen(boxes: Floats, reach: float) -> Floats:
    """Boxes that hold every point within `reach` degrees of these."""
    if not reach:
        return boxes
    west, east, south, north = boxes.T
    from_pole = 90 - np.maximum(np.abs(south), np.abs(north))
    clear = from_pole > reach
    sideways = np.full(len(boxes), 180.0)
    ratio = np.sin(np.radians(reach)) / np.sin(np.radians(from_pole[clear]))
    sideways[clear] = np.degrees(np.arcsin(np.minimum(ratio, 1)))
    return np.stack([west - sideways, east + sideways, south - reach, north + reach], axis=1)


def paint(boxes: Floats, rows: int) -> Bools:
    """The bins that these boxes touch."""
    left, right, bottom, top = _spans(boxes, rows)
    width = 4 * rows + 1

    def count(*corners: Ints) -> Ints:
        return np.bincount(np.concatenate(corners), minlength=(rows + 1) * width)

    steps = count(bottom * width + left, top * width + right)
    steps -= count(bottom * width + right, top * width + left)
    depth = steps.reshape(rows + 1, width).cumsum(axis=0).cumsum(axis=1)[:-1, :-1]
    return np.asarray(depth.reshape(rows, 2, 2 * rows).any(axis=1))


def touching(boxes: Floats, bins: Bools) -> Bools:
    """For each box, whether it touches a true bin."""
    left, right, bottom, top = _spans(boxes, len(bins))
    below = np.pad(np.tile(bins, 2).cumsum(axis=0).cumsum(axis=1), ((1, 0), (1, 0)))
    inside = below[top, right] - below[top, left] - below[bottom, right] + below[bottom, left]
    return np.asarray(inside > 0)


def _spans(boxes: Floats, rows: int) -> tuple[Ints, Ints, Ints, Ints]:
    """Half-open ranges of bins, on a map that goes twice round the sphere."""
    padded = boxes + np.array([-_SLACK, _SLACK, 90 - _SLACK, 90 + _SLACK])
    west, east, south, north = np.floor(padded * (rows / 180)).astype(np.int64).T
    left = west % (2 * rows)
    right = left + np.minimum(east - west + 1, 2 * rows)
    return left, right, np.clip(south, 0, rows - 1), np.clip(north, 0, rows - 1) + 1
