"""The grids of a demo run, how they are split, and what is true on them."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from functools import cached_property

import numpy as np

from gridlink import Grid
from gridlink.apps.demo import decomposition, synthetic
from gridlink.apps.demo.answers import Answer, BoundedAnswer, ExactAnswer
from gridlink.apps.demo.decomposition import Split
from gridlink.apps.demo.lattice import Continents, Lattice, interpolate, regrid
from gridlink.apps.demo.scenario import Scenario
from gridlink.apps.demo.synthetic import Flags, Floats, Indices
from gridlink.apps.demo.wiring import Feed

_ICE_EDGE = np.radians(58)
_VIEW = Lattice(90, 180)

Validity = Callable[[Indices], Flags]


class Domain(ABC):
    """A grid and the synthetic patterns on it."""

    @property
    @abstractmethod
    def grid(self) -> Grid: ...

    @abstractmethod
    def exists(self, cells: Indices) -> Flags: ...

    @abstractmethod
    def centres(self, cells: Indices) -> tuple[Floats, Floats]:
        """Longitudes and latitudes, in radians."""

    @abstractmethod
    def area(self, cells: Indices) -> Floats:
        """What each cell adds to a global integral."""

    def patterns(self, cells: Indices) -> Floats:
        return synthetic.patterns(*self.centres(cells), cells)

    def copy(self, scales: Mapping[str, float], cells: Indices, valid: Validity) -> ExactAnswer:
        """The answer on these cells for fields that come from this same grid."""
        fraction = (self.exists(cells) & valid(cells)).astype(np.float64)
        return ExactAnswer(scales, self.patterns(cells), fraction)

    def answer(
        self, scales: Mapping[str, float], cells: Indices, source: "Domain", valid: Validity
    ) -> Answer:
        """The answer on these cells for fields from `source`, of which `valid` cells count."""
        if source is self:
            return self.copy(scales, cells, valid)
        if isinstance(self, LatticeDomain) and isinstance(source, LatticeDomain):
            return self.regridded(scales, cells, source, valid)
        return BoundedAnswer(scales, source.extremes, ~self.exists(cells))

    @cached_property
    def extremes(self) -> Floats:
        patterns = self.patterns(np.flatnonzero(self.grid.mask))
        return np.stack([patterns.min(axis=1), patterns.max(axis=1)], axis=1)


class LatticeDomain(Domain):
    """Only `grid` costs as much as the whole lattice, and only a rank that joins on it asks."""

    def __init__(self, lattice: Lattice, land: bool = False) -> None:
        self.lattice = lattice
        self._land = Continents(lattice) if land else None

    @cached_property
    def grid(self) -> Grid:
        mask = self._land.mask() if self._land else None
        return Grid.rectilinear(*self.lattice.edges(), mask=mask)

    def exists(self, cells: Indices) -> Flags:
        return self._exists_at(*np.divmod(cells, self.lattice.columns))

    def _exists_at(self, row: Indices, column: Indices) -> Flags:
        if self._land:
            return self._land.is_sea(row, column)
        return np.ones(np.broadcast_shapes(row.shape, column.shape), bool)

    def centres(self, cells: Indices) -> tuple[Floats, Floats]:
        return self.lattice.centres(*np.divmod(cells, self.lattice.columns))

    def area(self, cells: Indices) -> Floats:
        rows, columns = self.lattice
        height: Floats = 2 * np.cos(self.centres(cells)[1]) * np.sin(np.pi / (2 * rows))
        return height * (2 * np.pi / columns)

    def regridded(
        self, scales: Mapping[str, float], cells: Indices, source: "LatticeDomain", valid: Validity
    ) -> ExactAnswer:
        def sample(row: Indices, column: Indices) -> tuple[Floats, Flags]:
            under = row * source.lattice.columns + column
            patterns = synthetic.patterns(*source.lattice.centres(row, column), under)
            return patterns, source._exists_at(row, column) & valid(under)

        patterns, fraction = regrid(source.lattice, sample, self.lattice, cells.ravel())
        return ExactAnswer(
            scales,
            patterns.reshape(len(patterns), *cells.shape),
            fraction.reshape(cells.shape) * self.exists(cells),
        )

    def interpolated(
        self, scales: Mapping[str, float], cells: Indices, source: "LatticeDomain"
    ) -> ExactAnswer:
        """The answer to `bilinear`, from a source with no land."""
        patterns = interpolate(source.lattice, source.patterns, self.lattice, cells)
        return ExactAnswer(scales, patterns, self.exists(cells).astype(np.float64))


class GridDomain(Domain):
    """Any grid, held whole."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._exists = grid.mask.ravel()
        cells = grid.cells()
        self._lon, self._lat = np.nan_to_num(np.radians(cells.centres()))
        repeats = cells.repeats()
        self._area: Floats = grid.area.ravel() * ~repeats
        self._original = np.arange(grid.size)
        if repeats.any():
            from scipy.spatial import KDTree

            points, others = cells.points(), np.flatnonzero(self._exists & ~repeats)
            self._original[repeats] = others[KDTree(points[others]).query(points[repeats])[1]]

    @property
    def grid(self) -> Grid:
        return self._grid

    def exists(self, cells: Indices) -> Flags:
        return self._exists[cells]

    def centres(self, cells: Indices) -> tuple[Floats, Floats]:
        return self._lon[self._original[cells]], self._lat[self._original[cells]]

    def patterns(self, cells: Indices) -> Floats:
        """A cell that the grid repeats, as along a fold, has the same values in each copy."""
        return super().patterns(self._original[cells])

    def area(self, cells: Indices) -> Floats:
        return self._area[cells]


