"""grids.nc, masks.nc and areas.nc."""

from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.grids import boxes, edges, polygons
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.oasis import netcdf
from gridlink.oasis.definitions import Model

_FILES = {"msk": "masks.nc", "frc": "masks.nc", "srf": "areas.nc"}
_SAME_PLACE = 1e-12
"""In radians."""


def _file_of(variable: str) -> str:
    return _FILES.get(variable[-3:], "grids.nc")


def write_grids(home: Path, models: Iterable[Model], file_format: str) -> None:
    """Merge what the models have described into the files. A cell that is on no rank gets 0."""
    files: dict[str, dict[str, Floats]] = {}
    for own in (own for model in models for own in model.ranks):
        for part in own.grid_parts:
            variables = files.setdefault(_file_of(part.name), {})
            if part.name not in variables:
                variables[part.name] = np.zeros(part.shape)
            if (whole := variables[part.name]).shape != part.shape:
                raise ConfigError(f"{own.component} writes {part.name} with two different sizes.")
            cells = own.shares[part.partition].cells() if part.partition else slice(None)
            whole.reshape(len(whole), -1)[:, cells] = part.values.reshape(len(whole), -1)
    for file_name, variables in files.items():
        with netcdf.changing(home / file_name, file_format) as file:
            for name, whole in variables.items():
                values = whole if name.endswith((".clo", ".cla")) else whole[0]
                axes = [f"{axis}_{name[:-4]}" for axis in ("crn", "y", "x")][-values.ndim :]
                netcdf.store(file, name, values.astype("i4" if name[-3:] == "msk" else "f8"), axes)


class FileGrid:
    """One grid of those files. Each property raises ConfigError if they lack what it needs."""

    def __init__(self, home: Path, name: str, size: int) -> None:
        self._home, self.name, self.size = home, name, size

    @cached_property
    def shape(self) -> tuple[int, ...]:
        return np.atleast_2d(self._read("lon")).shape

    @cached_property
    def centres(self) -> tuple[Floats, Floats]:
        return self._read("lon").ravel(), self._read("lat").ravel()

    @cached_property
    def points(self) -> Floats:
        if not np.isfinite(self.centres).all():
            raise ConfigError(f"in grids.nc, a centre of {self.name} is not a finite number.")
        return polygons.vectors(*self.centres)

    @cached_property
    def unmasked(self) -> Bools:
        if self.has("frc") and not self.has("msk"):
            return self._read("frc").ravel() > 0
        return np.asarray(self._read("msk").ravel() == 0)

    @cached_property
    def distinct(self) -> Ints:
        """One cell for each centre, which a halo, fold or pole repeats: the first unmasked one."""
        from scipy.spatial import KDTree

        order = np.argsort(~self.unmasked, kind="stable")
        # Rounding spares the search a pole's pairs, but may part two cells that are as good as one.
        rounded = np.round(self.points[order] / _SAME_PLACE).astype(np.int64)
        order = order[np.sort(np.unique(rounded, axis=0, return_index=True)[1])]
        pairs = KDTree(self.points[order]).query_pairs(_SAME_PLACE, output_type="ndarray")
        return np.sort(np.delete(order, pairs[:, 1]))

    @cached_property
    def areas(self) -> Floats:
        return self._read("srf").ravel()

    @property
    def active_areas(self) -> Floats:
        share = self._read("frc").ravel() if self.has("frc") else 1
        return np.where(self.unmasked, self.areas * share, 0)

    @cached_property
    def cells(self) -> Cells:
        """As Gridlink's geometry. A cell whose corners make no polygon is masked.

        OASIS draws edges straight in longitude and latitude, so boxes stay boxes.
        """
        if not self.has("clo"):
            found = Grid.from_file(self._home / "grids.nc", grid=self.name, area=False).cells()
            return replace(found, mask=found.mask & self.unmasked)
        lon, lat = (self._read(each).reshape(-1, self.size).T.copy() for each in ("clo", "cla"))
        polygons.tidy(lon, lat)
        mask = self.unmasked & (polygons.faults(lon, lat) == 0)
        is_box = boxes.are_boxes(lon, lat)
        if is_box.all() and (lattice := _lattice(boxes.bounds(lon, lat), self.shape)):
            return replace(lattice.cells(), mask=self.unmasked)
        is_boxed = bool(is_box[mask].all())
        cells = Cells(
            shape=(self.size,) if 1 in self.shape else self.shape,
            index=np.arange(self.size),
            mask=self.unmasked & is_box if is_boxed else mask,
            lon=lon,
            lat=lat,
            lon_centres=self.centres[0],
            lat_centres=self.centres[1],
        )
        return replace(cells, parallels=True) if is_boxed else cells

    def has(self, suffix: str) -> bool:
        return netcdf.read(self._home / _file_of(suffix), f"{self.name}.{suffix}") is not None

    def _read(self, suffix: str) -> Floats:
        name, file = f"{self.name}.{suffix}", _file_of(suffix)
        values = netcdf.read(self._home / file, name)
        if values is None:
            raise ConfigError(f"there is no {file} with {name}, and no model writes it.")
        if (size := values[0].size if suffix in ("clo", "cla") else values.size) != self.size:
            raise ConfigError(f"{name} has {size} cells in {file}, but the model has {self.size}.")
        return values.astype(np.float64)


def _lattice(sides: Floats, shape: tuple[int, ...]) -> Grid | None:
    """The rectilinear grid that these boxes make, if they make one."""
    west, east, south, north = sides.T.reshape(4, *shape)
    lon = np.unwrap(np.append(west[0], east[0, -1]), period=360)
    first, second = (south, north) if south[0, 0] <= south[-1, 0] else (north, south)
    lat = np.append(first[:, 0], second[-1, 0])
    gaps = [west - lon[:-1], east - lon[1:], first - lat[:-1, None], second - lat[1:, None]]
    if max(np.abs((gap + 180) % 360 - 180).max() for gap in gaps) > edges.ROUND_OFF:
        return None
    return Grid.rectilinear(lon, lat)
