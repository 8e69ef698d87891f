"""The grid that a stand-in joins with: its mask and the axes of its vectors follow the files."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from itertools import groupby, product
from pathlib import Path
from typing import Any, Literal, TypeVar

import numpy as np
from msgspec.structs import replace

from gridlink.client.grid_check import dimensions_over, own_axes
from gridlink.config.spec import GridSource
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats, Ints
from gridlink.grids.cells import Cells
from gridlink.grids.files import open_outline, rotated
from gridlink.grids.files.angles import follows_the_data, read_angle
from gridlink.grids.files.assemble import assemble
from gridlink.grids.files.masks import moving_variable
from gridlink.grids.files.netcdf import File, listing, open_file
from gridlink.grids.files.options import Options, parse_options
from gridlink.grids.files.outline import Outline
from gridlink.grids.files.units import spelling
from gridlink.grids.files.values import data_on
from gridlink.grids.grid import Grid, refused_file
from gridlink.grids.polygons import vectors
from gridlink.grids.portable import from_east

MOST_LAYERS, MOST_VALUES = 20_000, 500_000_000
"""How much is read to find the mask: a few seconds' worth, since the other ranks are waiting."""

_ANGLE = "angle_of_rotation_from_east_to_x"

T = TypeVar("T")
Layer = tuple[Path, dict[str, int]]
"""A file, and an index for each of a variable's dimensions besides the grid's."""


@dataclass(frozen=True)
class Variable:
    name: str
    paths: Sequence[Path]
    component: str
    """Of a vector, as `component_of` gives it."""
    vector: tuple[str, ...]
    """The variables of any `vectors` that the run file has it in."""
    is_named: bool = False
    """Whether it has a standard name. If not, it may be a component of a guest's vector."""


@dataclass(frozen=True)
class Masking:
    """What decides a mask, besides the files."""

    begun: Cells | None = None
    """The run's."""
    hidden: Literal["refuse", "drop", "unmask"] = "refuse"
    """What becomes of the files' values in the cells that it masks."""
    found: Sequence[int] = ()
    """Cells that are known to have values, whatever the sample of the records shows."""


def grid_for(
    source: GridSource | None,
    variables: Sequence[Variable],
    narrow: Callable[[Floats, Floats], Ints | None],
    masking: Masking,
) -> tuple[Grid, Ints | None]:
    """The run file's grid, or else that of the data; and its only cells, if `narrow` gives any."""
    first = variables[0]
    path = source.file if source else str(first.paths[0])
    given = dict(source.options) if source else {"variable": first.name}
    try:
        grid, cells = _read(path, given, source, variables, narrow, masking)
    except HiddenValues:
        raise
    except ConfigError as error:
        grid, cells = refused_file(error, path, given), None
    grid.read_from = path, given
    return grid, cells


def is_masked_by_data(source: GridSource | None, variables: Sequence[Variable]) -> bool:
    """A forcing file that is named as the grid gives the mask of only some records and fields."""
    if source is None:
        return True
    is_forcing = any(Path(source.file).samefile(each) for one in variables for each in one.paths)
    stated = parse_options(source.options)
    return is_forcing and stated.own_mask and not stated.variable


