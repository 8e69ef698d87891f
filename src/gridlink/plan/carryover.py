"""Pieces and totals for one rank, cut from those of the ranks that had its cells before.

A total cannot be unfolded. So where an earlier release edited a run whose ranks were not level, the
total of one that was ahead is a *graft*: a total with one more plane, which flags its rows. When
the new rank's fold reaches that step, those rows are taken from the graft.
"""

from collections.abc import Hashable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from gridlink.config.coupling import Coupling
from gridlink.config.spec import OutputSpec
from gridlink.grids.arrays import Ints
from gridlink.plan.field_groups import Totals, piece_order, planes_of, totals
from gridlink.plan.pieces import fold, plane_widths
from gridlink.regrid import compass
from gridlink.regrid.blocks import Buffer, Column, assemble, columns, masks_of, rows_of, steps_of
from gridlink.regrid.preparation import rescaled


class Cut(NamedTuple):
    """These rows of an old rank's blocks become those rows of a new rank's."""

    old: Ints
    new: Ints


Parts = Sequence[tuple[Buffer, Cut]]


def cut_piece(output: OutputSpec, rows: int, parts: Parts, old: OutputSpec) -> Buffer:
    """The very bytes that a put of the same values gives.

    Rows that no part has are invalid, and so are fields that the `old` output lacked.
    """
    places = _places(piece_planes(output), piece_planes(old))
    planes = [
        Column(values, None if counts is None or counts.all() else counts.astype(np.uint8))
        for values, counts in _gather(plane_widths(output), places, rows, 1, parts)
    ]
    return assemble(planes, steps=1, mask_width=1)


def cut_total(
    coupling: Coupling, through: int, rows: int, parts: Parts, old: Coupling, graft: bool = False
) -> Buffer:
    """The total of a window as far as the put at `through`. The parts are totals of `old`."""
    was, now = totals(old), totals(coupling)
    parts = [(was.components.added_to(total), cut) for total, cut in parts]
    alike = _places(_with_partners(now), _with_partners(was))
    either = zip(alike, _places(now.names, was.names), strict=True)
    places = [named if same is None else same for same, named in either] + [len(was.names)] * graft
    steps = coupling.steps_through(through)
    masks = [masks_of(total) for total, _ in parts]
    kinds = [None if place is None else tuple(each[place] for each in masks) for place in places]
    planes = _gather([8] * len(places), places, rows, steps, parts)
    for k, bearing in enumerate(now.components.bearings, now.components.first):
        if places[k] is None:
            planes[k], kinds[k] = compass.unknown(planes[bearing]), kinds[bearing]
    return assemble(planes, steps, mask_width=8, kinds=kinds)


def retimed(coupling: Coupling, through: int, total: Buffer) -> Buffer:
    """A total of other periods, as one of this coupling's as far as the put at `through`."""
    steps = coupling.steps_through(through)
    return total if steps_of(total) == steps else rescaled(total, steps, coupling.input.reduce)


def _with_partners(planes: Totals) -> list[Hashable]:
    """A field may be totalled twice: alone, and only where its vector's other component is too."""
    partner = {pair[k]: planes.names[pair[1 - k]] for pair in planes.vectors for k in (0, 1)}
    return [(name, partner.get(place)) for place, name in enumerate(planes.names)]


def piece_planes(output: OutputSpec) -> list[tuple[str, int]]:
    return [(n, level) for n in piece_order(output) for level in range(planes_of(output.fields[n]))]


def _places(wanted: Sequence[Hashable], among: Sequence[Hashable]) -> list[int | None]:
    known = {name: place for place, name in enumerate(among)}
    return [known.get(name) for name in wanted]


def fold_grafting(
    coupling: Coupling,
    total: Buffer | None,
    pieces: Mapping[int, Buffer],
    grafts: Mapping[int, Buffer],
    paired_from: Mapping[str, int] = {},
) -> Buffer:
    """As `fold`, with both pieces and grafts by the time of their put."""
    read = coupling.round_up(min(pieces, default=0) + coupling.input.lag)
    apart = [pair for pair, first in paired_from.items() if read < first]

    def add(total: Buffer | None, puts: Mapping[int, Buffer]) -> Buffer:
        added = list(puts.values())
        if total is not None and coupling.seam_of(read):
            added = [_with_retired(coupling.output, piece, rows_of(total)) for piece in added]
        total = fold(coupling, total, added, apart, coupling.steps_of(puts))
        if coupling.window(read)[1] in puts and steps_of(total) != coupling.steps:
            return rescaled(total, coupling.steps, coupling.input.reduce)
        return total

    if not grafts:
        return add(total, pieces)
    for time, piece in pieces.items():
        total = add(total, {time: piece})
        if time in grafts:
            flags = columns(grafts[time])[-1].values
            own, taken = np.flatnonzero(flags == 0), np.flatnonzero(flags)
            parts = [(total, Cut(own, own)), (grafts[time], Cut(taken, taken))]
            total = cut_total(coupling, time, len(flags), parts, coupling)
    assert total is not None
    return total


def _with_retired(output: OutputSpec, piece: Buffer, rows: int) -> Buffer:
    own = np.arange(rows_of(piece))
    return piece if len(own) == rows else cut_piece(output, rows, [(piece, Cut(own, own))], output)


def _gather(
    widths: Sequence[int], places: Sequence[int | None], rows: int, steps: int, parts: Parts
) -> list[Column]:
    sources = [(columns(block), cut) for block, cut in parts]
    whole = sum(len(cut.new) for _, cut in parts) == rows
    gathered = []
    for plane, width in zip(places, widths, strict=True):
        values, counts, masked = np.zeros(rows, f"f{width}"), np.zeros(rows), not whole
        if plane is None:
            gathered.append(Column(values, counts))
            continue
        for planes, cut in sources:
            source = planes[plane]
            values[cut.new] = source.values[cut.old]
            counts[cut.new] = steps if source.counts is None else source.counts[cut.old]
            masked |= source.counts is not None
        gathered.append(Column(values, counts if masked else None))
    return gathered
