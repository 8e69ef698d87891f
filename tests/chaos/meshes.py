"""The workload's grids, with geometry of their own for the checker."""

from functools import cached_property

import msgspec
import numpy as np

import gridlink


class Lattice(msgspec.Struct, frozen=True, tag=True, dict=True):
    """A global grid of longitudes and latitudes."""

    columns: int
    rows: int
    west: float = 0.0
    islands: bool = False

    @property
    def lon(self):
        return self.west + np.linspace(0, 360, self.columns + 1)

    @property
    def lat(self):
        return np.linspace(-90, 90, self.rows + 1)

    @cached_property
    def mask(self):
        row, column = np.divmod(np.arange(self.rows * self.columns), self.columns)
        return ~(self.islands & (row % 14 < 4) & (column % 24 < 5))

    @cached_property
    def area(self):
        return np.outer(np.diff(np.sin(np.radians(self.lat))), np.diff(self.lon)).ravel()

    def grid(self):
        return gridlink.Grid.rectilinear(self.lon, self.lat, mask=self.mask)


class Scrip(msgspec.Struct, frozen=True, tag=True, dict=True):
    """A grid in a SCRIP file."""

    file: str

    def _read(self, name):
        import netCDF4

        with netCDF4.Dataset(self.file) as file:
            data = np.asarray(file[name][:], float)
            return np.radians(data) if "degree" in getattr(file[name], "units", "") else data

    @cached_property
    def mask(self):
        return self._read("grid_imask") != 0

    @cached_property
    def area(self):
        """No integral is checked on such a grid."""
        return np.zeros(len(self.mask))

    @cached_property
    def discs(self):
        """Each cell's middle on the unit sphere, and the radii of discs inside and round it."""
        lon, lat = self._read("grid_corner_lon"), self._read("grid_corner_lat")
        corners = np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], -1)
        middle = corners.mean(1)
        middle /= np.linalg.norm(middle, axis=1, keepdims=True)
        normals = np.cross(corners, np.roll(corners, 1, axis=1))
        lengths = np.linalg.norm(normals, axis=2)
        heights = abs(np.einsum("ckx,cx->ck", normals, middle)) / np.maximum(lengths, 1e-9)
        inner = np.where(lengths > 1e-9, heights, 1).min(1)
        outer = np.linalg.norm(corners - middle[:, None], axis=2).max(1)
        return middle, 0.9 * inner, 1.1 * outer

    def grid(self):
        return gridlink.Grid.from_file(self.file)
