"""Reads the fields of an input: where each comes from, and in which units it is wanted."""

from contextlib import suppress
from typing import Literal, get_args

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from gridlink.config.derived import derived_field
from gridlink.config.document import Table, as_text
from gridlink.config.expressions import parse
from gridlink.config.other_levels import read_other_levels
from gridlink.config.quantities import method_named
from gridlink.config.spec import (
    EARTH_RADIUS,
    Across,
    Between,
    Conversion,
    FieldSpec,
    Fill,
    Method,
    OtherLevels,
    OutputSpec,
    ReadField,
)
from gridlink.config.units import conversion, same_units
from gridlink.util.wording import shown, suggestion

MAX_FIELDS = 1024
BETWEEN_ADVICE = (
    'Use "linear" for a state, "next" for a mean that is dated at its end, or "hold" to keep the '
    "last put."
)


def read_fields(table: Table, output: OutputSpec) -> dict[str, ReadField]:
    method, fill = table.read("method", method_named, "conservative"), read_fill(table)
    if "fields" in table:
        entries = dict(table.named("fields", MAX_FIELDS, shorthand="from"))
    else:
        entries = {name: Table(table.document, table.keys, {}) for name in output.fields}
    if not entries:
        table.fail("fields", "names no field. Leave it out to read them all.")
    origin = table.text("from")
    fields = {n: _field(n, entry, origin, output, method, fill) for n, entry in entries.items()}
    for name, entry in entries.items():
        if "conserve" in (own := entry if "conserve" in entry else table):
            rule = own.choice("conserve", ("none", "scale", "add"), "none")
            fields[name] = replace(fields[name], conserve=UNSET if rule == "none" else rule)
    return fields


def with_between(table: Table, fields: dict[str, ReadField]) -> dict[str, ReadField]:
    """Each takes its own `between`, or else the input's. All have one, or none."""
    entries = dict(table.named("fields", MAX_FIELDS, shorthand="from"))
    own = {name: entry for name, entry in entries.items() if "between" in entry}
    if "between" not in table and not own:
        return fields
    for name in () if "between" in table else sorted(fields.keys() - own.keys()):
        entries[name].fail("", f'needs a `between`, as "{min(own)}" has one. {BETWEEN_ADVICE}')
    return {
        name: replace(field, between=own.get(name, table).choice("between", get_args(Between), ""))
        for name, field in fields.items()
    }


def read_fill(table: Table, default: Fill = "none") -> Fill:
    value = table.values.get("fill", default)
    if isinstance(value, str):
        fill: Fill = table.choice("fill", ("none", "nearest"), value)
        return fill
    if isinstance(value, bool) or not isinstance(value, int | float) or not abs(value) < 1e308:
        table.fail("fill", f'must be "none", "nearest" or a finite number, not {shown(value)}.')
    return float(value)


def _field(
    name: str, table: Table, origin: str, output: OutputSpec, method: Method, fill: Fill
) -> ReadField:
    def known(key: str, default: str) -> str:
        field = table.text(key, default)
        if field not in output.fields:
            table.fail(
                key if key in table else "",
                f"{origin} has no field {shown(field)}. {suggestion(field, output.fields)}",
            )
        return field

    own = ("expr", "extensive") if "expr" in table else ("from", "difference", "levels", "expr")
    if "expr" in table and "levels" in table:
        table.fail("levels", "cannot be combined with expr. Have the producer put that field.")
    if "expr" in table and "from" in table:
        table.fail("expr", "takes the place of from. Remove one of them.")
    table.allow(*own, "method", "conserve", "units", "weight_by", "fill", "between", "across")
    levels: OtherLevels | UnsetType = UNSET
    derived: FieldSpec | UnsetType = UNSET
    converted: Conversion | UnsetType = UNSET
    if "expr" in table:
        source = " ".join(table.text("expr").split())
        spec = derived = _derived(table, output)
    else:
        spec = output.fields[source := known("from", name)]
        converted = _conversion(table, f'{origin} puts "{source}"', spec)
        levels = read_other_levels(table, source, output) if "levels" in table else UNSET
    weight_by = known("weight_by", "") if "weight_by" in table else ""
    if weight_by == source:
        table.fail("weight_by", "a field cannot be weighted by itself.")
    if weight_by and output.fields[weight_by].levels not in (0, spec.levels):
        table.fail("weight_by", f'"{weight_by}" must have no levels, or as many as "{source}".')
    own_fill = read_fill(table, fill)
    if isinstance(own_fill, float) and spec.dtype == "float32" and abs(own_fill) > 3.4e38:
        table.fail("fill", f'{own_fill:g} does not fit "{name}", which is float32.')
    return ReadField(
        source=source,
        method=table.read("method", method_named, method),
        weight_by=weight_by,
        derived=derived,
        conversion=converted,
        fill=UNSET if own_fill == input_fill(fill) else own_fill,
        across=table.choice("across", get_args(Across), "") if "across" in table else UNSET,
        levels=levels,
    )


def input_fill(fill: Fill) -> Literal["none", "nearest"]:
    """An input's number is kept with each of its fields."""
    return fill if isinstance(fill, str) else "none"


def _derived(table: Table, output: OutputSpec) -> FieldSpec:
    units = table.text("units")
    extensive = table.flag("extensive") if "extensive" in table else UNSET

    def read(text: object) -> FieldSpec:
        return derived_field(parse(as_text(text), output.fields), output.fields, units, extensive)

    return table.read("expr", read, FieldSpec())


def _conversion(table: Table, puts: str, spec: FieldSpec) -> Conversion | UnsetType:
    wanted, difference = table.text("units"), table.flag("difference") or spec.difference
    if spec.difference and table.values.get("difference") is False:
        table.fail(
            "difference", f"{puts} as a difference. Remove this key, or add the offset in an expr."
        )
    if wanted and not spec.units:
        table.fail("units", f"{puts} and gives no units to check these against. Add them.")
    if not wanted or same_units(wanted, spec.units):
        return UNSET
    if spec.extensive:
        with suppress(ValueError):
            factor, _ = conversion(f"({spec.units}) m-2", wanted)
            return Conversion(wanted, factor / EARTH_RADIUS**2, 0.0, per_area=True)
    try:
        factor, offset = conversion(spec.units, wanted)
    except ValueError as reason:
        table.fail(
            "units",
            f"{puts} in {shown(spec.units)}, which is not converted to {shown(wanted)}: {reason}. "
            "Correct the units, or write the arithmetic as an expr.",
        )
    return Conversion(wanted, factor, 0.0 if difference else offset)
