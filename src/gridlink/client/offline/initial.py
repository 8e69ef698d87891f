"""Reads before an input's first window, answered from its `initial` file."""

from collections.abc import Callable
from functools import cache, partial
from typing import TYPE_CHECKING, Any

import numpy as np

from gridlink.client.frame import Budget, Frame, copy_of
from gridlink.client.frame_pool import new_field
from gridlink.client.getting.budgets import budgeted, from_storage
from gridlink.client.offline.initial_budgets import AllCells, LateBudgets
from gridlink.client.offline.initial_fill import filled
from gridlink.config.coupling import Coupling
from gridlink.config.times.periods import longest
from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.cells import Cells
from gridlink.grids.grid import Grid
from gridlink.plan.registration import LocalCells
from gridlink.plan.weighting import budget_areas

if TYPE_CHECKING:
    from gridlink.client.offline.stored_field import StoredField
    from gridlink.grids.files.netcdf import File

_STATING_AXES = "standard_name", "GRIB_gridType"


def initial_frame(
    coupling: Coupling,
    grid: Grid,
    share: LocalCells,
    t: int,
    dated: bool = False,
    all_cells: AllCells | None = None,
    uncovered: Callable[[], dict[str, Bools]] = dict,
) -> Frame:
    """The file is on the consumer's grid. It has one record for all such reads, or one for each.

    Only a run that is `dated` heeds how far apart they are. `all_cells` is given if there are
    other ranks. `uncovered` is asked only if the file lacks cells of a field that has a `fill`.
    """
    from gridlink.client.offline.stored_field import GridCheck, StoredField, check_together
    from gridlink.grids.files.netcdf import open_file

    specs, check = coupling.fields, GridCheck(grid)
    stored, described, records = {}, {}, {}
    for name, read in coupling.input.fields.items():
        with open_file(coupling.input.initial) as file:
            theirs = name not in file and read.source in file
            if theirs and read.conversion and not file.text(read.source, "units"):
                raise file.error(
                    f'"{read.source}" has no units, so they could be the producer\'s. Give it in '
                    f'"{specs[name].units}", and say so.'
                )
            variable = read.source if theirs else name
            stored[name] = StoredField(file, variable, specs[name], check)
            described[name] = any(file.text(variable, each) for each in _STATING_AXES)
            records[name] = _record(file, stored[name], coupling, t, dated)
        stored[name].refuse_zeros_over_land(records[name], share.cells.index[share.cells.mask])
    check_together(stored.values())

    def values_on(cells: Cells) -> dict[str, Floats]:
        found = {
            name: np.where(cells.mask, field.read(records[name], cells.index), np.nan)
            for name, field in stored.items()
        }
        for x, y in coupling.vectors:
            found[x], found[y] = _along_axes(
                stored[x], stored[y], found[x], found[y], cells, described[x] or described[y]
            )
        return found

    def whole_grid() -> Cells:
        return all_cells(coupling.input.grid) if all_cells and share.partial else grid.cells()

    @cache
    def whole() -> tuple[Cells, dict[str, Floats]]:
        return (cells := whole_grid()), values_on(cells)

    def masked(values: dict[str, Floats]) -> dict[str, Any]:
        return {
            name: new_field(plain.astype(specs[name].dtype), np.asarray(np.isnan(plain)))
            for name, plain in values.items()
        }

    values = {name: each.take(share.places, -1) for name, each in values_on(share.cells).items()}
    as_read = masked(values)
    fields = masked(filled(coupling, share, values, cache(uncovered), whole))
    fractions = {name: (~field.mask).astype(np.float64) for name, field in as_read.items()}
    has_repeats = share.partial or (share.repeats is not None and share.repeats.any())
    is_late = all_cells and has_repeats and coupling.input.budget

    def integrate() -> dict[str, Budget]:
        counted = share
        if all_cells and is_late:
            counted = share.among(all_cells(coupling.input.grid, owned=True))
        return from_storage(coupling, budget_areas(coupling, counted), as_read, fractions)

    budgets = LateBudgets(budgeted(coupling), integrate) if is_late else integrate()
    return Frame(t, coupling.window(t), fields, partial(copy_of, fractions), budgets, specs)


def _record(file: "File", field: "StoredField", coupling: Coupling, t: int, dated: bool) -> int:
    """Records answer the reads in the order of their times, if they have any."""
    early = coupling.initial_reads
    reads = len(early)
    if field.records == 1:
        return 0
    if t not in early:
        raise file.error(
            f'"{field.variable}" has {field.records} records, which are for the reads from '
            f"t={early.start}, where an edit added {coupling.key}. For earlier ones, give one."
        )
    if field.records != reads:
        raise file.error(
            f'"{field.variable}" has {field.records} records, but {coupling.key} has {reads} '
            "reads before its first window. Give one record, or one for each."
        )
    axis = field.time_coordinate or field.time_dimension
    times = file.numbers(axis) if axis in file and file.is_numeric(axis) else np.arange(reads)
    if dated and field.time_coordinate:
        _check_steps(file, field, coupling, times)
    return int(np.argsort(times, axis=None, kind="stable")[[*early].index(t)])


def _check_steps(file: "File", field: "StoredField", coupling: Coupling, times: Any) -> None:
    """The dates may be those of a spin-up, but must be as far apart as the reads are."""
    import cftime

    units, every = file.text(field.time_coordinate, "units"), longest(coupling.input.every)
    try:
        origin, later = cftime.num2date([0, 1], f"{units.split()[0]} since 2000-01-01", "360_day")
    except ValueError:
        raise file.error(f'cannot read the units "{units}" of "{field.time_coordinate}".') from None
    steps = np.diff(np.sort(times, axis=None)) * (later - origin).total_seconds()
    if (wrong := ~(abs(steps - every) < every / 10)).any():
        raise file.error(
            f'records of "{field.variable}" are {steps[wrong][0]:,.0f} s apart, but the reads of '
            f"{coupling.key} are {every:,} s. Give one record, or one for each read."
        )


def _along_axes(
    x: "StoredField", y: "StoredField", u: Floats, v: Floats, cells: Cells, is_described: bool
) -> tuple[Floats, Floats]:
    """A vector as later reads give it: along the grid's axes, and missing if either part is."""
    from gridlink.client.offline.stored_field import check_vector

    check_vector(x, y)
    stated = x.component or y.component
    if stated in ("x", "y") and cells.angle is None and not cells.rectilinear:
        raise ConfigError(
            f"{x} lies along the grid's axes, but the grid has no angle, so later reads are "
            "eastward and northward. Give the grid its angle, or turn the file's vectors."
        )
    if stated in ("eastward", "northward") and cells.angle is not None:
        turn = np.radians(cells.angle)
        changes = (turn != 0) & (np.hypot(u, v) > 0)
        if changes.any() and not is_described:  # The producer's names speak of its own axes.
            raise ConfigError(
                f"{x} and {y} have no standard_name, so they could lie along this grid's axes, "
                "as its reads do, or point east and north, as the producer's fields do. Give them "
                "names such as x_wind and y_wind, or eastward_wind and northward_wind."
            )
        u, v = u * np.cos(turn) + v * np.sin(turn), v * np.cos(turn) - u * np.sin(turn)
    missing = np.isnan(u) | np.isnan(v)
    return np.where(missing, np.nan, u), np.where(missing, np.nan, v)
