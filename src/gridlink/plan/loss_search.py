"""Searches one consumer shard's part of the grid for strays: `queries`, `suspects`, `refusal`.

A source that lies on a masked target may still arrive whole, since that target may be a copy of an
unmasked one in another shard. So a shard first finds suspects by itself. Only if it has any does it
need the cells of the shards around them.

That finds nothing on land whose corners no rank has given. If there may be such land, one shard
also looks at both grids whole: `may_lack_cells`, `lacks_cells`, `refusal_of_unseen`.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.grids import polygons
from gridlink.grids.arrays import Bools, Floats, Ints, locate, sums
from gridlink.grids.cells import Cells
from gridlink.grids.edges import SINGLE_PRECISION
from gridlink.grids.islands import has_island
from gridlink.plan.cell_query import Query, target_shares
from gridlink.plan.footprint import COARSE, Footprint, expand
from gridlink.plan.losses.question import (
    BESIDE_MESH,
    ON_UNSEEN,
    deleted_flux,
    lost_total,
    may_lose,
    overfilled_cell,
    totals_of,
)
from gridlink.plan.registration import LocalCells, Registration, owned_cells, squeeze
from gridlink.regrid.strays import uncovered
from gridlink.regrid.weights import weights

_ROWS = 4 * COARSE
"""Of the bins by which sources are asked for."""
_ROUND_OFF = 1e-9
_SINGLE_WEIGHTS = 1e-6
"""The share of a source by which weights in single precision may miss."""


class Targets(NamedTuple):
    """The cells of some consumer ranks. Both sets are marked as unmasked, so that they overlap."""

    unmasked: Cells
    masked: Cells

    @classmethod
    def of(cls, coupling: Coupling, ranks: Mapping[int, Registration]) -> "Targets":
        shares = list(target_shares(coupling, ranks).values())
        return cls.split(coupling, owned_cells(shares), Cells.merge([*map(_masked, shares)]))

    @classmethod
    def split(cls, coupling: Coupling, unmasked: Cells, masked: Cells) -> "Targets":
        """A cell that the input's map masks counts as masked."""
        masked = masked.take(~_is_blank(masked))
        masked = structs.replace(masked, mask=np.ones(len(masked), bool))
        if path := coupling.input.weights:
            from gridlink.regrid import mapfile

            is_open = mapfile.unmasked_targets(path, unmasked)
            unmasked, masked = (
                unmasked.take(is_open),
                Cells.merge([masked, unmasked.take(~is_open)]),
            )
        return cls(unmasked, masked)


class Suspects(NamedTuple):
    cells: Cells
    on_masked: Floats
    """For each, the area that may be lost on this shard's masked cells, if there are totals."""
    masked: Ints
    """The global indices of those cells."""
    refusal: str = ""
    """Why the input must state `strays`, if this shard can tell without the others."""


def queries(
    coupling: Coupling, targets: Targets, producers: Mapping[str, Footprint]
) -> dict[str, Query]:
    """What to ask of each producer shard: the sources that may be suspects."""
    parts = [targets.masked] * _keeps_totals(coupling) + [targets.unmasked] * _corrects(coupling)
    if not any(map(len, parts)):
        return {}
    cells, linked = Cells.merge(parts), None
    if path := coupling.input.weights:
        from gridlink.regrid import mapfile

        linked = np.unique(mapfile.links_of(path, "target", cells)[1])
    query, near = Query(_ROWS, squeeze(cells.cover(_ROWS)), linked), cells.cover(COARSE)
    patches = {name: each.grids[coupling.output.grid] for name, each in producers.items()}
    return {
        name: query
        for name, patch in patches.items()
        if patch.owned.count and (path or (expand(patch.cover) & near).any())
    }


def suspects(coupling: Coupling, targets: Targets, source: Cells) -> Suspects:
    """The sources that this shard alone cannot show to be safe."""
    source, path = source.counted(), coupling.input.weights
    on_masked, area = np.zeros(len(source)), source.source_area()
    if _keeps_totals(coupling):
        on_masked = _overlap(source, targets.masked)
        if path:
            from gridlink.regrid import mapfile

            linked = mapfile.links_of(path, "target", targets.masked)[1]
            on_masked = np.where(np.isin(source.index, linked), area, on_masked)
    is_suspect = on_masked > _rounding(source)
    found = ""
    if _corrects(coupling) and _has_slopes(path):
        found = _overfilled(coupling, source, targets.unmasked)
    elif _corrects(coupling):
        excess = _brought(path, source, targets.unmasked)[0] - _overlap(source, targets.unmasked)
        is_suspect |= excess > _ROUND_OFF * area
    return Suspects(source.take(is_suspect), on_masked[is_suspect], targets.masked.index, found)