def _read(
    path: str,
    given: Mapping[str, Any],
    source: GridSource | None,
    variables: Sequence[Variable],
    narrow: Callable[[Floats, Floats], Ints | None],
    masking: Masking,
) -> tuple[Grid, Ints | None]:
    begun = masking.begun
    if source is None:
        given = {**given, "mask": False}
    by_data = source is not None and is_masked_by_data(source, variables)
    with ExitStack() as stack:
        try:
            file, options, outline = stack.enter_context(open_outline(path, given))
        except ConfigError as error:
            if not (by_data and moving_variable(error)):
                raise
            given = {**given, "mask": False}
            file, options, outline = stack.enter_context(open_outline(path, given))
        cells = narrow(*outline.edges) if outline.edges and outline.corners is None else None
        if begun is not None and tuple(begun.shape) != outline.shape:
            begun, masking = None, Masking(found=masking.found)
        if begun is not None and len(begun) < outline.size:
            cells = begun.index
        if source is None or by_data:
            is_sampled = source is None or options.mask is False
            outline.mask = _mask(outline, variables, cells, masking, is_sampled)
        if cells is not None:
            exists = np.ones(len(cells), bool) if outline.mask is None else outline.mask.flat[cells]
            if exists.any():
                outline.mask = np.zeros(outline.size, bool)
                outline.mask[cells] = exists
            else:
                cells = None
        if source is None and begun is not None and begun.is_whole:
            outline.area = begun.model_area  # Those of the model that it replaces.
        grid = assemble(Grid, file, options, outline, _angle(file, options, outline, variables))
    return grid, cells


class HiddenValues(ConfigError):
    """The files have values in cells that the run has masked."""

    grid: str = ""
    """The name of their grid."""


def _mask(
    outline: Outline,
    variables: Sequence[Variable],
    cells: Ints | None,
    masking: Masking,
    is_sampled: bool,
) -> Bools | None:
    """Unless it `is_sampled` alone, the records add to the mask that the outline has."""
    begun, kept, present = masking.begun, np.zeros(outline.size, bool), None
    if begun is not None:
        kept[begun.index] = begun.mask
        if masking.hidden == "drop":
            return kept
    if is_sampled or outline.mask is not None:
        present = _ever_present(variables, outline.shape, cells, masking)
    if not is_sampled and present is not None and outline.mask is not None:
        present |= outline.mask.ravel()
    if present is not None:
        present[list(masking.found)] = True
    if begun is None:
        return present
    hidden = begun.index[~begun.mask]
    hidden = hidden if present is None else hidden[present[hidden]]
    if len(hidden) and masking.hidden == "refuse":
        raise HiddenValues(
            f"These files have values of {listing(each.name for each in variables)} in "
            f"{len(hidden)} cells that the run's earlier jobs found missing, and masked: "
            f"{np.array2string(hidden, threshold=6)}."
        )
    kept[hidden] = True
    return kept


