"""A *cut* is a time at which every component that takes checkpoints has a complete one."""

import math
import re
from collections.abc import Iterable, Mapping

from gridlink.config.coupling import Coupling, couplings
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


def cannot_go_back(components: Mapping[str, ComponentSpec]) -> list[str]:
    """Those that keep a run from rewinding by itself."""
    return [n for n, spec in components.items() if not (spec.checkpoint_every or own_program(spec))]
