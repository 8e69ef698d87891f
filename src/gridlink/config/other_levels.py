"""Reads the `levels` of an input's field: those to which each source column is taken."""

from collections.abc import Mapping

from msgspec.structs import replace

from gridlink.config.document import Table
from gridlink.config.levels import lie_apart, read_coordinate, runs_one_way
from gridlink.config.meaning import full_turn
from gridlink.config.spec import FieldSpec, InputSpec, Levels, OtherLevels, OutputSpec
from gridlink.config.units import conversion, same_units
from gridlink.util.wording import shown, suggestion

_EXAMPLE = '{ values = [850, 500], units = "hPa", along = "p" }'


def read_other_levels(field: Table, source: str, output: OutputSpec) -> OtherLevels:
    """`field` is the input's entry for the output's field `source`."""
    spec = output.fields[source]
    _refuse_unfit(field, source, spec)
    table = field.table("levels")
    table.allow("values", "bounds", "units", "positive", "along", "extend")
    if "values" in table and "bounds" in table:
        table.fail("bounds", "asks for means of layers, and values for levels. Remove one of them.")
    wanted = read_coordinate(table, in_any_order=True)
    if along := table.text("along"):
        own = Levels((), _along(table, source, output, bool(wanted.bounds)).units, "")
    elif spec.coordinate and (spec.coordinate.bounds or not wanted.bounds):
        own = spec.coordinate
    else:
        needed = "bounds" if wanted.bounds else "values"
        table.fail(
            "",
            f'nothing says where the levels of "{source}" are. Name a field that does with '
            f"`along`, or give the output's `levels` their {needed}.",
        )
    wanted = replace(
        wanted, units=wanted.units or own.units, positive=wanted.positive or own.positive
    )
    try:
        in_units_of(own, wanted)
    except ValueError as reason:
        what = f'"{along}" is' if along else f'the levels of "{source}" are'
        table.fail("units", f"{what} in {shown(own.units)}, and cannot be converted: {reason}.")
    return OtherLevels(wanted, along, table.flag("extend"))


def source_levels(levels: OtherLevels, source: str, output: OutputSpec) -> Levels:
    """Where the source's levels are. With `along`, only the units are known before a put."""
    if levels.along:
        return Levels((), output.fields[levels.along].units, "")
    own = output.fields[source].coordinate
    assert own
    return own


def in_units_of(own: Levels, wanted: Levels) -> list[float]:
    """The wanted values or bounds, as the source counts them. Raises ValueError with a reason.

    The last bit of a conversion is dropped, so that 850 hPa lies on a level at 85000 Pa.
    """
    sign = -1 if {own.positive, wanted.positive} == {"up", "down"} else 1
    numbers = [sign * each for each in wanted.bounds or wanted.values]
    if own.units == wanted.units or (own.units and same_units(own.units, wanted.units)):
        return numbers
    if not own.units:
        raise ValueError("the output gives no units")
    factor, offset = conversion(wanted.units, own.units)
    return [float(f"{each * factor + offset:.15g}") for each in numbers]


def why_not_archived(read: InputSpec) -> str:
    """Empty unless the input has levels that could be no CF coordinate."""
    for name, field in read.fields.items():
        if field.levels and not runs_one_way(field.levels.wanted.values):
            return (
                f'the levels of "{name}" must all rise or all fall, as a file\'s coordinate does.'
            )
    return ""


def _along(table: Table, source: str, output: OutputSpec, is_of_layers: bool) -> FieldSpec:
    name, spec = table.text("along"), output.fields[source]
    if name not in output.fields:
        hint = suggestion(name, output.fields)
        table.fail("along", f"the output has no field {shown(name)}. {hint}")
    along = output.fields[name]
    if along.levels != (needed := spec.levels + is_of_layers):
        what = "edges of the layers" if is_of_layers else "levels"
        table.fail(
            "along",
            f'must give the {needed} {what} of "{source}", but "{name}" has {along.levels} levels.',
        )
    if not is_of_layers and lie_apart(spec, along):
        table.fail("along", f'"{name}" is on other levels than "{source}". Put both on the same.')
    return along


def _refuse_unfit(field: Table, source: str, spec: FieldSpec) -> None:
    if not isinstance(field.values["levels"], Mapping):
        field.fail("levels", f"must say which levels are wanted, as in {_EXAMPLE}.")
    reasons = {
        "has no levels. Remove this key": not spec.levels,
        "is extensive, and its sum would not be kept. Put it for each unit of thickness": (
            spec.extensive
        ),
        "is a direction, which wraps round. Read its vector's components instead": (
            full_turn(spec.standard_name, spec.units)
        ),
        "cannot have both `levels` and `weight_by`. Remove one of them": "weight_by" in field,
    }
    for reason in filter(reasons.get, reasons):
        field.fail("levels", f'"{source}" {reason}.')
