"""Reads one input of the run file, and checks it against the output that feeds it."""

from collections.abc import Iterator, Mapping
from typing import get_args

from msgspec import UNSET

from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.document import Table, as_name
from gridlink.config.fields import (
    BETWEEN_ADVICE,
    MAX_FIELDS,
    input_fill,
    read_fields,
    read_fill,
    with_between,
)
from gridlink.config.levels import lie_apart
from gridlink.config.measures import whole_in
from gridlink.config.quantities import distance, duration_text, interval
from gridlink.config.spec import (
    MAIN_GRID,
    MAX_BEHIND,
    SCALARS,
    ComponentSpec,
    InputSpec,
    OutputSpec,
    ReadField,
    Reduction,
)
from gridlink.config.times.periods import Interval, Months, Origin, Period, divides
from gridlink.config.vectors import are_filled_alike, declared_vectors, read_vectors
from gridlink.errors import ConfigError
from gridlink.util.wording import shown, suggestion

_NEED_A_GRID = ("weights", "fill", "strays", "areas", "vectors", "budget", "initial")


def read_input(
    table: Table, components: Mapping[str, ComponentSpec], origin: Origin | None
) -> InputSpec:
    table.allow(
        *("from", "fields", "every", "lag", "reduce", "method", "normalize", "max_behind", "grid"),
        *("weights", "fill", "strays", "areas", "vectors", "budget", "initial", "delivery"),
        *("strays_within", "spread", "conserve", "merge", "between"),
    )
    producer, output_name = source_of(table, components)
    output = components[producer].outputs[output_name]
    fields = with_between(table, read_fields(table, output))
    for key in _NEED_A_GRID if output.grid == SCALARS else ():
        if key in table:
            table.fail(key, f"{producer}.{output_name} has scalars, and this needs a grid.")
    is_between = any(field.between for field in fields.values())
    every = output.every if is_between else _multiple(table, "every", output, origin, output.every)
    spec = InputSpec(
        producer=producer,
        output=output_name,
        fields=fields,
        every=every,
        read_every=_divisor(table, output, origin) if is_between else UNSET,
        lag=_multiple(table, "lag", output, origin, least=0),
        reduce=table.choice("reduce", get_args(Reduction), "instant"),
        normalize=table.choice("normalize", ("covered", "cell"), "covered"),
        max_behind=table.number("max_behind", 4, 1, MAX_BEHIND),
        grid=SCALARS if output.grid == SCALARS else table.read("grid", as_name, MAIN_GRID),
        weights=table.file("weights"),
        fill=input_fill(read_fill(table)),
        strays=table.choice("strays", ("drop", "nearest"), "drop"),
        areas=table.choice("areas", ("geometry", "model"), "geometry"),
        vectors=read_vectors(table, {n: f.sent(output) for n, f in fields.items()}, "read"),
        budget=_budget(table, fields, output),
        initial=table.file("initial"),
        delivery=table.choice("delivery", ("auto", "direct", "bundled"), "auto"),
        strays_within=table.read("strays_within", distance, 0.0) or UNSET,
        spread=table.read("spread", distance, 0.0) or UNSET,
        drops_strays=table.text("strays", "").lower() == "drop" or UNSET,
    )
    if isinstance(spec.lag, Months) and not isinstance(spec.every, Months):
        table.fail(
            "lag",
            "months differ in length, so some puts would be read twice, and some never. Give the "
            "lag in days, or this input's `every` in months.",
        )
    _refuse_methods_beside_a_map(table)
    _refuse_clashes(table, spec, output)
    _refuse_unconservable(table, spec, output)
    _refuse_conserving_what_moves(table, spec)
    _refuse_misreadings(table, spec, output)
    _refuse_offsets(table, spec, output)
    _require_normalize(table, spec, output)
    return spec


def _refuse_methods_beside_a_map(table: Table) -> None:
    fields = (each for _, each in table.named("fields", MAX_FIELDS, shorthand="from"))
    if "weights" in table and any("method" in each for each in (table, *fields)):
        table.fail(
            "weights",
            "a map file decides the method. Remove either it or method. A field that needs a "
            "method of its own goes through another input.",
        )


def _require_normalize(table: Table, spec: InputSpec, output: OutputSpec) -> None:
    """Where sources are moved, a flux and a state need values that differ several times over."""
    averaged = [
        name
        for name, field in spec.fields.items()
        if field.conserve or field.method.startswith("conservative")
        if not field.sent(output).extensive
    ]
    if "normalize" in table or not averaged:
        return
    key, reason = "strays", "can give a cell a fraction above 1" * (spec.strays != "drop")
    if spec.weights and table.document.why_no_shares:
        key, reason = "weights", table.document.why_no_shares(spec.weights, False)
    if reason:
        table.fail(
            key,
            f'this {reason}, so the input must say what "{averaged[0]}" is. Give it normalize = '
            '"cell" for a flux, such as runoff, of which value times area must arrive. Give it '
            'normalize = "covered" for the mean of the sources, as earlier releases took.',
        )


