"""Weights from a map file of ESMF, TempestRemap, SCRIP or CDO, checked against both grids.

Links are read in batches, and only those that are wanted are kept.
"""

import logging
import math
import os
import re
from collections.abc import Iterator
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.grids.arrays import Bools, Floats, Ints, distinct, locate, spread, sums
from gridlink.grids.cells import Cells
from gridlink.grids.files.netcdf import MAX_VALUES, File, open_file
from gridlink.regrid.map_checks import REMAKE, other_method, refuse_double_counts, refuse_far_links
from gridlink.regrid.map_grids import (
    Side,
    areas_of,
    check_grid,
    coincide,
    dims_of,
    has_places,
    lie_apart,
    lie_elsewhere,
    per_cell,
    side_of,
    size_of,
)
from gridlink.regrid.map_index import index_of
from gridlink.regrid.overlaps import TWICE
from gridlink.regrid.rows import Rows, collect
from gridlink.regrid.union import covered_once
from gridlink.regrid.weights import weights
from gridlink.util.file_versions import Version, file_version

log = logging.getLogger(__name__)


AS_WRITTEN = "weighted sum"
"""The `map_method` of a map that claims nothing of where its cells are, or of what rows sum to."""
_ROUNDING = 1e-14
"""A negative weight that is no larger than this stands for 0."""
_SLIVER = 1e-3
"""So does one no larger than this, in a row that sums to no more than 0, as at SCRIP's poles."""
_WHOLE = 1e-6
"""A source is delivered whole if it is to within this, as by weights in single precision."""
_ABSURD = 1e100
"""Sums of weights this large could overflow, as could dividing by weights as small."""
_CELLS_AT_ONCE = 1 << 21
_ROWS_AT_ONCE = 1 << 13
_SPELLINGS = {"fracartr": "fracarea", "nonenone": "none", "no norm": "none"}
"""OASIS's words for normalizations."""
_FRACTIONS_UNKNOWN = "fracarea, with false fractions"
"""CDO states 1 on the rim of a source grid. OASIS's FRACNNEI states anything beside a mask."""


def needed(path: str | os.PathLike[str], target: Cells) -> Ints:
    """The global source indices, ascending, that the rows of these target cells use."""
    with open_file(path) as file:
        check_grid(file, side_of(file, "target"), target)
        return distinct(_entries(file, target)[1])


def needed_in_batches(path: str | os.PathLike[str], target: Cells) -> Iterator[Ints]:
    """The same sources, with repeats. The file is open until the last batch."""
    with open_file(path) as file:
        check_grid(file, side_of(file, "target"), target)
        index, sources = target.index[target.mask], size_of(file, side_of(file, "source"))
        for _, row, column in _links_to(file, index, math.prod(target.shape), sources):
            yield column[locate(index, row)[1]]


def source_shape(path: str | os.PathLike[str]) -> tuple[int, ...]:
    """As the map states it, which may be flat."""
    with open_file(path) as file:
        dims, size = dims_of(file, side := side_of(file, "source")), size_of(file, side)
        return dims if dims and math.prod(dims) == size else (size,)


def read_rows(path: str | os.PathLike[str], source: Cells, target: Cells) -> Rows:
    """The rows of `target`'s cells, without the sources that are masked or not in `source`."""
    with open_file(path) as file:
        check_grid(file, side_of(file, "target"), target)
        check_grid(file, side_of(file, "source"), source)
        cell, index, weight = _entries(file, target, math.prod(source.shape))
        if note := _unused(file):
            log.warning("%s: %s", path, note)
        rows = collect(len(target), cell, index, weight)
        present = locate(source.index[source.mask], rows.sources)[1]
        if file.text(None, "map_method") == AS_WRITTEN and present.all():
            return Rows(rows.starts, rows.sources, rows.weights, as_written=True)
        rows = _bounded(file, rows, present, target)
        if not all(has_places(file, side_of(file, role)) for role in ("source", "target")):
            refuse_far_links(file, rows, source, target)
        if _normalization(file) == _FRACTIONS_UNKNOWN:
            rows = _with_true_fractions(file, rows, source, target)
        refuse_double_counts(file, rows, source, target)
    return rows


