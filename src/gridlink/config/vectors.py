"""Which fields of an output or an input are the two components of one vector."""

from collections.abc import Mapping
from itertools import product

from gridlink.config.document import Table
from gridlink.config.spec import FieldSpec, InputSpec, OutputSpec, Vectors
from gridlink.config.units import same_units
from gridlink.util.wording import shown, suggestion


def read_vectors(table: Table, fields: Mapping[str, FieldSpec], verb: str) -> Vectors:
    """The table's `vectors`, among the fields that it has "put" or "read"."""
    pairs: list[tuple[str, str]] = []
    listed: set[str] = set()
    match table.values.get("vectors", []):
        case [str(), str()] as pair:
            given = [pair]
        case [*given]:
            pass
        case other:
            given = [other]
    for pair in given:
        if not isinstance(pair, list | tuple) or [type(name) for name in pair] != [str, str]:
            table.fail("vectors", 'must list pairs of fields, as in [["u", "v"]].')
        for name in pair:
            if name not in fields:
                hint = suggestion(name, fields)
                table.fail("vectors", f"no field {shown(name)} is {verb}. {hint}")
            if name in listed:
                table.fail("vectors", f'"{name}" is listed twice.')
            listed.add(name)
        if not _are_alike(fields[pair[0]], fields[pair[1]]):
            table.fail(
                "vectors",
                f'"{pair[0]}" and "{pair[1]}" must have the same units, levels and extensive '
                "to be one vector.",
            )
        pairs.append((pair[0], pair[1]))
    return tuple(pairs)


def vectors_of(read: InputSpec, output: OutputSpec) -> Vectors:
    """The pairs that are turned. A gain also reaches fields from before an edit, which no run file
    has checked against it. Those that cannot be one vector stay the scalars that they were."""
    others = declared_vectors(read, output)[len(read.vectors) :]
    return (*read.vectors, *(pair for pair in others if _can_turn(read, output, pair)))


def _can_turn(read: InputSpec, output: OutputSpec, pair: tuple[str, str]) -> bool:
    if read.reduce in ("min", "max") or not read.fields.keys() >= {*pair}:
        return False
    x, y = (read.fields[name] for name in pair)
    return (
        (x.method, x.weight_by, x.levels) == (y.method, y.weight_by, y.levels)
        and are_filled_alike(read, pair)
        and not (x.conserve or y.conserve)
        and _are_alike(x.sent(output), y.sent(output))
        and not any(each.conversion and each.conversion.offset for each in (x, y))
    )


def are_filled_alike(read: InputSpec, pair: tuple[str, str]) -> bool:
    return len({fill if isinstance(fill, str) else 0 for fill in map(read.fill_of, pair)}) == 1


def _are_alike(x: FieldSpec, y: FieldSpec) -> bool:
    alike = (x.levels, bool(x.extensive)) == (y.levels, bool(y.extensive))
    return alike and same_units(x.units, y.units)


def declared_vectors(read: InputSpec, output: OutputSpec) -> Vectors:
    """By the consumer's names: the input's own pairs, then those of the output that it takes.

    A component that is read under several names is paired with one that is read in the same way.
    Those of an earlier version, whose names end in its number, are paired only among themselves.
    """
    pairs = [*read.vectors, *(read.gained_vectors or ())]
    paired = set().union(*pairs)
    names: dict[tuple[str, str], list[str]] = {}
    for name in sorted(read.fields.keys() - paired):
        names.setdefault((read.fields[name].source, name.partition(".")[2]), []).append(name)

    def way(name: str) -> tuple[object, ...]:
        field = read.fields[name]
        return field.method, field.weight_by, field.across, field.levels

    for (u, v), version in product(output.vectors, sorted({version for _, version in names})):
        xs, ys = names.get((u, version), []), names.get((v, version), [])
        for x in sorted(xs, key=lambda x: way(x) not in map(way, ys))[: len(ys)]:
            y = min(ys, key=lambda y: way(y) != way(x))
            ys.remove(y)
            pairs.append((x, y))
    return tuple(pairs)
