"""A model's grid. Every rank holds one, so nothing of the grid's size is made until asked for."""

import math
import os
from collections.abc import Callable, Iterable, Mapping
from copy import copy
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Literal, cast

import numpy as np
from msgspec import UNSET, structs
from numpy.typing import ArrayLike, NDArray

from gridlink.config.spec import EARTH_RADIUS
from gridlink.errors import ConfigError
from gridlink.grids import boxes, edges, points, polygons
from gridlink.grids.arguments import (
    centre_line,
    checked_area,
    checked_indices,
    checked_mask,
    holding,
    per_cell,
)
from gridlink.grids.arrays import Bools, Floats, Ints, distinct, locate
from gridlink.grids.block_file import BlockFile
from gridlink.grids.cells import Cells
from gridlink.grids.centres import refusal_of_centres
from gridlink.grids.copies import Copies
from gridlink.grids.digest import digest_of
from gridlink.grids.edges import numbers
from gridlink.grids.index import LazyIndex
from gridlink.grids.labelled import check_arguments
from gridlink.grids.mapped import Mapped, read_once, repeats_in
from gridlink.grids.readings import replaceable, replaced

_SMALL = 1 << 18
"""Up to this many cells, `index` is an ordinary array."""
_CELLS_IN_A_RADIAN = 10_000
"""Of the finest grids. An angle between neighbours magnifies their round-off so many times."""


