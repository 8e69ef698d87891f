"""Some cells of one grid, with all that is needed to compute weights for them."""

import math
from collections.abc import Sequence
from functools import cached_property, reduce
from typing import Any, cast

import numpy as np
from msgspec import UNSET, Struct, UnsetType, structs
from numpy.typing import NDArray

from gridlink.grids import boxes, cover, edges, points, polygons
from gridlink.grids.arrays import Bools, Floats, Ints, unit
from gridlink.grids.batches import for_each, in_batches

_MANY = 1 << 14
"""Cells that are worth a thread for each array."""
_PER_CELL = ("index", "mask", "model_area", "angle")
_PER_POLYGON = ("lon", "lat", "lon_centres", "lat_centres")


class Cells(Struct, frozen=True, eq=False, kw_only=True, dict=True):
    """Whatever is computed here for one cell has the same bits in every subset that holds it."""

    shape: tuple[int, ...]
    """The whole grid's."""
    index: Ints
    """Global and ascending. Only in `versions` may one come twice."""
    mask: Bools
    lon: Floats
    """In degrees: the whole grid's edges if it is rectilinear, or else (cells, corners)."""
    lat: Floats
    lon_centres: Floats | None = None
    """For each of the whole grid's columns if it is rectilinear, or else for each cell."""
    lat_centres: Floats | None = None
    model_area: Floats | None = None
    """The model's own areas, in steradians."""
    angle: Floats | None = None
    """Of the grid's x direction, in degrees anticlockwise from east."""
    parallels: bool | UnsetType = UNSET
    """True if the polygons stand for boxes. Unset, it adds no bytes to a stored registration."""

    def __post_init__(self) -> None:
        """Edges may come off the wire, and the work on them grows with how far they reach."""
        if self.lon.ndim == 1 and not np.ptp(self.lon) <= edges.MOST_DEGREES:
            raise ValueError("the edges go too far round the sphere")

    def __len__(self) -> int:
        return len(self.index)

    @property
    def rectilinear(self) -> bool:
        return self.lon.ndim == 1

    @property
    def are_points(self) -> bool:
        """Whether each has one corner, and so no area."""
        return self.lon.shape[1:] == (1,)

    @property
    def boxed(self) -> bool:
        """Whether the cells lie between meridians and circles of latitude."""
        return self.rectilinear or bool(self.parallels)

    @property
    def is_whole(self) -> bool:
        return len(self) == math.prod(self.shape)

    @cached_property
    def measures(self) -> polygons.Measures:
        """Only for polygons and points."""
        if self.are_points:
            return points.measure(self.lon, self.lat)
        return (boxes.measure if self.parallels else polygons.measure)(self.lon, self.lat)

    def take(self, chosen: NDArray[Any] | slice) -> "Cells":
        """The cells at these places (not global indices): booleans, a slice or ascending places."""
        arrays = self._per_cell()
        if "measures" in vars(self):
            arrays["measures"] = self.measures.table
        if isinstance(chosen, np.ndarray) and chosen.dtype == bool:  # Rows are slow to mask.
            assert chosen.shape == self.index.shape
            taken = _taken(arrays, np.flatnonzero(chosen))
        else:
            taken = {name: values[chosen] for name, values in arrays.items()}
        table = taken.pop("measures", None)
        part = structs.replace(self, **taken)
        if table is not None:
            vars(part)["measures"] = polygons.Measures(np.ascontiguousarray(table))
        return part

    def unmasked(self) -> "Cells":
        return self if self.mask.all() else self.take(self.mask)

    @staticmethod
    def merge(parts: Sequence["Cells"]) -> "Cells":
        """The union of one or more subsets. Of a cell that is in several, the first stands."""
        if len(parts) == 1:
            return parts[0]
        first = np.unique(np.concatenate([part.index for part in parts]), return_index=True)[1]
        return structs.replace(parts[0], **_taken(_joined(parts), first))

    @staticmethod
    def versions(parts: Sequence["Cells"]) -> tuple["Cells", list[Ints]]:
        """The union, in which copies that differ are all kept; and the places of each part in it.

        Ranks that give only their own corners may disagree about a halo's. So an index may repeat.
        """
        if len(parts) == 1:
            return parts[0], [np.arange(len(parts[0]))]
        joined = _joined(parts)
        _, first, each = np.unique(joined["index"], return_index=True, return_inverse=True)
        stands, own = first[each], np.arange(len(each))
        later = own[stands != own]
        for values in joined.values():
            differs = (values[later] != values[stands[later]]).any(axis=(1,) * (values.ndim - 1))
            stands[later[differs]] = later[differs]
        kept = own[stands == own]
        kept = kept[np.argsort(each[kept], kind="stable")]
        own[kept] = np.arange(len(kept))
        union = structs.replace(parts[0], **_taken(joined, kept))
        return union, np.split(own[stands], np.cumsum([len(part) for part in parts[:-1]]))

    def _per_cell(self) -> dict[str, Any]:
        names = _PER_CELL if self.rectilinear else _PER_CELL + _PER_POLYGON
        return {name: value for name in names if (value := getattr(self, name)) is not None}

    def rows_and_columns(self) -> tuple[Ints, Ints]:
        return np.divmod(self.index, self.shape[-1])

    def area(self) -> Floats:
        """In steradians. A masked polygon whose corners make no sense has 0."""
        if self.rectilinear:
            return edges.areas(self.lon, self.lat, *self.rows_and_columns())
        return self.measures.area.copy()

    def source_area(self) -> Floats:
        """The area that counts as a source: less what lies past a full turn and is no repeat."""
        if not self.rectilinear:
            return self.area()
        west, east = edges.source_columns(self.lon)
        return self.area() * ((east - west) / np.abs(np.diff(self.lon)))[self.rows_and_columns()[1]]

    def area_by(self, areas: str) -> Floats:
        """The areas by which an input with this `areas` setting conserves."""
        is_own = areas == "model" and self.model_area is not None
        return cast(Floats, self.model_area) if is_own else self.source_area()

    def moments(self, as_source: bool = False) -> Floats:
        """The integral of the position vector over each cell, or its source area: (cells, 3)."""
        if not self.rectilinear:
            return self.measures.moment
        row, column = self.rows_and_columns()
        upward = edges.upward(*edges.intervals(self.lat))
        columns = (edges.source_columns if as_source else edges.intervals)(self.lon)
        return upward[row] * edges.across(*columns)[column]

    def corner_degrees(self) -> tuple[Floats, Floats]:
        """Longitudes and latitudes: (cells, corners)."""
        if not self.boxed:
            return self.lon, self.lat
        sides = self.boxes()
        return sides[:, [0, 1, 1, 0]], sides[:, [2, 2, 3, 3]]

    def corners(self) -> Floats:
        """Unit vectors: (cells, corners, 3)."""
        return polygons.vectors(*self.corner_degrees())

    def hull(self) -> Floats:
        """Unit vectors whose convex hull holds the cell, if that is narrower than 180°."""
        corners = self.corners()
        if not self.boxed:
            return corners
        # A circle of latitude lies between its chord and the tangents at its ends.
        west, east, *_ = self.boxes().T
        tips = (corners[:, [0, 2]] + corners[:, [1, 3]]) / 2
        tips[..., 2] *= np.cos(np.radians(east - west) / 2)[:, None] ** 2
        return np.concatenate([corners, unit(tips)], axis=1)

    def centres(self) -> tuple[Floats, Floats]:
        """Longitudes and latitudes: the model's own, or else midpoints or centroids."""
        lon, lat = self.lon_centres, self.lat_centres
        if self.rectilinear:
            row, column = self.rows_and_columns()
            lon, lat = self.centre_lines()
            return lon[column], lat[row]
        if lon is None or lat is None:
            return polygons.degrees(self.measures.moment)
        return lon, lat

    def centre_lines(self) -> tuple[Floats, Floats]:
        """The centres of a rectilinear grid's columns and rows."""
        if self.lon_centres is None or self.lat_centres is None:
            return edges.middles(self.lon), edges.middles(self.lat)
        return self.lon_centres, self.lat_centres

    def points(self) -> Floats:
        """The centres as unit vectors: (cells, 3)."""
        return polygons.vectors(*self.centres())

    def axes(self) -> Floats:
        """The directions of a vector's two components at each centre: (cells, 2, 3).

        They are east and north, turned by `angle` if the grid has one.
        """
        lon, lat = self.centres()
        east, north = polygons.tangents(lon, lat)
        if self.angle is not None:
            cos, sin = np.hsplit(polygons.vectors(self.angle, np.zeros_like(lat))[:, :2], 2)
            east, north = cos * east + sin * north, cos * north - sin * east
        return np.stack([east, north], axis=1)

    def boxes(self) -> Floats:
        """Bounds in degrees: (cells, 4) of west, east, south, north, with west <= east."""
        if not self.rectilinear:
            return self.measures.box
        row, column = self.rows_and_columns()
        across = [end[column] for end in edges.intervals(self.lon)]
        return np.stack(across + [end[row] for end in edges.intervals(self.lat)], axis=1)

    def diameters(self) -> Floats:
        """In degrees, at least the greatest distance across each cell."""
        if not self.rectilinear:
            return self.measures.diameter
        south, north = edges.intervals(self.lat)
        widest = np.cos(np.radians(np.clip(0, south, north)))
        row, column = self.rows_and_columns()
        width = np.abs(np.diff(self.lon))[column] * widest[row]
        return np.asarray(np.hypot(width, (north - south)[row]))

    def diameter(self) -> float:
        """The greatest of the unmasked cells' diameters."""
        return float(self.diameters().max(initial=0, where=self.mask))

    def cover(self, rows: int, reach: float = 0.0) -> Bools:
        """Which of (rows, 2 * rows) bins lie within `reach` degrees of an unmasked cell."""
        all_boxes = self.boxes()

        def paint(batch: slice) -> Bools:
            return cover.paint(cover.widen(all_boxes[batch][self.mask[batch]], reach), rows)

        return reduce(np.logical_or, in_batches(paint, len(self)))

    def touching(self, bins: Bools) -> Bools:
        """For each cell: is it unmasked, and may it touch one of these bins?"""
        return self.mask & cover.touching(self.boxes(), bins)

    def repeats(self) -> Bools:
        """For each cell: is it an unmasked copy of an unmasked cell here with a lower index?"""
        return np.asarray(self.originals != np.arange(len(self)))

    @cached_property
    def originals(self) -> Ints:
        """For each cell, the place of the one that it repeats, or else its own."""
        if self.are_points:  # Each of two that coincide is a station.
            return np.arange(len(self))
        if not self.rectilinear:
            return polygons.originals(self.lon, self.lat, self.measures, self.mask)
        places, original = np.arange(len(self)), edges.originals(self.lon)
        if (np.diff(original) != 1).any():
            row, column = self.rows_and_columns()
            where = np.where(self.mask, row * len(original) + original[column], -1 - places)
            _, first, each = np.unique(where, return_index=True, return_inverse=True)
            return first[each]
        return places

    def counted(self) -> "Cells":
        """The cells that count as sources: unmasked, and each repeated one once."""
        counts = self.mask & ~self.repeats()
        return self if counts.all() else self.take(counts)


def _joined(parts: Sequence[Cells]) -> dict[str, NDArray[Any]]:
    """Each of the arrays that have a row for each cell, for all the parts end to end."""
    names = list(parts[0]._per_cell())
    joined = for_each(lambda name: _concatenate([getattr(part, name) for part in parts]), names)
    return dict(zip(names, joined, strict=True))


def _taken(arrays: dict[str, NDArray[Any]], places: Ints) -> dict[str, NDArray[Any]]:
    each = for_each if len(places) > _MANY else map
    taken = each(lambda values: values.take(places, axis=0), arrays.values())
    return dict(zip(arrays, taken, strict=True))


def _concatenate(arrays: list[NDArray[Any]]) -> NDArray[Any]:
    """Ranks that give their own corners may differ in how many they allow for."""
    if len({array.shape[1:] for array in arrays}) > 1:
        most = max(array.shape[1] for array in arrays)
        arrays = [np.pad(array, ((0, 0), (0, most - array.shape[1])), "edge") for array in arrays]
    return np.concatenate(arrays)