def needs_negatives(path: str | os.PathLike[str]) -> bool:
    """Whether it conserves, and needs negative weights to do so.

    From a fine grid to a coarse one all weights are small, so they are compared with the largest.
    """
    with open_file(path) as file:
        lowest, highest = extremes(file)
        says_so = "second" in file.text(None, "ESMF_regrid_method").lower()
        least = _ROUNDING if says_so else _SLIVER * min(highest, 1)
        return lowest < -least and not _why_unconserving(file)


def has_slopes(path: str | os.PathLike[str]) -> bool:
    """Whether it is of second order, by weights that cannot be told from those of the first."""
    return needs_negatives(path) and not is_by_scrip(path)


def is_by_scrip(path: str | os.PathLike[str]) -> bool:
    """Its second order has weights of its own, so a negative one of the first is only an error.

    The names of the variables do not tell, since ESMF's maps are renamed for OASIS.
    """
    with open_file(path) as file:
        return file.text(None, "conventions") == "SCRIP" or bool(_unused(file))


def misstates_areas(path: str | os.PathLike[str]) -> bool:
    """CDO's conservative maps give a source a sum of overlaps, which may be far from its area."""
    with open_file(path) as file:
        return _says_conservative(file) and _is_by_cdo(file)


def misstates_overlaps(path: str | os.PathLike[str]) -> bool:
    """Whether it conserves, but does not tell what share of a cell an overlap is."""
    with open_file(path) as file:
        misstates_fractions = _normalization(file) == _FRACTIONS_UNKNOWN
    return misstates_fractions or misstates_areas(path)


def _is_by_cdo(file: File) -> bool:
    return bool(file.text(None, "CDO")) or "CDO" in file.text(None, "title")


def true_overlaps(path: str | os.PathLike[str], source: Cells, target: Cells) -> Rows:
    """First-order weights by the grids' own edges, between the cells that the map does not mask.

    The map's links would not do: its maker may draw an edge otherwise, and so miss an overlap.
    `source` must hold every cell that overlaps `target`.
    """
    with open_file(path) as file:
        return _true_overlaps(file, source, target)


def _true_overlaps(file: File, source: Cells, target: Cells) -> Rows:
    theirs, ours = _is_unmasked(file, "source", source), _is_unmasked(file, "target", target)
    rows = weights("conservative", source.take(theirs), target.take(ours), rounding=0)
    return rows.scattered(ours)


def masks_any_source(path: str | os.PathLike[str], source: Cells) -> bool:
    with open_file(path) as file:
        return not _is_unmasked(file, "source", source).all()


def masks_any_target(path: str | os.PathLike[str]) -> bool:
    with open_file(path) as file:
        mask = side_of(file, "target").mask
        return mask in file and bool((file.numbers(mask) <= 0).any())


def _is_unmasked(file: File, role: str, cells: Cells) -> Bools:
    """If the map states no mask, a source that it does not link may hold anything, and is left."""
    side, size = side_of(file, role), math.prod(cells.shape)
    unmasked = np.full(len(cells), role == "target")
    if side.mask in file:
        unmasked = per_cell(file, side.mask, size, cells.index)[:, 0] > 0
    own = _links_to(file, cells.index, size) if role == "target" else links(file, source=size)
    for _, address, *_ in own:
        unmasked[_matches(cells.index, address)[0]] = True
    return unmasked


def sloped_sources(path: str | os.PathLike[str], source: Cells) -> Ints:
    """The sources of all of a second-order map's rows that have slopes.

    Those cannot be taken out of it, so it is refused if one is absent from `source`.
    """
    with open_file(path) as file:
        every = links(file, target=math.inf, source=math.prod(source.shape))
        weight, row, column = map(np.concatenate, zip(*every, strict=True))
        sloped = distinct(column[np.isin(row, row[weight < -_ROUNDING])])
        for absent in sloped[~locate(source.index[source.mask], sloped)[1]][:1]:
            raise file.error(
                f"this second-order map uses source cell {absent}, which the producer masks or no "
                "rank owns, and without it would not conserve. Make the map with the producer's "
                'mask or of first order, or use method = "conservative2" and no map.'
            )
    return sloped


