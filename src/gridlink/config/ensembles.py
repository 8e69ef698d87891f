"""Reads an ensemble, and expands it into plain components, outputs and inputs.

The run file is first checked as it is written, with one copy of everything. Each member's copies
then get the names of `config.members`, so brokers need not know of ensembles.
"""

import re
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.cuts import cannot_go_back
from gridlink.config.document import Table
from gridlink.config.members import member_name, member_of, written_name
from gridlink.config.spec import (
    MAX_PER_COMPONENT,
    ComponentSpec,
    InputSpec,
    OutputSpec,
    RunSpec,
    own_program,
    part_name,
)
from gridlink.config.turns import turns_of
from gridlink.config.vectors import declared_vectors

MAX_MEMBERS = MAX_PER_COMPONENT
NO_MONTHLY_STATISTICS = (
    "--monthly cannot be combined with `across`, since the mean of a month's reads is not the "
    'statistic of the members\' monthly means. Give that input every = "1month" instead.'
)


class Ensemble(NamedTuple):
    """What a run file says of its members. Its names are the written ones."""

    members: int
    components: set[str]
    """Those that are started once for each member."""
    outputs: set[tuple[str, str]]
    """Each single component and output that is put for each member."""

    def has_members(self, read: InputSpec) -> bool:
        return read.producer in self.components or (read.producer, read.output) in self.outputs

    def read_of(self, read: InputSpec, member: int) -> InputSpec:
        """The input from that member's copy of its source, if the source has members."""
        if read.producer in self.components:
            return replace(read, producer=member_name(read.producer, member))
        if (read.producer, read.output) in self.outputs:
            return replace(read, output=member_name(read.output, member))
        return read


def read_sizes(run: Table) -> tuple[int, int]:
    """`members` and `min_members`. Each is 0 if it is not set."""
    members = run.number("members", 1, 1, MAX_MEMBERS) if "members" in run else 0
    if "min_members" not in run:
        return members, 0
    if not members:
        run.fail("min_members", "only an ensemble has members to lose. Add `members`.")
    return members, run.number("min_members", members, 1, members)


def expanded(
    run: Table, tables: Mapping[str, Table], written: Mapping[str, ComponentSpec]
) -> dict[str, ComponentSpec]:
    """The run's components, with a copy for each member of all that is `per_member`."""
    ensemble, components = _read_ensemble(run, tables, written), {}
    for name, spec in written.items():
        if name not in ensemble.components:
            components[name] = as_single(name, spec, tables[name], ensemble, written)
            continue
        for input, read in spec.inputs.items():
            _refuse_across(tables[name], input, read, "a member reads only its own member")
        for member in range(ensemble.members):
            inputs = {n: ensemble.read_of(read, member) for n, read in spec.inputs.items()}
            components[member_name(name, member)] = replace(spec, inputs=inputs)
    return components


def as_written(run: RunSpec) -> tuple[Ensemble, dict[str, ComponentSpec]]:
    """A resolved run's ensemble, and its producers under their written names."""
    ensemble, producers = Ensemble(run.members or 0, set(), set()), {}
    for name, spec in run.components.items():
        if (member := member_of(name)) is not None:
            ensemble.components.add(written_name(name))
        ensemble.outputs.update((name, written_name(n)) for n in spec.outputs if member_of(n) == 0)
        if not member:
            outputs = {written_name(n): output for n, output in spec.outputs.items()}
            producers[written_name(name)] = replace(spec, outputs=outputs, inputs={}, merges=UNSET)
    return ensemble, producers


