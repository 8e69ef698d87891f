"""Cells that no producer reaches, as over land, and the ranks that write them.

A rank that has only such cells holds no step, so nothing ties its position to the others'. No file
may therefore wait for it. What its cells hold follows from the run file, and a rank that does hold
steps writes that together with its own cells.
"""

import time
from contextlib import suppress

import numpy as np

from gridlink import Frame, Grid, Link
from gridlink.apps.archive import hooks
from gridlink.apps.archive.bands import cells_in
from gridlink.apps.consumer import Consumer
from gridlink.errors import Timeout
from gridlink.spec import Coupling, MergedCoupling, StackedCoupling

_LONGEST_PAUSE = 1.0


class Shares:
    """Who writes which cells of one input. Every rank finds the same."""

    def __init__(self, consumer: Consumer, link: Link, name: str, grid: Grid, t: int) -> None:
        """After this rank's get at `t`, though another shard's schedule may come later."""
        sourceless = _sourceless_ranks(consumer, link, name, t)
        with_cells = [rank for rank in range(link.spec.ranks) if consumer.share(grid, rank)]
        self.writers = [rank for rank in with_cells if rank not in sourceless] or with_cells[:1]
        """The first publishes the files."""
        self.has_sources = self.writers[0] not in sourceless
        self.bands: list[range] = []
        """Those that this rank writes: none, or its own and then some without sources."""
        if link.rank in self.writers:
            idle = [rank for rank in with_cells if rank not in self.writers]
            ranks = [link.rank, *idle[self.writers.index(link.rank) :: len(self.writers)]]
            self.bands = [consumer.share(grid, rank) for rank in ranks]


def _sourceless_ranks(consumer: Consumer, link: Link, name: str, t: int) -> set[int]:
    if not link.run_id:  # In a replay no read is ever released.
        return set()
    if link.spec.ranks == 1:
        return {0} if link.has_sources(name) is False else set()
    pause = 0.01
    while True:
        with suppress(Timeout):
            return hooks.sourceless_ranks(consumer.handle, link.component, name, since=t)
        consumer.handle.raise_if_stopped()
        time.sleep(pause := min(2 * pause, _LONGEST_PAUSE))


def has_no_source(link: Link, name: str, frame: Frame, places: slice) -> bool:
    """Of some of the frame's cells. One that no source covers may still be filled."""
    coupling = link.couplings[name]
    if any(frame.fraction(field)[..., places].any() for field in frame):
        return False
    for spec in (part.input for part in coupling.each_part()):
        if spec.fills_nearest or any(each.method == "nearest" for each in spec.fields.values()):
            return False
    parts = list(coupling.parts) if isinstance(coupling, MergedCoupling) else [None]
    return not any(link.coverage(name, part)[..., places].any() for part in parts)


def without_sources(coupling: Coupling, grid: Grid, band: range, t: int) -> Frame:
    """What that input gives at `t` in cells that have no source: nothing, or a `fill` number."""
    coupling, exists, fields = coupling.at(t), cells_in(grid, band).mask, {}
    merge = coupling.merge if isinstance(coupling, MergedCoupling) else None
    members = coupling.members_in(t) if isinstance(coupling, StackedCoupling) else []
    for name, spec in coupling.fields.items():
        fill = merge.fill if merge else coupling.input.fill_of(name)
        if coupling.input.fields[name].across == "std" and isinstance(fill, float):
            fill = 0.0 if len(members) > 1 else "none"
        fields[name] = np.ma.masked_array(np.zeros((*spec.axes, len(band)), spec.dtype), True)
        if isinstance(fill, float):
            fields[name][..., exists] = fill
        if spec.members:
            fields[name][[m for m in range(spec.members) if m not in members]] = np.ma.masked
    return Frame(t, coupling.window(t), fields, lambda name: np.zeros(fields[name].shape))