def refuse_local(path: str | os.PathLike[str]) -> None:
    """For an input that divides by the sum of a row."""
    with open_file(path) as file:
        if file.text(None, "map_method").lower().startswith("locally"):
            raise file.error(
                "the rows of a locally conservative map do not sum to the share that is covered, "
                'so dividing by them would undo its conservation. Give normalize = "cell".'
            )


def refuse_coasts_without_shares(path: str | os.PathLike[str]) -> None:
    """For a part of a merge. An interpolation's rows sum to 1 however little of a cell is sea."""
    with open_file(path) as file:
        method, mask = other_method(file), side_of(file, "source").mask
        has_coasts = mask in file and (file.numbers(mask) <= 0).any()
    if has_coasts and interpolates(path):
        raise file.error(
            f'a map of the method "{method}" does not say what share of a coastal cell its '
            "sources cover, which a part of a merge needs. Use a conservative map, or none."
        )


def interpolates(path: str | os.PathLike[str]) -> bool:
    """A name does not prove it: CESM's runoff maps say "nearest neighbor", and conserve."""
    with open_file(path) as file:
        method = other_method(file)
    return bool(method) and _averages(os.fspath(path), file_version(path))


@cache
def _averages(path: str, _version: Version) -> bool:
    """This reads every link, and planning asks for each rank and each group of fields."""
    with open_file(path) as file:
        return _rows_sum_to_one(file) and not _adds_totals(file)


def _rows_sum_to_one(file: File) -> bool:
    rows, totals = np.zeros(0, np.int64), np.zeros(0)
    for weight, row in links(file, target=math.inf):
        rows, place = np.unique(np.append(rows, row), return_inverse=True)
        totals = sums(place, np.append(totals, weight), len(rows))
    return bool((abs(totals - 1) < _SLIVER).all())


def with_shares_of_area(
    path: str | os.PathLike[str], rows: Rows, source: Cells, target: Cells
) -> Rows:
    """An interpolation's rows, each scaled to the share of its cell that the sources cover.

    It has none for a cell whose centre lies past their rim. That takes its overlaps, if the map
    says that it masks neither side there. `source` must hold every cell that overlaps `target`.
    """
    overlaps = weights("conservative", source, target, rounding=0)
    shares, totals, cell = covered_once(overlaps, source, target), rows.sums(), rows.targets()
    is_cut = abs(shares - totals)[cell] > _WHOLE
    weight = np.where(is_cut, rows.weights * (shares[cell] / totals[cell]), rows.weights)
    with open_file(path) as file:
        is_open = _is_unmasked(file, "target", target) & (side_of(file, "source").mask in file)
    lacks = (is_open & (np.diff(rows.starts) == 0))[overlaps.targets()]
    own = (each[weight != 0] for each in (cell, rows.sources, weight))
    row = overlaps.targets()
    once = overlaps.weights * (shares[row] / overlaps.sums()[row])
    added = (each[lacks] for each in (row, overlaps.sources, once))
    return collect(len(rows), *map(np.append, own, added))


def unused(path: str | os.PathLike[str]) -> str:
    """What of the map is left out, if anything is. Raises ConfigError if it cannot be applied."""
    with open_file(path) as file:
        extremes(file)
        return _unused(file)


def needs_gradients(path: str | os.PathLike[str]) -> bool:
    """Whether it says that it was made for second order, as those of `cdo gencon2` do.

    The three weights alone do not show that: SCRIP writes them into every conservative map.
    """
    with open_file(path) as file:
        return bool(_unused(file)) and file.number(None, "remap_order", 1) == 2


def has_negatives(path: str | os.PathLike[str]) -> bool:
    with open_file(path) as file:
        return extremes(file)[0] < 0


