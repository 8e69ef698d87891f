"""Finds the repeated cells of a consumer whose ranks each know only their own, for its budget."""

from collections.abc import Iterable, Mapping

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.plan.footprint import Footprint, expand
from gridlink.plan.registration import Registration, as_owned


def may_hold_originals(
    coupling: Coupling, shard: str, consumers: Mapping[str, Footprint]
) -> list[str]:
    """The consumer's shards to ask for their cells, with this one. Most inputs need none."""
    if not coupling.input.budget:
        return []
    grid = coupling.input.grid
    patches = {name: each.grids[grid] for name, each in sorted(consumers.items()) if each.grids}
    if not any(patch.partial for patch in patches.values()):
        return []
    own = expand(patches[shard].cover)
    return [name for name, patch in patches.items() if (expand(patch.cover) & own).any()]


def with_repeats(
    grid: str, targets: Mapping[int, Registration], others: Iterable[Registration]
) -> dict[int, Registration]:
    around = as_owned([each.grids[grid] for each in (*targets.values(), *others)])
    marked = {}
    for rank, each in targets.items():
        share = each.grids[grid]
        repeats = around.repeats()[np.searchsorted(around.index, share.cells.index)]
        marked[rank] = Registration({grid: structs.replace(share, repeats=repeats)})
    return marked
