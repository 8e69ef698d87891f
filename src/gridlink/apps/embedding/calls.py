"""The functions that libgridlink calls. Arrays arrive as the bytes of a gridlink_array."""

import contextlib
import re
import traceback
from typing import Any

import numpy as np
from numpy.typing import NDArray

import gridlink
from gridlink import Grid, errors
from gridlink.apps.embedding import netcdf_guard
from gridlink.apps.embedding.joined import Field, Joined
from gridlink.apps.embedding.views import indices, shaped, truths, view
from gridlink.config.spec import MAIN_GRID
from gridlink.errors import ConfigError, GridlinkError, UsageError

Domain = tuple[str, Grid | None, bytes | None, bytes | None]
"""gridlink_domain: name, grid, cells, halo."""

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
}
"""gridlink_status"""


netcdf_guard.install()

_open: set[Joined] = set()
_last_error: BaseException | None = None
_from_fortran = False


def rectilinear(lon: bytes, lat: bytes, mask: bytes | None) -> Grid:
    return Grid.rectilinear(view(lon, "lon_edges"), view(lat, "lat_edges"), truths(mask, "mask"))


def polygons(
    lon: bytes, lat: bytes, mask: bytes | None, cells: bytes | None, size: int, fortran: bool
) -> Grid:
    _speak(fortran)
    return Grid.polygons(
        view(lon, "lon_corners"),
        view(lat, "lat_corners"),
        truths(mask, "mask"),
        cells=indices(cells, size or None, fortran) if cells else None,
        shape=size or None,
    )


def grid_from_file(path: str) -> Grid:
    return Grid.from_file(path)


def grid_size(grid: Grid | None) -> int:
    return _made(grid).size


def grid_select(grid: Grid | None, what: str, cells: bytes, into: bytes, fortran: bool) -> None:
    grid = _made(grid)
    index = indices(cells, grid.size, fortran)
    chosen = grid.cells(index)
    values = chosen.area() if what == "area" else chosen.mask
    np.copyto(shaped(into, what, index.shape, fortran), values[chosen.index.searchsorted(index)])


def join(component: str, rank: int, run: str, domains: list[Domain], fortran: bool) -> Joined:
    _speak(fortran)
    grids: dict[str, Grid] = {}
    cells: dict[str, NDArray[Any]] = {}
    halos: dict[str, NDArray[Any]] = {}
    if len({domain[0] for domain in domains}) < len(domains):
        raise ConfigError(f"{component}: two domains have the same name.")
    for name, grid, index, halo in domains:
        if grid:
            grids[name] = grid
        if index:
            cells[name] = indices(index, grid.size if grid else None, fortran)
        if halo:
            halos[name] = view(halo, "halo") != 0
    link = gridlink.join(
        component,
        rank=None if rank == -1 else rank,
        run=run or None,
        grid=_one_or_all(grids),
        cells=_one_or_all(cells),
        halo=_one_or_all(halos),
    )
    joined = Joined(link, fortran)
    _open.add(joined)
    return joined


def put(joined: Joined | None, output: str, t: int, fields: list[Field]) -> None:
    _live(joined).put(output, t, fields)


def get(joined: Joined | None, name: str, t: int, fields: list[Field], timeout: float) -> None:
    _live(joined).get(name, t, fields, None if timeout < 0 else timeout)


def close(joined: Joined | None) -> None:
    if joined:
        joined.link.close()
        _open.discard(joined)


def due(joined: Joined | None, name: str, t: int) -> bool:
    return _live(joined).link.due(name, t)


def checkpoint(joined: Joined | None, t: int) -> None:
    _live(joined).link.checkpoint(t)


def restart_time(joined: Joined | None) -> int:
    return _live(joined).link.restart_time


def next_time(joined: Joined | None, name: str) -> int:
    return _live(joined).link.next_time(name)


def release(handle: object) -> None:
    """Takes the library's last reference to a grid or a link."""


def abort() -> None:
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
        if (
            _from_fortran
            and isinstance(error, ConfigError)
            and re.search(r"cell \d|shape \(", text)
        ):
            text += " (This counts cells from 0, and gives shapes in reverse of Fortran's order.)"
    else:
        text = "".join(traceback.format_exception(error))
    return STATUS.get(type(error), 1), text.replace("\0", " ").encode(errors="backslashreplace")


def _speak(fortran: bool) -> None:
    global _from_fortran
    _from_fortran = fortran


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
