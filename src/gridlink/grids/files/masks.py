"""Masks that come from a variable: the one that the options name, or the data's missing values."""

import itertools
import math
import re

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.files.netcdf import File, listing
from gridlink.grids.files.options import Options
from gridlink.grids.files.outline import per_cell
from gridlink.grids.files.values import arranged
from gridlink.grids.readings import replaceable

_RECORDS = 32
"""How many of a variable's times, from its first to its last, are compared for missing values."""

_PACKING_ERROR = 0.6
"""In steps: a half, and the rounding of the scale and offset to 32 bits."""
_ERROR_AT_AN_END = 0.02
"""The least value has only the second. A mesh's smallest areas may be less than half a step."""

_MASK_NAMES = r"([itkuvf]_?|grid_i?)?mask(util)?|mask_(rho|u|v|psi)|wet(_[uvc])?"


def moving_variable(error: ConfigError) -> str:
    """The variable whose missing cells change with time, if that is why a file was refused."""
    return str(getattr(error, "moving", ""))


def named_mask(file: File, options: Options, name: str, dimensions: tuple[str, ...]) -> Bools:
    """The cells that exist, by a variable and the options' rule."""
    levels = {d: n for d, n in _other_sizes(file, name, dimensions).items() if not file.is_time(d)}
    level = options.mask_level
    if level is not None and (len(levels) > 1 or level >= max(levels.values(), default=1)):
        raise file.error(f'"{name}", of shape {file.shape(name)}, has no level {level}.')
    if level is None and levels and options.has_mask_rule:
        raise file.error(f'"{name}" has levels. Choose one with mask_level; 0 is the first.')
    ends = _end_levels(levels) if level is None else [dict.fromkeys(levels, level)]
    masks = [
        _apply_rule(file, options, name, arranged(file, name, dimensions, at, valid_range=True))
        for at in ends
    ]
    return np.asarray(np.any(masks, axis=0))


def flags(file: File, name: str, cells: int) -> Floats:
    """A format's own mask variable, flat."""
    return _as_before_packing(file, name, per_cell(file, name, cells))


def implied_mask(file: File, variables: list[str], dimensions: tuple[str, ...]) -> Bools | None:
    """The cells where the data is not missing, if all the data agrees about them."""
    mask, witness, moving = None, "", ""
    compared, areas = witnesses(file, variables)
    for name in compared:
        if 0 in file.shape(name):
            continue
        records = _records(file, name, dimensions)
        present = _present(file, name, dimensions, records[0])
        if present.all() and (_is_area(file, name) or _is_mask(file, name)):
            continue
        if not present.any():
            continue
        if mask is not None and name in areas and present[mask].all():
            continue  # The data's own areas are given for more cells than it has values in.
        later = (_present(file, name, dimensions, record) for record in records[1:])
        if not present.all() and any((present != other).any() for other in later):
            moving = name
        elif mask is None:
            mask, witness = present, name
        elif (present != mask).any():
            raise file.error(
                f'the mask is unclear: "{witness}" has values in {mask.sum():,} cells and '
                f'"{name}" in {present.sum():,}. Choose with variable = "NAME", or give '
                "mask = false."
            )
    if mask is None and moving:
        error = file.error(
            f'the cells where "{moving}" is missing change with time, so they may not be a mask. '
            f'Give mask = "{moving}" to take those of its first time, or mask = false.'
        )
        vars(error)["moving"] = moving
        raise error
    if mask is not None and not mask.all():
        return mask
    for name in variables:
        if _is_mask(file, name) and _has_zeros(file, name, dimensions):
            raise file.error(
                f'"{name}" looks like a mask, but CF does not say which way round. Give mask = '
                f'"{name}" if 1 marks the cells that exist, with mask_keep = 0 if 0 does; or give '
                "mask = false."
            )
    return None


def gathered_mask(file: File, dimensions: tuple[str, ...]) -> Bools | None:
    """The cells that have a place in data that is compressed by gathering, on any level."""
    lists = {name: file.text(name, "compress").split() for name in file.names}
    lists = {name: spanned for name, spanned in lists.items() if set(dimensions) <= set(spanned)}
    if not lists:
        return None
    if len(lists) > 1:
        raise file.error(
            f"the mask is unclear: {listing(lists)} each list cells. Give mask = false, or a mask."
        )
    ((name, spanned),) = lists.items()
    sizes, points = [file.length(dimension) or 0 for dimension in spanned], file.integers(name)
    if points.min() < 0 or not int(points.max()) < math.prod(sizes) < 2**62:
        raise file.error(f'"{name}" must list points of {" × ".join(spanned)}, counted from 0.')
    places = dict(zip(spanned, np.unravel_index(points, sizes), strict=True))
    mask = np.zeros([sizes[spanned.index(dimension)] for dimension in dimensions], bool)
    mask[tuple(places[dimension] for dimension in dimensions)] = True
    return mask