class Grid:
    """Cells on the sphere. Make one with `rectilinear`, `polygons`, `points` or `from_file`."""

    def __init__(
        self,
        shape: tuple[int, ...],
        lon: Floats,
        lat: Floats,
        *,
        mask: Bools | None,
        centres: tuple[Floats, Floats] | None,
        model_area: Floats | None,
        angle: Floats | None,
        held: Ints | None = None,
    ) -> None:
        self.shape = shape
        self.size = math.prod(shape)
        self._lon, self._lat = lon, lat
        self.held = held
        """If this rank gave only its own cells: their global indices, ascending."""
        self._mask_bits = None if mask is None or mask.all() else np.packbits(mask)
        self._centres = centres
        self._model_area = model_area
        self._angle = angle
        self.radius = EARTH_RADIUS
        """In metres: that by which a file's areas became steradians."""
        self.parallels = False
        """Whether polygons have circles of latitude as their northern and southern edges."""
        self.read_from: tuple[str, Mapping[str, Any]] | None = None
        """The file and options by which it can be made again, if any."""
        self.refusal = ""
        """Why only a run that was begun on this grid may join with it, if that is so."""
        self.fault = ""
        """What is wrong with it, if it was made as an earlier release wrongly made it."""
        self.is_region = False
        """Whether its mask also cuts a region out of a larger grid, and so is no coast."""
        self.names: tuple[str, ...] | None = None
        """Of its points, for the archive. They are no part of the grid's digest."""
        self._copies: Copies | None = None
        self._mapped: Mapped | None = None
        """If the arrays lie in the run's copy, `_check_copy` must come before any read of them."""
        self._remake: Callable[[], Grid] | None = None
        """Makes the grid without that copy."""
        self.standing_copy: Literal["owned", "first", "first, unchecked"] = "owned"
        """Which one counts, of a cell that was given twice."""

    @classmethod
    def rectilinear(
        cls,
        lon_edges: ArrayLike,
        lat_edges: ArrayLike,
        mask: ArrayLike | None = None,
        *,
        centres: tuple[ArrayLike, ArrayLike] | None = None,
        model_area: ArrayLike | None = None,
        angle: ArrayLike | None = None,
    ) -> "Grid":
        """Cells between meridians and circles of latitude, shaped (rows, columns).

        `mask` is true where a cell exists. `centres` are the columns' longitudes and the rows'
        latitudes. `model_area` is the model's own area of each cell, in steradians. `angle` is the
        direction of a vector's first component, anticlockwise from east. Angles are in degrees.
        """
        lon, lat = edges.checked_longitudes(lon_edges), edges.checked_latitudes(lat_edges)
        shape = (len(lat) - 1, len(lon) - 1)
        exists = checked_mask(mask, shape)
        lines = None
        if centres is not None:
            lines = (
                centre_line(centres[0], lon, "longitudes"),
                centre_line(centres[1], lat, "latitudes"),
            )
        grid = cls(
            shape,
            lon,
            lat,
            mask=exists,
            centres=lines,
            model_area=checked_area(model_area, shape, exists),
            angle=None if angle is None else per_cell(angle, "angle", shape, exists),
        )
        grid.refusal = edges.two_readings(lon) if lines is None else ""
        check_arguments(grid.cells, shape, None, mask=mask, model_area=model_area, angle=angle)
        return grid

    @classmethod
    def polygons(
        cls,
        lon_corners: ArrayLike,
        lat_corners: ArrayLike,
        mask: ArrayLike | None = None,
        *,
        centres: tuple[ArrayLike, ArrayLike] | None = None,
        model_area: ArrayLike | None = None,
        angle: ArrayLike | None = None,
        cells: ArrayLike | None = None,
        shape: int | tuple[int, ...] | None = None,
        parallels: bool | None = None,
    ) -> "Grid":
        """Cells with great-circle edges, from corners shaped (*shape, corners), in degrees.

        Corners may run either way round. A cell with fewer repeats its last, or ends in NaN or
        masked entries. A rank that knows only its own cells gives their global indices as `cells`,
        and the whole grid's `shape`. The other arguments are as in `rectilinear`, for each cell.

        With `parallels`, each cell lies between two meridians and two circles of latitude instead.
        That is the default if all cells have such corners, and rows meet that do not line up.
        """
        lon, lat = numbers(lon_corners, "lon_corners"), numbers(lat_corners, "lat_corners")
        if lon.shape != lat.shape or lon.ndim < 2 or lon.shape[-1] < 3:
            raise ConfigError(
                f"lon_corners has shape {lon.shape} and lat_corners {lat.shape}. Both must be "
                "(cells, corners) or (rows, columns, corners), with at least 3 corners."
            )
        given = lon.shape[:-1]
        exists = checked_mask(mask, given)
        whole, held, order = holding(given, cells, shape, exists)

        def checked(values: ArrayLike | None, name: str) -> Floats | None:
            return None if values is None else per_cell(values, name, given, exists)

        lon, lat = (corners.reshape(-1, corners.shape[-1]) for corners in (lon, lat))
        polygons.tidy(lon, lat)
        index = np.arange(len(lon)) if cells is None else checked_indices(cells, math.prod(whole))
        each = Cells(
            shape=whole,
            index=index,
            mask=np.ones(len(lon), bool) if exists is None else exists,
            lon=lon,
            lat=lat,
            lon_centres=checked(None if centres is None else centres[0], "centres[0]"),
            lat_centres=checked(None if centres is None else centres[1], "centres[1]"),
            model_area=checked_area(model_area, given, exists),
            angle=checked(angle, "angle"),
        )
        once = each.take(order)
        lon, lat, across, up = once.lon, once.lat, once.lon_centres, once.lat_centres
        grid = cls(
            whole,
            lon,
            lat,
            mask=once.mask,
            centres=None if across is None or up is None else (across, up),
            model_area=once.model_area,
            angle=once.angle,
            held=held,
        )
        known = once
        polygons.check(known.lon, known.lat, known.mask, known.index, whole)
        if known.lon_centres is not None:
            grid.refusal = refusal_of_centres(known)
        if parallels is None:
            parallels = boxes.need_parallels(lon, lat, known.mask, listed=len(whole) == 1)
            if held is not None and len(whole) == 1:  # This rank's part may be mostly land.
                parallels = parallels or boxes.need_parallels(lon, lat, np.ones(len(lon), bool))
        elif parallels and not (fits := boxes.are_boxes(lon, lat) | ~known.mask).all():
            raise ConfigError(
                f"parallels=True, but the corners of cell {known.index[fits.argmin()]} do not lie "
                "on two meridians and two latitudes."
            )
        grid.parallels = bool(parallels)
        if len(once) < len(each):
            twice = Copies.positions_in(index, each.mask)
            grid._copies = Copies(index, twice, each.take(twice))
        check_arguments(grid.cells, given, cells, mask=mask, model_area=model_area, angle=angle)
        return grid

    @classmethod
    def points(
        cls,
        lon: ArrayLike,
        lat: ArrayLike,
        mask: ArrayLike | None = None,
        *,
        names: Iterable[str] | None = None,
    ) -> "Grid":
        """Places such as stations, in degrees. They have no area, so they can only be read onto.

        By default, a point gets the value of the cell that holds it. Points may coincide.
        """
        x, y, exists = points.checked(lon, lat, mask)
        corners = x[:, None], y[:, None]
        grid = cls(x.shape, *corners, mask=exists, centres=(x, y), model_area=None, angle=None)
        grid.names = None if names is None else points.checked_names(names, grid.size)
        return grid

    @classmethod
    def from_file(cls, path: str | os.PathLike[str], **options: Any) -> "Grid":
        """The grid in a CF, SCRIP, UGRID, ESMF mesh, MPAS, FMS or OASIS file, or CF's stations."""
        read = partial(cls._read, path, options)
        found = read() if replaced() else read_once(Path(path), options, read)
        grid = cls._of_mapped(found, read) if isinstance(found, BlockFile) else found
        grid.read_from = os.path.abspath(path), options
        return grid

    @classmethod
    def _read(cls, path: str | os.PathLike[str], options: Mapping[str, Any]) -> "Grid":
        from gridlink.grids.files import read_grid

        try:
            return read_grid(cls, path, options)
        except ConfigError as error:
            return refused_file(error, path, options)

    @classmethod
    def _of_mapped(cls, mapped: Mapped, remake: Callable[[], "Grid"]) -> "Grid":
        header, arrays = mapped.header, mapped.mapped()
        arrays |= {name: np.array(line) for name, line in header.lines.items()}
        across, up = arrays.get("lon_centres"), arrays.get("lat_centres")
        grid = cls(
            header.shape,
            arrays["lon"],
            arrays["lat"],
            mask=None,
            centres=None if across is None or up is None else (across, up),
            model_area=arrays.get("model_area"),
            angle=arrays.get("angle"),
        )
        grid._mapped, grid._mask_bits = mapped, np.frombuffer(header.mask_bits, np.uint8)
        grid.digest, grid.parallels, grid.radius = header.digest, header.parallels, header.radius
        grid._remake = remake
        return grid

    def _check_copy(self) -> None:
        """Check all of the run's copy. From then on the arrays are read as any grid's are."""
        if self._mapped and not self._mapped.is_sound():
            self._mend()
        self._mapped = self._remake = None

    def _mend(self) -> None:
        """Go back to the grid's source, since the run's copy is damaged."""
        if not self._remake or (whole := self._remake()).digest != self.digest:
            raise ConfigError("the run's copy of this grid was damaged. Read the grid again.")
        vars(self).update(vars(whole), read_from=self.read_from)

    def __getstate__(self) -> dict[str, Any]:
        self._check_copy()
        return vars(self)

    def with_bits_of(self, stored: Cells, digest: str) -> "Grid | None":
        """A copy that has these cells and this digest, if they differ from it only by round-off.

        Ranks that give only their own cells may disagree about a halo's. Such a cell stays its own.
        """
        if (tuple(stored.shape), stored.rectilinear) != (self.shape, self.is_rectilinear):
            return None
        if self.held is not None:
            stored = stored.take(locate(self.held, stored.index)[1])
        whole, places, changed = self.cells(), self._places(stored.index), {}
        if bool(stored.parallels) != self.parallels or (whole.mask[places] != stored.mask).any():
            return None
        for name in ("lon", "lat", "lon_centres", "lat_centres", "model_area", "angle"):
            own, theirs = getattr(whole, name), getattr(stored, name)
            if own is None and theirs is None:
                continue
            is_stored = theirs is not None
            own, theirs = _given_or_default(whole, name), _given_or_default(stored, name)
            if own is None or theirs is None or own.shape[1:] != theirs.shape[1:]:
                return None
            at = slice(None) if self.is_rectilinear and name.startswith("l") else places
            scale: Any = {"model_area": theirs, "angle": _CELLS_IN_A_RADIAN}.get(name, 1)
            apart = (own[at] - theirs + 180) % 360 - 180 if name == "angle" else own[at] - theirs
            is_near = abs(apart) <= edges.ROUND_OFF * scale
            is_near |= np.isnan(own[at]) & np.isnan(theirs)
            if is_stored == (getattr(whole, name) is None):  # One spells out the other's default.
                is_near |= ~stored.mask if at is places else False
                if not is_near.all():
                    return None
            if self.held is None and not is_near.all():
                return None
            if is_stored:
                changed[name] = own.copy()
                changed[name][at] = np.where(is_near, theirs, own[at])
        grid = copy(self)
        grid._lon, grid._lat, grid.digest = changed["lon"], changed["lat"], digest
        has_centres = "lon_centres" in changed
        grid._centres = (changed["lon_centres"], changed["lat_centres"]) if has_centres else None
        grid._model_area, grid._angle = changed.get("model_area"), changed.get("angle")
        return grid

    @property
    def lon(self) -> Floats:
        """In degrees: the edges if the grid is rectilinear, or else (cells, corners)."""
        if not self.is_rectilinear:
            self._check_copy()
        return self._lon

    @property
    def lat(self) -> Floats:
        if not self.is_rectilinear:
            self._check_copy()
        return self._lat

    @property
    def has_copies(self) -> bool:
        """Whether any cell was given twice."""
        return self._copies is not None

    @property
    def is_rectilinear(self) -> bool:
        return self._lon.ndim == 1

    @property
    def is_of_points(self) -> bool:
        return self._lon.shape[1:] == (1,)

    @property
    def index(self) -> Ints:
        """Each cell's global index, shaped like the grid."""
        index = LazyIndex(self.shape)  # type: ignore[abstract]
        return np.asarray(index) if self.size <= _SMALL else cast(Ints, index)

    @cached_property
    def mask(self) -> Bools:
        """True where a cell exists, shaped like the grid. Cells that are not held are false."""
        if self._mask_bits is None:
            if self.held is None:
                return np.broadcast_to(np.True_, self.shape)
            return self._on_grid(np.ones(len(self.held), bool))
        count = self.size if self.held is None else len(self.held)
        return self._on_grid(np.unpackbits(self._mask_bits, count=count).view(bool))

    def packed_mask(self) -> NDArray[np.uint8]:
        """`np.packbits(mask)`, without the byte for each cell that `mask` takes and keeps."""
        if self.held is not None:
            return np.packbits(self.mask)
        if self._mask_bits is not None:
            return self._mask_bits
        bits = np.full((self.size + 7) // 8, 0xFF, np.uint8)
        bits[-1] <<= -self.size % 8
        return bits

    @cached_property
    def area(self) -> Floats:
        """In steradians, shaped like the grid. Cells that are not held have 0."""
        if self.is_rectilinear:
            return self._on_grid(
                edges.areas(self.lon, self.lat, *np.indices(self.shape, sparse=True))
            )
        return self._on_grid(self.cells().area())

    @cached_property
    def digest(self) -> str:
        """A hash of the content. If ranks give only their own cells, it is of the shape alone."""
        extras = (*(self._centres or (None, None)), self._model_area, self._angle)
        given = [extra is not None for extra in extras]
        arrays = (self.lon, self.lat, self._mask_bits, *extras) if self.held is None else ()
        content = (array.data for array in arrays if array is not None)
        return digest_of(self.shape, self.is_rectilinear, given, self.parallels, content)

    def cells(self, index: ArrayLike | None = None) -> Cells:
        """The cells with these global indices, sorted and each once. By default, all."""
        if index is None:
            self._check_copy()
            chosen = np.arange(self.size) if self.held is None else self.held
            place: Ints | slice = slice(None)
            exists = (
                self.mask.ravel() if self.held is None else self._exists(np.arange(len(chosen)))
            )
        else:
            chosen = distinct(checked_indices(index, self.size))
            place = self._places(chosen)
            exists = self._exists(place)
        if stored := self._mapped:
            arrays: dict[str, Any] = {name: stored.take(name, chosen) for name in stored.shapes}
            if all(each is not None for each in arrays.values()):
                arrays |= {name: np.array(line) for name, line in stored.header.lines.items()}
                arrays["parallels"] = self.parallels or UNSET
                return Cells(shape=self.shape, index=chosen, mask=exists, **arrays)
            self._mend()
        geometry = slice(None) if self.is_rectilinear else place
        return Cells(
            shape=self.shape,
            index=chosen,
            mask=exists,
            lon=self._lon[geometry],
            lat=self._lat[geometry],
            lon_centres=None if self._centres is None else self._centres[0][geometry],
            lat_centres=None if self._centres is None else self._centres[1][geometry],
            model_area=None if self._model_area is None else self._model_area[place],
            angle=None if self._angle is None else self._angle[place],
            parallels=self.parallels or UNSET,
        )

    def repeats(self, index: Ints) -> Bools:
        """For each of these cells: is it an unmasked copy of one with a lower index?"""
        if self.is_rectilinear:  # Copies lie in the same row.
            rows, columns = distinct(index // self.shape[1]), self.shape[1]
            around = self.cells(rows[:, None] * columns + np.arange(columns))
            return np.asarray(around.repeats()[np.searchsorted(around.index, index)])
        return locate(self._repeated, index)[1]

    @cached_property
    def _repeated(self) -> Ints:
        if self._mapped and (found := repeats_in(self._mapped, self.cells)) is not None:
            return found
        cells = self.cells()
        return cells.index[cells.repeats()]

    def own_cells(self, index: ArrayLike, halo: Bools | None) -> Cells:
        """As `cells`, but one that was given twice is as its copy outside the `halo` has it."""
        cells = self.cells(index)
        if self._copies is None:
            return cells
        flat = checked_indices(index, self.size)
        if self.standing_copy != "first, unchecked":
            halo = np.zeros(len(flat), bool) if halo is None else halo
            owned = self._copies.corrections(flat, halo)
            polygons.check(owned.lon, owned.lat, owned.mask, owned.index, self.shape)
        if self.standing_copy != "owned":
            firsts = self._copies.firsts()
            owned = firsts.take(np.isin(firsts.index, flat))
        return structs.replace(Cells.merge([owned, cells]), parallels=cells.parallels)

    def __repr__(self) -> str:
        kind = (
            "rectilinear" if self.is_rectilinear else "points" if self.is_of_points else "polygons"
        )
        return f"<Grid: {kind}, shape {self.shape}>"

    def _places(self, index: Ints) -> Ints:
        if self.held is None:
            return index
        place, found = locate(self.held, index)
        if not found.all():
            raise ConfigError(
                f"cell {index[~found][0]} is not among the cells given to Grid.polygons. "
                "Give the corners of every cell that this rank joins with, halo included."
            )
        return place

    def _exists(self, place: Ints) -> Bools:
        if self._mask_bits is None:
            return np.ones(len(place), bool)
        return np.asarray(self._mask_bits[place >> 3] >> (7 - (place & 7)) & 1, bool)

    def _on_grid(self, values: NDArray[Any]) -> NDArray[Any]:
        if self.held is not None:
            values, own = np.zeros(self.size, values.dtype), values
            values[self.held] = own
        values.flags.writeable = False
        return values.reshape(self.shape)


def _given_or_default(cells: Cells, name: str) -> Floats | None:
    if name == "model_area" and cells.model_area is None:
        return cells.area()
    if name.endswith("centres"):
        both = cells.centre_lines() if cells.rectilinear else cells.centres()
        return both[name.startswith("lat")]
    return cast(Floats | None, getattr(cells, name))


@replaceable
def refused_file(
    refusal: ConfigError, path: str | os.PathLike[str], given: Mapping[str, Any]
) -> Grid:
    """Only a run that was begun on it can have its grid."""
    raise refusal
