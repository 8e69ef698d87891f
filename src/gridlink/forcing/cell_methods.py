"""What a variable's records are in time: snapshots, means, sums or the like."""

import re

import numpy as np

from gridlink.grids.arrays import Ints
from gridlink.grids.files.netcdf import File

_BY_CDO = re.compile(
    r"(?<=[ -])(?:merge|(y|d)?(hour|day|mon|seas|year|yearmon|tim|timsel|run)"
    r"(sum|mean|avg|min|max))(?=[ ,])"
)
_PATH = re.compile(r" (?!-)[^\s,]*(\.[A-Za-z]|/)|(?<=add|sub|mul|div) (?=\w)")
"""A word with an extension or a slash, or else the first operand of arithmetic."""
_HOURS = {"hour": 1, "day": 24, "mon": 720, "seas": 2160, "year": 8760, "yearmon": 8760}


def time_methods(file: File, variable: str, coordinate: str) -> list[str]:
    """Those of its `cell_methods`, in the order in which they were applied.

    A climatology's method over its years is left out, since each record stands for a part of one.
    """
    text = re.sub(r"\(.*?\)", "", file.text(variable, "cell_methods").lower())
    names = {"time", "t", *(word.lower() for word in (coordinate, *file.dimensions(coordinate)))}
    found: list[str] = []
    for axes, method, over_years in re.findall(r"((?:\b\w+ ?:\s*)+)(\w+)(\s+over\s+years)?", text):
        if names.intersection(re.findall(r"\w+", axes)) and not (over_years and found):
            found.append(re.sub(r"^accum.*", "sum", re.sub(r"^inst.*", "point", method)))
    return found


def over_its_bounds(methods: list[str]) -> str:
    """The last statistic is the one whose interval a record has. Empty if there is no method."""
    return next((each for each in reversed(methods) if each != "point"), "point" * bool(methods))


def after_cdo(file: File, method: str, stamps: Ints, bounds: Ints) -> str:
    """CDO leaves its sums and means the label of what went into them, but tells in the history.

    A mean that it dated amid its snapshots stays there: their own bounds may all lie to one side.
    """
    last = last_by_cdo(file, bounds)
    is_amid = (4 * abs(stamps - bounds.mean(axis=1)) <= np.ptp(bounds, axis=1)).all()
    return last if last == "sum" or (last and method == "point" and not is_amid) else method


def last_by_cdo(file: File, bounds: Ints) -> str:
    """The statistic that CDO took over these bounds, if the history shows one."""
    lines = [line for line in file.text(None, "history").splitlines() if "cdo " in line]
    width = int(np.ptp(bounds, axis=1).max())
    steps = [step for line in lines for step in _own_steps(line, width)]  # The newest comes first.
    if len(steps) > 1 and steps[0][:2] == ("y", steps[1][1]):
        del steps[0]  # A climatology of months is of whatever those are.
    is_climatology, _, last = steps[0] if steps else ("", "", "")
    # A merge names none: what came before it may have been done to another variable.
    return "" if is_climatology else last.replace("avg", "mean")


def _own_steps(line: str, width: int) -> list[tuple[str, ...]]:
    """Past the first file, as in `sub a.nc -timmean a.nc`, an operator makes another operand.

    The records are then its own only if they are about as long as its period.
    """
    path = _PATH.search(line, line.index("cdo "))
    return [
        step.groups("")
        for step in _BY_CDO.finditer(line)
        if not path or step.start() < path.start() or 0 < _HOURS.get(step[2], 0) * 3600 <= 2 * width
    ]


def is_snapshot_by_default(file: File, variable: str, coordinate: str) -> bool:
    """Whether having no method says so, as CF has it. Only a file that names others shows that."""
    words = " ".join(file.text(variable, key) for key in ("long_name", "statistic"))
    if re.search(r"\b(mean(?! sea)|average)", words.lower()):
        return False
    return any(time_methods(file, other, coordinate) for other in file.names)
