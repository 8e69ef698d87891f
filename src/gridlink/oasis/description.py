"""How a namcouple was understood, in words."""

from collections.abc import Iterator
from pathlib import Path

from gridlink.oasis.entries import End, Entry, Linear, Namcouple
from gridlink.oasis.namcouple import load
from gridlink.oasis.planning.maps import find_map

_REDUCTIONS = {"AVERAGE": "mean", "ACCUMUL": "sum", "T_MIN": "least", "T_MAX": "greatest"}
_CONSERVS = {
    "GLOBAL": "a constant is added, to keep the integral",
    "GLBPOS": "scaled, to keep the integral",
    "GSSPOS": "each sign is scaled, to keep its integral",
    "BASBAL": "a constant is added, to keep the mean",
    "BASPOS": "scaled, to keep the mean",
    "BSSPOS": "each sign is scaled, to keep its mean",
}


def describe(path: Path) -> str:
    """The job's other files are looked for beside it."""
    return "\n".join([*_lines(load(path), path.parent), f"{path} is valid."])


def _lines(namcouple: Namcouple, home: Path) -> Iterator[str]:
    yield f"A job runs from 0 to {namcouple.runtime} s."
    for entry in namcouple.entries:
        ends = {"INPUT": [entry.target], "OUTPUT": [entry.source]}
        shown = " -> ".join(map(_end, ends.get(entry.status, [entry.source, entry.target])))
        yield f"\n{entry.number}. {shown}, every {entry.period} s (line {entry.line})"
        yield from (f"   {line}" for line in _stages(entry, namcouple, home))
    if namcouple.idle:
        yield f"\nThese change no result, and have no effect here: {', '.join(namcouple.idle)}."


def _end(end: End) -> str:
    size = f" ({end.shape[1]} x {end.shape[0]})" if end.shape else ""
    return ":".join(end.fields) + f" on {end.grid}{size}" * bool(end.grid)


def _stages(entry: Entry, namcouple: Namcouple, home: Path) -> Iterator[str]:
    """In the order in which they are applied."""
    absent = "" if (home / entry.file).exists() else ", which is not here"
    if entry.status == "INPUT":
        yield f"INPUT: read from {entry.file}{absent}"
    if what := _REDUCTIONS.get(entry.reduction):
        yield (
            f"LOCTRANS {entry.reduction}: the {what} of the puts since the last send. "
            f"{entry.file} carries it between jobs"
        )
    if entry.lag:
        yield f"LAG: a put at t answers the get at t {'+-'[entry.lag < 0]} {abs(entry.lag)}"
    if entry.lag > 0:
        zeros = ", so with zeros" * (bool(absent) and namcouple.starts_from_zeros)
        yield f"The get at 0 is answered from {entry.file}{absent}{zeros}"
    if entry.source.linear:
        yield f"BLASOLD: {_linear(entry.source.linear)}"
    if entry.source.checked:
        yield "CHECKIN: its extremes, mean and sum go to debug.root.NN"
    if entry.map_file:
        stage = f"SCRIPR {entry.scrip.label.replace('_', ' ')}" if entry.scrip else "MAPPING"
        stage += " SECOND" * bool(entry.scrip and entry.scrip.second_order)
        if found := find_map(entry, home):
            yield f"{stage}: by {found.name}, as it is written"
        elif entry.scrip:
            yield f"{stage}: weights will be computed, and kept in {entry.map_file}"
        else:
            yield f"{stage}: by {entry.map_file}, which is not here"
    elif entry.travels:
        yield "Copied cell by cell"
    if entry.conserv:
        effect = _CONSERVS[entry.conserv] if entry.conserves else "does nothing without a map"
        yield f"CONSERV {entry.conserv}: {effect}"
    if entry.target.linear:
        yield f"BLASNEW: {_linear(entry.target.linear)}"
    if entry.target.checked:
        yield "CHECKOUT: its extremes, mean and sum go to debug.root.NN"
    if entry.is_written:
        yield f"{entry.status}: written to FIELD_COMPONENT_NN.nc"


def _linear(linear: Linear) -> str:
    return f"times {linear.factor}, plus {linear.constant}"
