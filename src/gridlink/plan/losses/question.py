"""Which inputs have to be searched for strays, and how a refusal is worded."""

from collections.abc import Mapping

from msgspec import UNSET

from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.spec import SCALARS, ComponentSpec

_DELETED = (
    "`conserve` would delete the difference. Remove `conserve` if the map is meant to move that "
    'flux, or replace `weights` by strays = "nearest". If the difference is an error of the map, '
    'state strays = "drop".'
)
ON_MASKED = "falls on masked cells of {}"
ON_UNSEEN = "may fall on cells of {} that no rank has described"
BESIDE_MESH = "falls beside the mesh of {}, which has islands and no cells for them"


def totals_of(coupling: Coupling) -> list[str]:
    """The input's fields that are sent as a total for each cell."""
    fields = coupling.input.fields.items()
    return [name for name, field in fields if field.sent(coupling.output).extensive]


def may_lose(coupling: Coupling) -> bool:
    """Whether the input must state `strays` if it turns out to have any.

    An input with a budget need not, since its reader is told what does not arrive.
    """
    read = coupling.input
    if read.drops_strays or read.strays != "drop" or read.budget or read.grid == SCALARS:
        return False
    return bool((read.weights and read.conserves) or totals_of(coupling))


def searched_grids(components: Mapping[str, ComponentSpec], consumer: str) -> set[str]:
    """The consumer's grids on which an input `may_lose`."""
    parts = (p for whole in inputs_of(components, consumer).values() for p in whole.each_part())
    return {part.input.grid for part in parts if may_lose(part)}


def lost_total(coupling: Coupling, cell: int, share: float, where: str = ON_MASKED) -> str:
    """The refusal, if this share of that source cell does not arrive."""
    where = where.format(coupling.consumer)
    read, name = coupling.input, totals_of(coupling)[0].partition(".")[0]
    keep = 'give the input strays = "nearest"'
    if read.merge_begins is not UNSET:
        keep = 'read it through an input of its own, with strays = "nearest"'
    elif read.weights:
        keep = 'replace `weights` by strays = "nearest", or by a map that moves them'
    return (
        f'"{name}" is extensive, and {100 * share:.3g}% of cell {cell} of {coupling.producer} '
        f"{where}, where it would be lost. To move such amounts to the nearest unmasked cell, as "
        f"runoff needs, {keep}. If they are meant to be left out, as when land and sea each take "
        'their share, state strays = "drop".'
    )


def deleted_flux(coupling: Coupling, cell: int, delivered: float, covered: float) -> str:
    """The refusal, if the map delivers a larger share of that source cell than targets cover."""
    return (
        f"its map delivers {100 * delivered:.4g}% of source cell {cell}, though "
        f"{coupling.consumer} covers only {100 * covered:.4g}% of it, and {_DELETED}"
    )


def overfilled_cell(coupling: Coupling, cell: int, mapped: float, covered: float) -> str:
    """The refusal, if the map covers a larger share of that target cell than sources do."""
    return (
        f"its map covers {100 * mapped:.6g}% of target cell {cell}, though {coupling.producer} "
        f"covers only {100 * covered:.6g}% of it, and {_DELETED}"
    )
