"""What an edit of an input's fields leaves to the frames whose windows begin before it.

They keep their fields. But a model knows only today's run file, so whatever they hold under one of
today's names must be in today's units and shape. The archiver labels each file by itself.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.expressions import operands, parse
from gridlink.config.inputs import misfits
from gridlink.config.levels import axis_of
from gridlink.config.spec import (
    EDIT_MARKS,
    Conversion,
    FieldSpec,
    InputSpec,
    Method,
    OutputSpec,
    ReadField,
    RunSpec,
    Version,
)
from gridlink.config.units import clarifies, conversion, same_units
from gridlink.config.versions import explicit_fields
from gridlink.errors import ConfigError
from gridlink.util.wording import shown

LATER = "once a later frame has been read. Or add the edited input under a new name."
"""When an edit no longer has to suit the fields from before the last one."""
_UNCONVERTED = Conversion("", 1, 0)
Corrections = Mapping[str, Method | None]
"""By a field's name as it is served: the method that its saved steps take, or None if it goes."""


class Reads(NamedTuple):
    """Where the slowest rank is in one input."""

    oldest: int
    """The first read that is kept."""
    unfinished: int
    """The first that it may not be done with."""
    next: int
    """The first that the next job has to make."""


@dataclass
class Progress:
    """How far a stopped run has come."""

    unput: Mapping[str, int]
    """For each `component.output`, a time from which neither it nor any model has put a step."""
    reads: Mapping[str, Reads]
    """By `component.input`, if it has begun."""
    cuts: Sequence[int]
    """The times up to now that are, or may become, cuts."""
    archivers: set[str]
    refused: Mapping[str, Corrections]
    """By `component.input`: the fields for which no plan could be made."""
    former_archivers: frozenset[str] = frozenset()
    """They archived in the last job, and may go on under another command."""

    def unput_of(self, coupling: Coupling) -> int:
        parts = coupling.each_part()
        return max(self.unput[f"{part.producer}.{part.input.output}"] for part in parts)


def with_versions(
    old: Coupling, new: Coupling, progress: Progress, stored: RunSpec
) -> Iterator[tuple[str, InputSpec]]:
    """By name: the edited input, or each of its parts. Raises `ConfigError`.

    `old` is the `stored` run's, with what it gains.
    """
    ungained = couplings(stored.components, all_versions=False)
    by_name = {part.name: part for part in old.each_part()}
    parts = new.each_part()
    before, unput = [by_name[part.name] for part in parts], progress.unput_of(old)
    reads = [progress.reads.get(part.key, (old.first,) * 3) for part in before]
    oldest, unfinished, awaited = (old.puts_in(min(each))[0] for each in zip(*reads, strict=True))
    refused = {part.key: progress.refused.get(part.key, {}) for part in before}
    dropped = {name: None for each in refused.values() for name in each if not each[name]}
    archived = new.consumer in progress.archivers
    if archived or new.consumer in progress.former_archivers:
        _refuse_unarchived(old, new, unfinished, unput)
    spanning = (s for cut in progress.cuts if (s := old.window(old.first_after(cut))[0]) < cut)
    awaited = min(awaited, next(spanning, awaited))
    begin, kept = min(oldest, awaited), list[list[Version]]()
    edited = {
        name
        for was, now in zip(before, parts, strict=True)
        for name, field in now.input.fields.items()
        if was.input.fields.get(name) != field
    }
    every = (
        _all_versions(p, ungained[p.key], unput, {**refused[p.key], **dropped}) for p in before
    )
    for versions in zip(*every, strict=True):
        if (until := versions[0].until) > begin:
            fitted = _fitted(versions, new, edited, until > awaited, archived)
            kept.append(_named(fitted, parts, len(kept)))
            begin = until
    while kept and all(map(_is_todays, kept[-1], parts)):
        kept.pop()
    for k, (was, now) in enumerate(zip(before, parts, strict=True)):
        windows = (each for each in was.input.windows or () if each[2] >= oldest)
        yield (
            now.name,
            replace(
                now.input,
                first_read=was.input.first_read,
                resumes_at=was.input.resumes_at,
                repeats_from=was.input.repeats_from,
                unhad=was.input.unhad,
                versions=tuple(each[k] for each in kept) or UNSET,
                original=was.input.original or replace(was.input, **EDIT_MARKS),
                windows=was.input.windows and tuple(windows),
            ),
        )


def _is_todays(version: Version, part: Coupling) -> bool:
    """A vector that has been gained since holds for saved steps too."""
    return version.fields == explicit_fields(part.input) and {*version.vectors} <= {*part.vectors}


def with_scalars(read: InputSpec, stored: OutputSpec, gained: OutputSpec) -> InputSpec:
    """An earlier field that a gained vector leaves with no partner is still what it was."""

    def marked(version: Version) -> Version:
        scalars = {
            name: replace(field, scalar=True)
            for name, field in version.fields.items()
            if version.served[name] != name and _becomes_a_component(field, stored, gained)
        }
        return replace(version, fields=version.fields | scalars)

    return replace(read, versions=tuple(map(marked, read.versions or ())) or UNSET)


