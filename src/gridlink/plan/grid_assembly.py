"""A component's whole grid, from the registrations of its ranks.

One process puts a large grid together in the run's folder, a part at a time, and all
map that copy. So none holds the whole grid. See journal/no-rank-holds-the-grid.md.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial, reduce
from itertools import chain
from pathlib import Path

import numpy as np
from msgspec import structs

from gridlink.grids import mapped
from gridlink.grids.block_file import BATCH, made_once
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan import codec
from gridlink.plan.registration import LocalCells, Registration, as_owned
from gridlink.plan.registration_set import grid_around, on_grid, whole_grid
from gridlink.util.spill import Spill, spilling

LARGE = 1 << 17
"""Cells. Each process puts a smaller grid together for itself."""
_TRIES = 3
"""The process that was making the copy may have been killed."""

Shards = Iterator[Sequence[Registration]]


def assembled(
    run: Path, component: str, name: str, size: int, origin: bytes, fetch: Callable[[], Shards]
) -> Grid:
    """The grid has at least `size` cells. `origin` must differ whenever their cells may."""
    place = mapped.place_of(run, component, name)

    def in_memory() -> Grid:
        return whole_grid([*chain.from_iterable(fetch())], name)

    def make() -> None:
        with spilling(place.parent) as spill:
            blanks = map(partial(_deal, spill, name), chain.from_iterable(fetch()))
            blank = reduce(lambda *both: Cells.merge(both), blanks)  # With the most corners.
            mapped.write_batches(place, origin, blank.shape, _batches(spill, blank))

    with suppress(OSError):  # The folder may be full, or another user's.
        for _ in range(_TRIES * (size >= LARGE)):
            if found := made_once(place, partial(mapped.open_copy, place, origin), make):
                return Grid._of_mapped(found, in_memory)
    return in_memory()


def _deal(spill: Spill, name: str, rank: Registration) -> Cells:
    """Cut the rank's share at the batches' ends. Gives none of its cells."""
    share = rank.grids[name]
    cells, is_halo = share.cells, np.ones(len(share.cells), bool)
    is_halo[share.places.ravel()[slice(None) if share.halo is None else ~share.halo]] = False
    ends = np.searchsorted(cells.index, np.arange(0, math.prod(cells.shape) + BATCH, BATCH))
    for batch in np.flatnonzero(np.diff(ends)).tolist():
        some = slice(*ends[batch : batch + 2])
        part = LocalCells(
            digest=share.digest,
            cells=_without_lines(cells.take(some)),
            places=np.arange(some.stop - some.start, dtype=np.int32),
            halo=is_halo[some],
            partial=share.partial,
        )
        spill.add(batch, codec.encode(part))
    return cells.take(np.arange(0))


def _without_lines(cells: Cells) -> Cells:
    """A rectilinear grid's edges and centres are the same in every share."""
    if not cells.rectilinear:
        return cells
    lon, lat = cells.lon[:1], cells.lat[:1]
    return structs.replace(cells, lon=lon, lat=lat, lon_centres=None, lat_centres=None)


def _batches(spill: Spill, blank: Cells) -> Iterator[Cells]:
    """As `whole_grid` has them."""
    size, lines = math.prod(blank.shape), blank
    if blank.rectilinear:
        lines = grid_around(structs.replace(blank, model_area=None, angle=None)).cells([])
    for batch, start in enumerate(range(0, size, BATCH)):
        shares = [codec.decode(each, LocalCells) for each in spill.entries(batch)]
        cells = Cells.merge([blank, as_owned(shares)]) if shares else blank
        count = min(BATCH, size - start)
        cells = structs.replace(cells, shape=(count,), index=cells.index - start)
        if blank.rectilinear:
            given = {name: getattr(cells, name) for name in ("mask", "model_area", "angle")}
            spread = {name: on_grid(cells, v) for name, v in given.items() if v is not None}
            yield structs.replace(lines, index=start + np.arange(count), **spread)
        else:
            yield grid_around(cells).cells()
