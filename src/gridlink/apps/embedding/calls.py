"""The functions that libgridlink calls. Arrays arrive as the bytes of a gridlink_array."""

import contextlib
import math
import tomllib
import traceback
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

import gridlink
from gridlink import Grid, errors
from gridlink.apps.embedding import netcdf_guard, receipts
from gridlink.apps.embedding.corners import fortran_polygons
from gridlink.apps.embedding.joined import Field, Joined
from gridlink.apps.embedding.views import FROM_C, indices, set_truths, shaped, truths, view
from gridlink.apps.embedding.wording import for_fortran
from gridlink.errors import ConfigError, GridlinkError, UsageError
from gridlink.spec import MAIN_GRID

Domain = tuple[str, Grid | None, bytes | None, bytes | None]
"""gridlink_domain: name, grid, cells, halo."""
GridOptions = tuple[bytes | None, ...]
"""gridlink_grid_options: mask, lon_centres, lat_centres, model_area, angle, cells, shape."""

STATUS: dict[type, int] = {
    errors.ConfigError: 2,
    errors.UsageError: 3,
    errors.PeerLost: 4,
    errors.PeerStalled: 5,
    errors.EndOfStream: 6,
    errors.Deadlock: 7,
    errors.NotSaved: 8,
    errors.ReplayMismatch: 9,
    errors.StepReleased: 10,
    errors.RunStopped: 11,
    errors.Timeout: 12,
    errors.DataLost: 13,
    errors.OutOfRange: 14,
}
"""gridlink_status"""


netcdf_guard.install()

_open: set[Joined] = set()
_last_error: BaseException | None = None
_from_fortran = False


def rectilinear(lon: bytes, lat: bytes, options: GridOptions, truth: int) -> Grid:
    _speak(truth)
    if any(options[-2:]):
        raise ConfigError("a rectilinear grid is given whole, without cells or shape.")
    return Grid.rectilinear(view(lon, "lon_edges"), view(lat, "lat_edges"), **_per_cell(options))


def polygons(lon: bytes, lat: bytes, options: GridOptions, corner_dim: int, truth: int) -> Grid:
    _speak(truth)
    given, (cells, extents) = _per_cell(options), options[-2:]
    shape = None
    if extents:
        lengths = view(extents, "shape").ravel()
        if lengths.dtype.kind != "i" or not lengths.size or lengths.min() < 1:
            raise ConfigError(f"the grid's size or shape must be positive integers, not {lengths}.")
        shape = tuple(lengths[:: 1 if truth == FROM_C else -1].tolist())
    if cells:
        given["cells"] = indices(cells, math.prod(shape) if shape else None, truth)
    make: Callable[..., Grid] = partial(Grid.polygons, shape=shape, **given)
    corners = view(lon, "lon_corners"), view(lat, "lat_corners")
    if truth == FROM_C:
        return make(*corners)
    count = next((view(array, "an array").size for array in options[:-1] if array), None)
    return fortran_polygons(make, *corners, count, corner_dim)


def grid_from_file(path: str, options: str, truth: int) -> Grid:
    _speak(truth)
    return Grid.from_file(path, **_table(options, "options"))


def grid_size(grid: Grid | None) -> int:
    return _made(grid).size


def grid_shape(grid: Grid | None) -> tuple[int, int]:
    *rows, columns = _made(grid).shape
    return math.prod(rows), columns


def grid_select(grid: Grid | None, what: str, cells: bytes, into: bytes, truth: int) -> None:
    grid = _made(grid)
    index = indices(cells, grid.size, truth)
    chosen = grid.cells(index)
    places, array = chosen.index.searchsorted(index), shaped(into, what, index.shape)
    if what == "area":
        np.copyto(array, chosen.area()[places])
    else:
        set_truths(array, chosen.mask[places], truth)


def join(component: str, rank: int, run: str, domains: list[Domain], truth: int) -> Joined:
    _speak(truth)
    parts = _parts(component, domains, truth)
    link = gridlink.join(component, None if rank == -1 else rank, run=run or None, **parts)
    _open.add(joined := Joined(link, truth))
    return joined


def attach(
    name: str, inputs: str, rank: int, ranks: int, run: str, domains: list[Domain], truth: int
) -> Joined:
    _speak(truth)
    parts = _parts(name, domains, truth)
    if parts.pop("halo") is not None:
        raise ConfigError(f"{name}: a guest owns no cells, so it gives no halo.")
    tables = _table(inputs, "inputs")
    link = gridlink.attach(name, tables, rank=rank, ranks=ranks, run=run or None, **parts)
    _open.add(joined := Joined(link, truth))
    return joined


def put(joined: Joined | None, output: str, t: int, fields: list[Field]) -> None:
    _live(joined).put(output, t, fields, wait=True)


def put_nowait(joined: Joined | None, output: str, t: int, fields: list[Field]) -> int:
    return _live(joined).put(output, t, fields, wait=False)


def wait(receipt: int) -> None:
    receipts.wait(receipt)


def get(joined: Joined | None, name: str, t: int, fields: list[Field], timeout: float) -> None:
    _live(joined).get(name, t, fields, None if timeout < 0 else timeout)


def close(joined: Joined | None) -> None:
    if joined:
        joined.close()
        _open.discard(joined)


