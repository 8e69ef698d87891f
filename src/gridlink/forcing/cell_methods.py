"""What a variable's `cell_methods` say of its records: snapshots, means, sums or the like."""

import re

from gridlink.grids.files.netcdf import File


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


def is_snapshot_by_default(file: File, variable: str, coordinate: str) -> bool:
    """Whether having no method says so, as CF has it. Only a file that names others shows that."""
    words = " ".join(file.text(variable, key) for key in ("long_name", "statistic"))
    if re.search(r"\b(mean(?! sea)|average)", words.lower()):
        return False
    return any(time_methods(file, other, coordinate) for other in file.names)
