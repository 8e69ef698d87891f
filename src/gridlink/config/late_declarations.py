"""What a stored run may learn about its fields between jobs: `extensive` and `vectors`."""

from collections.abc import Callable, Mapping
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling
from gridlink.config.spec import (
    ComponentSpec,
    FieldSpec,
    GridSource,
    InputSpec,
    OutputSpec,
    RunSpec,
)
from gridlink.config.vectors import declared_vectors

T = TypeVar("T")


def with_gains(stored: RunSpec, edited: RunSpec) -> RunSpec:
    """The stored run, with what the edited one adds to it."""

    def field(old: FieldSpec, new: FieldSpec) -> FieldSpec:
        return replace(old, extensive=new.extensive) if old.extensive is UNSET else old

    def output(old: OutputSpec, new: OutputSpec) -> OutputSpec:
        vectors = new.vectors if {*old.vectors} <= {*new.vectors} else old.vectors
        return replace(old, fields=matched(field, old.fields, new.fields), vectors=vectors)

    def read(old: InputSpec, new: InputSpec) -> InputSpec:
        had = old.gained_vectors or ()
        more = tuple(pair for pair in new.vectors if pair not in old.vectors + had)
        return replace(old, gained_vectors=had + more or UNSET)

    def component(old: ComponentSpec, new: ComponentSpec) -> ComponentSpec:
        outputs = matched(output, old.outputs, new.outputs)
        inputs, grids = (
            matched(read, old.inputs, new.inputs),
            matched(_settled, old.grids, new.grids),
        )
        return replace(old, outputs=outputs, inputs=inputs, grids=grids)

    return replace(stored, components=matched(component, stored.components, edited.components))


def without_gains(stored: RunSpec, edited: RunSpec) -> RunSpec:
    """The stored run, without the `extensive` and `vectors` that the edited one no longer has."""

    def field(old: FieldSpec, new: FieldSpec) -> FieldSpec:
        return old if old.extensive == new.extensive else replace(old, extensive=UNSET)

    def output(old: OutputSpec, new: OutputSpec) -> OutputSpec:
        vectors = tuple(pair for pair in old.vectors if pair in new.vectors)
        return replace(old, fields=matched(field, old.fields, new.fields), vectors=vectors)

    def read(old: InputSpec, new: InputSpec) -> InputSpec:
        kept = tuple(pair for pair in old.gained_vectors or () if pair in new.vectors)
        return replace(old, gained_vectors=kept or UNSET)

    def component(old: ComponentSpec, new: ComponentSpec) -> ComponentSpec:
        outputs = matched(output, old.outputs, new.outputs)
        return replace(old, outputs=outputs, inputs=matched(read, old.inputs, new.inputs))

    return replace(stored, components=matched(component, stored.components, edited.components))


def declarations(coupling: Coupling) -> set[object]:
    """All that it has of what a run may gain."""
    fields = coupling.output.fields.items()
    return {
        *((name, field.extensive) for name, field in fields if field.extensive is not UNSET),
        *(("put", pair) for pair in coupling.output.vectors),
        *(("read", pair) for pair in coupling.input.gained_vectors or ()),
    }


def _settled(old: GridSource, new: GridSource) -> GridSource:
    """With the options that settle what was once guessed. `join` still requires the same cells."""
    options = {k: v for k, v in new.options.items() if k in ("location", "format")} | old.options
    if options.get("angle") is True and "angle" not in new.options:
        del options["angle"]
    return replace(old, options=options)


def with_stored_vectors(edited: RunSpec, stored: RunSpec) -> RunSpec:
    """The edited run. An input that has the stored one's vectors lists them as that does."""

    def read(new: InputSpec, old: InputSpec) -> InputSpec:
        output = edited.components[new.producer].outputs[new.output]
        if {*declared_vectors(new, output)} != {*declared_vectors(old, output)}:
            return new
        return replace(new, vectors=old.vectors, gained_vectors=old.gained_vectors)

    def component(new: ComponentSpec, old: ComponentSpec) -> ComponentSpec:
        return replace(new, inputs=matched(read, new.inputs, old.inputs))

    return replace(edited, components=matched(component, edited.components, stored.components))


def matched(
    change: Callable[[T, T], T], these: Mapping[str, T], those: Mapping[str, T]
) -> dict[str, T]:
    return {k: change(each, those[k]) if k in those else each for k, each in these.items()}
