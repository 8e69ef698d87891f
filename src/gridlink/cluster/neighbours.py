"""Which shards may exchange cells of one coupling, found without comparing every pair."""

from collections.abc import Mapping

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.plan.footprint import COARSE, Footprint, expand, reaches_anywhere
from gridlink.plan.losses.question import may_lose
from gridlink.plan.repeats import closes_seam


class Neighbours:
    def __init__(
        self, coupling: Coupling, footprints: Mapping[str, Mapping[str, Footprint]]
    ) -> None:
        """Both of its components must have all their footprints."""
        self._coupling = coupling
        self._producers = _Covers(footprints[coupling.producer], coupling.output.grid)
        self._consumers = _Covers(footprints[coupling.consumer], coupling.input.grid)

    def of(self, shard: str) -> list[tuple[str, list[str]]]:
        """By component, the shards whose footprints this one's planning and flow control read."""
        coupling, producers, consumers = self._coupling, self._producers, self._consumers
        anywhere, found = reaches_anywhere(coupling), []
        if shard in producers.footprints:
            readers = consumers.names if anywhere else consumers.under(producers.cover(shard))
            beside = producers.under(producers.cover(shard)) if coupling.input.budget else []
            found += [(coupling.producer, [shard, *beside]), (coupling.consumer, readers)]
        if shard in consumers.footprints:
            senders = producers.names if anywhere else producers.under(consumers.cover(shard))
            compares = closes_seam(coupling) or coupling.input.conserves
            beside = consumers.under(consumers.cover(shard)) if compares else []
            needs_all = coupling.input.budget or coupling.input.strays != "drop"
            needs_all = needs_all or may_lose(coupling)
            fellows = consumers.names if needs_all else beside
            found += [(coupling.consumer, [shard, *fellows]), (coupling.producer, senders)]
        return found

    def with_coarsest(self, component: str, shards: list[str]) -> list[str]:
        """Adds the shard with the largest cell, if none of these has one. Planning goes by it."""
        sides = (
            (self._coupling.producer, self._producers),
            (self._coupling.consumer, self._consumers),
        )
        return shards + [
            side.coarsest
            for name, side in sides
            if name == component and side.sizes[side.coarsest] not in map(side.sizes.get, shards)
        ]


class _Covers:
    """For each bin of the globe, one bit for each shard of a component."""

    def __init__(self, footprints: Mapping[str, Footprint], grid: str) -> None:
        self.footprints, self._grid = footprints, grid
        self.names = list(footprints)
        self.sizes = {name: each.diameter(grid) for name, each in footprints.items()}
        self.coarsest = max(self.names, key=self.sizes.__getitem__, default="")
        self._bits = np.zeros((2 * COARSE * COARSE, (len(self.names) + 7) // 8), np.uint8)
        for at, name in enumerate(self.names):
            self._bits[self.cover(name), at // 8] |= 128 >> at % 8

    def cover(self, shard: str) -> np.ndarray:
        """Its bins."""
        patch = self.footprints[shard].grids.get(self._grid)
        return np.flatnonzero(expand(patch.cover) if patch else ())

    def under(self, bins: np.ndarray) -> list[str]:
        found = np.unpackbits(np.bitwise_or.reduce(self._bits[bins], axis=0))
        return [self.names[at] for at in np.flatnonzero(found).tolist()]
