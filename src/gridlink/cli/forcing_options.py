"""Turns the options of `gridlink stand-in` into a `Forcing`."""

from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, get_args

from typer import BadParameter

from gridlink.cli.options import model_time
from gridlink.config.quantities import interval, origin_of
from gridlink.config.spec import RunSpec
from gridlink.forcing import Forcing, parse_cycle
from gridlink.forcing.records import Stamped, Total


def forcing_of(run: Callable[[], RunSpec], options: Mapping[str, Any]) -> Forcing:
    """`options` are the command's parameters, by name. Only dates and months need the `run`."""
    pairs = [entry.partition("=") for entry in options["variable"] or ()]
    if not all(all(pair) for pair in pairs):
        raise BadParameter("Write FIELD=VARIABLE, as in sst=tos.", param_hint="--variable")
    try:
        cycle = parse_cycle(options["cycle"]) if options["cycle"] else 0
    except ValueError as error:
        hint = f"{error} Whole years are 1y, 2y and so on."
        raise BadParameter(hint, param_hint="--cycle") from None
    stamps, until = _stamps(options["stamped"] or ()), options["until"]
    return Forcing(
        files=[Path(each) for each in options["files"]],
        variables={field: name for field, _, name in pairs},
        between=options["between"],
        cycle=cycle,
        until=None if until is None else model_time(run(), until, "--until"),
        stamped=stamps.pop("", None),
        max_gap=options["max_gap"] or 0,
        keep_mask=options["keep_mask"],
        stamped_by_variable=stamps,
        origin=options["origin"],
        totals=_totals(run, options["total"] or ()),
    )


def _stamps(entries: Iterable[str]) -> dict[str, Any]:
    """By variable. The one that names none is under the empty name."""
    stamps: dict[str, Any] = {}
    for entry in entries:
        variables, _, where = entry.rpartition("=")
        for name in variables.split(","):
            if where not in get_args(Stamped) or stamps.setdefault(name, where) != where:
                raise BadParameter(
                    "Give one of start, middle, end and instant, alone or as in rain,snow=end.",
                    param_hint="--stamped",
                )
    return stamps


def _totals(run: Callable[[], RunSpec], entries: Iterable[str]) -> dict[str, Total]:
    how = "Give each variable one of record, no and a duration, as in rain,snow=1h."
    totals: dict[str, Total] = {}
    for entry in entries:
        variables, _, text = entry.rpartition("=")
        total: Any = text
        if variables and text not in ("record", "no"):
            try:
                total = interval(text, origin_of(run().start, run().calendar))
            except ValueError as error:
                raise BadParameter(f"{how} But {error}", param_hint="--total") from None
        for name in variables.split(","):
            if not (name and total) or totals.setdefault(name, total) != total:
                raise BadParameter(how, param_hint="--total")
    return totals
