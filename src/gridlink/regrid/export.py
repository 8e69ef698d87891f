"""Weights for two whole grids, written as an ESMF map file."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from gridlink.config.spec import Method
from gridlink.errors import ConfigError
from gridlink.grids.arrays import sums
from gridlink.grids.batches import on_cores
from gridlink.grids.cells import Cells
from gridlink.regrid.alignment import closed
from gridlink.regrid.overlaps import refuse_overlaps
from gridlink.regrid.rows import Rows, collect
from gridlink.regrid.strays import with_strays
from gridlink.regrid.weights import weights
from gridlink.util.durable import sync_file, sync_folder

_TITLES = {
    "conservative": "Conservative remapping",
    "bilinear": "Bilinear remapping",
    "patch": "Bilinear remapping",  # as ESMF names its own patch maps
    "nearest": "Nearest neighbor",
}

_WHOLE = 1 - 1e-6
"""A cell is covered in full from this share on, allowing for corners stored in 32 bits."""


@dataclass(frozen=True)
class Summary:
    weights: int
    uncovered_targets: int
    partly_covered_targets: int
    uncovered_sources: int
    partly_covered_sources: int
    repeated_sources: int
    conservation_error: float
    """The area that the weights deliver against the area of the unmasked sources, relatively."""
    worst_source_error: float
    """The same for the worst of the source cells that are covered in full."""


def write_map(
    path: Path, method: Method, source: Cells, target: Cells, cores: int, strays: float = 0
) -> Summary:
    """The file appears whole or not at all. Strays are moved by up to `strays` metres."""
    target = closed(target, target) if method == "conservative" else target
    if not path.parent.is_dir() or (path.exists() and not path.is_file()):
        raise ConfigError(f"{path}: the map must be a regular file in a folder that exists.")
    unfinished = path.absolute().with_name(f".{path.name}.{os.getpid()}")
    try:
        with netCDF4.Dataset(unfinished, "w", format="NETCDF4_CLASSIC") as file:
            summary = _fill(file, method, source, target, cores, strays)
        sync_file(unfinished)
        unfinished.replace(path)
        sync_folder(unfinished.parent)
    except RuntimeError as error:
        raise ConfigError(f"{path}: cannot be written ({error}). Is the disk full?") from error
    finally:
        unfinished.unlink(missing_ok=True)
    return summary


def _fill(
    file: netCDF4.Dataset,
    method: Method,
    source: Cells,
    target: Cells,
    cores: int,
    strays: float,
) -> Summary:
    file.set_fill_off()
    file.title, file.conventions = "Gridlink weights", "NCAR-CSM"
    file.map_method, file.normalization = (
        _TITLES.get(method, f"Nearest neighbors, {method}"),
        "destarea",
    )
    # One thread makes all the netCDF calls, in order, while this one computes.
    with on_cores(cores), ThreadPoolExecutor(1) as writer:
        written = [writer.submit(_put_outline, file, source, "a", "src")]
        written.append(writer.submit(_put_outline, file, target, "b", "dst"))
        area_a, area_b = source.source_area(), target.area()
        written.append(writer.submit(_put_centres, file, source, "a"))
        written.append(writer.submit(_put_centres, file, target, "b"))
        rows = weights(method, source, target, rounding=0)  # Others use it as a plain sum.
        if strays:
            rows = with_strays(rows, source.counted(), target, target.unmasked(), strays)
            rows = collect(len(rows), rows.targets(), rows.sources, rows.weights)
        written.append(writer.submit(_put_rows, file, rows))
        if method == "conservative":
            refuse_overlaps(source, rows.sources, "the source grid")
        once = np.repeat(area_b * ~target.repeats(), np.diff(rows.starts))
        delivered = sums(rows.sources, rows.weights * once, len(source))
        frac_a, frac_b = delivered / np.where(area_a > 0, area_a, 1), rows.sums()
    for step in written:
        step.result()
    _put(file, "area_a", area_a, "n_a", units="square radians")
    _put(file, "area_b", area_b, "n_b", units="square radians")
    _put(file, "frac_a", frac_a * (method == "conservative"), "n_a", units="unitless")
    _put(file, "frac_b", frac_b, "n_b", units="unitless")

    counted = source.mask & ~source.repeats() & (area_a > 0)
    frac_a, frac_b, sent = frac_a[counted], frac_b[target.mask], area_a[counted].sum()
    return Summary(
        len(rows.weights),
        int((frac_b == 0).sum()),
        int(((frac_b > 0) & (frac_b < _WHOLE)).sum()),
        int((frac_a == 0).sum()),
        int(((frac_a > 0) & (frac_a < _WHOLE)).sum()),
        int(source.mask.sum() - counted.sum()),
        float(abs(delivered.sum() - sent) / sent) if sent else 0.0,
        float(np.abs(frac_a - 1).max(initial=0, where=frac_a >= _WHOLE)),
    )


def _put(
    file: netCDF4.Dataset, name: str, values: NDArray[Any], *axes: str, units: str = ""
) -> None:
    for axis, length in zip(axes, values.shape, strict=True):
        if axis not in file.dimensions:
            file.createDimension(axis, length)
    variable = file.createVariable(name, "f8" if values.dtype.kind == "f" else "i4", axes)
    if units:
        variable.units = units
    variable.set_auto_maskandscale(False)
    variable[:] = values


def _put_outline(file: netCDF4.Dataset, cells: Cells, side: str, prefix: str) -> None:
    _put(file, f"{prefix}_grid_dims", np.array(cells.shape[::-1]), f"{prefix}_grid_rank")
    _put(file, f"mask_{side}", cells.mask, f"n_{side}", units="unitless")
    for axis, values in zip("xy", cells.corner_degrees(), strict=True):
        _put(file, f"{axis}v_{side}", values, f"n_{side}", f"nv_{side}", units="degrees")


def _put_centres(file: netCDF4.Dataset, cells: Cells, side: str) -> None:
    for axis, values in zip("xy", cells.centres(), strict=True):
        _put(file, f"{axis}c_{side}", values, f"n_{side}", units="degrees")


def _put_rows(file: netCDF4.Dataset, rows: Rows) -> None:
    _put(file, "S", rows.weights, "n_s")
    _put(file, "col", rows.sources + 1, "n_s")
    _put(file, "row", rows.targets() + 1, "n_s")
