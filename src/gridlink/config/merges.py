"""Reads a merged input. Each part becomes an ordinary input, which is all that brokers see."""

from collections.abc import Mapping
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling
from gridlink.config.document import Table
from gridlink.config.fields import input_fill, read_fill
from gridlink.config.inputs import read_input, source_of
from gridlink.config.levels import axis_of
from gridlink.config.meaning import are_opposite
from gridlink.config.measures import whole_in
from gridlink.config.quantities import duration_text
from gridlink.config.spec import SCALARS, ComponentSpec, InputSpec, MergeSpec, part_name
from gridlink.config.times.periods import (
    Interval,
    Months,
    Origin,
    common_period,
    longest,
    most_periods,
)
from gridlink.config.units import same_units
from gridlink.util.wording import shown

MAX_PARTS = 32
_SHARED = ("every", "normalize", "max_behind", "grid", "vectors", "delivery")
_NOT_BETWEEN = (
    "a merge takes no `between`, since its parts' shares are known only at their puts. Read that "
    "output through an input of its own."
)


def read_merge(
    name: str, table: Table, components: Mapping[str, ComponentSpec], origin: Origin | None
) -> tuple[MergeSpec, dict[str, InputSpec]]:
    if "from" in table:
        table.fail("merge", "takes the place of from. Remove one of them.")
    for each in (table, *dict(table.named("merge", MAX_PARTS, shorthand="from")).values()):
        if "between" in each:
            each.fail("between", _NOT_BETWEEN)
    table.allow("merge", "fill", "initial", *_SHARED)
    tables = dict(table.named("merge", MAX_PARTS, shorthand="from"))
    if not tables:
        table.fail("merge", 'has no parts. Add them, as in merge.sea = { from = "ocean.surface" }.')
    outputs = {}
    for part, own in tables.items():
        for key in own.values.keys() & {"fill", "initial", *_SHARED}:
            own.fail(key, "belongs to the merged input, and applies to the result. Move it there.")
        own.allow("from", "fields", "lag", "weights", "method", "reduce", "rest", "strays")
        producer, output = source_of(own, components)
        outputs[part] = components[producer].outputs[output]
    fill = read_fill(table)
    if not (common := common_period(output.every for output in outputs.values())):
        table.require("every", '"1year"')
    shared: dict[str, Any] = {"every": str(common)}
    shared |= {key: table.values[key] for key in _SHARED if key in table}

    def read(part: str) -> Coupling:
        own = tables[part]
        values = {key: value for key, value in own.values.items() if key != "rest"}
        spec = read_input(Table(own.document, own.keys, values | shared), components, origin)
        return Coupling("", part, spec, outputs[part])

    parts = {part: read(part) for part in tables}
    for n, (part, coupling) in enumerate(parts.items()):
        _refuse_unmergeable(tables[part], coupling, list(parts.values())[: n + 1])
        for field, spec in coupling.fields.items() if fill != "none" else ():
            if spec.extensive:
                table.fail("fill", f'"{field}" is extensive, and its sum would not be kept.')
    if pairs := dict.fromkeys(pair for coupling in parts.values() for pair in coupling.vectors):
        shared["vectors"] = list(pairs)  # What is a vector in one part is turned in all.
        parts = {part: read(part) for part in tables}
    rests = [part for part, own in tables.items() if own.flag("rest")]
    if len(rests) > 1:
        tables[rests[1]].fail("rest", f'only one part may have it, and "{rests[0]}" does.')
    first = max(coupling.first for coupling in parts.values())
    lag = _least_lag(table, [coupling.input.lag for coupling in parts.values()])
    return MergeSpec(tuple(parts), "".join(rests), fill, table.file("initial")), {
        part_name(name, part): replace(
            coupling.input, fill=input_fill(fill), merge_begins=first, merge_lag=lag
        )
        for part, coupling in parts.items()
    }


def _least_lag(table: Table, lags: list[Interval]) -> Interval:
    least = min(lags, key=longest)
    for lag in lags:
        if isinstance(lag, Months) and most_periods(lag, least) > 1:
            table.fail(
                "merge",
                f"a lag of {lag} may be longer or shorter than one of {duration_text(least)}. Give "
                "both parts' lags in months, or both in days.",
            )
    return least


def _refuse_unmergeable(table: Table, part: Coupling, so_far: list[Coupling]) -> None:
    first = so_far[0]
    if part.output.grid == SCALARS:
        table.fail("from", "scalars have no area, by which to merge them.")
    if part.input.strays != "drop":
        table.fail(
            "strays",
            'a part of a merge takes only "drop", since its fraction must be a share of the cell. '
            'For "nearest", read this output through an input of its own.',
        )
    if part.input.read_every:
        table.fail("fields", _NOT_BETWEEN)
    if part.input.reduce not in ("instant", "mean"):
        table.fail("reduce", 'a part of a merge takes "instant" or "mean".')
    ours, theirs = part.fields, first.fields
    for name in sorted(ours.keys() ^ theirs.keys()):
        has, lacks = (part.name, first.name)[:: 1 if name in ours else -1]
        table.fail(
            "fields",
            f'part "{has}" gives "{name}", and "{lacks}" does not. Every part gives every field.',
        )
    for name, read in part.input.fields.items():
        one, other = ours[name], theirs[name]
        if not read.method.startswith("conservative"):
            table.fail("method", f'"{name}" needs a conservative one, whose fraction is of area.')
        if part.input.conserve_of(name):
            table.fail("weights", "a part takes no conserve. Its map must conserve by itself.")
        if read.fill is not UNSET:
            table.fail("fields", "fill belongs to the merged input, and applies to the result.")
        if read.weight_by and whole_in(part.output.fields[read.weight_by].units) is None:
            table.fail("fields", f'"{read.weight_by}" must be a share of the cell, in "1" or "%".')
        if bool(one.units) != bool(other.units) or not same_units(one.units, other.units):
            table.fail(
                "fields",
                f'"{name}" is in {shown(one.units)} here, but in {shown(other.units)} in part '
                f'"{first.name}". Give it the same units in both, to which it will be converted.',
            )
        for earlier in so_far:
            if are_opposite(one.standard_name, theirs_is := earlier.fields[name].standard_name):
                table.fail(
                    "fields",
                    f'"{name}" is {one.standard_name} here, but {theirs_is} in part '
                    f'"{earlier.name}". Change the sign of one with an expr; or if both count '
                    "the same way, remove one's standard_name.",
                )
        if (axis_of(one), bool(one.extensive)) != (axis_of(other), bool(other.extensive)):
            table.fail(
                "fields", f'"{name}" must have the same levels and extensive as in "{first.name}".'
            )