def is_marked_area(file: File, name: str) -> bool:
    is_standard = file.text(name, "standard_name") == "cell_area"
    return is_standard or name.startswith(("areacell", "cell_area"))


def measures(file: File, variables: list[str]) -> list[str]:
    """The area variables that these name in their cell_measures, and that the file has."""
    text = " ".join(file.text(name, "cell_measures") for name in variables)
    return [name for name in re.findall(r"area:\s*(\S+)", text) if name in file]


def _apply_rule(file: File, options: Options, name: str, values: Floats) -> Bools:
    mask, values = ~np.isnan(values), _as_before_packing(file, name, values)
    if options.has_mask_rule:
        if options.mask_keep is not None:
            mask &= np.isin(values, options.mask_keep)
        if options.mask_drop is not None:
            mask &= ~np.isin(values, options.mask_drop)
        if options.mask_above is not None:
            mask &= values > options.mask_above
        if options.mask_below is not None:
            mask &= values < options.mask_below
        return mask
    if _is_area(file, name):
        return values > 0
    if np.isin(values[mask], (0, 1)).all():
        return np.asarray(values == (0 if name.endswith(".msk") else 1))
    is_classes = file.dtype(name).kind != "f" and file.attribute(name, "scale_factor") is None
    if mask.all() or is_classes:
        raise file.error(
            f'"{name}" holds values from {np.nanmin(values):g} to {np.nanmax(values):g}. Say which '
            "mark the cells that exist, with mask_keep, mask_drop, mask_above or mask_below."
        )
    return mask


def _as_before_packing(file: File, name: str, values: Floats) -> Floats:
    """Packing moves a 0 or a 1 by up to half a step, and a rule must still find it."""
    step = 0 if file.dtype(name).kind == "f" else abs(file.number(name, "scale_factor", 0))
    if not step:
        return values
    if _is_area(file, name):
        return np.where(values < _ERROR_AT_AN_END * step, 0, values)
    whole = np.rint(values)
    return np.where(abs(values - whole) < _PACKING_ERROR * step, whole, values)


def _has_zeros(file: File, name: str, dimensions: tuple[str, ...]) -> bool:
    return bool((_as_before_packing(file, name, arranged(file, name, dimensions)) == 0).any())


@replaceable
def witnesses(file: File, variables: list[str]) -> tuple[list[str], set[str]]:
    """Those whose missing cells may show the mask, in order; and which of them are areas."""
    ancillary = " ".join(file.text(name, "ancillary_variables") for name in variables).split()
    areas = set(measures(file, variables))
    return sorted((v for v in variables if v not in ancillary), key=areas.__contains__), areas


def _is_area(file: File, name: str) -> bool:
    return is_marked_area(file, name) or name in measures(file, file.names)


def _is_mask(file: File, name: str) -> bool:
    is_sea = file.text(name, "standard_name") == "sea_binary_mask"
    return is_sea or is_mask_name(name.lower())


@replaceable
def is_mask_name(name: str) -> bool:
    return bool(re.fullmatch(_MASK_NAMES, name))


def _other_sizes(file: File, name: str, dimensions: tuple[str, ...]) -> dict[str, int]:
    return {d: n for d, n in file.sizes(name).items() if d not in dimensions and n > 1}


def _records(file: File, name: str, dimensions: tuple[str, ...]) -> list[dict[str, int]]:
    times = {d: n for d, n in _other_sizes(file, name, dimensions).items() if file.is_time(d)}
    chosen = sorted(sample_of_times(max(times.values(), default=1)))
    return [{d: min(int(at), n - 1) for d, n in times.items()} for at in chosen]


@replaceable
def sample_of_times(count: int) -> set[int]:
    """Their spacing is uneven, so as not to keep meeting one season."""
    if count <= _RECORDS:
        return set(range(count))
    return {*range(_RECORDS // 2), *np.geomspace(1, count, _RECORDS // 2).round() - 1}


def _end_levels(levels: dict[str, int]) -> list[dict[str, int]]:
    """The surface is the first level or the last."""
    ends = itertools.product(*((0, n - 1) for n in levels.values()))
    return [dict(zip(levels, end, strict=True)) for end in itertools.islice(ends, 8)]


def _present(file: File, name: str, dimensions: tuple[str, ...], times: dict[str, int]) -> Bools:
    others = _other_sizes(file, name, dimensions)
    present = []
    for level in _end_levels({d: n for d, n in others.items() if d not in times}):
        values = arranged(file, name, dimensions, times | level, valid_range=True)
        is_area = _is_area(file, name)
        present.append(_as_before_packing(file, name, values) > 0 if is_area else ~np.isnan(values))
    return np.asarray(np.any(present, axis=0))
