"""Some cells of one grid, with all that is needed to compute weights for them."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from gridlink.grids import cover, edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints, locate

_PER_CELL = ("index", "mask", "model_area", "angle")
_PER_POLYGON = ("lon", "lat", "lon_centres", "lat_centres")


class Cells(Struct, frozen=True, eq=False, kw_only=True):
    """Whatever is computed here for one cell has the same bits in every subset that holds it."""

    shape: tuple[int, ...]
    """The whole grid's."""
    index: Ints
    """Global, ascending and without repeats."""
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

    def __len__(self) -> int:
        return len(self.index)

    @property
    def rectilinear(self) -> bool:
        return self.lon.ndim == 1

    def take(self, chosen: NDArray[Any] | slice) -> "Cells":
        """The cells at these places (not global indices): booleans, a slice or ascending places."""
        return structs.replace(self, **{k: v[chosen] for k, v in self._per_cell().items()})

    def unmasked(self) -> "Cells":
        return self if self.mask.all() else self.take(self.mask)

    @staticmethod
    def merge(parts: Sequence["Cells"]) -> "Cells":
        """The union of one or more subsets. Of a cell that is in several, the first stands."""
        if len(parts) == 1:
            return parts[0]
        first = np.unique(np.concatenate([part.index for part in parts]), return_index=True)[1]
        merged = {
            name: _concatenate([getattr(part, name) for part in parts])[first]
            for name in parts[0]._per_cell()
        }
        return structs.replace(parts[0], **merged)

    def _per_cell(self) -> dict[str, Any]:
        names = _PER_CELL if self.rectilinear else _PER_CELL + _PER_POLYGON
        return {name: value for name in names if (value := getattr(self, name)) is not None}

    def rows_and_columns(self) -> tuple[Ints, Ints]:
        return np.divmod(self.index, self.shape[-1])

    def area(self) -> Floats:
        """In steradians. A masked polygon whose corners make no sense has 0."""
        if self.rectilinear:
            return edges.areas(self.lon, self.lat, *self.rows_and_columns())
        return polygons.measure(self.lon, self.lat).area

    def centres(self) -> tuple[Floats, Floats]:
        """Longitudes and latitudes: the model's own, or else midpoints or centroids."""
        lon, lat = self.lon_centres, self.lat_centres
        if self.rectilinear:
            row, column = self.rows_and_columns()
            lon, lat = self.centre_lines()
            return lon[column], lat[row]
        if lon is None or lat is None:
            return polygons.degrees(polygons.measure(self.lon, self.lat).moment)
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
        east, north = (
            polygons.vectors(lon + 90, np.zeros_like(lat)),
            polygons.vectors(lon, lat + 90),
        )
        if self.angle is not None:
            cos, sin = np.hsplit(polygons.vectors(self.angle, np.zeros_like(lat))[:, :2], 2)
            east, north = cos * east + sin * north, cos * north - sin * east
        return np.stack([east, north], axis=1)

    def boxes(self) -> Floats:
        """Bounds in degrees: (cells, 4) of west, east, south, north, with west <= east."""
        if not self.rectilinear:
            return polygons.measure(self.lon, self.lat).box
        row, column = self.rows_and_columns()
        across = [end[column] for end in edges.intervals(self.lon)]
        return np.stack(across + [end[row] for end in edges.intervals(self.lat)], axis=1)

    def diameter(self) -> float:
        """In degrees, at least the greatest distance across any unmasked cell."""
        cells = self.unmasked()
        if not self.rectilinear:
            return float(polygons.measure(cells.lon, cells.lat).diameter.max(initial=0))
        west, east, south, north = cells.boxes().T
        widest = np.cos(np.radians(np.clip(0, south, north)))
        return float(np.hypot((east - west) * widest, north - south).max(initial=0))

    def cover(self, rows: int, reach: float = 0.0) -> Bools:
        """Which of (rows, 2 * rows) bins lie within `reach` degrees of an unmasked cell."""
        return cover.paint(cover.widen(self.unmasked().boxes(), reach), rows)

    def touching(self, bins: Bools) -> Bools:
        """For each cell: is it unmasked, and may it touch one of these bins?"""
        touches = np.zeros(len(self), bool)
        touches[self.mask] = cover.touching(self.unmasked().boxes(), bins)
        return touches

    def repeats(self) -> Bools:
        """For each cell: is it an unmasked copy of an unmasked cell here with a lower index?"""
        cells = self.unmasked()
        repeats = np.zeros(len(self), bool)
        if self.rectilinear:
            repeats[self.mask] = cells._repeated_columns()
        else:
            repeats[self.mask] = polygons.repeats(cells.lon, cells.lat)
        return repeats

    def _repeated_columns(self) -> Bools:
        twins = edges.twins(self.lon)
        repeats = np.zeros(len(self), bool)
        if twins.max() >= 0:
            row, column = self.rows_and_columns()
            while (later := np.flatnonzero((column >= 0) & (twins[column] >= 0))).size:
                earlier = np.full(len(self), -1)
                earlier[later] = twins[column[later]]
                repeats[later] |= locate(self.index, row[later] * len(twins) + earlier[later])[1]
                column = earlier
        return repeats

    def counted(self) -> "Cells":
        """The cells that count as sources: unmasked, and each repeated one once."""
        counts = self.mask & ~self.repeats()
        return self if counts.all() else self.take(counts)


def _concatenate(arrays: list[NDArray[Any]]) -> NDArray[Any]:
    """Ranks that give their own corners may differ in how many they allow for."""
    if arrays[0].ndim == 2:
        most = max(array.shape[1] for array in arrays)
        arrays = [np.pad(array, ((0, 0), (0, most - array.shape[1])), "edge") for array in arrays]
    return np.concatenate(arrays)