def _refuse_clashes(table: Table, spec: InputSpec, output: OutputSpec) -> None:
    fields, vectors = spec.fields, declared_vectors(spec, output)
    for x, y in vectors:
        if (fields[x].method, fields[x].weight_by) != (fields[y].method, fields[y].weight_by):
            table.fail(
                "vectors" if spec.vectors else "fields",
                f'"{x}" and "{y}" are one vector, so they must have the same method and weight_by.',
            )
        if fields[x].levels != fields[y].levels:
            table.fail("fields", f'"{x}" and "{y}" are one vector, so they need the same `levels`.')
        if fields[x].per_area != fields[y].per_area:
            table.fail("fields", f'"{x}" and "{y}" are one vector, so both or neither are fluxes.')
        if not are_filled_alike(spec, (x, y)):
            table.fail("fields", f'"{x}" and "{y}" are one vector, so they must be filled alike.')
    if spec.read_every and spec.reduce != "instant":
        table.fail(
            "reduce",
            "a read with `between` has no window of puts to reduce. Have the producer put the "
            f'{spec.reduce}, and read that with between = "next".',
        )
    if spec.read_every and spec.budget:
        table.fail(
            "budget",
            "nothing is sent between two puts. Ask for the budget in a second input, at the "
            "output's period.",
        )
    for key in ("strays_within", "spread"):
        if getattr(spec, key) and spec.strays == "drop":
            table.fail(key, 'needs strays = "nearest".')
    for name, field in fields.items() if spec.spread else ():
        if field.method != "conservative":
            table.fail(
                "spread",
                f'needs method = "conservative", which "{name}" has not. Read that field through '
                "another input.",
            )
    if spec.reduce in ("min", "max") and any(field.weight_by for field in fields.values()):
        table.fail("reduce", f"weight_by has no meaning for a {spec.reduce}. Remove one of them.")
    if spec.reduce in ("min", "max") and any(field.weight for field in fields.values()):
        table.fail(
            "reduce",
            f"a layer is weighted by its valid share, which has no meaning for a {spec.reduce}. "
            "Give its `levels` values in place of bounds, or take a mean.",
        )
    if spec.reduce in ("min", "max") and vectors:
        table.fail(
            "vectors" if spec.vectors else "reduce",
            f"a vector cannot be rotated after a {spec.reduce} of its components, here "
            f'"{vectors[0][0]}" and "{vectors[0][1]}". Leave them out of this input\'s fields.',
        )
    if isinstance(spec.budget, str) and (spec.reduce in ("min", "max") or spec.strays != "drop"):
        table.fail("budget", "cannot count over a fraction with min, max or strays. Use true.")
    conserving = {name for name, field in fields.items() if field.method.startswith("conservative")}
    for key, used in {"strays": spec.strays != "drop", "areas": spec.areas != "geometry"}.items():
        if used and spec.weights:
            table.fail(key, "cannot change the weights of a map file. Remove either it or weights.")
        if used and not (conserving or spec.conserves):
            table.fail(key, "needs a field with a conservative method, or with conserve.")
    if spec.budget and not conserving.difference(*vectors):
        table.fail("budget", "needs a field with a conservative method that is not in a vector.")


def _refuse_unconservable(table: Table, spec: InputSpec, output: OutputSpec) -> None:
    components = set().union(*declared_vectors(spec, output))
    for name, field in spec.fields.items():
        is_corrected = bool(spec.conserve_of(name))
        reasons = {
            "it is a scalar, which has no area": output.grid == SCALARS,
            "it is part of a vector, whose axes turn from cell to cell": name in components,
            f"a {spec.reduce} over time has no integral to keep": spec.reduce in ("min", "max"),
            "it is extensive, so its map must conserve by itself": (
                is_corrected and field.sent(output).extensive
            ),
            "patch drops its negative weights wherever the weight_by varies": (
                field.method == "patch" and field.weight
            ),
            'its integrals come from the brokers, which delivery = "direct" passes by': (
                is_corrected and spec.delivery == "direct"
            ),
        }
        for reason in filter(reasons.get, reasons) if field.conserve else ():
            table.fail(
                "conserve" if "conserve" in table else "fields",
                f'"{name}" cannot be conserved: {reason}. Give this field conserve = "none".',
            )