def extremes(file: File) -> tuple[float, float]:
    """The lowest and the highest of the weights, and of 0."""
    if index := index_of(file.path):
        return index.header.extremes
    lowest = highest = 0.0
    for _, weight in _weights(file):
        lowest = float(np.fmin.reduce(weight, initial=lowest))
        highest = float(np.fmax.reduce(weight, initial=highest))
    return lowest, highest


def _unused(file: File) -> str:
    if file.shape(_weights_name(file))[1:] != (3,) and "S2" not in file:
        return ""
    return (
        "this map has three weights for each link, and is used as first order: the two for "
        'gradients are left out. For second order, use method = "conservative2" and no map.'
    )


def _weights_name(file: File) -> str:
    return "S" if side_of(file, "target").address == "row" else "remap_matrix"


def refuse_unconserving(path: str | os.PathLike[str]) -> None:
    """For an extensive field. All of the map is judged, so that every shard agrees."""
    with open_file(path) as file:
        if _adds_totals(file):
            return
        if reason := _why_unconserving(file):
            raise file.error(
                f"{reason} would not keep the sum of an extensive field. Use a conservative map, "
                "or none."
            )
        if not _says_conservative(file) and (share := _delivered(file)) is not None:
            if (mask := side_of(file, "source").mask) in file:
                share[(per_cell(file, mask, len(share))[:, 0] <= 0) & (share == 0)] = 1
            if share.min() < 1 - TWICE:
                raise file.error(
                    f"this map names no method, and delivers only {share.min():.3f} of source cell "
                    f"{share.argmin()}, and so would not keep the sum of an extensive field. If it "
                    "is conservative, and the rest lies past a coast or a rim, give the file the "
                    'attribute map_method = "Conservative".'
                )


def _says_conservative(file: File) -> bool:
    return "conserv" in file.text(None, "map_method").lower()


def _adds_totals(file: File) -> bool:
    """Whether it hands each source whole to one target, whatever their areas."""
    is_named = "destination to source" in file.text(None, "ESMF_regrid_method").lower()
    columns = []
    for weight, column in links(file, source=math.inf) if is_named else ():
        if (weight != 1).any():
            return False
        columns.append(column)
    return bool(columns) and len(distinct(np.concatenate(columns))) == sum(map(len, columns))


def why_no_shares(path: str | os.PathLike[str]) -> str:
    """What shows that its rows' sums are not the covered shares of cells, if anything does."""
    with open_file(path) as file:
        is_local = file.text(None, "map_method").lower().startswith("locally")
        if is_local or not any(links(file)):
            return ""  # `refuse_local` leaves no choice.
        source, target = side_of(file, "source"), side_of(file, "target")
        sizes = {"target": size_of(file, target), "source": size_of(file, source)}
        if not 0 <= sizes["target"] <= MAX_VALUES:
            raise file.error(f"this map's target grid has {sizes['target']:,} cells. {REMAKE}")
        total = np.zeros(sizes["target"])
        for weight, row, _ in links(file, **sizes):
            np.add.at(total, row, weight)
        for first in range(0, len(total), _CELLS_AT_ONCE):
            linked = first + np.flatnonzero(total[first : first + _CELLS_AT_ONCE])
            total[linked] *= _rescaling(file, target, len(total), linked)
        if total.max() > 1 + TWICE:
            return f"gives target cell {total.argmax()} a fraction of {total.max():.4g}"
        pairs = (np.stack(cells) for _, *cells in links(file, **sizes))
        row, column = np.hstack([each[:, total[each[0]] < 1 - TWICE] for each in pairs])
        for link in np.flatnonzero(lie_apart(file, column, row))[:1]:
            return f"moves source cell {column[link]} to target cell {row[link]}, which lies apart"
    return ""


def why_routing(path: str | os.PathLike[str]) -> str:
    """What shows that it takes sources elsewhere, though its rows' sums may be sound."""
    with open_file(path) as file:
        if file.text(None, "map_method").lower().startswith("locally") or _adds_totals(file):
            return "hands each source to its nearest targets"
        sizes = {role: size_of(file, side_of(file, role)) for role in ("source", "target")}
        linked: list[Ints] = [np.zeros(0, np.int64)] * 2
        for _, *cells in links(file, **sizes):
            linked = [np.union1d(*each) for each in zip(linked, cells, strict=True)]
        return "links places that lie apart, as land and sea do" * lie_elsewhere(file, *linked)


