"""The part of a large grid that the run reads. A stand-in masks the rest, and never loads it.

Cells keep their global numbers, so every read has the bits that the whole grid would give.
"""

import re
import time

import numpy as np

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import RunSpec
from gridlink.grids import cover, edges
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.run_handle import RunHandle
from gridlink.wire.regions import LARGE, MARGIN, needs_whole_grid

_PATIENCE = 30.0


def cells_read(
    handle: RunHandle, component: str, grid: str, lon: Floats, lat: Floats
) -> Ints | None:
    """Of a rectilinear grid with these edges, ascending. None if much of it may be needed."""
    run, size = handle.spec(), (len(lon) - 1) * (len(lat) - 1)
    if size < LARGE or run.components[component].ranks > 1:  # Ranks might not agree on it.
        return None
    bins = _readers_bins(handle, run, component, grid)
    if bins is None or not bins.any():
        return None
    (west, east), (south, north) = edges.intervals(lon), edges.intervals(lat)
    across, up = MARGIN * (east - west).max(), MARGIN * (north - south).max()
    columns = np.broadcast_arrays(west - across, east + across, -90.0, 90.0)
    rows = np.broadcast_arrays(0.0, 360.0, south - up, north + up)
    i, j = (np.flatnonzero(cover.touching(np.stack(b, axis=1), bins)) for b in (columns, rows))
    return (j[:, None] * len(west) + i).ravel() if 0 < 4 * len(i) * len(j) < size else None


def _readers_bins(handle: RunHandle, run: RunSpec, component: str, grid: str) -> Bools | None:
    """Where the readers' cells are. That is known once they have joined."""
    inputs = couplings(run.components).values()
    readers = [c for c in inputs if (c.producer, c.output.grid) == (component, grid)]
    if not readers or not all(_is_local(run, each) for each in readers):
        return None
    places = {(each.consumer, each.input.grid) for each in readers}
    deadline = time.monotonic() + min(_PATIENCE, run.stalled / 4)
    while not places <= (covers := handle.covers()).keys():
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return np.asarray(np.any([covers[place] for place in places], axis=0))


def _is_local(run: RunSpec, coupling: Coupling) -> bool:
    """Whether it needs only the sources near its cells, and will join without waiting for ours."""
    read, consumer = coupling.input, run.components[coupling.consumer]
    return not (
        needs_whole_grid(read)
        or coupling.consumer == coupling.producer
        or (re.search(r"gridlink (archive|view)", consumer.command) and not consumer.grids)
    )
