"""Cells that no producer reaches, as over land, and the ranks that write them.

A rank that has only such cells holds no step, so it may be any number of reads from the others, or
dead, while the run goes on. No file may therefore wait for it. What its cells hold follows from the
run file, and a rank that does hold steps writes that together with its own cells.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

import numpy as np

from gridlink import Frame, RunHandle
from gridlink.apps.consumer import Read
from gridlink.errors import Timeout
from gridlink.spec import MergedCoupling

_LONGEST_PAUSE = 1.0


def shares_written(read: Read, ranks: int, find_sourceless: Callable[[], set[int]]) -> list[int]:
    """The ranks whose cells this rank writes: none, or its own and then some without sources."""
    link, size = read.link, read.grid.size
    if ranks == 1 or not link.run_id:  # In a replay no read is ever released.
        return [link.rank]
    sourceless = find_sourceless()
    with_cells = [r for r in range(ranks) if size * r // ranks < size * (r + 1) // ranks]
    writers = [rank for rank in with_cells if rank not in sourceless] or with_cells[:1]
    if link.rank not in writers:
        return []
    idle = [rank for rank in with_cells if rank not in writers]
    return [link.rank, *idle[writers.index(link.rank) :: len(writers)]]


def sourceless_ranks(handle: RunHandle, component: str, name: str) -> set[int]:
    """Every rank gets the same answer. Another shard's schedule may come later than its own."""
    pause = 0.01
    while True:
        with suppress(Timeout):
            return handle.sourceless_ranks(component, name)
        handle.raise_if_stopped()
        time.sleep(pause := min(2 * pause, _LONGEST_PAUSE))


def has_no_source(read: Read, places: slice) -> bool:
    """Of some of the read's cells. One that no source covers may still take a neighbour's value."""
    if not read.grid.mask.ravel()[read.cells[places]].any():
        return True
    coupling = read.link.couplings[read.name]
    for spec in (part.input for part in coupling.each_part()):
        if spec.fills_nearest or any(each.method == "nearest" for each in spec.fields.values()):
            return False
    if any(read.frame.fraction(name)[..., places].any() for name in read.frame):
        return False
    parts = list(coupling.parts) if isinstance(coupling, MergedCoupling) else [None]
    return not any(read.link.coverage(read.name, part)[places].any() for part in parts)


def without_sources(read: Read, band: range, t: int) -> Read:
    """What that input gives at `t` in cells that have no source: nothing, or a `fill` number."""
    coupling, cells = read.link.couplings[read.name].at(t), np.arange(band.start, band.stop)
    exists, fields = read.grid.mask.ravel()[cells], {}
    merge = coupling.merge if isinstance(coupling, MergedCoupling) else None
    for name, spec in coupling.fields.items():
        fill = merge.fill if merge else coupling.input.fill_of(name)
        shape = (spec.levels, len(cells)) if spec.levels else len(cells)
        fields[name] = np.ma.masked_array(np.zeros(shape, spec.dtype), True)
        if isinstance(fill, float):
            fields[name][..., exists] = fill
    frame = Frame(t, coupling.window(t), fields, lambda name: np.zeros(fields[name].shape))
    return replace(read, time=t, frame=frame, cells=cells, repeated=True)
