"""grids.nc, masks.nc and areas.nc."""

from contextlib import suppress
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
from gridlink.oasis.exchange.connection import say

_FILES = {"msk": "masks.nc", "frc": "masks.nc", "srf": "areas.nc"}
_SAME_PLACE = 1e-12
"""In radians."""
_PAST_POLE = 135
"""A corner's latitude beyond this is no slip, but a fill value or a longitude."""
_NO_PLACE, _NO_AREA = 1, 3
"""Of `polygons.faults`."""


def _file_of(variable: str) -> str:
    return _FILES.get(variable[-3:], "grids.nc")


def write_grids(model: Model, file_format: str) -> None:
    """Add what the model has described to the files. As in OASIS, what they have already stands."""
    files: dict[str, dict[str, Floats]] = {}
    for name in dict.fromkeys(part.name for own in model.ranks for part in own.grid_parts):
        if (stored := netcdf.read(model.home / (file_name := _file_of(name)), name)) is None:
            files.setdefault(file_name, {})[name] = _described(model, name)
            continue
        with suppress(ConfigError):
            if not np.array_equal(stored.ravel(), _described(model, name).ravel(), equal_nan=True):
                say(f"{file_name} keeps its {name}, though {model.name} describes another.")
    for file_name, variables in files.items():
        with netcdf.changing(model.home / file_name, file_format) as file:
            for name, whole in variables.items():
                values = whole if name.endswith((".clo", ".cla")) else whole[0]
                axes = [f"{axis}_{name[:-4]}" for axis in ("crn", "y", "x")][-values.ndim :]
                netcdf.store(file, name, values.astype("i4" if name[-3:] == "msk" else "f8"), axes)


def _described(model: Model, name: str) -> Floats:
    """From the ranks' parts, with 0 for a cell on no rank. Of whole copies, the root's counts."""
    given = [
        (own, part) for own in model.root_first for part in own.grid_parts if part.name == name
    ]
    used = [(own, part) for own, part in given if part.partition]
    used = used or [(own, part) for own, part in given if own is given[0][0]]
    whole = np.zeros(used[0][1].shape)
    planes = whole.reshape(len(whole), -1)
    for own, part in used:
        cells = own.shares[part.partition].cells() if part.partition else np.arange(whole[0].size)
        if not len(cells):  # Its array is a dummy.
            continue
        if whole.shape != part.shape:
            raise ConfigError(f"{model.name} writes {name} with two different sizes.")
        if (count := len(part.values)) != (needed := len(whole) * len(cells)):
            raise ConfigError(f"{model.name} writes {name} from {count} values, and not {needed}.")
        planes[:, cells] = part.values.reshape(len(whole), -1)
    return whole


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
        """As Gridlink's geometry. Cells end at the poles, and one with no area is masked.

        OASIS draws edges straight in longitude and latitude, so boxes stay boxes.
        """
        if not self.has("clo"):
            found = Grid.from_file(self._home / "grids.nc", grid=self.name, area=False).cells()
            return replace(found, mask=found.mask & self.unmasked)
        lon, lat = (self._read(each).reshape(-1, self.size).T.copy() for each in ("clo", "cla"))
        polygons.tidy(lon, lat)
        np.clip(lat, -90, 90, out=lat, where=np.abs(lat) <= _PAST_POLE)
        faults = polygons.faults(lon, lat)
        mask = self.unmasked & (faults == 0)
        is_box = boxes.are_boxes(lon, lat) & (faults != _NO_PLACE)
        if is_box.all() and (lattice := _lattice(boxes.bounds(lon, lat), self.shape)):
            return replace(lattice.cells(), mask=self.unmasked)
        is_boxed = bool(is_box[mask].all())
        doubtful = self.unmasked & (faults != _NO_AREA) & ~(is_box & is_boxed)
        try:
            polygons.check(lon, lat, doubtful, np.arange(self.size), self.shape)
        except ConfigError as error:
            raise ConfigError(f"in {self.name} of grids.nc, {error}") from None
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

    @cached_property
    def own_areas(self) -> Floats | None:
        """Those of areas.nc in steradians, if that has any which fit the cells."""
        with suppress(ConfigError):
            return Grid.from_file(self._home / "grids.nc", grid=self.name).cells().model_area
        return None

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
