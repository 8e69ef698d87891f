"""From what a reader found to a Grid."""

from collections.abc import Iterable
from typing import Any, Protocol, TypeVar

import numpy as np

from gridlink.config.spec import EARTH_RADIUS
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.edges import HandedOver
from gridlink.grids.files.netcdf import File
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import LonLat, Outline
from gridlink.grids.files.units import all_on_sphere, on_sphere
from gridlink.grids.polygons import MAX_CORNERS

_OTHER_UNITS = (1e6, 1e-4, (np.pi / 180 * EARTH_RADIUS) ** 2)
"""A square kilometre, centimetre and degree, in square metres."""
_FAR_OFF = 100
"""Values that typically differ from the cells' sizes by this factor are not their areas."""


class HasCells(Protocol):
    radius: float

    def cells(self, index: Ints, /) -> Cells: ...


G = TypeVar("G", bound=HasCells, covariant=True)


class GridClass(Protocol[G]):
    """`Grid`, whose `from_file` calls the readers. They do not import it in turn."""

    def rectilinear(self, *args: Any, **kwargs: Any) -> G: ...

    def polygons(self, *args: Any, **kwargs: Any) -> G: ...

    def points(self, *args: Any, **kwargs: Any) -> G: ...


def assemble(
    cls: GridClass[G], file: File, options: Options, outline: Outline, angle: Floats | None
) -> G:
    mask = np.ones(outline.size, bool) if outline.mask is None else outline.mask.ravel()
    if not mask.any():
        raise file.error("every cell is masked. Check the mask options, or give mask = false.")
    extras: dict[str, Any] = {"angle": None if angle is None else angle.ravel()}
    if outline.corners is not None:
        corners, centres = _corners(file, outline, mask), _centres(outline.centres, mask)
        lon, lat = _handed_over(each.reshape(*outline.shape, -1) for each in corners)
        make, extras["centres"] = cls.polygons, centres and _handed_over(centres)
        extras["parallels"] = outline.parallels
    else:
        assert outline.edges is not None and outline.centres is not None
        lon, lat = outline.edges
        make = cls.rectilinear
        extras["centres"] = outline.centres[0][0], outline.centres[1][:, 0].clip(-90, 90)

    def with_area(area: Floats | None) -> G:
        if options.own_area and area is not None and not ((area > 0) & (area < 13))[mask].all():
            area = None  # writers that do not know the areas leave them zero
        try:
            return make(lon, lat, mask, model_area=area, **extras)
        except ConfigError as error:
            raise file.error(str(error)) from None

    if outline.area is None:
        return with_area(None)
    area = np.nan_to_num(outline.area.ravel())
    grid = with_area(area)
    unit = _true_unit(grid, area, np.flatnonzero(mask))
    if unit is None and not options.own_area:
        raise file.error(
            "the areas that the options name are nowhere near the cells' sizes, in any unit. Check "
            "that area and area_file give cell areas, and not a fraction or a mask."
        )
    radius = options.radius or outline.radius
    if radius > 1 and grid.cells(np.flatnonzero(mask)[:1]).model_area is not None:
        grid.radius = radius  # A mesh on the unit sphere is scaled by its model.
    return grid if unit == 1 else with_area(None if unit is None else area * unit)


def _handed_over(arrays: Iterable[Floats]) -> tuple[Floats, ...]:
    """They are finite and on the sphere, so the grid finds nothing to mend in them."""
    return tuple(each.view(HandedOver) for each in arrays)


def _true_unit(grid: HasCells, area: Floats, cells: Ints) -> float | None:
    """OASIS allows areas in any unit and records none, so the cells' own sizes must say."""
    sample = grid.cells(cells[:: cells.size // 100 + 1])
    ratio = np.median(sample.area() / area[sample.index])
    as_stated = 1 if 1 / _FAR_OFF < ratio < _FAR_OFF else None
    return next((unit for unit in _OTHER_UNITS if 0.8 < ratio / unit < 1.25), as_stated)


def _corners(file: File, outline: Outline, mask: Bools) -> LonLat:
    """Corners with each unused slot filled by its neighbour, and with zeros for lost cells."""
    assert outline.corners is not None
    lon, lat = outline.corners
    if lon.shape[1] >= 3 and all_on_sphere(lon, lat):
        return lon, lat
    usable = on_sphere(lon, lat)
    if (wrong := ~usable & ~np.isnan(lon + lat) & mask[:, None]).any():
        cell, slot = np.argwhere(wrong)[0]
        raise file.error(
            f"cell {cell} has a corner at longitude {lon[cell, slot]:g}, latitude "
            f"{lat[cell, slot]:g} degrees. Check the option units and the file's _FillValue, or "
            "mask the cell."
        )
    counts = usable.sum(axis=1)
    if (wrong := (counts < 3) & mask).any():
        fault = "have fewer than three corners"
        if outline.inferred:
            fault = "have no corners, and centres too uneven or incomplete to infer them from"
        raise file.error(
            f"{wrong.sum():,} unmasked cells {fault}; the first is "
            f'cell {wrong.argmax()}. Mask them with mask = "NAME", or use a file with all corners.'
        )
    most = max(3, int(counts.max()))
    if most > MAX_CORNERS:
        raise file.error(f"cell {counts.argmax()} has {most} corners; the limit is {MAX_CORNERS}.")
    if not usable.all():
        order = np.argsort(~usable, axis=1, kind="stable")
        slots = np.take_along_axis(order, np.minimum(np.arange(most), counts[:, None] - 1), axis=1)
        lon, lat = (np.take_along_axis(values, slots, axis=1) for values in (lon, lat))
        lon[counts < 3] = lat[counts < 3] = 0
    return lon, lat.clip(-90, 90)


def _centres(centres: LonLat | None, mask: Bools) -> LonLat | None:
    """The file's centres, if it has one for every cell that exists."""
    if centres is None:
        return None
    lon, lat = centres[0].ravel(), centres[1].ravel()
    if not (lon.any() or lat.any()):
        return None
    if all_on_sphere(lon, lat):
        return lon, lat
    usable = on_sphere(lon, lat)
    if not usable[mask].all():
        return None
    return np.where(usable, lon, 0), np.where(usable, lat.clip(-90, 90), 0)