def keeps_totals(path: str | os.PathLike[str]) -> bool:
    """Whether it delivers no source more than once, as an extensive field needs."""
    with open_file(path) as file:
        return _adds_totals(file) or not _why_unconserving(file)


def may_move_flux(path: str | os.PathLike[str]) -> bool:
    """Whether it conserves at first order, by weights that may hold strays.

    The name of a method does not rule that out: CESM's runoff maps say "nearest neighbor". CDO's
    maps and OASIS's `FRACNNEI` move nothing, since their fractions are computed again.
    """
    if interpolates(path) or needs_negatives(path) or misstates_overlaps(path):
        return False
    with open_file(path) as file:
        share = None if _says_conservative(file) else _delivered(file)
        return share is None or bool(share.max() <= 1 + TWICE)


def unmasked_targets(path: str | os.PathLike[str], target: Cells) -> Bools:
    """For each of these cells, whether the map leaves it unmasked."""
    with open_file(path) as file:
        check_grid(file, side_of(file, "target"), target)
        return _is_unmasked(file, "target", target)


def links_of(
    path: str | os.PathLike[str], role: str, cells: Cells, targets: tuple[int, ...] = ()
) -> tuple[Ints, Ints, Floats]:
    """The links that have one of these cells on that side: their targets, sources and weights.

    If the cells are sources, `targets` is the shape of the target grid.
    """
    with open_file(path) as file:
        if role == "source":
            check_grid(file, side_of(file, "source"), cells)
        return _links_of(file, role, cells.index, math.prod(targets or cells.shape))


def _links_of(file: File, role: str, index: Ints, targets: int) -> tuple[Ints, Ints, Floats]:
    kept = [(index[:0], index[:0], np.zeros(0))]
    for weight, row, column in links(file, target=targets, source=math.inf):
        own = locate(index, row if role == "target" else column)[1]
        kept.append((row[own], column[own], weight[own]))
    row, column, weight = map(np.concatenate, zip(*kept, strict=True))
    return row, column, weight * _rescaling(file, side_of(file, "target"), targets, row)


def shares_delivered(
    path: str | os.PathLike[str], source: Cells, targets: tuple[int, ...], masked: Ints
) -> Floats | None:
    """The share of each source's total that the map hands to targets other than the `masked`.

    It is None if totals go by the grids' own overlaps, or the map has no areas to tell by.
    """
    if misstates_overlaps(path) or needs_negatives(path):
        return None
    with open_file(path) as file:
        check_grid(file, side_of(file, "source"), source)
        row, column, weight = _links_of(file, "source", source.index, math.prod(targets))
        if not _adds_totals(file):
            theirs, ours = (areas_of(file, side_of(file, role)) for role in ("source", "target"))
            if theirs is None or ours is None:
                return None
            weight = weight * ours[row] / np.where(theirs > 0, theirs, np.inf)[column]
    weight[np.isin(row, masked)] = 0
    return sums(np.searchsorted(source.index, column), weight, len(source))


def conserved_areas(
    path: str | os.PathLike[str], source: Cells, target: Cells
) -> tuple[Floats, Floats]:
    """The areas of these cells by which the map conserves: its own, or else the grids'."""
    with open_file(path) as file:
        if _adds_totals(file):
            return np.ones(len(source)), np.ones(len(target))
        names = side_of(file, "source").area, side_of(file, "target").area
        if all(name in file for name in names):
            theirs, ours = (
                per_cell(file, name, math.prod(cells.shape), cells.index)[:, 0]
                for name, cells in zip(names, (source, target), strict=True)
            )
            if (theirs > 0).any():
                # A cell that the map does not use may have no area in it.
                return np.where(theirs > 0, theirs, np.inf), ours
    return source.source_area(), target.area()


