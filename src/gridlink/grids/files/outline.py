"""What a reader finds in a file, before the mask and area options are applied."""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET

from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.files.netcdf import MAX_VALUES, File

LonLat = tuple[Floats, Floats]
"""Longitudes and latitudes in degrees."""


@dataclass
class Outline:
    """A grid has `edges` or `corners`. Every other array has one value a cell, in any shape."""

    shape: tuple[int, ...]
    edges: LonLat | None = None
    corners: LonLat | None = None
    """Shaped (cells, corners); NaN in unused slots."""
    centres: LonLat | None = None
    mask: Bools | None = None
    area: Floats | None = None
    """Steradians."""
    radius: float = 0
    """In metres, if the file states that of its areas."""
    inferred: bool = False
    """Whether the corners were worked out from the centres."""
    parallels: bool | None = None
    """As in `Grid.polygons`."""
    dimensions: tuple[str, ...] = ()
    """The file's names for the axes of `shape`, if it has any."""
    axes: tuple[Floats | None, ...] = ()
    """The values of those dimensions' own coordinate variables, such as a projection's x and y."""
    at_corners: tuple[str, ...] = ()
    """Variables that have the cells' dimensions, but lie on their north-east corners."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def cells(self) -> Cells:
        """Unchecked. Those that have no corners are masked."""
        mask = np.ones(self.size, bool) if self.mask is None else self.mask.ravel()
        x, y = self.centres or (None, None)
        if self.corners is None:
            assert self.edges is not None and x is not None and y is not None
            (lon, lat), x, y = self.edges, x[0], y[:, 0]
        else:
            lon, lat = self.corners
            if not (used := ~np.isnan(lon + lat)).all():
                last = np.maximum.accumulate(used * np.arange(lon.shape[1]), axis=1)
                lon, lat = (np.take_along_axis(values, last, axis=1) for values in (lon, lat))
                mask = mask & used[:, 0]
            has_centres = x is not None and y is not None and bool(x.any() or y.any())
            x, y = (np.ravel(values) if has_centres else None for values in (x, y))  # type: ignore[arg-type]
        return Cells(
            shape=self.shape,
            index=np.arange(self.size),
            mask=mask,
            lon=lon,
            lat=lat.clip(-90, 90),
            lon_centres=x,
            lat_centres=y,
            parallels=self.parallels or UNSET,
        )


def per_cell(file: File, name: str, cells: int) -> Floats:
    """A variable that must have one value for each cell, flat."""
    if math.prod(file.shape(name)) != cells:
        raise file.error(f'"{name}" has shape {file.shape(name)}, but there are {cells} cells.')
    return file.numbers(name).ravel()


def quadrilaterals(nodes: Floats) -> Floats:
    """The four corners of each cell, from one coordinate of (rows + 1, columns + 1) nodes."""
    corners = (nodes[:-1, :-1], nodes[:-1, 1:], nodes[1:, 1:], nodes[1:, :-1])
    return np.stack(corners, axis=-1).reshape(-1, 4)


def connect(file: File, name: str, table: Ints, used: Bools, nodes: LonLat, first: int) -> LonLat:
    """The corners of a mesh whose `table`, counting from `first`, lists each cell's nodes."""
    lon, lat = nodes
    if lon.ndim != 1 or lon.shape != lat.shape:
        raise file.error(f"the nodes' coordinates have shapes {lon.shape} and {lat.shape}.")
    wrong = used & ((table < first) | (table >= first + lon.size))
    if wrong.any():
        cell, slot = np.argwhere(wrong)[0]
        raise file.error(
            f'"{name}" gives cell {cell} the node {table[cell, slot]}, but the nodes are numbered '
            f"{first} to {first + lon.size - 1}. Check its start_index and _FillValue."
        )
    index = np.where(used, table - first, 0)
    lost = used & np.isnan(lon + lat)[index]
    used = used & ~lost.any(axis=1, keepdims=True)  # a cell short of a node is not a smaller cell
    return np.where(used, lon[index], np.nan), np.where(used, lat[index], np.nan)


def leading_slots(file: File, name: str, cells: int, slots: int | None = None) -> Bools:
    """Which slots of a table are in use, given the variable that counts each cell's nodes."""
    counts = per_cell(file, name, cells)
    most = MAX_VALUES // cells if slots is None else slots
    if (wrong := ~((counts >= 0) & (counts <= most))).any():
        cell = wrong.argmax()
        raise file.error(f'"{name}" gives cell {cell} {counts[cell]:g} corners, not 0 to {most}.')
    return np.arange(int(counts.max()) if slots is None else slots) < counts[:, None]


def table_shape(file: File, name: str) -> tuple[int, int]:
    """The shape of a variable that must have two dimensions."""
    shape = file.shape(name)
    if len(shape) != 2:
        raise file.error(f'"{name}" must have two dimensions, but has shape {shape}.')
    return shape
