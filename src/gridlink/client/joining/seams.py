"""A put counts under the mask that it was made with, though the producer has joined with another.

So a rank keeps the saved steps of cells that are masked now. Those *retired* cells need belong to
no rank. Each new rank *adopts* some old ranks, and takes theirs.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Ints, distinct
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan.registration import Registration, grid_label


class SeamFeed(NamedTuple):
    """A coupling with seams, before and after the edit."""

    was: Coupling
    now: Coupling
    unput: int
    origins: Mapping[int, int]


def with_seams(
    own: Registration,
    grid: Grid | None,
    feeds: Sequence[SeamFeed],
    olds: Mapping[int, Registration],
    adopted: Collection[int],
    remasks: bool,
) -> Registration:
    """For one grid. `olds` are the `adopted` ranks, and those that had this rank's cells."""
    name = feeds[0].now.output.grid
    used = {feed.now.key: [*_cells_by_seam(feed, own, olds.values())] for feed in feeds}
    wanted = distinct(np.concatenate([cells for each in used.values() for cells in each]))
    if grid is not None and grid.held is None:
        wanted = wanted[~grid.mask.ravel()[wanted]]
    else:  # The rank cannot tell a cell that is masked from one that has gone to another rank.
        wanted = np.setdiff1d(wanted, wet := own.rows(name, False))
        others = (olds[rank].rows(name, True) for rank in olds.keys() - adopted)
        if remasks and any(np.isin(wet, theirs).any() for theirs in others):
            raise ConfigError(
                f"this rank gives only its own part of {grid_label(name)}, and has taken cells of "
                "another. Change the masks in one job, and the decomposition in the next."
            )
        for old in () if remasks else olds.values():
            wanted = np.setdiff1d(wanted, old.rows(name, False))
    held = (olds[rank].sources(name, True) for rank in adopted)
    if retired := [part for cells in held if (part := cells.take(np.isin(cells.index, wanted)))]:
        own = replace(own, retired={**(own.retired or {}), name: Cells.merge(retired)})
    rows = own.rows(name, True)
    seams = {key: [np.isin(rows, cells) for cells in each] for key, each in used.items()}
    return replace(own, seams={**(own.seams or {}), **seams})


def _cells_by_seam(
    feed: SeamFeed, own: Registration, olds: Collection[Registration]
) -> Iterator[Ints]:
    """Those of these ranks that are unmasked at any put of each seam."""
    was, now, unput, origins = feed
    grid = now.output.grid
    for place, end in enumerate(now.input.seams or ()):
        read = end - now.input.every
        seam = was.seam_of(origins.get(read, read))
        is_open = now.window(read)[1] >= unput or (now.input.twin_seams and place % 2)
        parts = [own.rows(grid, False)[: None if is_open else 0]]
        for old in olds:
            rows = old.rows(grid, bool(seam))
            parts.append(rows[(old.seams or {})[was.key][seam - 1]] if seam else rows)
        yield np.concatenate(parts)
