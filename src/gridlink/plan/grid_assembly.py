"""A component's whole grid, from the registrations of its ranks.

One process puts a large grid of polygons together in the run's folder, a part at a time, and all
map that copy. So none holds the whole grid. See journal/no-rank-holds-the-grid.md.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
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
from gridlink.plan.registration_set import grid_around, whole_grid
from gridlink.util.spill import Spill, spilling

LARGE = 1 << 17
"""Polygons. Each process puts a smaller grid together for itself."""
_TRIES = 3
"""The process that was making the copy may have been killed."""

Shards = Iterator[Sequence[Registration]]


def assembled(
    run: Path, component: str, name: str, origin: bytes, fetch: Callable[[], Shards]
) -> Grid:
    """`origin` must differ whenever the registrations may. `fetch` may raise `Timeout`."""
    place = mapped.place_of(run, component, name)
    find = partial(mapped.open_copy, place, origin)

    def in_memory(shards: Shards | None = None) -> Grid:
        return whole_grid([*chain.from_iterable(shards or fetch())], name)

    def make() -> None:
        with spilling(place.parent) as spill:
            blank = _deal(spill, (each.grids[name] for each in chain.from_iterable(fetch())))
            mapped.write_batches(place, origin, blank.shape, _batches(spill, blank))

    found = None
    with suppress(OSError):
        found = find()
    if not found:
        first = next(shards := fetch())
        if name not in first[0].grids or not _is_large(first[0].grids[name].cells):
            return in_memory(chain([first], shards))
        del first, shards
    with suppress(OSError):  # The folder may be full, or another user's.
        for _ in range(_TRIES):
            if found := found or made_once(place, find, make):
                return Grid._of_mapped(found, in_memory)
    return in_memory()


def _is_large(cells: Cells) -> bool:
    return not cells.rectilinear and math.prod(cells.shape) >= LARGE


def _deal(spill: Spill, shares: Iterable[LocalCells]) -> Cells:
    """Cut each share at the batches' ends. Gives no cells, with room for the most corners."""
    blanks: list[Cells] = []
    for share in shares:
        cells, is_halo = share.cells, np.ones(len(share.cells), bool)
        is_halo[share.places.ravel()[slice(None) if share.halo is None else ~share.halo]] = False
        ends = np.searchsorted(cells.index, np.arange(0, math.prod(cells.shape) + BATCH, BATCH))
        for batch in np.flatnonzero(np.diff(ends)).tolist():
            some = slice(*ends[batch : batch + 2])
            part = LocalCells(
                digest=share.digest,
                cells=cells.take(some),
                places=np.arange(some.stop - some.start, dtype=np.int32),
                halo=is_halo[some],
                partial=share.partial,
            )
            spill.add(batch, codec.encode(part))
        blanks = [Cells.merge([*blanks, cells.take(np.arange(0))])]
    return blanks[0]


def _batches(spill: Spill, blank: Cells) -> Iterator[Cells]:
    size = math.prod(blank.shape)
    for batch, start in enumerate(range(0, size, BATCH)):
        shares = [codec.decode(each, LocalCells) for each in spill.entries(batch)]
        cells = Cells.merge([blank, as_owned(shares)]) if shares else blank
        shape = (min(BATCH, size - start),)
        yield grid_around(structs.replace(cells, shape=shape, index=cells.index - start)).cells()
