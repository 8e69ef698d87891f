"""The functions that libgridlink calls. Arrays arrive as the bytes of a gridlink_array.

Grids and links are known by handles: numbers that are never used twice, and 0 for none.
"""

import contextlib
import itertools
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

Domain = tuple[str, int, bytes | None, bytes | None]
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

_handles = itertools.count(1)
_grids: dict[int, Grid] = {}
_links: dict[int, Joined] = {}
_last_error: BaseException | None = None
_from_fortran = False


def rectilinear(lon: bytes, lat: bytes, options: GridOptions, truth: int) -> int:
    _speak(truth)
    if any(options[-2:]):
        raise ConfigError("a rectilinear grid is given whole, without cells or shape.")
    edges = view(lon, "lon_edges"), view(lat, "lat_edges")
    return _keep(_grids, Grid.rectilinear(*edges, **_per_cell(options)))


def polygons(lon: bytes, lat: bytes, options: GridOptions, corner_dim: int, truth: int) -> int:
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
        return _keep(_grids, make(*corners))
    count = next((view(array, "an array").size for array in options[:-1] if array), None)
    return _keep(_grids, fortran_polygons(make, *corners, count, corner_dim))


def points(lon: bytes, lat: bytes, truth: int) -> int:
    _speak(truth)
    return _keep(_grids, Grid.points(view(lon, "lon"), view(lat, "lat")))


def grid_from_file(path: str, options: str, truth: int) -> int:
    _speak(truth)
    return _keep(_grids, Grid.from_file(path, **_table(options, "options")))


def grid_free(grid: int) -> None:
    _grids.pop(grid, None)


def grid_size(grid: int) -> int:
    return _made(grid).size


def grid_shape(grid: int) -> tuple[int, int]:
    *rows, columns = _made(grid).shape
    return math.prod(rows), columns


def grid_select(handle: int, what: str, cells: bytes, into: bytes, truth: int) -> None:
    grid = _made(handle)
    index = indices(cells, grid.size, truth)
    chosen = grid.cells(index)
    places, array = chosen.index.searchsorted(index), shaped(into, what, index.shape)
    if what == "area":
        np.copyto(array, chosen.area()[places])
    else:
        set_truths(array, chosen.mask[places], truth)


def join(component: str, rank: int, run: str, domains: list[Domain], truth: int) -> int:
    _speak(truth)
    parts = _parts(component, domains, truth)
    link = gridlink.join(component, None if rank == -1 else rank, run=run or None, **parts)
    return _keep(_links, Joined(link, truth))


def attach(
    name: str, inputs: str, rank: int, ranks: int, run: str, domains: list[Domain], truth: int
) -> int:
    _speak(truth)
    parts = _parts(name, domains, truth)
    if parts.pop("halo") is not None:
        raise ConfigError(f"{name}: a guest owns no cells, so it gives no halo.")
    tables = _table(inputs, "inputs")
    link = gridlink.attach(name, tables, rank=rank, ranks=ranks, run=run or None, **parts)
    return _keep(_links, Joined(link, truth))


def put(joined: int, output: str, t: int, fields: list[Field]) -> None:
    _live(joined).put(output, t, fields, wait=True)


def put_nowait(joined: int, output: str, t: int, fields: list[Field]) -> int:
    return _live(joined).put(output, t, fields, wait=False)


def wait(receipt: int) -> None:
    receipts.wait(receipt)


def get(joined: int, name: str, t: int, fields: list[Field], timeout: float) -> None:
    _live(joined).get(name, t, fields, None if timeout < 0 else timeout)


def detach(joined: int) -> None:
    _live(joined).link.detach()


def close(joined: int) -> None:
    if joined in _links:
        _links[joined].close()
        del _links[joined]


def abort(joined: int, reason: str) -> None:
    if joined in _links:
        _links[joined].link.abort(RuntimeError(_printable(reason)) if reason else None)
        del _links[joined]


def window(joined: int, input: str) -> tuple[int, int]:
    return _live(joined).window(input)


def repeated(joined: int, input: str) -> bool:
    return _live(joined).repeated(input)


def budget(joined: int, input: str, name: str, sent: bytes, received: bytes) -> None:
    _live(joined).budget(input, name, sent, received)


def part_fraction(joined: int, input: str, name: str, part: str, into: bytes) -> None:
    _live(joined).part_fraction(input, name, part, into)


def coverage(joined: int, input: str, _: str, part: str, into: bytes) -> None:
    _live(joined).coverage(input, part, into)


def levels(joined: int, input: str, name: str, _: str, into: bytes) -> None:
    _live(joined).levels(input, name, into)


def has_sources(joined: int, input: str) -> bool:
    return _live(joined).has_sources(input)


def component(joined: int) -> tuple[str]:
    """C keeps a pointer into the link's own string."""
    return (_live(joined).link.component,)


def member(joined: int) -> tuple[int, int]:
    link = _live(joined).link
    return -1 if link.member is None else link.member, link.members


def rank(joined: int) -> tuple[int, int]:
    link = _live(joined).link
    return link.rank, link.spec.ranks


def vouch(joined: int) -> None:
    _live(joined).link.vouch()


def explain(joined: int, reason: str) -> None:
    _live(joined).link.explain(_printable(reason))


def timing(joined: int) -> tuple[float, float, float, float]:
    spent = _live(joined).link.timing
    return spent.computing, spent.waiting, spent.inside, spent.model_seconds


def due(joined: int, name: str, t: int) -> bool:
    return _live(joined).link.due(name, t)


def checkpoint_due(joined: int, t: int) -> bool:
    return _live(joined).link.checkpoint_due(t)


def checkpoint(joined: int, t: int) -> None:
    _live(joined).link.checkpoint(t)


def checkpoint_nowait(joined: int, t: int) -> int:
    return _live(joined).begin_checkpoint(t)


def end_time(joined: int) -> int:
    if not (end := _live(joined).link.run.end):
        raise errors.UsageError("the run file gives no run.end.")
    return end


def detached(joined: int) -> bool:
    return _live(joined).link.detached


def restart_time(joined: int) -> int:
    return _live(joined).link.restart_time


def next_time(joined: int, name: str) -> int:
    return _live(joined).link.next_time(name)


def abort_all() -> None:
    """The program is about to stop on the last error. Its partners learn the cause."""
    while _links:
        with contextlib.suppress(GridlinkError):
            _links.popitem()[1].link.abort(_last_error)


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
            grids[name] = _made(grid, f'{component}: the grid of domain "{name}"')
        if index:
            cells[name] = indices(index, grids[name].size if grid else None, truth)
        if halo:
            halos[name] = view(halo, "halo") != 0
    parts: dict[str, dict[str, Any]] = {"grid": grids, "cells": cells, "halo": halos}
    if [domain[0] for domain in domains] == [MAIN_GRID]:  # A component's only grid needs no name.
        return {key: by_grid.get(MAIN_GRID) for key, by_grid in parts.items()}
    return {key: by_grid or None for key, by_grid in parts.items()}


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


def _keep(kept: dict[int, Any], made: Grid | Joined) -> int:
    kept[handle := next(_handles)] = made
    return handle


def _made(grid: int, what: str = "this grid") -> Grid:
    if grid not in _grids:
        raise UsageError(f"{what} has not been made, or has been freed.")
    return _grids[grid]


def _live(joined: int) -> Joined:
    if joined not in _links:
        raise UsageError("this link has not joined, or has been closed.")
    return _links[joined]
