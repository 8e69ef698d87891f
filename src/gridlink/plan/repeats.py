"""What a consumer has twice, perhaps in two shards: repeated cells, and the corners of its seam."""

from collections.abc import Iterable, Mapping

from gridlink.config.coupling import Coupling
from gridlink.plan.footprint import Footprint, expand
from gridlink.plan.registration import Registration, owned_cells


def closes_seam(coupling: Coupling) -> bool:
    """A total would count twice where the consumer's cells overlap by rounding."""
    return not coupling.input.weights and any(each.extensive for each in coupling.fields.values())


def may_hold_originals(
    coupling: Coupling, shard: str, consumers: Mapping[str, Footprint], rank: Registration
) -> list[str]:
    """The consumer's shards to ask for their cells, with this one. Most inputs need none."""
    grid = coupling.input.grid
    has_seam = closes_seam(coupling) and not rank.grids[grid].cells.rectilinear
    if not (has_seam or coupling.input.conserves or coupling.input.budget):
        return []
    patches = {name: each.grids[grid] for name, each in sorted(consumers.items()) if each.grids}
    own = expand(patches[shard].cover)
    return [name for name, patch in patches.items() if (expand(patch.cover) & own).any()]


def with_repeats(
    grid: str, targets: Mapping[int, Registration], others: Iterable[Registration]
) -> dict[int, Registration]:
    owned = owned_cells([each.grids[grid] for each in (*targets.values(), *others)])
    return {
        rank: Registration({grid: each.grids[grid].among(owned)}) for rank, each in targets.items()
    }
