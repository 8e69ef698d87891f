"""What a variable's records are in time: snapshots, means, sums or the like."""

import re

from gridlink.grids.files.netcdf import File

_BY_CDO = re.compile(
    r"(?<=[ -])(?:merge|(y|d)?(hour|day|mon|seas|year|yearmon|tim|timsel|run)"
    r"(sum|mean|avg|min|max))(?=[ ,])"
)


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


def after_cdo(file: File, method: str) -> str:
    """CDO leaves its sums and means the label of what went into them, but tells in the history."""
    lines = [line for line in file.text(None, "history").splitlines() if "cdo " in line]
    steps = _BY_CDO.findall(" ".join(lines))  # The newest comes first.
    if len(steps) > 1 and steps[0][:2] == ("y", steps[1][1]):
        del steps[0]  # A climatology of months is of whatever those are.
    is_climatology, _, last = steps[0] if steps else ("", "", "")
    if is_climatology or not last:  # What came before a merge may have been done to another.
        return method
    return str(last).replace("avg", "mean") if last == "sum" or method == "point" else method


def is_snapshot_by_default(file: File, variable: str, coordinate: str) -> bool:
    """Whether having no method says so, as CF has it. Only a file that names others shows that."""
    words = " ".join(file.text(variable, key) for key in ("long_name", "statistic"))
    if re.search(r"\b(mean(?! sea)|average)", words.lower()):
        return False
    return any(time_methods(file, other, coordinate) for other in file.names)
