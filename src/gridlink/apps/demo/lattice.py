"""Evenly spaced global grids, and the textbook regridding between them that checks Gridlink's."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gridlink.apps.demo.synthetic import Flags, Floats, Indices

_OVERLAPS_AT_ONCE = 1 << 15
_ROWS_AT_ONCE = 8
_SHORE = 0.29

Sample = Callable[[Indices, Indices], tuple[Floats, Flags]]
"""The values and their validity, at rows and columns that broadcast."""


class Lattice(NamedTuple):
    rows: int
    columns: int

    def edges(self) -> tuple[Floats, Floats]:
        """Longitudes and latitudes, in degrees."""
        return np.linspace(0, 360, self.columns + 1), np.linspace(-90, 90, self.rows + 1)

    def centres(self, row: Indices, column: Indices) -> tuple[Floats, Floats]:
        """The columns' longitudes and the rows' latitudes, in radians."""
        return (column + 0.5) * (2 * np.pi / self.columns), ((row + 0.5) / self.rows - 0.5) * np.pi


class Continents:
    """Made-up land on three tenths of a lattice: the crests of four waves, and a southern cap."""

    def __init__(self, lattice: Lattice) -> None:
        self._lattice = lattice
        lon, lat = lattice.centres(np.arange(lattice.rows), np.arange(lattice.columns))
        across = [np.sin(3 * lon + 1), np.sin(5 * lon), np.cos(11 * lon), np.sin(29 * lon)]
        along = [
            np.cos(2 * lat - 0.5),
            0.5 * np.sin(4 * lat + 1),
            0.2 * np.cos(9 * lat),
            0.08 * np.sin(23 * lat),
        ]
        self._across, self._along = np.stack(across), np.cos(lat) * np.stack(along)
        self._first_row = np.searchsorted(lat, -1.25 + 0.08 * np.sin(2 * lon), side="right")
        """For each column, the first row north of the cap."""

    def is_sea(self, row: Indices, column: Indices) -> Flags:
        height = sum(a[row] * b[column] for a, b in zip(self._along, self._across, strict=True))
        sea: Flags = (height < _SHORE) & (row >= self._first_row[column])
        return sea

    def mask(self) -> Flags:
        """`is_sea` for all cells, at under a nanosecond each."""
        sea = np.zeros(self._lattice, bool)
        south, north = self._first_row.min(), self._first_row.max()
        for row in range(south, len(sea), _ROWS_AT_ONCE):
            rows = slice(row, row + _ROWS_AT_ONCE)
            np.less(self._along.T[rows] @ self._across, _SHORE, out=sea[rows])
        sea[south:north] &= np.arange(south, north)[:, None] >= self._first_row
        return sea


def shares(targets: int, sources: int, latitude: bool) -> tuple[Indices, Floats]:
    """Along one axis: the sources under each target, and the share of it that each covers.

    Edges are counted in whole 1 / (targets * sources) of the axis, so edges that coincide do so
    exactly. Short lists are padded with a share of 0.
    """
    start = np.arange(targets)[:, None] * sources
    stop = start + sources
    first = start // targets
    under = first + np.arange(np.max((stop - 1) // targets - first) + 1)
    low, high = np.clip(under * targets, start, stop), np.clip((under + 1) * targets, start, stop)

    def size(a: Indices, b: Indices) -> Floats:
        half = np.pi / (2 * targets * sources)
        return np.sin((a + b) * half) * np.sin((b - a) * half) if latitude else (b - a) * 1.0

    return np.minimum(under, sources - 1), size(low, high) / size(start, stop)


def regrid(source: Lattice, sample: Sample, to: Lattice, cells: Indices) -> tuple[Floats, Floats]:
    """The area means over `cells` of the valid values that `sample` gives, and the valid shares."""
    rows, row_share = shares(to.rows, source.rows, latitude=True)
    columns, column_share = shares(to.columns, source.columns, latitude=False)
    batches = 1 + cells.size * rows.shape[1] * columns.shape[1] // _OVERLAPS_AT_ONCE
    sums, fractions = [], []
    for batch in np.array_split(cells, batches):
        j, i = np.divmod(batch, to.columns)
        values, valid = sample(rows[j][:, :, None], columns[i][:, None, :])
        weight = row_share[j][:, :, None] * column_share[i][:, None, :] * valid
        sums.append(np.einsum("pcji,cji->pc", values, weight))
        fractions.append(weight.sum(axis=(-2, -1)))
    fraction = np.concatenate(fractions)
    return np.concatenate(sums, axis=-1) / np.where(fraction > 0, fraction, 1), fraction


def interpolate(
    source: Lattice, sample: Callable[[Indices], Floats], to: Lattice, cells: Indices
) -> Floats:
    """Linear in both angles between the source's centres. `sample` takes its flat indices.

    Past a pole, the next row is the last one again, on the other side of the globe.
    """
    row, column = np.divmod(cells, to.columns)
    y = (row + 0.5) * source.rows / to.rows - 0.5
    shares = []
    for j in _around(y):
        inside = j.clip(0, source.rows - 1)
        x = ((column + 0.5) / to.columns + (j != inside) / 2) * source.columns - 0.5
        for i in _around(x):
            values = sample(inside * source.columns + i % source.columns)
            shares.append(values * (1 - abs(y - j)) * (1 - abs(x - i)))
    return np.asarray(np.sum(shares, axis=0))


def _around(place: Floats) -> tuple[Indices, Indices]:
    below = np.floor(place).astype(np.int64)
    return below, below + 1
