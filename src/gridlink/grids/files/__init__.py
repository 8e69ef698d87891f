"""Grids from the files that modellers already have: one module for each format."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path
from typing import Protocol

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.files.angles import read_angle
from gridlink.grids.files.assemble import G, GridClass, assemble
from gridlink.grids.files.coordinates import Survey
from gridlink.grids.files.formats import (
    cf,
    cice,
    esmf,
    fms,
    maps,
    mpas,
    oasis,
    scrip,
    stations,
    ugrid,
)
from gridlink.grids.files.masks import named_mask
from gridlink.grids.files.netcdf import File, listing, open_file
from gridlink.grids.files.options import Format, Options, parse_options
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.units import steradians
from gridlink.grids.files.values import check_place, fitting_dimensions, on_cells
from gridlink.grids.readings import replaceable

__all__ = ["open_outline", "read_grid"]


class Reader(Protocol):
    @property
    def OPTIONS(self) -> tuple[str, ...]:
        """Those of `_CHOICES` that this format takes."""

    def recognises(self, file: File) -> bool: ...

    def read(self, file: File, options: Options) -> Outline: ...


_READERS: dict[Format, Reader] = {
    "map": maps,
    "scrip": scrip,
    "esmf": esmf,
    "mpas": mpas,
    "ugrid": ugrid,
    "fms": fms,
    "oasis": oasis,
    "cice": cice,
    "cf": cf,
}
"""The first to recognise a file reads it."""

_CHOICES = ("grid", "variable", "lon", "lat", "location", "bounds")


@replaceable
def read_grid(cls: GridClass[G], path: str | os.PathLike[str], given: Mapping[str, object]) -> G:
    """The grid in a file, or a ConfigError that says what is wrong or unclear."""
    options = parse_options(given)
    with open_file(_entry(Path(path))) as file:
        if stations.recognises(file, options):
            return stations.read(cls, file, options, given)
        outline = _outline(file, options, given)
        return assemble(cls, file, options, outline, read_angle(file, options, outline))


@contextmanager
def open_outline(
    path: str | os.PathLike[str], given: Mapping[str, object]
) -> Iterator[tuple[File, Options, Outline]]:
    """All of a grid but its angle, for a caller that knows more of it than the file says."""
    options = parse_options(given)
    with open_file(_entry(Path(path))) as file:
        yield file, options, _outline(file, options, given)


def _outline(file: File, options: Options, given: Mapping[str, object]) -> Outline:
    kind = options.format or next(k for k, r in _READERS.items() if r.recognises(file))
    if kind == "cice" and options.variable and not options.format:
        kind = "cf"  # Only a history file has data to choose from.
    for name in _CHOICES:
        if name in given and name not in _READERS[kind].OPTIONS:
            raise file.error(f'the option {name} does not apply to the format "{kind}".')
    try:
        outline = _READERS[kind].read(file, options)
    except ConfigError:
        if kind != "cf" or not cice.settles(file, options):
            raise
        outline = cice.read(file, options)
    if options.mask is not False and not options.own_mask:
        outline.mask = _mask(file, options, outline)
    if options.area is not False and not options.own_area:
        outline.area = _area(file, options, outline)
    return outline


def _entry(path: Path) -> Path:
    """The file itself, or the one that stands for a folder's grid set."""
    if not os.path.isdir(path):
        return path
    found = [*path.glob(oasis.GRIDS), *path.glob("*mosaic.nc")]
    if len(found) != 1:
        raise ConfigError(
            f"{path}: a folder must hold either an OASIS {oasis.GRIDS} or one FMS *mosaic.nc. "
            "Name the grid's file instead."
        )
    return found[0]


@contextmanager
def _variable(file: File, path: str, name: str | bool, option: str) -> Iterator[tuple[File, str]]:
    """The file and the variable that a pair of options such as mask_file and mask name."""
    with open_file(path) if path else nullcontext(file) as source:
        if not isinstance(name, str):
            fields = Survey(source).data
            if len(fields) != 1:
                raise source.error(f'choose with {option} = "NAME", out of {listing(fields)}.')
            name = fields[0]
        yield source, name


def _mask(file: File, options: Options, outline: Outline) -> Bools:
    wanted = options.variable if options.variable_masks else options.mask
    with _variable(file, options.mask_file, wanted, "mask") as (source, name):
        _refuse_corners(source, name, outline)
        dimensions = fitting_dimensions(source, name, outline, same_file=source is file)
        mask = named_mask(source, options, name, dimensions)
        # Models blank or move the coordinates of land, which is masked wherever it is.
        check_place(source, name, dimensions, replace(outline, mask=mask), source is file)
        return mask


def _refuse_corners(file: File, name: str, outline: Outline) -> None:
    if name in outline.at_corners:
        raise file.error(f'"{name}" lies on the corners of the cells, not on the cells.')


def _area(file: File, options: Options, outline: Outline) -> Floats:
    with _variable(file, options.area_file, options.area, "area") as (source, name):
        _refuse_corners(source, name, outline)
        values = on_cells(source, name, outline, same_file=source is file)
        area = steradians(source, options, name, values)
        if area is None:
            raise source.error(f'"{name}" is in "{source.text(name, "units")}", not an area.')
        return area
