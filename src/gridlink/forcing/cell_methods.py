"""What a variable's records are in time: snapshots, means, sums or the like."""

import re
from collections.abc import Callable
from itertools import takewhile

import numpy as np

from gridlink.config.units import measures
from gridlink.grids.arrays import Ints
from gridlink.grids.files.netcdf import File

_BY_CDO = re.compile(
    r"(?<=[ -])(?:merge|(y|d)?(hour|day|mon|seas|year|yearmon|tim|timsel|run)"
    r"(sum|mean|avg|min|max))(?=[ ,])"
)
_OR_A_FACTOR = re.compile(
    _BY_CDO.pattern + r"|(?<=[ -])mul(?:dp[my]|c,(\d+\.?\d*(?:e\+?\d+)?))(?= )"
)
_OR_NEW_TIMES = re.compile(_BY_CDO.pattern.replace("merge", "int(?:n?time|year)"))
_PATH = re.compile(r" (?!-)[^\s,]*(\.[A-Za-z]|/)|(?<=add|sub|mul|div) (?=\w)")
"""A word with an extension or a slash, or else the first operand of arithmetic."""
_FILE = re.compile(r"(?<= )[^-\s]\S*")
_MASKING = re.compile(r"-?if(notthen|then(else)?)")
_COMPARING = re.compile(r"-?([gl][te]|eq|ne)(c,.*)?")
_PRODUCT = re.compile(r"[ -]mul ")
_OF_NONE = re.compile(r"-(topo|temp|mask|const|random|for|seq|stdatm)(,.*)?")
_OF_TWO = re.compile(r"-(add|sub|mul|div|min|max|[gl][te]|eq|ne|if(not)?then)")
_DROPS_VARIABLES = re.compile(r"\b((sel|del|split)(name|var|code|param)|select|delete|expr|ncks)")
_DIVISION = re.compile(r"[ -]div(?:dp[my]|c,(\d+)(?:\.0*)?) ")
_ARITHMETIC = re.compile(r"[ -]((?:mul|div|add|sub|a?expr|ens|merge |replace)\S*)")
_CONVERSION = re.compile(r"(add|sub)c,.*|(mul|div)c,(10*|0\.0*1)")
_A_SUM = re.compile(r" -?([yd]?(?:hour|day|mon|seas|year|tim|timsel|run)sum)[ ,]")
_SUM = re.compile(r"time ?: *sum\b")
_STATES = ("K", "Pa", "1", "psu")
_COUNTS = ("", "1")
_AMOUNTS = ("m", "m3", "kg", "kg m-2", "J m-2")
_HOURS = {"hour": 1, "day": 24, "mon": 720, "seas": 2160, "year": 8760, "yearmon": 8760}
_USUAL_HOURS = (1, 3, 6, 12, 24, 730)
"""The periods of totals."""
_DAYS = {"muldpm": 30, "muldpy": 365}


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


def after_cdo(file: File, variable: str, method: str, stamps: Ints, bounds: Ints) -> str:
    """CDO leaves its sums and means the label of what went into them, but tells in the history.

    A mean that it dated amid its snapshots stays there: their own bounds may all lie to one side.
    """
    last, is_merged = _last_by_cdo(file, bounds)
    is_own_sum = last == "sum" and _has_the_history(file, variable, is_merged)
    if is_own_sum and method != last and _is_a_mean_again(file, variable):
        last = "mean"
    if last == "sum":
        is_summed = method == last or _was_summed(file, variable, method, is_merged)
        return last if is_summed else method
    is_beside = is_merged and re.search(r"merge .* -\w+sum[ ,]", _history(file))
    if is_beside and method != "sum" and not _has_the_history(file, variable, is_merged):
        _refuse_amount(file, variable)
    is_amid = (4 * abs(stamps - bounds.mean(axis=1)) <= np.ptp(bounds, axis=1)).all()
    return last if last and method == "point" and not (is_amid or is_merged) else method