def _refuse_conserving_what_moves(table: Table, spec: InputSpec) -> None:
    """`conserve` keeps the integral over the overlaps, of which what a map moves is no part."""
    why_no_shares = table.document.why_no_shares
    if spec.drops_strays or not (spec.weights and spec.conserves and why_no_shares):
        return
    if reason := why_no_shares(spec.weights, True):
        table.fail(
            "weights",
            f"this {reason}, and `conserve` would delete what it brings from beyond the "
            "overlaps. Remove `conserve`. Or, to have the whole integral arrive, replace the "
            'map by a method and strays = "nearest". If that deletion is meant, state '
            'strays = "drop".',
        )


def _refuse_misreadings(table: Table, spec: InputSpec, output: OutputSpec) -> None:
    """Settings that do not suit what a field is."""
    components = set().union(*output.vectors)
    for pair in spec.vectors:
        x, y = (spec.fields[name].source for name in pair)
        derived = any(spec.fields[name].derived for name in pair)
        if components & {x, y} and not derived and (x, y) not in output.vectors:
            table.fail(
                "vectors",
                f'{table.text("from")} pairs "{x}" and "{y}" otherwise. Remove this pair: the '
                "output's vectors hold for every input.",
            )
    for name, field in spec.fields.items():
        if field.sent(output).extensive:
            invented = f'"{name}" is extensive, and its sum would not be kept.'
            if not field.method.startswith("conservative"):
                table.fail("method", f'{invented} Give this field method = "conservative".')
            if spec.fill_of(name) != "none":
                table.fail("fill", f'{invented} Give this field fill = "none".')
        if _is_misweighted(spec, output, field):
            units = output.fields[field.weight_by].units
            table.fail(
                "budget" if spec.budget else "normalize",
                f'"{name}" would be multiplied by "{field.weight_by}", which is in {shown(units)}. '
                'Weight it by a share of the cell, in "1" or "%".',
            )


def _refuse_offsets(table: Table, spec: InputSpec, output: OutputSpec) -> None:
    """An offset is added last, which is right only for a weighted mean or an extreme."""
    components = set().union(*declared_vectors(spec, output))
    for name, field in spec.fields.items():
        if not (field.conversion and field.conversion.offset):
            continue
        for setting in _adding_up(spec, output, field) + ["vectors"] * (name in components):
            factor, offset = field.conversion.factor, field.conversion.offset
            shifted = f"{field.source} {'-+'[offset > 0]} {abs(offset / factor):.15g}"
            expr = shifted if factor == 1 else f"({shifted}) * {factor:.15g}"
            table.table("fields").table(name).fail(
                "units",
                f"this conversion has an offset, which cannot be added after {setting}. Add it "
                f'before, with expr = "{expr}"; or if the field is a difference of temperatures, '
                "mark it difference = true.",
            )


def _adding_up(spec: InputSpec, output: OutputSpec, field: ReadField) -> list[str]:
    """The settings by which the field is no weighted mean."""
    settings = {
        'reduce = "sum"': spec.reduce == "sum",
        'normalize = "cell"': spec.normalize == "cell",
        "budget": spec.budget,
        "extensive": field.sent(output).extensive,
    }
    return [setting for setting, used in settings.items() if used]


def _is_misweighted(spec: InputSpec, output: OutputSpec, field: ReadField) -> bool:
    is_multiplied = field.weight_by and (spec.normalize == "cell" or spec.budget)
    return bool(is_multiplied) and whole_in(output.fields[field.weight_by].units) is None


def misfits(spec: InputSpec, output: OutputSpec, field: ReadField) -> set[str]:
    """In words, what a field from before an edit has that these settings would make wrong."""
    found = set()
    if field.conversion and field.conversion.offset:
        settings = _adding_up(spec, output, field)
        found = {f"an offset, which cannot be added after {each}" for each in settings}
    if _is_misweighted(spec, output, field):
        found.add('a weight_by that is no share, as a budget or normalize = "cell" needs')
    return found


def refuse_unheeded(
    components: Mapping[str, ComponentSpec], stored: Mapping[str, ComponentSpec]
) -> list[str]:
    """Refuses settings that would not do what they say, and returns those that `stored` has too.

    To remove one is an edit, which a stored run cannot always take. So that run may keep it.
    """

    def found(run: Mapping[str, ComponentSpec]) -> list[str]:
        wholes = (whole for consumer in run for whole in inputs_of(run, consumer).values())
        return [
            f"components.{w.consumer}.inputs.{w.name}: {t}" for w in wholes for t in _unheeded(w)
        ]

    if (texts := found(components)) and (new := {*texts}.difference(found(stored))):
        raise ConfigError(min(new))
    return texts


def _unheeded(whole: Coupling) -> Iterator[str]:
    for part in whole.each_part():
        yield from _idle(part)
        yield from _on_other_levels(part)


