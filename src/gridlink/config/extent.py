"""The run file's keys for a long experiment: its beginning and end, valid ranges and folders."""

import os
import sys
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from gridlink.config import quantities
from gridlink.config.document import Table
from gridlink.config.spec import ComponentSpec
from gridlink.util.wording import shown


def read_extent(run: Table, start: str, calendar: str) -> tuple[int, int]:
    """`begin` and `end`, which is 0 if there is none."""
    time = partial(quantities.model_time, start=start, calendar=calendar)
    begin, end = run.read("begin", time, 0), run.read("end", time, 0)
    if "end" in run and end <= begin:
        run.fail("end", f"must be later than the run's beginning, t={begin}.")
    return begin, end


def require_whole_periods(
    run: Table, times: tuple[int, int], specs: Mapping[str, ComponentSpec]
) -> None:
    for key, time in zip(("begin", "end"), times, strict=True):
        for component, spec in specs.items():
            for name, output in spec.outputs.items():
                if isinstance(output.every, int) and time % output.every:
                    period = quantities.duration_text(output.every)
                    run.fail(
                        key, f"must be a multiple of {period}, the period of {component}.{name}."
                    )


def valid_range(value: object) -> tuple[float, float]:
    """`inf` becomes the largest number, since the run is stored as JSON."""
    match value:
        case [int() | float() as least, int() | float() as most] if bool not in map(type, value):
            with suppress(OverflowError):
                ends = max(float(least), -sys.float_info.max), min(float(most), sys.float_info.max)
                if ends[0] <= ends[1]:
                    return ends
    raise ValueError(f"{shown(value)} is no range. Give the least and greatest, as in [200, 350].")


def folder_of(table: Table) -> str:
    if not os.path.isdir(path := table.file("cwd")):
        table.fail("cwd", f"{shown(path)} is not a folder.")
    return os.path.normpath(path)


def variables_of(table: Table) -> dict[str, str]:
    env, variables = table.table("env"), {}
    for name, value in env.values.items():
        if not name or "=" in name or "\0" in f"{name}{value}" or name.startswith("GRIDLINK_"):
            env.fail(
                name, "cannot be set: a name has no = in it, and GRIDLINK_ ones are Gridlink's."
            )
        if isinstance(value, bool) or not isinstance(value, str | int):
            env.fail(name, f'must be text, as in {name} = "1.5".')
        variables[name] = str(value)
    return variables