def _becomes_a_component(field: ReadField, stored: OutputSpec, gained: OutputSpec) -> bool:
    components = set().union(*gained.vectors).difference(*stored.vectors)
    return bool(components and components.intersection(_operands(field, stored.fields) or ()))


def refuse_misfits(stored: Coupling, new: Coupling) -> None:
    """Both have all their versions, which are served under today's settings."""
    for version in reversed(new.input.versions or ()):
        for name, field in version.fields.items():
            had, has = (misfits(each.input, each.output, field) for each in (stored, new))
            if has - had:
                raise ConfigError(
                    f"Frames of {new.key} whose windows begin before t={version.until} give "
                    f'"{name}" {min(has - had)}, and the next job or a rewind may read them. Edit '
                    f"the field now, and that setting {LATER}"
                )
        for x, y in version.vectors:
            were, are = (
                {bool(version.fields[name].sent(each.output).extensive) for name in (x, y)}
                for each in (stored, new)
            )
            if len(are) > len(were):
                raise ConfigError(
                    f"Frames of {new.key} whose windows begin before t={version.until} have the "
                    f'vector of "{x}" and "{y}", and the next job or a rewind may read them. Make '
                    f"both extensive, or only one of them {LATER}"
                )


def for_a_model(run: RunSpec, component: str) -> RunSpec:
    """As a program sees it that has taken the archiver's place, which the edit could not know."""
    spec = run.components[component]
    if not any(each.archived for read in spec.inputs.values() for each in read.versions or ()):
        return run
    inputs = dict(spec.inputs)
    for each in couplings(run.components, all_versions=False).values():
        if each.consumer == component and (versions := each.input.versions):
            fitted = tuple(_for_a_model(v, each) if v.archived else v for v in versions)
            inputs[each.name] = replace(each.input, versions=fitted)
    return replace(run, components=run.components | {component: replace(spec, inputs=inputs)})


def _for_a_model(version: Version, new: Coupling) -> Version:
    """Only the client converts. A field that cannot stand for today's gets another name."""
    fields, names = dict(version.fields), {name: name for name in version.fields}
    for name in fields.keys() & new.input.fields.keys():
        try:
            fields[name] = _as_today(fields[name], new, name)
        except ValueError:
            names[name] = f"{name}.archived"
    return Version(
        version.until,
        {names[name]: field for name, field in fields.items()},
        tuple((names[x], names[y]) for x, y in version.vectors),
        {names[name]: own for name, own in version.served.items()},
    )


def _all_versions(
    old: Coupling, ungained: Coupling, unput: int, refused: Corrections
) -> list[Version]:
    """No frame ever had the `refused` fields, and with them as they were none could be built."""
    put = old.output.fields.keys()
    halves = {name for pair in old.output.vectors if not put >= {*pair} for name in pair}

    def marked(field: ReadField) -> ReadField:
        alone = halves.intersection(_operands(field, old.output.fields) or ())
        return replace(field, scalar=True) if alone else field

    def left(version: Version) -> Version:
        fields = {
            n: replace(marked(f), method=method)
            for n, f in version.fields.items()
            if (method := refused.get(version.served.get(n, n), f.method))
        }
        vectors = tuple(pair for pair in version.vectors if fields.keys() >= {*pair})
        return Version(min(version.until, unput), fields, vectors, archived=version.archived)

    # One that is gained in the place of another is not for saved steps.
    pairs = ungained.vectors + old.vectors
    had = tuple(pair for k, pair in enumerate(pairs) if set().union(*pairs[:k]).isdisjoint(pair))
    every = *(old.input.versions or ()), Version(unput, explicit_fields(old.input), had)
    return list(map(left, every))


def _refuse_unarchived(old: Coupling, new: Coupling, oldest: int, unput: int) -> None:
    """A field that leaves its output leaves the saved steps too."""
    outputs, read = {part.name: part.output for part in new.each_part()}, old.first_from(oldest)
    while old.window(read)[1] < unput:
        for part in old.at(read).each_part():
            for name, field in part.input.fields.items():
                if not _is_put(field, outputs[part.name].fields):
                    raise ConfigError(
                        f'This edit would lose saved steps of "{name}", which {old.key} '
                        "has yet to write. Remove the field from the input now, and from the "
                        "output after the next job."
                    )
        read += old.input.every


