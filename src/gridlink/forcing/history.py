"""What tools have done to a file. CDO and xarray keep a variable's labels when they take means.

A history does not say which variable or operand each step was applied to. So it only shows
whether a label may be stale, unless all its steps were applied to one input.
"""

import re
from dataclasses import dataclass
from typing import NamedTuple

from gridlink.config.units import measures
from gridlink.dates import DAY
from gridlink.grids.files.netcdf import File

_STATISTIC = re.compile(
    r"([yd]?)(hour|day|mon|seas|yearmon|year|timsel|run|tim)(sum|mean|avg|min|max)(,.*)?"
)
_OF_SEVERAL_INPUTS = re.compile(
    r"merge|replace|ens\w+|(y?(hour|day|mon|seas|year))?(add|sub|mul|div)"
    r"|min|max|if(not)?then(else)?|[gl][te]|eq|ne"
)
_MASKING = re.compile(r"if(not)?then|[gl][te]|eq|ne")
_JOINING = re.compile(r"\b(mergetime|cat|copy|select|duplicate|ncrcat|ncecat)\b")
"""The commands that can make a series out of single records."""
_SCALING = re.compile(r"(mul|div)(dp[my]|c,(?!(10*|0\.0*1|1e[-+]?\d+)$).*)|a?exprf?,.*")
"""A power of ten only changes the units."""
_BY_NCO = re.compile(r"\bnc(ap2?|ra|es|ea|bo|diff|flint) |\bncks .*(-A|--append) ")
"""The commands that compute values, or add variables from another file."""
_STATES = ("K", "Pa", "1", "psu")
_COUNTS = ("", "1")
_YEAR = 360 * DAY
_SHORTEST = {
    "hour": 3600,
    "day": DAY,
    "mon": 28 * DAY,
    "seas": 89 * DAY,
    "year": _YEAR,
    "yearmon": _YEAR,
}


class Statistic(NamedTuple):
    """One of CDO's operators over time, such as `ymonmean`."""

    is_climatology: bool
    period: str
    kind: str


@dataclass(frozen=True)
class History:
    by_cdo: bool = False
    by_xarray: bool = False
    statistics: tuple[Statistic, ...] = ()
    """The newest comes first."""
    has_several_inputs: bool = False
    """Files were merged, masked or combined, so a statistic may be that of other data."""
    is_scaled: bool = False
    is_first_variable: bool = False
    """A merge keeps the history of its first file, whose variables come first."""

    @property
    def kinds(self) -> set[str]:
        return {each.kind for each in self.statistics}

    @property
    def is_mixed(self) -> bool:
        return self.has_several_inputs or self.is_scaled

    @property
    def is_plain_sum(self) -> bool:
        """Whether CDO summed all the variables over time, and they still hold those sums."""
        is_climatology = any(each.is_climatology for each in self.statistics)
        return self.kinds == {"sum"} and not (is_climatology or self.is_mixed or self.by_xarray)

    @property
    def has_only_statistics(self) -> bool:
        """Whether a statistic over time was taken of every variable."""
        return not self.has_several_inputs and any(not s.is_climatology for s in self.statistics)

    def may_have_summed(self, units: str) -> bool:
        """Whether its sum is likely to be that of a variable in units that are no amount."""
        if units.strip() not in _COUNTS and measures(units, *_STATES):
            return self.is_first_variable and not self.has_several_inputs
        return self.is_first_variable or not self.has_several_inputs

    def has_statistic_within(self, spacing: int) -> bool:
        """Whether records this many seconds apart may come from one of its statistics."""
        spacing += DAY * (spacing > DAY)  # `setday` leaves each month's record its own clock.
        periods = (each.period for each in self.statistics if each.period != "tim")
        return any(_SHORTEST.get(period, 0) <= spacing for period in periods)

    def is_statistic_of(self, spacing: int) -> bool:
        """Whether every variable ends with a statistic over periods of about this length."""
        if self.by_xarray or not self.has_only_statistics:
            return False
        return abs(_SHORTEST.get(self.statistics[0].period, 0) - spacing) < spacing / 8


def history_of(file: File, variable: str, is_series: bool) -> History:
    """`is_series` says that the variable has several records in this file."""
    lines = file.text(None, "history").splitlines()
    words: list[str] = []
    is_by_nco = is_by_nco_since = False
    for line in lines:  # The newest comes first.
        if "cdo " in line:
            words += (word.strip("'\"").lstrip("-") for word in line.split())
            is_by_nco_since = is_by_nco
        else:
            is_by_nco = is_by_nco or bool(_BY_NCO.search(line))
    found = filter(None, map(_STATISTIC.fullmatch, words))
    statistics = [Statistic(bool(m[1]), m[2], m[3]) for m in found]
    axes = (name for name in file.dimensions(variable) if name in file)
    alike = [name for name in file.names if file.dimensions(name) == file.dimensions(variable)]
    # One sum does not give variables unlike labels, so these were put together after it.
    are_sums = {"sum" in file.text(name, "cell_methods") for name in alike}
    is_merged = is_by_nco_since or (bool(words) and len(are_sums) > 1)
    # It leaves no history, but gives coordinates a fill value, which CDO does not.
    by_xarray = any(file.attribute(name, "_FillValue") is not None for name in axes)
    combining = list(filter(_OF_SEVERAL_INPUTS.fullmatch, words))
    is_only_masked = combining and all(map(_MASKING.fullmatch, combining)) and not is_merged
    if is_only_masked and is_series and not (by_xarray or any(map(_JOINING.search, lines))):
        # A statistic over all times has one record, so it went into the mask.
        statistics = [each for each in statistics if each.period != "tim"]
    return History(
        by_cdo=bool(words),
        by_xarray=by_xarray,
        statistics=tuple(statistics),
        has_several_inputs=is_merged or bool(combining),
        is_scaled=any(map(_SCALING.fullmatch, words)),
        is_first_variable=variable == alike[0],
    )
