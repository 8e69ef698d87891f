"""A run in a few lines for people, and how two runs differ."""

from collections.abc import Iterator
from typing import Any

from msgspec import UNSET, to_builtins

from gridlink.config.coupling import Coupling, MergedCoupling, StackedCoupling, gets_of
from gridlink.config.cuts import cut_period
from gridlink.config.members import member_of, written_name, written_outputs
from gridlink.config.quantities import duration_text
from gridlink.config.spec import (
    SCALARS,
    Conversion,
    FieldSpec,
    Levels,
    OtherLevels,
    RunSpec,
    Vectors,
)
from gridlink.util.wording import shown


def describe(run: RunSpec) -> str:
    start = f" from {run.start} ({run.calendar} calendar)" if run.start else ""
    lines = [
        f"run {run.name}{start}: lost {run.lost:g}s, stalled {run.stalled:g}s, "
        f"{run.memory / 2**20:g} MiB a broker, durability {run.durability}{', TLS' * run.tls}"
    ]
    for name in (name for name in run.components if not member_of(name)):
        lines.extend(_component(run, name))
    if run.min_members:
        lines.append(
            f"While {run.min_members} members are left, one that fails for good is given up, and "
            "every component restarts at the last checkpoint that all have. Those are "
            f"{duration_text(cut_period(run))} apart, and each model must keep its restart files "
            "back to the latest."
        )
    if any(spec.restarts_at_cut for spec in run.components.values()):
        setting = 'recover = "together"' if run.recovers_together else 'replay = "rewind"'
        lines.append(
            f"With {setting}, every component restarts at the last checkpoint that all "
            f"have. Those are {duration_text(cut_period(run))} apart, and each model must keep its "
            "restart files back to the latest."
        )
    return "\n".join(lines)


def _component(run: RunSpec, name: str) -> Iterator[str]:
    spec = run.components[name]
    interval = spec.checkpoint_every
    members = "" if member_of(name) is None else f"{run.members} members of "
    yield f"{written_name(name)}: {members}{spec.ranks} rank{'s' if spec.ranks > 1 else ''}" + (
        f", checkpoints every {duration_text(interval)}" if interval else ""
    )
    for label, output in written_outputs(spec.outputs, run.members or 0).items():
        fields = (_field(name, field) for name, field in output.fields.items())
        kind = " as scalars" * (output.grid == SCALARS) + " for each member" * (
            label not in spec.outputs
        )
        yield f"  puts {label}{kind} every {duration_text(output.every)}: {', '.join(fields)}"
        yield from _vectors(output.vectors)
    for label, coupling in gets_of(run.components, name).items():
        lines = _merge(coupling) if isinstance(coupling, MergedCoupling) else _input(coupling)
        yield f"  gets {label} every {duration_text(coupling.input.every)} {next(lines)}"
        yield from lines


def _merge(coupling: MergedCoupling) -> Iterator[str]:
    merge = coupling.merge
    details = [
        f"normalize {coupling.input.normalize}",
        f"fill {merge.fill}" * (merge.fill != "none"),
        f"initial {merge.initial}" * bool(merge.initial),
        f"first at {duration_text(coupling.first)}",
    ]
    fields = ", ".join(_field(name, field) for name, field in coupling.fields.items())
    yield f"as a merge ({', '.join(filter(None, details))}): {fields}"
    for name, part in coupling.parts.items():
        lines = _input(part)
        yield f"    {name}{', the rest,' * (name == merge.rest)} {next(lines)}"
        yield from (f"  {line}" for line in lines)


def _field(name: str, spec: FieldSpec) -> str:
    details = [
        spec.units,
        "float32" * (spec.dtype == "float32"),
        _levels(spec.coordinate)
        if spec.coordinate
        else f"{spec.levels} levels" * bool(spec.levels),
        "extensive" * bool(spec.extensive),
        "difference" * bool(spec.difference),
    ]
    return f"{name} [{', '.join(filter(None, details))}]" if any(details) else name


def _levels(levels: Levels) -> str:
    ends, kind = levels.bounds or levels.values, "layers" if levels.bounds else "levels"
    text = f"{len(levels.values)} {kind} from {ends[0]:g} to {ends[-1]:g} {levels.units}"
    return " ".join([*text.split(), levels.positive]).strip()


def describe_levels(levels: OtherLevels) -> str:
    how = "means of" if levels.wanted.bounds else "interpolated to"
    along = f" along {levels.along}" * bool(levels.along)
    return f"{how} {_levels(levels.wanted)}{along}{', extended' * levels.extend}"


def _vectors(pairs: Vectors) -> Iterator[str]:
    if pairs:
        yield "    vectors " + ", ".join(f"({x}, {y})" for x, y in pairs)


def _input(coupling: Coupling) -> Iterator[str]:
    """A first line, and then one for each field of which there is more to say."""
    spec, output = coupling.input, coupling.output
    methods = sorted({field.method for field in spec.fields.values()})
    within = f" within {spec.strays_within / 1000:g}km" if spec.strays_within else ""
    details = [
        spec.reduce,
        f"lag {duration_text(spec.lag)}" * bool(spec.lag),
        *([f"weights {spec.weights}"] if spec.weights else methods),
        f"normalize {spec.normalize}",
        f"fill {spec.fill}" * (spec.fill != "none"),
        f"strays {spec.strays}{within}" * bool(spec.strays != "drop" or spec.drops_strays),
        f"spread {spec.spread / 1000:g}km" if spec.spread else "",
        f"areas {spec.areas}" * (spec.areas != "geometry"),
        ("budget" + f" over {spec.budget}" * (spec.budget is not True)) * bool(spec.budget),
        f"initial {spec.initial}" * bool(spec.initial),
        f"grid {spec.grid}" * (spec.grid not in ("", SCALARS)),
        f"max_behind {spec.max_behind}",
    ]
    fields = (
        name if name == field.source or field.derived else f"{field.source} as {name}"
        for name, field in spec.fields.items()
    )
    origin = "all members of " * isinstance(coupling, StackedCoupling) + coupling.source
    yield f"from {origin} ({', '.join(filter(None, details))}): {', '.join(fields)}"
    for name, field in spec.fields.items():
        notes = [
            _field(f"= {field.source}", field.derived) if field.derived else "",
            _conversion(field.sent(output).units, field.conversion) if field.conversion else "",
            describe_levels(field.levels) if field.levels else "",
            field.method * (len(methods) > 1),
            f"{field.between} between puts" * bool(field.between),
            f"{field.across} across members" * bool(field.across),
            f"conserve {field.conserve}" * bool(field.conserve),
            f"weighted by {field.weight_by}" * bool(field.weight_by),
            f"fill {field.fill}" * (field.fill is not UNSET),
        ]
        if any(notes):
            yield f"    {name}{':' * (not field.derived)} {', '.join(filter(None, notes))}"
    yield from _vectors(coupling.vectors)


def _conversion(units: str, to: Conversion) -> str:
    return f"{units} to {to.units} with factor {to.factor:.15g} and offset {to.offset:.15g}"


def differences(old: object, new: object, key: str = "") -> list[str]:
    return list(_differences(key, to_builtins(old), to_builtins(new)))


def _differences(key: str, old: Any, new: Any) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict):
        for name in old | new:
            yield from _differences(f"{key}.{name}".strip("."), old.get(name), new.get(name))
    elif old is None or new is None:
        yield f"{key} is {'new' if old is None else 'gone'}"
    elif old != new:
        yield f"{key} was {shown(old)} and is now {shown(new)}"
