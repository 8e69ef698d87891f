"""How the variables of a netCDF-4 file are cut into chunks, which are handled one at a time."""

import math
from collections.abc import Iterator
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any

import netCDF4

from gridlink.apps.archive.dataset import dataset
from gridlink.spec import OF_CONTENTS

_MOST = 1 << 18
"""The most cells of a grid that is not cut, and the most values in a chunk of one that is."""
_ROWS = {"cell", "station", "y", "lat"}
"""The dimensions along which a grid is cut."""


def is_large(file: netCDF4.Dataset) -> bool:
    """Whether its grid is to be cut."""
    across = file.dimensions.keys() & {*_ROWS, "x", "lon"}
    return math.prod(len(file.dimensions[name]) for name in across) > _MOST


def chunk_of(variable: "netCDF4.Variable[Any]", is_cut: bool) -> list[int]:
    """A field's chunk is at most two-dimensional."""
    chunk = list(variable.shape)
    if "time" in variable.dimensions:
        chunk[:-2] = [1] * (len(chunk) - 2)
    for axis, name in enumerate(variable.dimensions):
        if is_cut and name in _ROWS:
            chunk[axis] = min(chunk[axis], max(1, _MOST * chunk[axis] // math.prod(chunk)))
    return chunk


def chunks(variable: "netCDF4.Variable[Any]", is_cut: bool) -> Iterator[tuple[slice, ...]]:
    axes = zip(variable.shape, chunk_of(variable, is_cut), strict=True)
    cuts = ([slice(at, min(at + step, end)) for at in range(0, end, step)] for end, step in axes)
    return product(*cuts)


def differ_only_in_form(one: Path, other: Path) -> bool:
    """In their logbooks, or in their chunks, as after an earlier release wrote a large grid."""
    with suppress(OSError, RuntimeError), dataset(one) as ours, dataset(other) as theirs:
        if _labels(ours) != _labels(theirs):
            return False
        pairs = [(each, theirs[name]) for name, each in ours.variables.items()]
        is_cut_alike = all(a.chunking() == b.chunking() for a, b in pairs)
        return not (is_cut_alike and repr(vars(ours)) == repr(vars(theirs))) and all(
            a[at].tobytes() == b[at].tobytes() for a, b in pairs for at in chunks(a, True)
        )
    return False


def _labels(file: netCDF4.Dataset) -> str:
    variables = [(n, v.dtype, v.dimensions, v.shape, vars(v)) for n, v in file.variables.items()]
    return repr((file.data_model, [*map(vars(file).get, OF_CONTENTS)], variables))
