"""Decides what each variable's records are: snapshots, means or totals.

A label is believed, unless a tool may have left it stale. The user is then asked for `--stamped`
or `--total`, which overrule any label.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import cftime
import numpy as np

from gridlink.config.units import is_rate, measures
from gridlink.dates import DAY
from gridlink.errors import ConfigError
from gridlink.forcing.cycle import any_year
from gridlink.forcing.records import (
    Record,
    Stamped,
    Total,
    how_to_stamp,
    is_in_the_middle,
    months_in,
    refuse_doubtful,
    refuse_seasons,
    refuse_unbounded,
    refuse_unlabelled,
    with_intervals,
    without_bounds,
)
from gridlink.forcing.series import Between, is_held

_AMOUNTS = ("m", "m3", "kg", "kg m-2", "J m-2")


class MissingWords(ConfigError):
    """The files do not show what their records are. Each line asks about one variable."""


def placed(
    series: list[list[Record]],
    stamped: Stamped | None,
    units: str,
    by_variable: Mapping[str, Stamped] = {},
    totals: Mapping[str, Total] = {},
    between: Between = "linear",
) -> list[list[Record]]:
    """All of a component's series, with each mean at the middle of its interval.

    `stamped` is for the variables that need it, and are not named in `by_variable`. The records'
    times count in `units`. Raises `MissingWords`, with the questions about all the variables.
    """
    stated = [_with_total(records, totals.get(records[0].field.variable)) for records in series]
    doubts = [_why_it_may_be_a_mean(records, units, between) for records in stated]
    if stamped:
        doubted = {s[0].field.variable for s, doubt in zip(stated, doubts, strict=True) if doubt}
        dated = [record for records in stated for record in records if record.calendar]
        meant = _meant_by(stamped, dated, doubted, set(by_variable))
        by_variable = {**by_variable, **dict.fromkeys(meant, stamped)}
    found, questions = [], []
    for records, doubt in zip(stated, doubts, strict=True):
        field = records[0].field
        own, total = by_variable.get(field.variable), totals.get(field.variable)
        if own == "instant" and total not in (None, "no"):
            raise ConfigError(
                f'"{field.variable}" cannot be both a snapshot and a total. Leave out its --total, '
                "or give it --stamped start, middle or end."
            )
        try:
            found.append(_placed(records, own, stamped, doubt, units, between))
        except ConfigError as error:
            questions.append(str(error))
        if not total and own != "instant" and (why := _why_it_may_be_a_total(records, doubt)):
            name = field.variable
            questions.append(
                f"{field} may be a total, since {why}. If each value is the total over its "
                f"record's interval, give --total {name}=record. If it is a mean of shorter "
                f"totals, give their period, as in --total {name}=1h. If it is no total, give "
                f"--total {name}=no."
            )
    if questions:
        raise MissingWords("\n".join(dict.fromkeys(questions)))
    return found


def _placed(
    records: list[Record],
    own: Stamped | None,
    stamped: Stamped | None,
    doubt: str,
    units: str,
    between: Between,
) -> list[Record]:
    """`own` is the variable's own word. `stamped` also dates the means that have none."""
    if not (own or stamped):
        refuse_seasons(records, units)
        refuse_doubtful(records, units)
    if doubt and not own:
        field = records[0].field
        raise ConfigError(
            f"{field} may hold snapshots or means, since {doubt}. {how_to_stamp(field.variable)}"
        )
    if not own and _are_centred_means_by_cdo(records, units):
        own = "middle"
    records = [_as_stamped(record, own) for record in records]
    records = with_intervals(records, own or (None if stamped == "instant" else stamped), units)
    if is_held(records, between):
        refuse_unbounded(records)
    else:
        refuse_unlabelled(records)
    return records


def _why_it_may_be_a_mean(records: list[Record], units: str, between: Between) -> str:
    """Empty if apparent snapshots can be believed, or would be put just as means are."""
    if len(records) < 2:
        return ""
    spacing, bare = _spacing(records), without_bounds(records)
    apparent = [record for record in bare or records if record.label in ("", "point")]
    if not bare:
        # Bounds show a mean's interval. Only a merge hides whose statistic they belong to.
        apparent = [r for r in apparent if r.history.has_several_inputs and not r.is_near_centre]
    elif not is_held(records, between) and _are_centred(bare, units):
        return ""
    return next(filter(None, (_why_stale(r, spacing, bool(bare)) for r in _kinds(apparent))), "")


def _why_stale(record: Record, spacing: int, lacks_bounds: bool) -> str:
    history = record.history
    if history.has_statistic_within(spacing):
        return "the file's history has a statistic over time"
    if spacing < DAY or not lacks_bounds:
        return ""
    if not record.label:
        return "it has neither time bounds nor cell_methods"
    if history.by_xarray or history.by_cdo:
        tool = "xarray" if history.by_xarray else "CDO"
        return f"it has no time bounds, and {tool} keeps a variable's labels when it takes means"
    return ""


