"""The map for inputs that were given none: the globe, or a regional model's own region."""

import math
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

import numpy as np

from gridlink import Grid, Timeout
from gridlink.apps import mask_hooks
from gridlink.apps.choices import regular_grid, same_edges
from gridlink.apps.consumer import Consumer
from gridlink.geometry import Bools
from gridlink.spec import Coupling

COLUMNS, ROWS = 360, 180
_MOST_OWN_CELLS = 1 << 18
_PATIENCE = 30.0

Source = tuple[str, str]
"""A component, and the name of one of its grids."""


def globe() -> Grid:
    return regular_grid(COLUMNS, ROWS)


class Regions:
    """Where the sources are not known in time, the map is the globe, and the page zooms in.

    A component waits a little for them to join. A guest does not, since it would miss their steps.
    """

    def __init__(self, consumer: Consumer) -> None:
        self._handle = consumer.handle
        self._component = consumer.name if consumer.inputs is None else ""
        patience = min(_PATIENCE, consumer.run.stalled / 4) if self._component else 0
        self._deadline = time.monotonic() + patience

    def maps_for(self, couplings: Sequence[Coupling]) -> Iterator[Grid]:
        """The map for these inputs, and then those that the viewer may have joined with."""
        sources = list(dict.fromkeys((each.producer, each.output.grid) for each in couplings))
        yield self._present_map((self._component, couplings[0].input.grid), sources)
        stored = self._handle.stored_cells(self._component).get(couplings[0].input.grid)
        if stored is not None and stored.rectilinear:
            yield same_edges(stored.lon, stored.lat)
        yield globe()

    def _present_map(self, own: Source, sources: Sequence[Source]) -> Grid:
        handle = self._handle
        while True:
            covers = handle.covers()
            if own in covers and not self._is_forgotten():  # Its first join fixes its grid.
                return handle.grid(*own)
            if covers.keys() >= set(sources):
                return self._map_of(sources, covers)
            if time.monotonic() > self._deadline:
                return globe()
            time.sleep(0.2)

    def _is_forgotten(self) -> bool:
        """A power cut takes the join of a shard that had never been written."""
        with suppress(Timeout):
            return not mask_hooks.joined_cells(self._handle, self._component)
        return False

    def _map_of(self, sources: Sequence[Source], covers: Mapping[Source, Bools]) -> Grid:
        cover = np.any([covers[source] for source in sources], axis=0)
        rows, (gap, width) = np.flatnonzero(cover.any(axis=1)), _widest_gap(cover.any(axis=0))
        if not len(rows) or (np.ptp(rows) + 1) * (cover.shape[1] - width) > cover.size / 2:
            return globe()
        cut = (gap + width / 2) * 360 / cover.shape[1] if width else None
        return _around([self._handle.grid(*source) for source in sources], cut)


def _widest_gap(columns: Bools) -> tuple[int, int]:
    """The start and the length of the longest run of false columns, round the globe."""
    used = np.flatnonzero(columns)
    if not len(used):
        return 0, len(columns)
    gaps = np.diff(used, append=used[0] + len(columns)) - 1
    return int(used[gaps.argmax()]) + 1, int(gaps.max())


def _around(grids: Sequence[Grid], cut: float | None) -> Grid:
    """`cut` is a longitude that no unmasked cell touches."""
    first, *others = grids
    small = first.size <= _MOST_OWN_CELLS
    if not others and small and first.is_rectilinear and np.ptp(first.lon) <= 360:
        return same_edges(first.lon, first.lat)
    boxes = np.concatenate([grid.cells().unmasked().boxes() for grid in grids])
    west, east, south, north = 0.0, 360.0, boxes[:, 2].min(), boxes[:, 3].max()
    if cut is not None:
        turns = np.floor((boxes[:, 0] - cut) / 360) * 360
        west, east = (boxes[:, 0] - turns).min(), (boxes[:, 1] - turns).max()
    side = math.sqrt((east - west) * (north - south) / (COLUMNS * ROWS))
    columns, rows = (math.ceil(span / side) for span in (east - west, north - south))
    return regular_grid(columns, rows, (west, east, south, north))
