"""Which shards may exchange cells of one coupling, found without comparing every pair.

A producer shard keeps its steps until each of its `readers` has spoken, and a consumer shard speaks
only to its `senders`. So each must be the exact converse of the other, and `senders` must never
lack a shard that a plan needs. See journal/few-partners.md.
"""

from collections.abc import Mapping
from functools import cached_property

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.grids import boxes, cover, polygons
from gridlink.grids.arrays import Bools, Floats
from gridlink.plan.footprint import COARSE, Footprint, expand
from gridlink.plan.losses.question import may_lose
from gridlink.plan.repeats import closes_seam
from gridlink.plan.whereabouts import BLOCKS, Blocks
from gridlink.regrid.weights import reach

_BINS, _BIN = (COARSE, 2 * COARSE), 180 / COARSE
_ROUNDING = 2 * cover.SLACK
"""Degrees by which boxes may lie apart, and still count as meeting."""


class Neighbours:
    def __init__(
        self, coupling: Coupling, footprints: Mapping[str, Mapping[str, Footprint]]
    ) -> None:
        """Both of its components must have all their footprints."""
        self._coupling, read = coupling, coupling.input
        self._producers = _Side(footprints[coupling.producer], coupling.output.grid)
        self._consumers = _Side(footprints[coupling.consumer], read.grid)
        self._is_located = self._producers.is_located and self._consumers.is_located
        sizes = self._producers.diameter, self._consumers.diameter
        self._reach = min(180, max(reach(each.method, *sizes) for each in read.fields.values()))
        self._links = self._find_links()
        anywhere = map(self._reaches_anywhere, self._consumers.names)
        self._anywhere = np.fromiter(anywhere, bool) & self._consumers.has_ranks

    def is_for(self, coupling: Coupling, footprints: Mapping[str, Mapping[str, Footprint]]) -> bool:
        """Whether it would be made the same again from these."""
        sides = (self._producers, coupling.producer), (self._consumers, coupling.consumer)
        return coupling == self._coupling and all(s.footprints == footprints[n] for s, n in sides)

    def senders(self, shard: str) -> list[str]:
        """The producer shards of which this consumer shard may need a cell, in order of name."""
        producers, consumers = self._producers, self._consumers
        if (place := consumers.places.get(shard)) is None:
            return []
        if self._anywhere[place]:
            return producers.named(producers.has_ranks)
        bins = consumers.cover(shard)
        if self._surroundings is not None:
            bins = cover.paint(self._surroundings[bins.ravel()], COARSE)
        found = producers.under(bins)
        if self._target_boxes is not None:
            found[found] = boxes.meet(self._target_boxes[[place]], producers.boxes[found])
        if shard in self._links:
            found |= self._owners.having(self._links[shard].flags())
        return producers.named(found)

    def readers(self, shard: str) -> list[str]:
        """The consumer shards that have this producer shard among their `senders`."""
        producers, consumers = self._producers, self._consumers
        if (place := producers.places.get(shard)) is None or not producers.has_ranks[place]:
            return []
        bins = producers.cover(shard)
        if self._surroundings is not None:
            bins = cover.touching(self._surroundings, bins)
        found = consumers.under(bins)
        if self._target_boxes is not None:
            found[found] = boxes.meet(self._target_boxes[found], producers.boxes[[place]])
        if self._links:
            found |= self._linkers.having(producers.blocks[shard].flags())
        return consumers.named(found | self._anywhere)

    def of(self, shard: str) -> list[tuple[str, list[str]]]:
        """By component, the shards whose footprints this one's planning and flow control read."""
        coupling, read, found = self._coupling, self._coupling.input, []
        if shard in (side := self._producers).places:
            fellows = [shard, *(side.beside(shard) if read.budget else ())]
            found += [(coupling.producer, fellows), (coupling.consumer, self.readers(shard))]
        if shard in (side := self._consumers).places:
            compares = closes_seam(coupling) or read.conserves or read.budget
            beside = side.beside(shard) if compares else []
            is_searched = may_lose(coupling)  # The search for strays looks under masked cells too.
            fellows = [shard, *(side.names if read.strays != "drop" or is_searched else beside)]
            sources = self._producers.names if is_searched else self.senders(shard)
            found += [(coupling.consumer, fellows), (coupling.producer, sources)]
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

    def _reaches_anywhere(self, shard: str) -> bool:
        """A fill in a seam may have far fewer sources than the covers show.

        An earlier release's footprints have no whereabouts, and its stored plans keep the partners
        that they had.
        """
        read, where = self._coupling.input, self._consumers.footprints[shard].whereabouts
        if read.conserves or read.strays == "nearest":
            return True
        if not (where and self._is_located):
            is_plain = all(each.method == "conservative" for each in read.fields.values())
            return bool(read.weights or read.budget or read.fills_nearest or not is_plain)
        return bool(
            (read.budget and where.has_rank_0)
            or (read.weights and shard not in self._links)
            or (read.fills_nearest and read.seams)
        )

    def _find_links(self) -> dict[str, Blocks]:
        """By consumer shard, its map's sources, if the map has the producer's grid in its shape."""
        if not (self._coupling.input.weights and self._is_located):
            return {}
        shapes, key = {each.shape for each in self._producers.blocks.values()}, self._coupling.key
        wheres = {name: each.whereabouts for name, each in self._consumers.footprints.items()}
        linked = {name: each.linked.get(key) for name, each in wheres.items() if each}
        return {name: each for name, each in linked.items() if each and shapes == {each.shape}}

    @cached_property
    def _owners(self) -> "_Table":
        return self._producers.by_block(self._producers.blocks)

    @cached_property
    def _linkers(self) -> "_Table":
        return self._consumers.by_block(self._links)

    @cached_property
    def _surroundings(self) -> Floats | None:
        """For each bin, a box round all the sources that its targets may need, if that is wider."""
        row, column = np.indices(_BINS).reshape(2, -1) * _BIN
        found = np.stack([column, column, row - 90, row - 90], 1) + np.tile([0, _BIN], 2)
        sources = self._producers.covered()
        if not (self._coupling.input.fills_nearest and sources.any()):
            return cover.widen(found, self._reach) if self._reach else None
        middles = polygons.vectors(column + _BIN / 2, row - 90 + _BIN / 2)
        bare, cosines = self._consumers.covered() & ~sources, np.ones(len(found))
        cosines[bare] = np.inner(middles[bare], middles[sources]).max(axis=1)
        # A target and its nearest source may each lie in a corner of a bin, or a cell beyond it.
        nearest = np.degrees(np.arccos(cosines.clip(-1, 1))) + np.sqrt(2) * _BIN
        nearest += self._producers.diameter + self._consumers.diameter
        degrees = np.ceil(nearest.clip(self._reach, 180))
        for each in np.unique(degrees).tolist():
            found[degrees == each] = cover.widen(found[degrees == each], each)
        return np.asarray(found)

    @cached_property
    def _target_boxes(self) -> Floats | None:
        """Those of the consumer shards, widened. They part the shards that share a bin."""
        if self._coupling.input.fills_nearest or not self._is_located:
            return None
        return cover.widen(self._consumers.boxes, self._reach + _ROUNDING)