def _why_it_may_be_a_total(records: list[Record], doubt: str) -> str:
    """Empty if its label can be believed. `doubt` is why it needs `--stamped`, if it does."""
    units = records[0].field.units
    if is_rate(units) or records[0].field.is_classes or not records[0].calendar:
        return ""
    spacing, is_amount = _spacing(records), measures(units, *_AMOUNTS)
    is_bounded = not without_bounds(records) and any(r.begin < r.end for r in records)
    for record in _kinds(records):
        history, is_sum = record.history, record.label == "sum"
        if history.is_plain_sum and is_bounded:
            continue
        if "sum" in history.kinds and (is_amount or is_sum or history.may_have_summed(units)):
            return "the file's history has a sum, which may be of other data or scaled since"
        if is_sum and (history.kinds or (history.is_mixed and spacing >= DAY)):
            return "it is labelled a sum, but CDO keeps that label when it averages or divides"
        if is_sum and not is_bounded and _why_stale(record, spacing, lacks_bounds=True):
            return "it is labelled a sum, but has no time bounds and may have been averaged since"
    return "its units are those of an amount" if doubt and is_amount else ""


def _kinds(records: Sequence[Record]) -> list[Record]:
    """One record for each label and history, which may differ from file to file."""
    return list({(record.label, record.history): record for record in records}.values())


def _spacing(records: Sequence[Record]) -> int:
    if len(records) == 1:
        return records[0].end - records[0].begin
    return int(np.diff([record.time for record in records]).min())


def _are_centred(records: Sequence[Record], units: str) -> bool:
    """Whether records with no bounds are dated at the middles of their hours, days or months."""
    spacing = _spacing(records)
    with any_year():
        dates = cftime.num2date([record.time for record in records], units, records[0].calendar)
    return (spacing <= DAY or bool(months_in(spacing))) and is_in_the_middle(dates, spacing)


def _are_centred_means_by_cdo(records: list[Record], units: str) -> bool:
    """CDO drops the bounds of means that it dates anew, as in `setday,15 -monmean`."""
    if len(without_bounds(records)) < len(records):
        return False
    spacing, kinds = _spacing(records), _kinds(records)
    are_means = all(not r.label and r.history.is_statistic_of(spacing) for r in kinds)
    return are_means and _are_centred(records, units)


def _meant_by(
    stamped: Stamped, dated: list[Record], doubted: set[str], named: set[str]
) -> set[str]:
    """The variables for which a `--stamped` that names none is given, if that is beyond doubt.

    In a file whose `cell_methods` name means, a variable with none is a snapshot, as CF has it.
    """
    records, doubted = [r for r in dated if r.field.variable not in named], doubted - named
    bare = [record for record in records if record.begin == record.end]
    if len(bare) == len(dated) and len(only := {r.field.variable for r in bare}) == 1:
        return only
    means = {r.field.variable for r in bare if r.label not in ("", "point")}
    if stamped == "instant":
        silent = {record.field.variable for record in records if not record.label}
        return (silent | doubted | {record.field.variable for record in bare}) - means
    by_cf = {record.field.path for record in bare if record.is_statistic}
    fields = {r.field for r in records if not r.method and r.field.path not in by_cf}
    unsaid = doubted | {field.variable for field in fields if not field.step_type}
    if unsaid and len(means | unsaid) > 1:
        raise MissingWords(
            f'--stamped {stamped} may not be meant for every variable: "{min(unsaid)}" does not '
            "show whether it is a mean. Name the means, as in --stamped "
            f"{','.join(sorted(unsaid))}={stamped}, and snapshots with --stamped VARIABLE=instant."
        )
    if (bare or fields) and not means | unsaid:
        raise MissingWords(
            f"--stamped {stamped} would date nothing: by its cell_methods or GRIB_stepType, each "
            "variable is a snapshot, or else has time bounds. Leave it out, or name those that "
            f"are means after all, with --stamped VARIABLE={stamped}."
        )
    return unsaid


def _with_total(records: list[Record], total: Total | None) -> list[Record]:
    """The records as `--total` describes them."""

    def stated(record: Record) -> Record:
        if total == "no":
            is_sum = record.label == "sum"
            return replace(_as_statistic(record, "mean") if is_sum else record, within_days="")
        if total == "record":
            return replace(_as_statistic(record, "sum"), within_days="", is_stated_total=True)
        return replace(_as_statistic(record, "mean"), within_days="", total_period=total)

    if total and not records[0].calendar:
        return records  # A constant is put as it is.
    return list(map(stated, records)) if total else records


def _as_stamped(record: Record, stamped: Stamped | None) -> Record:
    """The record as `--stamped` describes it, or else as GRIB's label does."""
    if stamped == "instant":
        return replace(record, time=record.stamp, method="point", within_days="")
    is_mean = stamped or record.label not in ("", "point")
    if is_mean and record.calendar and not record.is_statistic:
        return _as_statistic(record, "sum" if record.label == "sum" else "mean")
    return record


def _as_statistic(record: Record, method: str) -> Record:
    return replace(record, time=(record.begin + record.end) // 2, method=method)
