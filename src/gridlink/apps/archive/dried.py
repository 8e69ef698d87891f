"""Cells that the source has masked since the archiver last joined on its grid.

A consumer's mask holds from its next read, but saved puts keep theirs. So the archiver joins with
those cells too, and masks them itself in each read that has no such put. Later jobs must join
with the same cells, until the next `--remask`.
"""

import numpy as np
from msgspec import structs

from gridlink import Grid
from gridlink.apps import mask_hooks
from gridlink.apps.consumer import Consumer
from gridlink.geometry import Bools, Cells


def with_dried(
    consumer: Consumer, name: str, grid: Grid, shown: Grid
) -> tuple[Grid, Grid, Bools | None]:
    """The grid to join with; the one that the files show, which places those cells; and which."""
    handle, who, unchanged = consumer.handle, consumer.name, (grid, shown, None)
    digests = handle.stored_grids(who).get(name) if consumer.inputs is None else None
    if not digests or grid.digest in digests:
        return unchanged
    old, now = handle.stored_cells(who).get(name), grid.cells()
    if not (old and _are_alike(old, now)):
        return unchanged
    reads = (each.input for each in consumer.couplings.values() if each.input.grid == name)
    if (may_remask := mask_hooks.may_remask(handle, who)) and not any(read.seams for read in reads):
        return unchanged
    wide, dried = grid, old.mask & ~now.mask
    if dried.any():
        cells = Cells.merge([old.take(dried), now])
        wide = _grid(cells, cells.mask)
        if np.array_equal(cells.mask, old.mask):
            (wide.digest,) = digests
        if shown.digest == grid.digest:
            shown = _grid(cells, now.mask)
            shown.digest = grid.digest
    for digest in () if may_remask else digests - {wide.digest}:  # A stand-in's mask has widened.
        mask_hooks.note_widening(handle, digest, wide)
    return wide, shown, dried if dried.any() else None


def _are_alike(old: Cells, now: Cells) -> bool:
    """In the cells that neither masks."""
    if (tuple(old.shape), len(old)) != (now.shape, len(now)):
        return False
    parts = (structs.astuple(each.take(old.mask & now.mask)) for each in (old, now))
    return all(map(np.array_equal, *parts))


def _grid(cells: Cells, mask: Bools) -> Grid:
    across, up = cells.lon_centres, cells.lat_centres
    grid = Grid(
        tuple(cells.shape),
        cells.lon,
        cells.lat,
        mask=mask,
        centres=None if across is None or up is None else (across, up),
        model_area=cells.model_area,
        angle=cells.angle,
    )
    grid.parallels = bool(cells.parallels)
    return grid