def _fitted(
    versions: Sequence[Version], new: Coupling, edited: set[str], awaited: bool, archived: bool
) -> list[Version]:
    """One version, in each part. Unless `awaited`, its only frame is one that was read before."""
    parts, lost = new.each_part(), set[str]()
    for version, part in zip(versions, parts, strict=True):
        lost |= {n for n, field in version.fields.items() if not _is_put(field, part.output.fields)}
    lost = lost.union(*(pair for v in versions for pair in v.vectors if lost.intersection(pair)))
    frames = f"Frames of {new.key} whose windows begin before t={versions[0].until}"
    if awaited and not archived and (missed := lost & new.input.fields.keys()):
        raise ConfigError(
            f'{frames} make "{min(missed)}" of a field that is no longer put, and the next job or '
            "a rewind would read them. Edit the input now, and the output once a later frame has "
            "been read."
        )
    fitted = []
    for version, part in zip(versions, parts, strict=True):
        fields = {
            n: _reconverted(f, part.output) for n, f in version.fields.items() if n not in lost
        }
        for name in fields.keys() & part.input.fields.keys():
            fields[name] = _conserved_as(fields[name], part.input.fields[name])
            if archived and not _is_corrected(version.fields[name], part, name):
                continue
            try:
                fields[name] = _as_today(fields[name], part, name)
            except ValueError as how:
                if awaited and name in edited:
                    raise ConfigError(
                        f'{frames} have "{name}" {how}, and the next job or a rewind would read '
                        "them. Add the new field under another name."
                    ) from None
        vectors = tuple(pair for pair in version.vectors if lost.isdisjoint(pair))
        fitted.append(
            Version(version.until, fields, vectors, archived=archived or version.archived)
        )
    return fitted


def _conserved_as(old: ReadField, now: ReadField) -> ReadField:
    """So a read that cannot be conserved can be got past. Saved steps may be too few to gain it."""
    is_same = (old.source, old.method) == (now.source, now.method)
    return replace(old, conserve=now.conserve) if old.conserve and is_same else old


def _reconverted(field: ReadField, output: OutputSpec) -> ReadField:
    """In its own units, by the factor that they now have. An earlier release misread some."""
    if was := field.conversion:
        with suppress(ValueError):
            factor, _ = conversion(field.sent(output).units, was.units)
            if not math.isclose(factor, was.factor):
                return replace(field, conversion=replace(was, factor=factor))
    return field


def _is_corrected(old: ReadField, new: Coupling, name: str) -> bool:
    """Whether it goes to the same units as before, by another factor."""
    now = new.input.fields[name]
    was, to = old.conversion or _UNCONVERTED, now.conversion or _UNCONVERTED
    same = old.source == now.source and clarifies(was.units, new.fields[name].units)
    return same and was.factor != to.factor


def _as_today(old: ReadField, new: Coupling, name: str) -> ReadField:
    """In the units of today's field of that name. Raises ValueError if it cannot stand for that."""
    now, sent, wanted = new.input.fields[name], old.sent(new.output), new.fields[name]
    if (axis_of(sent), sent.dtype) != (axis_of(wanted), wanted.dtype):
        raise ValueError("with other levels or another type")
    if bool(old.across) != bool(now.across):
        raise ValueError("without a member axis" if old.across else "with a member axis")
    had = old.conversion.units if old.conversion else sent.units
    if old.source == now.source:
        field = replace(old, derived=now.derived, conversion=now.conversion)
    elif same_units(had, wanted.units):
        return old
    else:
        try:
            factor, offset = conversion(sent.units, wanted.units)
        except ValueError:
            factor = offset = 1
        if offset:  # Whether it applies is known only of today's source.
            raise ValueError(f"in {shown(had)}, which no factor turns into {shown(wanted.units)}")
        field = replace(old, conversion=Conversion(wanted.units, factor, 0))
    if isinstance(old.fill, float) and field.conversion != old.conversion:
        was, to = old.conversion or _UNCONVERTED, field.conversion or _UNCONVERTED
        converted = (old.fill - was.offset) / was.factor * to.factor + to.offset
        return replace(field, fill=now.fill if isinstance(now.fill, float) else converted)
    return field


def _named(versions: Sequence[Version], parts: Sequence[Coupling], number: int) -> list[Version]:
    """A field that is not today's is served under a name with a dot, which no user's name has.

    Half of a vector is today's only if the other half is too.
    """
    own = set[str]()
    for version, part in zip(versions, parts, strict=True):
        today = explicit_fields(part.input)
        own |= {name for name, field in version.fields.items() if today.get(name) != field}
        own.update(*(pair for pair in part.vectors if not version.fields.keys() >= {*pair}))
        own.update(*(pair for pair in version.vectors if pair not in part.vectors))
    pairs = [p for v, part in zip(versions, parts, strict=True) for p in v.vectors + part.vectors]
    while mixed := [pair for pair in pairs if len(own.intersection(pair)) == 1]:
        own.update(*mixed)
    served = {name: f"{name}.{number}" if name in own else name for name in versions[0].fields}
    return [replace(version, served=served) for version in versions]


def _is_put(field: ReadField, put: Mapping[str, FieldSpec]) -> bool:
    names = _operands(field, put)
    along = field.levels.along if field.levels else ""
    return names is not None and {*names, field.weight_by, along} - {""} <= put.keys()


def _operands(field: ReadField, put: Mapping[str, FieldSpec]) -> list[str] | None:
    try:
        return [*operands(parse(field.source, put))] if field.derived else [field.source]
    except ValueError:
        return None