def shards_around(
    coupling: Coupling, found: Suspects, consumers: Mapping[str, Footprint]
) -> list[str]:
    """The consumer's shards that may have unmasked cells over the suspects."""
    bins = found.cells.cover(COARSE)
    patches = {n: each.grids[coupling.input.grid] for n, each in consumers.items() if each.grids}
    return sorted(name for name, patch in patches.items() if (expand(patch.cover) & bins).any())


def refusal(coupling: Coupling, found: Suspects, around: Cells) -> str:
    """Why the input must state `strays`, or "". `around` has all unmasked targets over suspects."""
    source, path = found.cells, coupling.input.weights
    if found.refusal or not len(source):
        return found.refusal
    around, area = around.counted(), source.source_area()
    covered = _overlap(source, around)
    if _keeps_totals(coupling) and (loss := _worst_loss(path, found, around.shape, covered)):
        return lost_total(coupling, *loss)
    if _corrects(coupling) and not _has_slopes(path):
        brought, bulges = _brought(path, source, around)
        allowed = _rounding(source) + 2 * bulges * np.radians(source.diameters())
        if (is_moved := np.minimum(brought, area) - covered > allowed).any():
            worst = np.where(is_moved, (brought - covered) / area, 0).argmax()
            parts = brought[worst] / area[worst], covered[worst] / area[worst]
            return deleted_flux(coupling, source.index[worst], *parts)
    return ""


def may_lack_cells(coupling: Coupling, ranks: Mapping[int, Registration], is_first: bool) -> bool:
    """Whether the shard with these ranks must look for cells whose corners no rank has given.

    Ranks that register no `land` may leave cells out, and so may a mesh itself. Only the first
    shard looks for those.
    """
    shares = target_shares(coupling, ranks).values()
    lands = [share.land for share in shares if isinstance(share.land, Cells)]
    may_lack = any(_is_blank(land).any() for land in lands) if lands else is_first
    may_lack |= is_first and any(_is_mesh(share.cells) for share in shares)
    return may_lack and _keeps_totals(coupling)


def lacks_cells(whole: Targets) -> bool:
    """Whether the ranks leave out cells of their grid, or it is a mesh that leaves out land."""
    if len(_unseen_cells(whole)):
        return True
    return _is_mesh(whole.unmasked) and has_island(Cells.merge(whole).counted())


def _is_mesh(cells: Cells) -> bool:
    """Whether their grid is a plain list of cells, and so need have none for land."""
    return not cells.rectilinear and max(cells.shape) == math.prod(cells.shape)


def _unseen_cells(whole: Targets) -> Ints:
    """The global indices of the cells that are missing from the targets of all ranks."""
    is_unseen = np.ones(math.prod(whole.unmasked.shape), bool)
    is_unseen[whole.unmasked.index] = is_unseen[whole.masked.index] = False
    return np.flatnonzero(is_unseen)


def refusal_of_unseen(coupling: Coupling, whole: Targets, source: Cells) -> str:
    """Why the input must state `strays` because the grid `lacks_cells`, or "".

    A rectilinear grid's edges say where those lie. On other grids they may lie under any source.
    """
    source, seen, unseen = source.counted(), whole.unmasked.counted(), _unseen_cells(whole)
    on_unseen = source.source_area()
    if seen.rectilinear:
        mask = np.ones(len(unseen), bool)
        cells = structs.replace(seen, index=unseen, mask=mask, model_area=None, angle=None)
        on_unseen = _overlap(source, cells)
    is_suspect = on_unseen > _rounding(source)
    found = Suspects(source.take(is_suspect), on_unseen[is_suspect], unseen)
    loss = _worst_loss(coupling.input.weights, found, seen.shape, _overlap(found.cells, seen))
    where = ON_UNSEEN if len(unseen) else BESIDE_MESH
    return lost_total(coupling, *loss, where) if loss else ""


def refuse_losses(coupling: Coupling, source: Cells, target: Cells) -> None:
    """The whole search, for a tool that has both grids. Raises `ConfigError`."""
    if may_lose(coupling):
        targets = Targets.split(coupling, target.unmasked(), target.take(~target.mask))
        text = refusal(coupling, suspects(coupling, targets, source), targets.unmasked)
        if not text and _keeps_totals(coupling) and lacks_cells(targets):
            text = refusal_of_unseen(coupling, targets, source)
        if text:
            raise ConfigError(text)


def _worst_loss(
    path: str, found: Suspects, targets: tuple[int, ...], covered: Floats
) -> tuple[int, float] | None:
    """The suspect that loses the largest share of its total, if any loses some, and that share."""
    source, area, arrives = found.cells, found.cells.source_area(), covered
    if path:
        from gridlink.regrid import mapfile

        shares = mapfile.shares_delivered(path, source, targets, found.masked)
        arrives = covered if shares is None else shares * area
    lost = np.minimum(found.on_masked, area - arrives)
    if not (is_lost := lost > _rounding(source)).any():
        return None
    worst = np.where(is_lost, lost / area, 0).argmax()
    return source.index[worst], lost[worst] / area[worst]


