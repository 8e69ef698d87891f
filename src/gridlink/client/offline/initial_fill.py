"""Fills a read from an `initial` file where later reads are filled.

The file marks an invalid cell and one with no source alike. Only the input's weights tell them
apart, and those exist once the ranks of both components have joined.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.structs import replace

from gridlink.client.net.session import Session
from gridlink.config.coupling import Coupling, MergedCoupling
from gridlink.config.spec import Fill
from gridlink.grids.arrays import Bools, Floats
from gridlink.grids.cells import Cells
from gridlink.plan.field_groups import field_groups
from gridlink.plan.registration import LocalCells
from gridlink.regrid.sparse_operator import Index
from gridlink.wire import messages as m


def uncovered_cells(
    session: Session, coupling: Coupling, time: int, deadline: float
) -> dict[str, Bools]:
    """For each field and each of the rank's positions, whether no source reaches it."""
    found: dict[str, Bools] = {}
    for part in coupling.with_all_versions().each_part():
        call = session.submit(m.GetCoverage(part.name, as_planned=True), m.Coverage)
        session.wait(call, deadline, poll=session.poll(part.name, time))
        del session.polls[part.name]
        groups = [group for group in field_groups(part) if not group.budget]
        assert call.body is not None
        covers = np.frombuffer(call.body.data, "<f8").reshape(len(groups), -1)
        for group, cover in zip(groups, covers, strict=True):
            found |= {name: (cover <= 0) & found.get(name, True) for name in group.fields}
    return found


def filled(
    coupling: Coupling,
    share: LocalCells,
    values: dict[str, Floats],
    uncovered: Callable[[], dict[str, Bools]],
    whole: Callable[[], tuple[Cells, dict[str, Floats]]],
) -> dict[str, Floats]:
    """A copy of `values`, in which NaN is missing. `whole` gives all ranks' cells and values."""
    places, result = share.places.ravel(), {name: each.copy() for name, each in values.items()}
    exists = share.cells.mask[places]
    components = {name for pair in coupling.vectors for name in pair}
    groups: list[tuple[str, ...]] = [(name,) for name in values if name not in components]
    for names in (*groups, *coupling.vectors) if exists.any() else ():
        fills = [_fill_of(coupling, name) for name in names]
        layers = [result[name].reshape(-1, len(places)) for name in names]
        wanted = np.isnan(layers[0]) & exists
        if fills[0] == "none" or not wanted.any():
            continue
        wanted &= uncovered()[names[0]]
        given: Any = fills
        if fills[0] == "nearest":
            if not wanted.any():
                continue
            given = _nearest(share.cells, places[wanted.any(axis=0)], names, *whole())[..., places]
        for layer, each in zip(layers, given, strict=True):
            np.copyto(layer, each, where=wanted)
    return result


def _fill_of(coupling: Coupling, name: str) -> Fill:
    if isinstance(coupling, MergedCoupling):
        return coupling.merge.fill
    return coupling.input.fill_of(name)


def _nearest(
    own: Cells, places: Index, names: tuple[str, ...], cells: Cells, values: dict[str, Floats]
) -> Floats:
    """(Component, level, own cell): at `places`, the values of the nearest cell that has any."""
    from gridlink.regrid.nearest import closest

    known = np.stack([values[name].reshape(-1, len(cells)) for name in names])
    found = np.full((*known.shape[:2], len(own)), np.nan)
    has_any = ~np.isnan(known[0]).all(axis=0)
    if has_any.any():
        bare = np.unique(places)
        index, _ = closest(own.take(bare), replace(cells, mask=has_any))
        donors, each = np.unique(np.searchsorted(cells.index, index), return_inverse=True)
        taken = known[..., donors[each]]
        if len(names) == 2:
            theirs, ours = cells.take(donors).axes()[each], own.take(bare).axes()
            turn = np.vecdot(ours[:, :, None], theirs[:, None]).T
            taken = turn[0, :, None] * taken[0] + turn[1, :, None] * taken[1]
        found[..., bare] = taken
    return found