def periods_by_cdo(file: File, stamps: Ints, of_all_files: Callable[[], Ints]) -> Ints | None:
    """For records with no bounds: one step from each, if the history shows a statistic of that.

    CDO writes no bounds if it has dated them anew in the same command, as in `setday,1 -monmean`.
    Another operand's statistic shows nothing, nor does a mask's.
    """
    found = (step for line in _commands(file) for step in _own_steps(line, 0, _OR_NEW_TIMES))
    if not (last := next(found, None)) or last[1] or last[2] not in _HOURS:
        return None
    if not len(steps := np.diff(np.unique(stamps if len(stamps) > 1 else of_all_files()))):
        return None
    width = int(np.sort(steps)[len(steps) // 2])
    is_theirs = abs(_HOURS[last[2]] * 3600 - width) < width / 10
    return np.column_stack([stamps, stamps + width]) if is_theirs else None


def unbounded_after_cdo(file: File, variable: str, method: str, periods: Ints) -> str:
    """As `after_cdo`. A label of snapshots stands, since it is then the only way to say so."""
    found = after_cdo(file, variable, method or "point", periods[:, 0], periods)
    may_be_merged = _is_by_xarray(file, variable) and variable != _first(file, variable)
    if "point" in (method, found) or (may_be_merged and not method and found != "sum"):
        return method
    return (method or "mean") if found == "sum" and _is_divided_since(file) else found


def _is_divided_since(file: File) -> bool:
    """Whether a division by a count has followed the history's last sum."""
    later = re.split(r"sum[ ,]", _history(file))[0]
    return any(not count or _is_a_count(float(count)) for count in _DIVISION.findall(later))


def _is_a_mean_again(file: File, variable: str) -> bool:
    """Whether the last sum has since been divided by its weights or by its number of parts.

    An amount that was divided by a file or a constant may be masked, or in other units.
    A comparison gives a mask, never weights.
    """
    later = ""
    for line in _commands(file):
        path = _PATH.search(line, line.index("cdo "))
        later += line[: path.start() if path else None] + " "
        if summed := _A_SUM.search(later):
            break
    else:
        return False
    steps = _ARITHMETIC.findall(later[: summed.start() + 1])
    steps = [step for step in steps if not _CONVERSION.fullmatch(step)]
    units = file.text(variable, "units")
    is_state = units.strip() not in _COUNTS and measures(units, *_STATES)
    if steps == ["div"]:
        weighted = rf"div{re.escape(summed[0])}.*{summed[1]}[ ,]"
        return is_state or bool(re.search(weighted, _unmasked(line, has_masks=True)))
    count = _DIVISION.fullmatch(f" {steps[0]} ") if len(steps) == 1 else None
    return bool(count and (not count[1] or (is_state and _is_a_count(float(count[1])))))


def _last_by_cdo(file: File, bounds: Ints) -> tuple[str, bool]:
    """The statistic that the history shows over these bounds, and whether a merge followed it."""
    width = int(np.ptp(bounds, axis=1).max())
    found = [step for line in _commands(file) for step in _own_steps(line, width)]
    steps = [step.groups("") for step in found if step[0] != "merge"]
    if len(steps) > 1 and steps[0][:2] == ("y", steps[1][1]):
        del steps[0]  # A climatology of months is of whatever those are.
    is_climatology, _, last = steps[0] if steps else ("", "", "")
    later = takewhile(lambda step: step[3] != last, found)
    is_merged = any(step[0] == "merge" for step in later)
    return "" if is_climatology else last.replace("avg", "mean"), is_merged


def _was_summed(file: File, variable: str, method: str, is_merged: bool) -> bool:
    """Whether the history's sum is this variable's. xarray merges without saying so."""
    units = file.text(variable, "units")
    if _has_the_history(file, variable, is_merged):
        return True
    is_told_apart = method == "mean" and _SUM.search(
        file.text(_first(file, variable), "cell_methods")
    )
    if is_told_apart and _is_by_xarray(file, variable):
        return False
    if not (is_merged or is_told_apart):
        return units.strip() in _COUNTS or not measures(units, *_STATES)
    _refuse_amount(file, variable)
    return False


def _is_by_xarray(file: File, variable: str) -> bool:
    """It gives coordinates a fill value, which CDO does not."""
    axes = (name for name in file.dimensions(variable) if name in file)
    return any(file.attribute(name, "_FillValue") is not None for name in axes)


def _first(file: File, variable: str) -> str:
    """Of those with its dimensions."""
    return next(name for name in file.names if file.dimensions(name) == file.dimensions(variable))


def _refuse_amount(file: File, variable: str) -> None:
    if measures(file.text(variable, "units"), *_AMOUNTS):
        raise file.error(
            f'its history has a sum by CDO before a merge, so "{variable}" may be a total. If so, '
            'give it the cell_methods "time: sum". If not, remove that sum from the history.'
        )


def _has_the_history(file: File, variable: str, is_merged: bool) -> bool:
    """A merge keeps that of its first file, whose variables come first unless some are dropped."""
    later = file.text(None, "history").partition("merge ")[0]
    return variable == _first(file, variable) and not (is_merged and _DROPS_VARIABLES.search(later))


def is_mean_by_cdo(file: File, variable: str, bounds: Ints, may_be_of_days: bool) -> bool:
    """Whether the history shows a mean over shorter records, which nothing has multiplied back."""
    width, climatology = int(np.ptp(bounds, axis=1).max()), ""
    steps = [step for line in _commands(file) for step in _own_steps(line, width, _OR_A_FACTOR)]
    factors = [float(step[4] or _DAYS.get(step[0], 1)) for step in steps]
    for step in steps:
        cycle, period, statistic, factor = step.groups("")
        if step[0] == "merge":
            if not (_has_the_history(file, variable, is_merged=True) or _merges_means(step)):
                return False
        elif not statistic:
            if not factor or _is_a_count(float(factor)):
                return False
        elif not climatology and any(_counts_the_parts(each, period) for each in factors):
            return False
        elif cycle == "y" and not climatology and statistic in ("mean", "avg"):
            climatology = period
        else:
            is_shorter = _HOURS.get(period, np.inf) < _HOURS.get(climatology, 0)
            return not cycle and (statistic in ("mean", "avg") or is_shorter)
    return climatology in ("mon", "seas") and may_be_of_days


def _merges_means(merge: re.Match[str]) -> bool:
    """Whether the same command takes a mean of every file that it merges, and no sum or product."""
    *operands, _, _ = _FILE.split(rest := merge.string[merge.end() :] + " ")
    kinds = {step[3] for step in _OR_A_FACTOR.finditer(rest)}
    return len(operands) > 1 and all(map(_BY_CDO.search, operands)) and kinds <= {"mean", "avg"}


def _counts_the_parts(factor: float, period: str) -> bool:
    """Such a factor makes a total of that period's mean, whether it comes before or after it."""
    counts = _HOURS.get(period, 0) / np.array(_USUAL_HOURS)
    is_near = factor > 1 and np.isclose(factor, counts, rtol=0.07).any()
    return bool(is_near) if period in _HOURS else _is_a_count(factor)


def _is_a_count(factor: float) -> bool:
    """A power of ten only changes the units."""
    return factor > 1 and factor.is_integer() and str(int(factor)).rstrip("0") != "1"


def _history(file: File) -> str:
    """The newest line comes first. What went into a mask is left out."""
    found = ""
    for line in file.text(None, "history").splitlines():
        found += (_unmasked(line, bool(_PRODUCT.search(found))) if "cdo " in line else line) + "\n"
    return found


def _commands(file: File) -> list[str]:
    return [line for line in _history(file).splitlines() if "cdo " in line]


def _unmasked(line: str, has_masks: bool) -> str:
    """Without each `ifthen` and its first operand, or any comparison that makes a mask.

    With `has_masks` all do. Otherwise only those that a `mul` has followed.
    """
    kept, files = "", 0
    for word in line.split():
        if files:
            files += _operands(word) - 1
        elif _MASKING.fullmatch(word):
            files = 1
        elif (found := _COMPARING.fullmatch(word)) and (has_masks or _PRODUCT.search(kept)):
            files = 1 if found[2] else 2
        else:
            kept += word + " "
    return kept


def _operands(word: str) -> int:
    """How many this word of a command takes. A bracket leaves the count as it is."""
    if word in ("[", "]"):
        return 1
    if not word.startswith("-") or _OF_NONE.fullmatch(word):
        return 0
    return 3 if word == "-ifthenelse" else 2 if _OF_TWO.fullmatch(word) else 1


def _own_steps(line: str, width: int, kind: re.Pattern[str] = _BY_CDO) -> list[re.Match[str]]:
    """Past the first file, as in `sub a.nc -timmean a.nc`, an operator makes another operand.

    The records are then its own only if they are about as long as its period.
    """
    path = _PATH.search(line, line.index("cdo "))
    width *= "merge " not in line
    return [
        step
        for step in kind.finditer(line)
        if not path or step.start() < path.start() or 0 < _HOURS.get(step[2], 0) * 3600 <= 2 * width
    ]


def is_snapshot_by_default(file: File, variable: str, coordinate: str) -> bool:
    """Whether having no method says so, as CF has it. Only a file that names others shows that."""
    words = " ".join(file.text(variable, key) for key in ("long_name", "statistic"))
    if re.search(r"\b(mean(?! sea)|average)", words.lower()):
        return False
    return any(time_methods(file, other, coordinate) for other in file.names)