def abort(joined: Joined | None, reason: str) -> None:
    if joined:
        joined.link.abort(RuntimeError(_printable(reason)) if reason else None)
        _open.discard(joined)


def window(joined: Joined | None, input: str) -> tuple[int, int]:
    return _live(joined).window(input)


def budget(joined: Joined | None, input: str, name: str, sent: bytes, received: bytes) -> None:
    _live(joined).budget(input, name, sent, received)


def part_fraction(joined: Joined | None, input: str, name: str, part: str, into: bytes) -> None:
    _live(joined).part_fraction(input, name, part, into)


def coverage(joined: Joined | None, input: str, _: str, part: str, into: bytes) -> None:
    _live(joined).coverage(input, part, into)


def levels(joined: Joined | None, input: str, name: str, _: str, into: bytes) -> None:
    _live(joined).levels(input, name, into)


def has_sources(joined: Joined | None, input: str) -> bool:
    return _live(joined).has_sources(input)


def component(joined: Joined | None) -> tuple[str]:
    """C keeps a pointer into the link's own string."""
    return (_live(joined).link.component,)


def rank(joined: Joined | None) -> tuple[int, int]:
    link = _live(joined).link
    return link.rank, link.spec.ranks


def explain(joined: Joined | None, reason: str) -> None:
    _live(joined).link.explain(_printable(reason))


def timing(joined: Joined | None) -> tuple[float, float, float, float]:
    spent = _live(joined).link.timing
    return spent.computing, spent.waiting, spent.inside, spent.model_seconds


def due(joined: Joined | None, name: str, t: int) -> bool:
    return _live(joined).link.due(name, t)


def checkpoint(joined: Joined | None, t: int) -> None:
    _live(joined).link.checkpoint(t)


def end_time(joined: Joined | None) -> int:
    if not (end := _live(joined).link.run.end):
        raise errors.UsageError("the run file gives no run.end.")
    return end


def restart_time(joined: Joined | None) -> int:
    return _live(joined).link.restart_time


def next_time(joined: Joined | None, name: str) -> int:
    return _live(joined).link.next_time(name)


def release(handle: object) -> None:
    """Takes the library's last reference to a grid or a link."""


def abort_all() -> None:
    """The program is about to stop on the last error. Its partners learn the cause."""
    while _open:
        with contextlib.suppress(GridlinkError):
            _open.pop().link.abort(_last_error)


def describe(error: BaseException) -> tuple[int, bytes]:
    """The status and the message of an error."""
    global _last_error
    _last_error = error
    if isinstance(error, GridlinkError):
        text = f"{type(error).__name__}: {error}"
        text = for_fortran(text) if _from_fortran else text
    else:
        text = "".join(traceback.format_exception(error))
    return STATUS.get(type(error), 1), text.replace("\0", " ").encode(errors="backslashreplace")


def _speak(truth: int) -> None:
    global _from_fortran
    _from_fortran = truth != FROM_C


def _per_cell(options: GridOptions) -> dict[str, Any]:
    mask, lon, lat, area, angle, *_ = options
    if bool(lon) != bool(lat):
        raise ConfigError("lon_centres and lat_centres go together: give both.")
    return {
        "mask": truths(mask, "mask"),
        "centres": (view(lon, "lon_centres"), view(lat, "lat_centres")) if lon else None,
        "model_area": view(area, "model_area"),
        "angle": view(angle, "angle"),
    }


def _parts(component: str, domains: list[Domain], truth: int) -> dict[str, Any]:
    """The `grid`, `cells` and `halo` of a join."""
    grids: dict[str, Grid] = {}
    cells: dict[str, NDArray[Any]] = {}
    halos: dict[str, NDArray[Any]] = {}
    if len({domain[0] for domain in domains}) < len(domains):
        raise ConfigError(f"{component}: two domains have the same name.")
    for name, grid, index, halo in domains:
        if grid:
            grids[name] = grid
        if index:
            cells[name] = indices(index, grid.size if grid else None, truth)
        if halo:
            halos[name] = view(halo, "halo") != 0
    return {"grid": _one_or_all(grids), "cells": _one_or_all(cells), "halo": _one_or_all(halos)}


def _table(text: str, what: str) -> dict[str, Any]:
    """What would stand between the braces of a table in the run file."""
    try:
        return dict(tomllib.loads(f"table = {{{text}}}")["table"])
    except tomllib.TOMLDecodeError as error:
        cause = str(error).partition(" (at ")[0]
        raise ConfigError(
            f"cannot read the {what} `{text}`: {cause}. Write them as in the run file, with commas "
            "between them and quotes round text: key = 'text', other = true."
        ) from None


def _printable(text: str) -> str:
    """A model's text need not be UTF-8."""
    return text.encode(errors="replace").decode()


def _one_or_all(by_grid: dict[str, Any]) -> Any:
    return by_grid if by_grid.keys() - {MAIN_GRID} else by_grid.get(MAIN_GRID)


def _made(grid: Grid | None) -> Grid:
    if grid is None:
        raise UsageError("this grid has not been made, or has been freed.")
    return grid


def _live(joined: Joined | None) -> Joined:
    if joined is None:
        raise UsageError("this link has not joined, or has been closed.")
    return joined