def as_single(
    name: str,
    spec: ComponentSpec,
    table: Table,
    ensemble: Ensemble,
    producers: Mapping[str, ComponentSpec],
) -> ComponentSpec:
    """A component that has one copy. It gets an output or a part of an input for each member."""
    members, inputs, outputs = range(ensemble.members), {}, dict[str, OutputSpec]()
    for input, read in spec.inputs.items():
        if not ensemble.has_members(read):
            _refuse_across(table, input, read, f"{read.producer}.{read.output} has no members")
            inputs[input] = read
            continue
        _refuse_unstackable(_entry(table, input), spec, input, producers[read.producer])
        inputs |= {part_name(input, str(m)): ensemble.read_of(read, m) for m in members}
    for output, put in spec.outputs.items():
        is_split = (name, output) in ensemble.outputs
        outputs |= {member_name(output, m): put for m in members} if is_split else {output: put}
    for key, count in {"inputs": len(inputs), "outputs": len(outputs)}.items():
        if count > MAX_PER_COMPONENT:
            table.fail(
                key,
                f"there are {count}, since each member counts as one, and the limit is "
                f"{MAX_PER_COMPONENT}. Bring their fields together, or use several components.",
            )
    return replace(spec, inputs=inputs, outputs=outputs)


def _read_ensemble(
    run: Table, tables: Mapping[str, Table], written: Mapping[str, ComponentSpec]
) -> Ensemble:
    members, least = read_sizes(run)
    ensemble = Ensemble(members, set(), set())

    def is_per_member(table: Table) -> bool:
        if table.flag("per_member") and not members:
            table.fail("per_member", "the run has no members. Add them, as in run.members = 10.")
        return table.flag("per_member")

    for name, table in tables.items():
        program = own_program(written[name])
        if is_per_member(table):
            if program in ("archive", "view"):
                table.fail("per_member", f"one `gridlink {program}` reads all members. Remove it.")
            ensemble.components.add(name)
        for output, entry in table.named("outputs", MAX_PER_COMPONENT):
            if not is_per_member(entry):
                continue
            if name in ensemble.components:
                entry.fail("per_member", f"each member of {name} has its own already. Remove it.")
            if program:
                entry.fail("per_member", "a stand-in has no member axis. Make it per_member.")
            ensemble.outputs.add((name, output))
    if members and not (ensemble.components or ensemble.outputs):
        run.fail("members", "nothing has members. Give a component per_member = true.")
    if least and not ensemble.components:
        run.fail("min_members", "no component is per_member, so no member can fail by itself.")
    if least and (fixed := cannot_go_back(written)):
        run.fail(
            "min_members",
            f"the loss of a member takes every component back, and {fixed[0]} could not go. It has "
            "no checkpoint_every, and its command is not Gridlink's archiver, viewer or stand-in.",
        )
    return ensemble


def _entry(component: Table, input: str) -> Table:
    return component.table("inputs").table(input.partition(".")[0], "from")


def _refuse_across(component: Table, input: str, read: InputSpec, reason: str) -> None:
    for name in (name for name, field in read.fields.items() if field.across):
        _entry(component, input).fail(
            "fields",
            f'"{name}" cannot have `across`, since {reason}. It is for a single component that '
            "reads all members.",
        )


def _refuse_unstackable(
    table: Table, consumer: ComponentSpec, input: str, producer: ComponentSpec
) -> None:
    read = consumer.inputs[input]
    output = producer.outputs[read.output]
    unbuilt = {
        "merge": "." in input,
        "between": read.read_every,
        "budget": read.budget,
        "initial": read.initial,
    }
    for key in filter(unbuilt.get, unbuilt):
        table.fail(
            key if key in table else "fields",
            f"this input reads all members of {read.producer}.{read.output}, and so cannot have "
            f"`{key}`. Remove it, or read the output in a component that is per_member.",
        )
    statistics = {name for name, field in read.fields.items() if field.across}
    for name in sorted(statistics & turns_of(replace(read, reduce="instant"), output).keys()):
        table.fail(
            "fields",
            f'"{name}" is a direction, which `across` cannot average. Read the components of its '
            "vector, or read it from all members.",
        )
    for x, y in declared_vectors(read, output):
        if read.fields[x].across != read.fields[y].across:
            table.fail("fields", f'"{x}" and "{y}" are one vector, so they need the same `across`.')
    is_monthly = own_program(consumer) == "archive" and re.search(r"--monthly\b", consumer.command)
    if statistics and is_monthly:
        table.fail("fields", NO_MONTHLY_STATISTICS)
