"""The registrations of many ranks together, for the rare jobs that need a whole component."""

import math
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.grids.centres import refusal_of_centres
from gridlink.grids.grid import Grid
from gridlink.grids.readings import replacing
from gridlink.plan import codec
from gridlink.plan.registration import Registration, as_owned, grid_label
from gridlink.regrid.blocks import Buffer


def pack_registrations(ranks: Mapping[int, Registration]) -> bytes:
    return msgspec.msgpack.encode({rank: codec.encode(found) for rank, found in ranks.items()})


def unpack_registrations(packed: Buffer) -> dict[int, Registration]:
    encoded = msgspec.msgpack.decode(packed.data, type=dict[int, bytes])
    return {rank: codec.decode(text, Registration) for rank, text in encoded.items()}


def ranks_in(packed: Buffer) -> list[int]:
    """Whose registrations these are, without decoding them."""
    return sorted(msgspec.msgpack.decode(packed.data, type=dict[int, msgspec.Raw]))


def whole_grid(ranks: Sequence[Registration], name: str) -> Grid:
    if name not in ranks[0].grids:
        raise ConfigError(f"The component has not registered {grid_label(name)}.")
    return grid_around(as_owned([registration.grids[name] for registration in ranks]))


def on_grid(cells: Cells, values: NDArray[Any]) -> NDArray[Any]:
    """These cells' values, shaped like their grid, with 0 for any other cells."""
    whole = np.zeros((math.prod(cells.shape), *values.shape[1:]), values.dtype)
    whole[cells.index] = values
    return whole.reshape(*cells.shape, *values.shape[1:])


def grid_around(cells: Cells) -> Grid:
    """Any other cells are masked, and as polygons have 0 for every coordinate."""
    polygons = partial(Grid.polygons, parallels=bool(cells.parallels))
    spread = partial(on_grid, cells)
    if cells.are_points:
        return Grid.points(spread(cells.lon[:, 0]), spread(cells.lat[:, 0]), spread(cells.mask))
    make, laid_out = (Grid.rectilinear, np.asarray) if cells.rectilinear else (polygons, spread)
    centres = None
    if cells.lon_centres is not None and cells.lat_centres is not None:
        centres = laid_out(cells.lon_centres), laid_out(cells.lat_centres)
    with replacing({refusal_of_centres: lambda _: ""}):  # They have joined as they are.
        return make(
            laid_out(cells.lon),
            laid_out(cells.lat),
            spread(cells.mask),
            centres=centres,
            model_area=None if cells.model_area is None else spread(cells.model_area),
            angle=None if cells.angle is None else spread(cells.angle),
        )
