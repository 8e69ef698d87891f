"""For `conserve`: how much each source cell adds to the integral over a shard's target cells.

Value times fraction times area is linear in the sources. So a target's integral is a weighted sum
of source cells, which their producers can add up before anything is regridded. The weights are the
*columns* of the map, summed by area. Each consumer shard knows a part of those sums.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.grids.arrays import Floats, Ints, distinct, sums
from gridlink.grids.cells import Cells
from gridlink.plan.field_groups import FieldGroup
from gridlink.plan.registration import LocalCells, Registration, as_owned
from gridlink.plan.schedule import Columns
from gridlink.plan.sources import Sources
from gridlink.plan.weighting import Weighting

_UNITS = 2.0**-40, 2.0**-67, 2.0**-94
"""In steradians. A term is cut into whole numbers of these, which add up exactly in any order."""


def areas_once(
    coupling: Coupling,
    target: Cells,
    shares: Mapping[int, LocalCells],
    places: Mapping[int, Ints],
    fellows: Mapping[int, Registration],
) -> Floats:
    """Each target cell's area, or 0 if it is a halo, a repeat, or owned by a lower rank."""
    around = {rank: each.grids[coupling.input.grid] for rank, each in fellows.items()} | {**shares}
    cells = as_owned([around[rank] for rank in sorted(around)])
    is_taken, counts = np.zeros(len(cells), bool), np.zeros(len(target), bool)
    for share in around.values():
        is_taken[np.searchsorted(cells.index, share.piece_index)] = True
    cells = cells.take(is_taken)
    is_taken = cells.repeats()
    for rank, share in sorted(around.items()):
        own, first = np.unique(np.searchsorted(cells.index, share.piece_index), return_index=True)
        if rank in places:
            counts[places[rank][share.owned][first[~is_taken[own]]]] = True
        is_taken[own] = True
    return np.where(counts, target.area_by(coupling.input.areas), 0)


def conserving(
    coupling: Coupling,
    field_group: FieldGroup,
    mapped: Weighting,
    weigh: Callable[[Coupling, FieldGroup], Weighting],
    sources: Sources,
    target: Cells,
    areas: Floats,
) -> tuple[Weighting, dict[str, Columns]]:
    """`mapped` with the cover by which it conserves, and the columns for each producer shard."""
    reference = weigh(
        structs.replace(coupling, input=structs.replace(coupling.input, weights="")),
        replace(field_group, method="conservative", filled=False),
    )
    by_cell = field_group.arithmetic.by_cell
    if not by_cell:
        mapped = mapped._replace(cover=np.where(mapped.cover == 0, 0, reference.cover))
    digits = [_summed(each, by_cell, areas, sources) for each in (reference, mapped)]
    rows, signed = mapped.rows, np.zeros(len(sources), bool)
    if not (rows.as_written and by_cell):
        row = rows.targets()
        counted = np.isin(row, row[rows.weights < 0]) & (areas * mapped.cover != 0)[row]
        signed[sources.number(rows.sources[counted])] = True
    cells = np.array(sources.ranks)[sources.piece] << 32
    cells |= sources.row - sources.starts[sources.piece]
    ends = np.searchsorted(sources.senders(False)[sources.piece], range(len(sources.shards) + 1))
    whole = np.array(digits)
    return mapped, {
        shard: Columns(cells[own], whole[..., own], signed[own])
        for shard, own in zip(sources.shards, map(slice, ends, ends[1:]), strict=True)
    }


def _summed(weights: Weighting, by_cell: bool, areas: Floats, sources: Sources) -> list[Floats]:
    """For each unit, each source's sum."""
    rows, cover = weights.rows, weights.cover
    scale = (cover != 0) * 1.0
    if not by_cell:
        np.divide(cover, rows.sums(), out=scale, where=cover != 0)
    terms, numbers = rows.weights * (scale * areas)[rows.targets()], sources.number(rows.sources)
    found = []
    for unit in _UNITS:
        digit = np.rint(terms / unit) * unit
        terms -= digit
        found.append(sums(numbers, digit, len(sources)))
    return found


def added(parts: Iterable[Columns]) -> Columns:
    """Of all consumer shards, in order of rank and row."""
    parts = list(parts)
    cells = distinct(np.concatenate([part.cells for part in parts]))
    whole = Columns(cells, np.zeros((2, len(_UNITS), len(cells))), np.zeros(len(cells), bool))
    for part in parts:
        at = np.searchsorted(cells, part.cells)
        whole.digits[..., at] += part.digits
        whole.signed[at] |= part.signed
    return whole
