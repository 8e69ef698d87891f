"""The grid of one input's files, and how a read is made fit for it."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from msgspec import structs

from gridlink import Frame, Grid
from gridlink.apps.archive.bands import batches, cells_in
from gridlink.apps.choices import same_edges
from gridlink.errors import ConfigError
from gridlink.geometry import EARTH_RADIUS, Bools, Cells, Floats
from gridlink.spec import ON_EARTH, Coupling, component_of, on_earth

_ALONG_AXES = ("x", "y")


@dataclass
class Target:
    """Vectors are written along the source's axes on its own cells, and else east and north."""

    coupling: Coupling
    grid: Grid
    source: Callable[[], Grid]
    """It waits for the producer to join, so it is called only where directions matter."""
    dried: Bools | None = None
    """Cells that the grid masks, though saved puts may have them."""
    has_own_sphere: bool = True
    """False for a series that was begun with the model's areas on the default sphere."""

    def copies(self, band: range) -> Bools:
        """Halo and fold cells. The model's vectors there need not be those of the originals."""
        copies = self.grid.repeats(np.arange(band.start, band.stop))
        return copies if self.dried is None else copies | self._dried_copies[band.start : band.stop]

    @cached_property
    def _dried_copies(self) -> Bools:
        assert self.dried is not None
        cells = self.grid.cells()
        return self.dried & structs.replace(cells, mask=cells.mask | self.dried).repeats()

    def radius(self, areas: str) -> float:
        return self.grid.radius if areas == "model" and self.has_own_sphere else EARTH_RADIUS

    def area(self, areas: str, band: range) -> Floats:
        """In m², for an input with that setting."""
        steradians = cells_in(self.grid, band).area_by(areas)
        return np.where(self.copies(band), 0, steradians) * self.radius(areas) ** 2

    @cached_property
    def is_sources(self) -> bool:
        """Whether the cells are the source's own."""
        grids = own, theirs = self.grid, self.source()
        if (own.shape, own.is_rectilinear) != (theirs.shape, theirs.is_rectilinear):
            return False
        return own.digest == theirs.digest or all(
            _have_same_corners(*(cells_in(grid, some) for grid in grids))
            for some in batches(range(own.size))
        )

    def may_turn(self) -> bool:
        """Whether components arrive otherwise as a vector than one by one."""
        return _has_angle(self.grid) or _has_angle(self.source())

    def has_angle(self) -> bool:
        """Whether vectors are written along other axes than east and north."""
        directed = bool(self._components()) or _has_angle(self.grid)
        return directed and self.is_sources and _has_angle(self.source())

    def angle(self, band: range) -> Floats:
        """Of those axes."""
        angle = cells_in(self.source(), band).angle
        assert angle is not None
        if self.dried is None or (own := cells_in(self.grid, band).angle) is None:
            return angle
        return np.where(self.dried[band.start : band.stop], own, angle)

    def names(self) -> dict[str, dict[str, str]]:
        """The attributes that change for each field whose name speaks of the source's axes."""
        changed = {}
        for field, name in self._components().items():
            if component_of(name) in _ALONG_AXES and not self.is_sources:
                new, long_name = ON_EARTH.get(name, ""), on_earth(name).replace("_", " ")
                changed[field] = {"standard_name": new, "long_name": long_name}
        return changed

    def refuse_mixed_components(self, strictly: bool) -> None:
        """`strictly` also refuses what a run that is under way could not put right."""
        coupling, paired = self.coupling, set().union(*self.coupling.vectors)
        origin = f"{coupling.producer}.{coupling.input.output}"
        for field, name in self._components().items():
            if self.is_sources:
                return
            source, along_axes = self.source(), component_of(name) in _ALONG_AXES
            turned = _is_turned(source)
            said = f'{coupling.key}: "{field}" is {name}, and the grid of {origin}'
            if along_axes and turned and field not in paired:
                raise ConfigError(
                    f"{said} has an angle, so regridding it alone would mix directions. Give that "
                    'output its pairs, as in vectors = [["u", "v"]], and read both components; '
                    "or archive it on the source's own grid."
                )
            if strictly and along_axes and not _has_angle(source) and _rows_bend(source):
                raise ConfigError(
                    f"{said} has rows that do not run east, but no angle. Give the grid its "
                    "angle and the output its vectors, or archive it on the source's own grid."
                )
            if strictly and not along_axes and turned and field in paired:
                raise ConfigError(
                    f"{said} has an angle, by which its vectors lie along the grid's axes. "
                    "Correct the standard_name, or leave out the angle."
                )

    def _components(self) -> dict[str, str]:
        """The standard name of each field that has a direction in it."""
        names = {field: spec.standard_name for field, spec in self.coupling.fields.items()}
        scalars = ("coordinate", "length", "vorticity")
        return {
            field: name
            for field, name in names.items()
            if component_of(name) and not any(word in name for word in scalars)
        }

    def fitter(self, joined: Grid, band: range, keep_axes: bool) -> Callable[[Frame], Frame]:
        """From the reads of a rank that joined with these cells, to what it writes."""
        copies, pairs, turn = self.copies(band), self.coupling.vectors, None
        reads = self.coupling.each_part()[0].input.fields.items()
        factors = {name: read.conversion.factor if read.conversion else 1 for name, read in reads}
        dried = np.zeros_like(copies) if self.dried is None else self.dried[band.start : band.stop]
        blank = copies | dried
        if pairs:
            index = np.arange(band.start, band.stop)
            given = wanted = joined.cells(index)
            if self.is_sources:
                wanted = self.source().cells(index)
                if given.angle is None and dried.any():
                    known = dried & (wanted.area() > 0)
                    wanted = structs.replace(wanted, mask=wanted.mask | known)
                if not self.has_angle():  # Nothing in the file would tell of other axes.
                    wanted = structs.replace(wanted, angle=None)
            elif not keep_axes:
                wanted = structs.replace(given, angle=None)
            turn = _turn(given, wanted)
        for x, y in pairs if turn is not None else ():
            if self.coupling.input.fields[x].across == "std":
                raise ConfigError(
                    f'{self.coupling.key}: the spreads "{x}" and "{y}" lie along the axes of the '
                    "archiver's grid, and cannot be turned. Choose a grid without an angle."
                )

        @np.errstate(invalid="ignore", over="ignore")  # An unmasked NaN or infinity is data.
        def fit(frame: Frame) -> Frame:
            fields = dict(frame)
            for x, y in pairs if turn is not None else ():
                assert turn is not None
                ratio = factors[x] / factors[y]  # They may have been converted to unlike units.
                fields[x] = turn[0, 0] * frame[x] + turn[0, 1] * ratio * frame[y]
                fields[y] = turn[1, 0] / ratio * frame[x] + turn[1, 1] * frame[y]
            absent = copies if self.coupling.seam_of(frame.time) else blank
            for name, field in fields.items() if blank.any() else ():
                missing = np.ma.getmaskarray(field) | absent
                if absent is copies:  # `fill` is not for land.
                    missing |= dried & (frame.fraction(name) == 0)
                fields[name] = np.ma.masked_array(field.data, missing)
            return Frame(frame.time, frame.window, fields, lambda n: frame.fraction(n) * ~absent)

        return fit


