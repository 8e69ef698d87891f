"""A *cut* is a time at which every component that takes checkpoints has a complete one."""

import math
import re
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.document import Table
from gridlink.config.spec import ComponentSpec, RunSpec

PENDING = 6
"""The times that a producer keeps ready at least, past the latest cut, in case they become cuts."""
_LEAD = 4
"""The checkpoints by which a producer may be ahead of a consumer's."""


def cut_period(run: RunSpec) -> int:
    """Cuts fall on its multiples. With 0, the run's beginning is the only one."""
    intervals = [spec.checkpoint_every for spec in run.components.values()]
    return math.lcm(*filter(None, intervals)) if any(intervals) else 0


def own_program(spec: ComponentSpec) -> str:
    """Which of Gridlink's components the command starts, if any."""
    found = re.search(r"""gridlink["']?\s+(archive|view|stand-in)(?:\s|$)""", spec.command)
    return found[1] if found else ""


def pending_cuts(wired: Iterable[Coupling]) -> int:
    """Along a chain of models the leads add up, and the last one decides what is a cut."""
    links = {(each.producer, each.consumer) for each in wired if each.checkpoint_every}
    reached, length = set(links), 1
    while further := {(a, d) for a, b in reached for c, d in links if b == c and a != d} - reached:
        reached, length = reached | further, length + 1
    return max(PENDING, _LEAD * length)


def most_cuts(run: RunSpec) -> int:
    """That a producer may keep at once."""
    pending = pending_cuts(couplings(run.components, all_versions=False).values())
    return run.keep_checkpoints + pending if cut_period(run) else 0


def with_recovery(
    storage: Table, tables: Mapping[str, Table], components: dict[str, ComponentSpec]
) -> dict[str, ComponentSpec]:
    """Applies `storage.recover`, and refuses a run that could not rewind as it asks to."""
    together = storage.choice("recover", ("alone", "together"), "alone") == "together"
    asked = [(storage, "recover", "together")] * together
    asked += [
        (tables[n], "replay", "rewind") for n, c in components.items() if c.replay == "rewind"
    ]
    if asked and (fixed := cannot_go_back(components)):
        table, key, value = asked[0]
        table.fail(
            key,
            f'"{value}" takes every component back, and {fixed[0]} could not go. It has no '
            "checkpoint_every, and its command is not Gridlink's archiver, viewer or stand-in.",
        )
    if not together:
        return components
    for name, spec in components.items():
        if "replay" in tables[name] and spec.replay != "rewind":
            tables[name].fail("replay", 'with recover = "together" no model replays. Remove this.')
    models = [name for name, spec in components.items() if spec.checkpoint_every]
    if not models:
        storage.fail("recover", '"together" goes back to a cut. Give the models checkpoint_every.')
    coupled = _coupled_to(models[0], components)
    if apart := [name for name in models if name not in coupled]:
        storage.fail(
            "recover",
            f'"together" needs cuts that all models share, but no chain of inputs keeps {apart[0]} '
            f"in step with {models[0]}. Give each its own run.",
        )
    return {name: replace(spec, replay="together") for name, spec in components.items()}


def _coupled_to(name: str, components: Mapping[str, ComponentSpec]) -> set[str]:
    links = [{n, read.producer} for n, spec in components.items() for read in spec.inputs.values()]
    reached = {name}
    while further := set().union(*(link for link in links if link & reached)) - reached:
        reached |= further
    return reached


def cannot_go_back(components: Mapping[str, ComponentSpec]) -> list[str]:
    """Those that keep a run from rewinding by itself."""
    return [n for n, spec in components.items() if not (spec.checkpoint_every or own_program(spec))]
