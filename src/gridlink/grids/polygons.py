"""Cells with great-circle edges, given as (cells, corners) longitudes and latitudes in degrees."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids import _geometry, search
from gridlink.grids.arrays import Bools, Floats, Ints, dot, unit
from gridlink.grids.batches import in_batches
from gridlink.grids.edges import SINGLE_PRECISION

MAX_CORNERS = 64

_FAULTS = {
    1: "has a corner that is not a place on the sphere. Give finite degrees, longitudes first",
    2: "does not fit in a hemisphere. Split it, or use Grid.rectilinear for bands and caps",
    3: "has no area. List its corners in order round it, and pad by repeating the last",
    4: "has edges that cross. List its corners in order round it",
}


@dataclass(frozen=True)
class Measures:
    """One row for each cell. A cell with a corner that is no place has zeros."""

    table: Floats

    @property
    def area(self) -> Floats:
        return self.table[:, 0]

    @property
    def moment(self) -> Floats:
        """The integral of the position vector, which points to the centroid."""
        return self.table[:, 1:4]

    @property
    def box(self) -> Floats:
        return self.table[:, 4:8]

    @property
    def diameter(self) -> Floats:
        return self.table[:, 8]


def measure(lon: Floats, lat: Floats) -> Measures:
    lon, lat = np.ascontiguousarray(lon), np.ascontiguousarray(lat)
    table = np.empty((len(lon), 9))
    in_batches(lambda at: _geometry.measure(lon[at], lat[at], lon.shape[1], table[at]), len(lon))
    return Measures(table)


def vectors(lon: Floats, lat: Floats) -> Floats:
    """Unit vectors, along a new last axis."""
    out = np.empty((*lon.shape, 3))
    _geometry.vectors(np.ascontiguousarray(lon), np.ascontiguousarray(lat), out)
    return out


def degrees(directions: Floats) -> tuple[Floats, Floats]:
    """The longitudes and latitudes that (n, 3) vectors point to."""
    lon, lat = np.empty((2, len(directions)))
    in_batches(
        lambda at: _geometry.degrees(lon[at], lat[at], np.ascontiguousarray(directions[at])),
        len(directions),
    )
    return lon, lat


def tangents(lon: Floats, lat: Floats) -> tuple[Floats, Floats]:
    """Unit vectors pointing east and north."""
    return vectors(lon + 90, np.zeros_like(lat)), vectors(lon, lat + 90)


def tidy(lon: Floats, lat: Floats) -> None:
    """Pads short cells with their last corner, and brings back corners rounded past a pole."""
    if lon.shape[1] > MAX_CORNERS:
        raise ConfigError(
            f"the cells have {lon.shape[1]} corners each, and the limit is {MAX_CORNERS}. "
            "The corners must be the last axis of lon_corners and lat_corners."
        )
    if lat.min(initial=0) >= -90 and lat.max(initial=0) <= 90:
        return
    rounded = np.abs(np.abs(lat) - 90) <= SINGLE_PRECISION
    lat[rounded] = np.clip(lat[rounded], -90, 90)
    absent = np.isnan(lon) & np.isnan(lat)
    padding = np.logical_and.accumulate(absent[:, ::-1], axis=1)[:, ::-1]
    for corner in range(1, lon.shape[1]):
        for values in (lon, lat):
            np.copyto(values[:, corner], values[:, corner - 1], where=padding[:, corner])


def faults(lon: Floats, lat: Floats) -> NDArray[np.uint8]:
    """For each cell, 0 if it has a meaning as a polygon."""
    found = np.empty(len(lon), np.uint8)
    in_batches(lambda at: _geometry.faults(lon[at], lat[at], lon.shape[1], found[at]), len(lon))
    return found


def check(lon: Floats, lat: Floats, mask: Bools, index: Ints, shape: tuple[int, ...]) -> None:
    """Refuses an unmasked cell that has no meaning as a polygon."""
    found = faults(lon, lat)
    wrong = np.flatnonzero(mask & (found > 0))
    if not len(wrong):
        return
    at = wrong[0]
    place = ""
    if len(shape) > 1:
        place = f" at {tuple(int(along) for along in np.unravel_index(index[at], shape))}"
    corners = ", ".join(f"({x:.8g}, {y:.8g})" for x, y in zip(lon[at], lat[at], strict=True))
    others = f" {len(wrong)} unmasked cells are at fault in all." if len(wrong) > 1 else ""
    raise ConfigError(
        f"cell {index[at]}{place} of the grid of shape {shape}, with (lon, lat) corners {corners}, "
        f"{_FAULTS[int(found[at])]}; or mask the cell.{others}"
    )


def tolerance(area: Floats, diameter: Floats) -> Floats:
    """How far apart, in radians, two copies of one of a cell's corners may be."""
    width = area / np.maximum(np.radians(diameter), 1e-300)
    return np.asarray(np.minimum(width / 100, np.radians(SINGLE_PRECISION)))


def originals(lon: Floats, lat: Floats, measures: Measures, mask: Bools) -> Ints:
    """For each unmasked cell, the first unmasked one with its corners in any order; else itself."""
    near, centroids = np.empty(len(lon)), np.empty((len(lon), 3))

    def prepare(at: slice) -> None:
        near[at] = tolerance(measures.area[at], measures.diameter[at]) * mask[at]
        centroids[at] = unit(measures.moment[at])

    in_batches(prepare, len(lon))
    first = search.coinciding(centroids, near)
    later = np.flatnonzero(first != np.arange(len(first)))
    these, those = (vectors(lon[at], lat[at]) for at in (later, first[later]))
    apart = these[:, :, None] - those[:, None]
    same: Any = dot(apart, apart) <= near[later, None, None] ** 2
    unlike = later[~(same.any(axis=1).all(axis=1) & same.any(axis=2).all(axis=1))]
    first[unlike] = unlike
    return first