def _why_unconserving(file: File) -> str:
    """A map that names no method must deliver no source cell more than once."""
    if method := other_method(file):
        return f'a map of the method "{method}"'
    if _says_conservative(file) or not any(_weights(file)):
        return ""
    if (share := _delivered(file)) is None:
        return "a map that names no method, and gives no areas by which to check it, perhaps"
    if share.max() <= 1 + TWICE:
        return ""
    return f"this map delivers source cell {share.argmax()} {share.max():.3f} times, and so"


def _delivered(file: File) -> Floats | None:
    """The share of each source cell that arrives, if the map has links, and areas to tell by.

    Copies of a target cell all get its share, which is not too much.
    """
    source, target = side_of(file, "source"), side_of(file, "target")
    theirs, ours = areas_of(file, source), areas_of(file, target)
    if theirs is None or ours is None or not any(_weights(file)):
        return None
    delivered, repeated = np.zeros(len(theirs)), np.zeros(len(theirs), bool)
    is_copy = coincide(file, target, len(ours))
    for weight, row, column in links(file, target=len(ours), source=len(theirs)):
        np.add.at(delivered, column, weight * ours[row])
        repeated[column[is_copy[row]]] = True
    share: Floats = np.divide(delivered, theirs, out=np.ones(len(theirs)), where=theirs > 0)
    share[repeated] = np.minimum(share[repeated], 1)
    share[coincide(file, source, len(theirs)) & (share == 0)] = 1
    return share


def _bounded(file: File, rows: Rows, exists: Bools, target: Cells) -> Rows:
    """The rows without their absent sources. One that had any also loses its negative weights.

    A cell is divided by the sum of its valid sources' weights, which must not come near 0.
    """
    cell, weight = rows.targets(), rows.weights
    if (weight < 0).any():
        total, positive = rows.sums(), sums(cell, np.maximum(weight, 0), len(rows))
        for row in cell[(total[cell] <= 0) & (weight < -_SLIVER)][:1]:
            raise file.error(
                f"the weights of target cell {target.index[row]} sum to {total[row]:.3g}, which is "
                f"no share of a cell. {REMAKE}"
            )
        lacks = sums(cell, (~exists).astype(float), len(rows)) > 0
        broken = lacks | (total <= 0)
        kept_share = np.divide(total, positive, out=np.ones(len(rows)), where=total > 0)
        weight = np.where(broken[cell], np.maximum(weight, 0) * kept_share[cell], weight)
    kept = exists & ((weight > 0) | (weight < -_ROUNDING))
    return collect(len(rows), cell[kept], rows.sources[kept], weight[kept])


def _with_true_fractions(file: File, rows: Rows, source: Cells, target: Cells) -> Rows:
    """Scale rows that sum to 1 by the share of the cell that sources overlap.

    CDO weighs each copy of a cell in full, and such a row cannot show it. Only the first is kept.
    """
    pairs = rows.targets() * math.prod(source.shape) + _originals(rows, source)
    once = np.unique(pairs, return_index=True)[1]
    rows = collect(len(rows), rows.targets()[once], rows.sources[once], rows.weights[once])
    cell, fraction = rows.targets(), _true_overlaps(file, source, target).sums()
    weight = rows.weights * (fraction[cell] / rows.sums()[cell])
    real = weight != 0
    return collect(len(rows), cell[real], rows.sources[real], weight[real])


def _originals(rows: Rows, source: Cells) -> Ints:
    """For each entry, the global index of the first copy of its source."""
    return source.index[source.originals[np.searchsorted(source.index, rows.sources)]]


def _entries(file: File, target: Cells, sources: float = math.inf) -> tuple[Ints, Ints, Floats]:
    """Of the unmasked target cells: places in `target`, global source indices and weights."""
    index, size = target.index[target.mask], math.prod(target.shape)
    kept = [(index[:0], index[:0], np.zeros(0))]
    for weight, row, column in _links_to(file, index, size, sources):
        place, link = _matches(index, row)
        kept.append((place, column[link], weight[link]))
    place, column, weight = map(np.concatenate, zip(*kept, strict=True))
    if len(weight):
        weight *= _rescaling(file, side_of(file, "target"), size, index)[place]
    if (wrong := ~(abs(weight) < _ABSURD)).any():
        cell = index[place[wrong][0]]
        raise file.error(f"a weight of target cell {cell} is missing or not finite. {REMAKE}")
    return np.flatnonzero(target.mask)[place], column, weight