def _on_other_levels(part: Coupling) -> Iterator[str]:
    read, ours, put = part.input, part.fields, part.output.fields
    pairs = [("vectors", x, y, ours[y]) for x, y in part.vectors]
    pairs += [("weight_by", n, by, put[by]) for n, f in read.fields.items() if (by := f.weight_by)]
    if isinstance(over := read.budget, str):
        pairs += [("budget", name, over, put[over]) for name in _counted_over_a_fraction(part)]
    for key, name, other, spec in pairs:
        if lie_apart(ours[name], spec):
            yield (
                f'{key} pairs "{name}" and "{other}" level by level, but their levels differ. Put '
                "both on the same levels, in the same order, or do not pair them."
            )


def _idle(part: Coupling) -> Iterator[str]:
    """Settings that act on none of the fields."""
    read, specs = part.input, part.fields
    for name, field in read.fields.items() if read.grid == SCALARS else ():
        if field.fill is not UNSET:
            yield f'"{name}" is a scalar, and fill needs a grid. Remove that key.'
    sloped = [name for name, field in read.fields.items() if field.method == "conservative2"]
    if sloped and all(specs[name].extensive for name in sloped):
        yield 'an extensive field is shared out at first order. Remove method = "conservative2".'
    if isinstance(read.budget, str) and not _counted_over_a_fraction(part):
        yield (
            f'no budget counts over "{read.budget}", since each field that has one is extensive or '
            "has a weight_by or layers. Use budget = true."
        )


def _counted_over_a_fraction(part: Coupling) -> list[str]:
    components = set().union(*part.vectors)
    return [
        name
        for name, field in part.input.fields.items()
        if field.method.startswith("conservative") and name not in components
        if not (field.weight or field.sent(part.output).extensive)
    ]


def _budget(table: Table, fields: Mapping[str, ReadField], output: OutputSpec) -> bool | str:
    name = table.values.get("budget")
    if not isinstance(name, str) or name.lower() in ("true", "false"):
        return table.flag("budget")
    if name not in output.fields:
        hint = suggestion(name, output.fields)
        table.fail("budget", f"must be true, false or a field of {table.text('from')}. {hint}")
    over = output.fields[name]
    for other in (n for n, field in fields.items() if field.levels and over.levels):
        table.fail("budget", f'"{name}" is not on the `levels` of "{other}". Use budget = true.')
    levels = {field.sent(output).levels for field in fields.values()}
    if whole_in(over.units) is None or (over.levels and levels != {over.levels}):
        table.fail(
            "budget",
            f'"{name}" must be a share of the cell, in "1" or "%", with no levels or as many as '
            "each field.",
        )
    return name


def source_of(table: Table, components: Mapping[str, ComponentSpec]) -> tuple[str, str]:
    table.require("from", '"COMPONENT.OUTPUT"')
    source = table.text("from")
    outputs = [f"{name}.{output}" for name, spec in components.items() for output in spec.outputs]
    if source not in outputs:
        table.fail("from", f"there is no output {shown(source)}. {suggestion(source, outputs)}")
    producer, output = source.split(".")
    return producer, output


def read_interval(table: Table, key: str, origin: Origin | None, default: Interval) -> Interval:
    return table.read(key, lambda value: interval(value, origin), default)


def _divisor(table: Table, output: OutputSpec, origin: Origin | None) -> Period:
    given = read_interval(table, "every", origin, output.every)
    if not (given and divides(given, output.every)):
        table.fail(
            "every",
            f"with `between`, this must always divide {duration_text(output.every)}, the period of "
            f"{table.text('from')}. {duration_text(given)} does not.",
        )
    return given


def _multiple(
    table: Table, key: str, output: OutputSpec, origin: Origin | None, least: Interval
) -> Interval:
    given, period = read_interval(table, key, origin, least), output.every
    if divides(period, given) and (given or not least):
        return given
    if least and given and divides(given, period):
        table.fail(
            key,
            f"{table.text('from')} is put only every {duration_text(period)}. Give a multiple of "
            f"that, or say with `between` what each field is between its puts. {BETWEEN_ADVICE}",
        )
    if isinstance(given, Months) or isinstance(period, Months):
        remedy = "Put at a period that divides a day, or give this in days."
        table.fail(
            key,
            f"{duration_text(given)} is not always a multiple of {duration_text(period)}, the "
            f"period of {table.text('from')}. "
            + (
                f'Use "{period}", "{2 * period}" or the like.'
                if isinstance(period, Months)
                else remedy
            ),
        )
    below = given - given % period
    near = " or ".join(f"{s} s" for s in (below, below + period) if s or not least)
    table.fail(
        key,
        f"{given} s is not a {'positive ' if least and not below else ''}multiple of "
        f"{period} s, the period of {table.text('from')}. Use {near}.",
    )