def bare(grid: Grid) -> Grid:
    """Only the cells and the mask, which is all that a stored archiver may have joined with."""
    if grid.is_rectilinear:
        return same_edges(grid.lon, grid.lat, grid.mask)
    cells = grid.cells()
    lon, lat = (corners.reshape(*grid.shape, -1) for corners in (cells.lon, cells.lat))
    return Grid.polygons(lon, lat, grid.mask, parallels=False)


def _has_angle(grid: Grid) -> bool:
    return grid.cells([]).angle is not None


def _is_turned(grid: Grid) -> bool:
    """Whether any unmasked cell's axes are not east and north."""
    parts = (cells_in(grid, some).unmasked().angle for some in batches(range(grid.size)))
    return _has_angle(grid) and any(each is not None and (each % 360).any() for each in parts)


def _have_same_corners(own: Cells, theirs: Cells) -> bool:
    own, theirs = (cells.take(own.mask & theirs.mask) for cells in (own, theirs))
    return np.array_equal(own.lon, theirs.lon) and np.array_equal(own.lat, theirs.lat)


def _turn(given: Cells, wanted: Cells) -> Floats | None:
    """(2, 2, cells): undoes the projection from the wanted axes on the given ones."""
    exists = given.mask & wanted.mask
    old, new = given.take(exists).axes(), wanted.take(exists).axes()
    if np.array_equal(old, new):
        return None
    turn = np.tile(np.eye(2), (len(exists), 1, 1))
    turn[exists] = np.linalg.inv(old @ new.transpose(0, 2, 1))
    return np.moveaxis(turn, 0, -1)


def _rows_bend(grid: Grid) -> bool:
    """Whether a curvilinear grid's rows are anywhere more than a degree from east and west."""
    if grid.is_rectilinear or len(grid.shape) != 2:
        return False
    for start in range(0, grid.size, grid.shape[1]):
        row = cells_in(grid, range(start, start + grid.shape[1]))
        lon, lat = row.centres()
        east = (np.diff(lon) + 180) % 360 - 180
        bent = abs(np.diff(lat)) > np.tan(np.radians(1)) * abs(east) * np.cos(np.radians(lat[1:]))
        if (bent & row.mask[1:] & row.mask[:-1]).any():
            return True
    return False
