"""The registrations of many ranks together, for the rare jobs that need a whole component."""

import math
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.registration import Registration, grid_label
from gridlink.regrid.blocks import Buffer


def pack_registrations(ranks: Mapping[int, Registration]) -> bytes:
    return msgspec.msgpack.encode({rank: codec.encode(found) for rank, found in ranks.items()})


def unpack_registrations(packed: Buffer) -> dict[int, Registration]:
    encoded = msgspec.msgpack.decode(packed.data, type=dict[int, bytes])
    return {rank: codec.decode(text, Registration) for rank, text in encoded.items()}


def whole_grid(ranks: Sequence[Registration], name: str) -> Grid:
    """Cells that no rank has are masked."""
    if name not in ranks[0].grids:
        raise ConfigError(f"The component has not registered {grid_label(name)}.")
    cells = Cells.merge([registration.grids[name].cells for registration in ranks])
    mask = np.zeros(math.prod(cells.shape), bool)
    mask[cells.index] = cells.mask
    if cells.rectilinear:
        return Grid.rectilinear(cells.lon, cells.lat, mask)
    corners = np.zeros((2, len(mask), cells.lon.shape[1]))
    corners[:, cells.index] = cells.lon, cells.lat
    lon, lat = corners.reshape(2, *cells.shape, -1)
    return Grid.polygons(lon, lat, mask.reshape(cells.shape))