class _Table:
    """For each bin or block, one bit for each shard of a component."""

    def __init__(self, rows: int, shards: int) -> None:
        self._bits, self._shards = np.zeros((rows, (shards + 7) // 8), np.uint8), shards

    def add(self, place: int, flags: Bools) -> None:
        self._bits[np.flatnonzero(flags), place // 8] |= 128 >> place % 8

    def having(self, flags: Bools) -> Bools:
        """For each shard: has it any of these?"""
        found = np.bitwise_or.reduce(self._bits[flags.ravel()], axis=0)
        return np.unpackbits(found, count=self._shards).view(bool)

    def used(self) -> Bools:
        return np.asarray(self._bits.any(axis=1))


class _Side:
    """One component's shards, in order of name, on one grid. Retired cells count."""

    def __init__(self, footprints: Mapping[str, Footprint], grid: str) -> None:
        self.footprints, self.names = dict(footprints), sorted(footprints)
        self.places = {name: place for place, name in enumerate(self.names)}
        self.sizes = {name: each.diameter(grid) for name, each in footprints.items()}
        self.coarsest = max(self.names, key=self.sizes.__getitem__, default="")
        own = {name: each.grids[grid] for name, each in footprints.items() if grid in each.grids}
        self._patches = {name: each.with_retired or each for name, each in own.items()}
        self.has_ranks = np.array([name in own for name in self.names], bool)
        self.diameter = max((each.diameter for each in self._patches.values()), default=0)

        wheres = {name: where for name in own if (where := footprints[name].whereabouts)}
        self.is_located = len(wheres) == len(own)
        self.blocks = {name: where.blocks[grid] for name, where in wheres.items()}
        self.boxes = np.zeros((len(self.names), 4))
        for name, where in wheres.items():
            self.boxes[self.places[name]] = where.boxes.get(grid, 0)
        self._by_bin = _Table(2 * COARSE * COARSE, len(self.names))
        for name in own:
            self._by_bin.add(self.places[name], self.cover(name))

    def cover(self, shard: str) -> Bools:
        patch = self._patches.get(shard)
        return expand(patch.cover) if patch else np.zeros(_BINS, bool)

    def covered(self) -> Bools:
        """For each bin, whether any shard has it."""
        return self._by_bin.used()

    def under(self, bins: Bools) -> Bools:
        return self._by_bin.having(bins)

    def beside(self, shard: str) -> list[str]:
        return self.named(self.under(self.cover(shard)))

    def by_block(self, blocks: Mapping[str, Blocks]) -> _Table:
        table = _Table(BLOCKS, len(self.names))
        for name, each in blocks.items():
            table.add(self.places[name], each.flags())
        return table

    def named(self, chosen: Bools) -> list[str]:
        return [self.names[place] for place in np.flatnonzero(chosen).tolist()]