def _ever_present(
    variables: Sequence[Variable], shape: tuple[int, ...], cells: Ints | None, masking: Masking
) -> Bools | None:
    """The cells in which any field has a value, at any time or level. Only they can be filled.

    Of a long series, evenly spaced records stand for all. If their missing cells move, so may
    those of the others, and then a first job masks no cell.
    """
    size = math.prod(shape) if cells is None else len(cells)
    most = max(min(MOST_LAYERS, MOST_VALUES // size) // len(variables), 8)
    present, is_first = np.zeros(size, bool), masking.begun is None
    for variable in variables:
        paths = evenly(variable.paths, most)
        layers = list(_layers(variable.name, paths, shape))
        is_sample = len(layers) > most or len(paths) < len(variable.paths)
        counts: dict[tuple[int, ...], int] = {}
        for path, some in groupby(evenly(layers, most), lambda layer: layer[0]):
            with open_file(path) as file:
                across = dimensions_over(file, variable.name, shape)
                for _, at in some:
                    present |= (here := ~np.isnan(data_on(file, variable.name, across, at, cells)))
                    level = tuple(n for d, n in at.items() if not file.is_time(d))
                    moves = counts.setdefault(level, here.sum()) != here.sum()
                    if present.all() or (moves and is_sample and is_first):
                        return None
    if is_first and not present.any():
        return None
    if cells is None:
        return present
    whole = np.zeros(math.prod(shape), bool)
    whole[cells] = present
    return whole


def evenly(items: Sequence[T], most: int) -> list[T]:
    return [items[round(n)] for n in np.linspace(0, len(items) - 1, min(most, len(items)))]


def _layers(name: str, paths: Sequence[Path], shape: tuple[int, ...]) -> Iterator[Layer]:
    for path in paths:
        with open_file(path) as file:
            across = dimensions_over(file, name, shape)
            others = {d: n for d, n in file.sizes(name).items() if d not in across}
        for index in product(*map(range, others.values())):
            yield path, dict(zip(others, index, strict=True))


def _angle(
    file: File, options: Options, outline: Outline, variables: Sequence[Variable]
) -> Floats | None:
    """The direction of the files' first components, if they state it; else the run file's."""
    given = read_angle(file, options, outline)
    declared = [variable for variable in variables if variable.vector]
    by_kind: Mapping[str, Variable] = {v.component: v for v in declared or variables}
    along = by_kind.get("x") or by_kind.get("y")
    east = by_kind.get("eastward") or by_kind.get("northward")
    named = {variable.name for variable in declared if variable.component}
    unnamed = next((v for v in declared if named.isdisjoint(v.vector)), None)
    turned, stated = (along or unnamed) if follows_the_data() else None, None
    if turned and not isinstance(options.angle, str) and (declared or not east):
        stated = _angle_beside(turned, outline)
    if east and turned and declared and (turns(stated) or (unnamed and turns(given))):
        raise _mixed(turned, east)
    if turns(stated):
        return stated
    if outline.edges is not None and not isinstance(options.angle, str):
        return None if along or east else given  # x is east, however the columns run.
    if along and east and declared:
        raise _mixed(along, east)
    is_all_eastward = not along and sum(not v.is_named for v in variables) < 2
    if east and (declared or (is_all_eastward and follows_the_data())):
        return None
    if along is None or east or isinstance(options.angle, str):
        return given
    if declared:
        return _x_direction(file, options, outline, along)
    with suppress(ConfigError):  # Only a guest could read them as a vector.
        if {"x", "y"} <= set(by_kind):
            return _x_direction(file, options, outline, along)
    return given


def turns(angle: Floats | None) -> bool:
    return angle is not None and bool((np.nan_to_num(angle) % 360).any())


def _mixed(along: Variable, east: Variable) -> ConfigError:
    return ConfigError(
        f'"{along.name}" lies along the grid\'s axes, but "{east.name}" is {east.component}. '
        "Put them in two outputs, each with a `grid` of its own."
    )


def _angle_beside(variable: Variable, outline: Outline) -> Floats | None:
    """In degrees, if the variable names one, as those of an archive do."""
    with open_file(variable.paths[0]) as data:
        ties = (data.text(variable.name, key) for key in ("ancillary_variables", "coordinates"))
        for name in " ".join(ties).split():
            if name in data and data.text(name, "standard_name") == _ANGLE:
                across = dimensions_over(data, variable.name, outline.shape)
                angle = data_on(data, name, across, {}, None).reshape(outline.shape)
                return np.degrees(angle) if spelling(data, name).startswith("rad") else angle
    return None


def _x_direction(
    file: File, options: Options, outline: Outline, variable: Variable
) -> Floats | None:
    """In CF, x is the way in which its coordinate rises, however the file is laid out."""
    with open_file(variable.paths[0]) as data:
        across = dimensions_over(data, variable.name, outline.shape)
        mapping = rotated.find_mapping(data, [variable.name])
        x = own_axes(data, across).get("x", "")
        if outline.centres is None or not (mapping or (x and len(across) == len(outline.shape))):
            return read_angle(file, replace(options, angle=True), outline)
        lon, lat = (values.reshape(outline.shape) for values in outline.centres)
        if mapping:
            pole = vectors(*rotated.unrotated(data, mapping, np.zeros(1), np.full(1, 90.0)))
            way = np.cross(pole, vectors(lon, lat))
        else:
            steps, order = data.numbers(x), min(2, data.shape(x)[0] - 1)
            way = np.gradient(vectors(lon, lat), steps, axis=across.index(x), edge_order=order)  # type: ignore[call-overload]
    return from_east(way, lon, lat)
