"""Which parts of the sphere some cells may touch, as a coarse map of bins.

A cover is booleans shaped (rows, 2 * rows): equal steps of latitude from the South Pole, and of
longitude from 0°. Unlike one bounding box, it stays tight for scattered decompositions.
"""

import numpy as np

from gridlink.grids.arrays import Bools, Floats, Ints

_Spans = tuple[tuple[slice, slice], tuple[Ints, ...]]
SLACK = 1e-3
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
    bins = np.zeros((rows, 2, 2 * rows), bool)
    if len(boxes):
        window, (left, right, bottom, top) = _spans(boxes, rows)
        height, width = top.max() + 1, right.max() + 1

        def count(*corners: Ints) -> Ints:
            return np.bincount(np.concatenate(corners), minlength=height * width)

        steps = count(bottom * width + left, top * width + right)
        steps -= count(bottom * width + right, top * width + left)
        depth = steps.reshape(height, width).cumsum(axis=0).cumsum(axis=1)
        bins.reshape(rows, -1)[window] = depth[:-1, :-1]
    return bins[:, 0] | bins[:, 1]


def touching(boxes: Floats, bins: Bools) -> Bools:
    """For each box, whether it touches a true bin."""
    if not len(boxes):
        return np.zeros(0, bool)
    return _touching(_spans(boxes, len(bins)), bins)


def _touching(spans: _Spans, bins: Bools) -> Bools:
    (band, columns), (left, right, bottom, top) = spans
    below = np.zeros((band.stop - band.start + 1, columns.stop - columns.start + 1), np.int32)
    below[1:, 1:] = np.tile(bins[band], 2)[:, columns]
    below = below.cumsum(axis=1, dtype=np.int32).cumsum(axis=0, dtype=np.int32)
    inside = below[top, right] - below[top, left] - below[bottom, right] + below[bottom, left]
    return np.asarray(inside > 0)


class Lookup:
    """`touching`, for the same boxes and many covers. A small box needs only its corners."""

    def __init__(self, boxes: Floats, rows: int) -> None:
        (band, columns), (left, right, bottom, top) = _spans(boxes, rows)
        down = [(y + band.start) * 2 * rows for y in (bottom, top - 1)]
        across = [(x + columns.start) % (2 * rows) for x in (left, right - 1)]
        self._corners = np.array([y + x for y in down for x in across])
        self._large = np.flatnonzero((right - left > 2) | (top - bottom > 2))
        self._spans = _spans(boxes[self._large], rows) if len(self._large) else None

    def touching(self, bins: Bools) -> Bools:
        found = np.asarray(bins.take(self._corners).any(axis=0))
        if self._spans:
            found[self._large] = _touching(self._spans, bins)
        return found


def _spans(boxes: Floats, rows: int) -> _Spans:
    """The window that the boxes take up, on a map that goes twice round the sphere, and their
    half-open ranges of bins within it: left, right, bottom and top."""
    padded = boxes + np.array([-SLACK, SLACK, 90 - SLACK, 90 + SLACK])
    west, east, south, north = np.floor(padded * (rows / 180)).astype(np.int64).T
    left = west % (2 * rows)
    right = left + np.minimum(east - west + 1, 2 * rows)
    bottom, top = np.clip(south, 0, rows - 1), np.clip(north, 0, rows - 1) + 1
    x, y = left.min(), bottom.min()
    return (slice(y, top.max()), slice(x, right.max())), (left - x, right - x, bottom - y, top - y)
