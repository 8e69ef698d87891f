"""Cells that a rank gives twice, as in a periodic halo. Only `join` learns which copy it owns."""

from typing import NamedTuple

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Ints, unit
from gridlink.grids.cells import Cells

_RADIANS = 1e-5
_SHARE = 1e-2
"""Copies in single precision, a turn apart, may differ this much in direction and in area."""


class Copies(NamedTuple):
    given: Ints
    """The global indices of all the rank's cells, in the order in which it gave them."""
    positions: Ints
    """In `given`, of every copy. A cell's are together, and the first is the one in the grid."""
    cells: Cells
    """For each of `positions`."""

    @staticmethod
    def positions_in(given: Ints, exists: Bools) -> Ints:
        _, each, times = np.unique(given, return_inverse=True, return_counts=True)
        order = np.lexsort((~exists, given))
        return np.asarray(order[times[each[order]] > 1])

    def firsts(self) -> Cells:
        first = np.unique(self.given, return_index=True)[1]
        return self.cells.take(np.isin(self.positions, first))

    def corrections(self, index: Ints, halo: Bools) -> Cells:
        """For a join with these cells: the owned copies that differ from the ones in the grid."""
        cells = self.cells
        differs = ~_alike(cells, cells.take(np.searchsorted(cells.index, cells.index)))
        is_owned = np.isin(cells.index, index[~halo])
        if np.array_equal(index, self.given):
            is_owned = ~halo[self.positions]
            is_owned &= cells.mask | ~np.isin(cells.index, cells.index[is_owned & cells.mask])
        owned = cells.take(is_owned)
        first = np.searchsorted(owned.index, owned.index)
        for cell in owned.index[~_alike(owned, owned.take(first))][:1]:
            raise ConfigError(
                f"cell {cell} is given to Grid.polygons twice, with another mask, place, area or "
                "angle, and it is unclear which this rank owns. Make the copies alike, or give "
                "join() the same cells in the same order, and mark one copy with halo=."
            )
        return owned.take((first == np.arange(len(first))) & differs[is_owned])


@np.errstate(invalid="ignore", divide="ignore")  # A halo's corners may be anything.
def _alike(one: Cells, other: Cells) -> Bools:
    close = (abs(one.axes() - other.axes()) <= _RADIANS).all(axis=(1, 2))
    close &= (abs(unit(one.moments()) - unit(other.moments())) <= _RADIANS).all(axis=1)
    close &= np.isclose(one.area(), other.area(), _SHARE, 0)
    close &= np.isclose(one.area_by("model"), other.area_by("model"), _SHARE, 0)
    return np.asarray((one.mask == other.mask) & (close | ~one.mask))