class World:
    """A program builds this once, and its ranks share it."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        ocean = _domain(scenario.ocean_file, Lattice(*scenario.ocean_shape), land=True)
        air = _domain(scenario.atmosphere_file, Lattice(*scenario.atmosphere_shape), land=False)
        self.domains = {
            "ocean": ocean,
            "atmosphere": air,
            "ice": ocean,
            "viewer": LatticeDomain(_VIEW),
        }
        if scenario.ocean_file or scenario.atmosphere_file:
            _ = ocean.extremes, air.extremes

    def split(self, model: str) -> Split:
        ranks = self.scenario.ranks
        if self.scenario.layout == "dense" and model != "ice":
            air = self.domains["atmosphere"]
            return dense_split(self.domains[model], ranks[model], air, ranks["atmosphere"])
        return decomposition.blocks(self.domains[model].grid.shape, [1] * ranks[model])

    def valid(self, model: str, cells: Indices) -> Flags:
        """The ice model marks its fields invalid wherever there is no ice."""
        if model != "ice":
            return everywhere(cells)
        icy: Flags = np.abs(self.domains[model].centres(cells)[1]) > _ICE_EDGE
        return icy

    def answer(self, feed: Feed, domain: Domain, cells: Indices, bilinear: bool = False) -> Answer:
        source = self.domains[feed.producer]
        if bilinear:
            assert isinstance(domain, LatticeDomain) and isinstance(source, LatticeDomain)
            return domain.interpolated(feed.scales, cells, source)
        return domain.answer(feed.scales, cells, source, lambda c: self.valid(feed.producer, c))


def everywhere(cells: Indices) -> Flags:
    return np.ones(cells.shape, bool)


def dense_split(domain: Domain, ranks: int, air: Domain, air_ranks: int) -> Split:
    """The atmosphere's cells go round robin. So do the sea cells under each of its ranks.

    Every pair of ranks then talks, given as many sea cells under each atmosphere rank as the
    ocean has ranks. Grids from files go round robin too, which makes most pairs talk.
    """
    if domain is air or not (isinstance(air, LatticeDomain) and isinstance(domain, LatticeDomain)):
        return lambda rank: np.arange(rank, domain.grid.size, ranks)
    rows, columns = (
        np.arange(fine) * coarse // fine
        for fine, coarse in zip(domain.lattice, air.lattice, strict=True)
    )
    owners = np.arange(air.grid.size).reshape(air.lattice) % air_ranks
    partner = owners.astype(np.min_scalar_type(max(ranks, air_ranks)))[:, columns][rows]
    partner[~domain.grid.mask] = air_ranks
    return decomposition.dealt(partner.ravel(), ranks)


def _domain(file: str, lattice: Lattice, land: bool) -> Domain:
    return GridDomain(Grid.from_file(file)) if file else LatticeDomain(lattice, land)