def _overfilled(coupling: Coupling, source: Cells, target: Cells) -> str:
    """The refusal, if a second-order map covers more of a target than the sources overlap.

    Slopes move weight between sources, so what arrives of one source shows nothing. But they add
    nothing to the sum of a target's weights.
    """
    from gridlink.regrid import mapfile

    if not (len(source) and len(target)):
        return ""
    row, column, weight = mapfile.links_of(coupling.input.weights, "target", target)
    column, is_here = locate(source.index, column)
    row = np.searchsorted(target.index, row)
    theirs = np.zeros(len(target))
    np.maximum.at(theirs, row[is_here], _bulges(source)[column[is_here]])
    mapped = sums(row, weight, len(target))
    covered = weights("conservative", source, target, rounding=0).sums()
    allowed = _rounding(target) + 2 * (theirs + _bulges(target)) * np.radians(target.diameters())
    if not (is_moved := (mapped - covered) * target.area() > allowed).any():
        return ""
    worst = np.where(is_moved, mapped - covered, 0).argmax()
    return overfilled_cell(coupling, target.index[worst], mapped[worst], covered[worst])


def _is_blank(masked: Cells) -> Bools:
    """For each, whether its corners make no sense, as is allowed on land."""
    if masked.rectilinear:
        return np.zeros(len(masked), bool)
    return np.asarray(polygons.faults(masked.lon, masked.lat) != 0)


def _has_slopes(path: str) -> bool:
    from gridlink.regrid import mapfile

    return mapfile.needs_negatives(path)


def _masked(share: LocalCells) -> Cells:
    """The masked cells that this rank answers for. A halo's mask may be only the rank's own."""
    if isinstance(share.land, Cells):
        return share.land
    places = share.places.ravel()
    cells = share.cells.take(np.unique(places if share.halo is None else places[~share.halo]))
    return cells.take(~cells.mask)


def _keeps_totals(coupling: Coupling) -> bool:
    """Whether it has totals, and weights that conserve. Planning refuses any others."""
    has_totals = bool(totals_of(coupling))
    if not (has_totals and (path := coupling.input.weights)):
        return has_totals
    from gridlink.regrid import mapfile

    return mapfile.keeps_totals(path)


def _corrects(coupling: Coupling) -> bool:
    """Whether `conserve` follows a map that could move flux on purpose."""
    if not (coupling.input.conserves and (path := coupling.input.weights)):
        return False
    from gridlink.regrid import mapfile

    return _has_slopes(path) or mapfile.may_move_flux(path)


def _overlap(source: Cells, target: Cells) -> Floats:
    """For each source, the area that these targets cover."""
    if not (len(source) and len(target)):
        return np.zeros(len(source))
    near = target.take(target.touching(source.cover(_ROWS)))
    return source.source_area() - uncovered(source, near)


def _brought(path: str, source: Cells, target: Cells) -> tuple[Floats, Floats]:
    """For each source: the area that the map brings to these targets, and in radians how far
    from the run's edges the map's maker may have drawn them."""
    from gridlink.regrid import mapfile

    row, column, weight = mapfile.links_of(path, "source", source, target.shape)
    row, is_here = locate(target.index, row)
    row, place = row[is_here], np.searchsorted(source.index, column[is_here])
    theirs = np.zeros(len(source))
    np.maximum.at(theirs, place, _bulges(target)[row])
    return sums(place, weight[is_here] * target.area()[row], len(source)), theirs + _bulges(source)


def _rounding(source: Cells) -> Floats:
    """The area of each source that coordinates or weights in single precision may misplace.

    A cell of a few metres is narrower than that rounding, and must still be found if it is lost.
    """
    rim, area = 2 * np.radians(SINGLE_PRECISION) * np.radians(source.diameters()), source.area()
    return np.asarray(np.minimum(rim, area / 4) + _SINGLE_WEIGHTS * area)


def _bulges(cells: Cells) -> Floats:
    """In radians, how far an edge as a great circle may lie from that edge as a parallel."""
    lon, lat = (np.radians(np.nan_to_num(each)) for each in cells.corner_degrees())
    half = (np.roll(lon, 1, axis=1) - lon) / 2
    lat = np.maximum(abs(lat), abs(np.roll(lat, 1, axis=1)))
    top = np.arctan2(np.sin(lat), np.cos(lat) * abs(np.cos(half)))
    return np.asarray((top - lat).max(axis=1, initial=0))