def _matches(ascending: Ints, address: Ints) -> tuple[Ints, Ints]:
    """The places in each of every pair that is equal. A cell may be there in several versions."""
    first, last = (np.searchsorted(ascending, address, end) for end in ("left", "right"))
    link, version = spread(last - first)
    return first[link] + version, link


def links(file: File, **sizes: float) -> Iterator[tuple[NDArray[Any], ...]]:
    """Batches of the used links: their weights, and their cells on each side that is named.

    OASIS fills unused links with weight 0 and address 0.
    """
    sides = [(side_of(file, role).address, size) for role, size in sizes.items()]
    for batch, weight in _weights(file):
        used = ~(abs(weight) < 1 / _ABSURD)
        cells = [_addresses(file, name, batch, used, size) for name, size in sides]
        if used.any():
            yield weight[used], *cells


def _links_to(
    file: File, wanted: Ints, targets: int, sources: float = math.inf
) -> Iterator[tuple[NDArray[Any], ...]]:
    """As `links` with both sides, but those of other targets may be left out."""
    index, left = index_of(file.path), distinct(wanted)
    if index and index.header.targets == targets and index.header.sources <= sources:
        while len(left) and (own := index.links(left[:_ROWS_AT_ONCE])):
            yield own
            left = left[_ROWS_AT_ONCE:]
        if not len(left):
            return
    for weight, row, column in links(file, target=targets, source=sources):
        is_left = row >= left.min(initial=targets)
        yield weight[is_left], row[is_left], column[is_left]


def _weights(file: File) -> Iterator[tuple[slice, Floats]]:
    """SCRIP's conservative maps have two more weights for each link, to multiply gradients."""
    shape, method = file.shape(name := _weights_name(file)), file.text(None, "map_method")
    if shape[:1] == (0,):
        return
    if not shape or shape[1:] not in ((), (1,), (3,)) or re.search("largest", method, re.I):
        raise file.error(
            f'a map of the method "{method}", with "{name}" of shape {shape}, is not a '
            "weighted sum of source values. Use a conservative, bilinear or nearest map, or ESMF's "
            'patch; or no map, and method = "conservative2".'
        )
    for batch in file.batches(name):
        weight = file.numbers(name, file.along(name, batch))
        yield batch, weight.reshape(len(weight), -1)[:, 0]


def _addresses(file: File, name: str, batch: slice, used: Bools, cells: float) -> Ints:
    if (shape := file.shape(name)) != (count := file.shape(_weights_name(file))[:1]):
        raise file.error(f'"{name}" has shape {shape}, but there are {count[0]} weights.')
    address = file.integers(name, at=file.along(name, batch))[used]
    if len(address) and (address.min() < 1 or address.max() > cells):
        raise file.error(
            f'"{name}" runs from {address.min()} to {address.max()}, but must count the cells of '
            f"the grid from 1. {REMAKE}"
        )
    return address - 1


def _normalization(file: File) -> str:
    """Maps of other methods state one too, but it means nothing."""
    method, stated = (file.text(None, key).lower() for key in ("map_method", "normalization"))
    # OASIS's "locally conservative" maps say "no norm", but are divided by the target's area.
    if "conserv" not in method or method.startswith("locally"):
        return ""
    stated = _SPELLINGS.get(stated, stated)
    suspect = _is_by_cdo(file) or "FRACNNEI" in file.text(None, "title")
    return _FRACTIONS_UNKNOWN if stated == "fracarea" and suspect else stated


def _rescaling(file: File, side: Side, cells: int, wanted: Ints) -> Floats:
    """For each wanted target cell, what turns its weights into shares of its whole area."""
    if _normalization(file) == "fracarea":
        return per_cell(file, side.fraction, cells, wanted)[:, 0]
    if _normalization(file) == "none":
        return 1 / per_cell(file, side.area, cells, wanted)[:, 0]
    return np.ones(len(wanted))
