"""The weights that an input's settings ask for, for one shard's target cells."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, structs

from gridlink.config.coupling import Coupling
from gridlink.config.spec import InputSpec, Method
from gridlink.errors import ConfigError
from gridlink.grids import edges
from gridlink.grids.arrays import Bools, Floats, Ints, locate, sums
from gridlink.grids.cells import Cells
from gridlink.plan.field_groups import CONSERVING, FieldGroup
from gridlink.plan.registration import LocalCells
from gridlink.plan.shared_work import once
from gridlink.regrid.alignment import closed
from gridlink.regrid.nearest import closest
from gridlink.regrid.overlaps import refuse_overlaps
from gridlink.regrid.rows import Rows
from gridlink.regrid.strays import spread_out, with_entries, with_strays
from gridlink.regrid.weights import weights, whole_but_for_rounding, with_whole_copies

_WHOLE = 5e-14
"""A cell whose covered share is this close to 1 is covered exactly."""


class GridRefused(ConfigError):
    """It is a grid, and no map, that can keep no total."""


class Weighting(NamedTuple):
    rows: Rows
    cover: Floats
    """For each target cell, the share that sources cover. A filled cell has none.

    In a part of a merge, a filled cell has instead -1 less the degrees to its source, from which
    the consumer learns whose source is nearest.
    """
    area_ratios: Floats | None = None
    """For each entry of an extensive field, its target's area over its source's."""
    sloped: Ints | None = None
    """For a second-order map: the sources, in any shard, that must be valid equally often."""


def may_snap(read: InputSpec) -> bool:
    """Whether edges that only rounding parts may be joined, so that they leave no slivers.

    A fraction then shows that rounding. So would a value under "cell", and the shares of a merge.
    Strays depend on other shards' targets, whose corners this shard might not move alike.
    """
    return read.normalize == "covered" and read.strays == "drop" and read.merge_begins is UNSET


def weighting(
    coupling: Coupling,
    field_group: FieldGroup,
    source: Cells,
    target: Cells,
    share: LocalCells,
    rounding: float,
    excused: list[ConfigError] | None = None,
    of_area: bool = False,
) -> Weighting:
    """`share` is that of any one of the target ranks.

    With a list for them, refusals that an earlier release did not make are only added to `excused`.

    Where edges move, by up to `rounding`, the cover shows it, unless it is to be one `of_area`.
    """
    read, method = coupling.input, field_group.method
    ratios, areas_file, sloped = None, "", None
    if field_group.extensive or (read.budget and method in CONSERVING):
        with _excusing(excused):
            _refuse_overruns(source, target, field_group.extensive)
    rounded, given = np.zeros(len(target), bool), target
    in_model_areas = method in CONSERVING and read.areas == "model" and not field_group.extensive
    if share.discards is True and source.model_area is None and target.model_area is None:
        in_model_areas = False  # They went with the model that a stand-in replaces.
    if moves_strays := method in CONSERVING and read.strays == "nearest":
        assert share.around is not None  # An integral must arrive only once, at a seam too.
        target, grid = closed(target, share.around), closed(share.around, share.around)
    if read.weights:
        rows, areas_file, sloped = _by_map(read, field_group, source, target, excused)
    else:
        by_source_area = field_group.extensive or moves_strays or in_model_areas
        how = method, field_group.extensive, not by_source_area, rounding
        rows, rounded = once(_by_geometry, source, target, coupling.producer, *how)
    if moves_strays:
        within = read.strays_within or np.inf
        if read.spread:
            rows = spread_out(source.counted(), target, grid, within, read.spread)
        else:
            rows = with_strays(rows, source.counted(), target, grid, within)
        scale, target = target.area() / np.where(given.mask, given.area(), 1), given
        rows = structs.replace(rows, weights=rows.weights * scale[rows.targets()])
    if in_model_areas:
        rows = _in_model_areas(rows, source, target)
    cover = rows.sums()
    cover[np.abs(cover - 1) < _WHOLE] = 1
    if not (read.weights or moves_strays or in_model_areas):
        cover = np.where(rounded, 1 if of_area else cover, np.minimum(cover, 1))
        if read.normalize == "cell" and not field_group.extensive:
            rows = _at_most_whole(coupling, field_group, rows)
    if field_group.extensive:
        ratios = _area_ratios(areas_file, rows, source, target)
        if field_group.per_area:
            ratios /= target.area_by(read.areas)[rows.targets()] * share.area_scale(read.areas)
    if field_group.filled and len(source):
        bare = np.flatnonzero((np.diff(rows.starts) == 0) & target.mask)
        nearest, degrees = closest(target.take(bare), source)
        ratios = None if ratios is None else np.insert(ratios, rows.starts[bare], 1)
        rows = with_entries(rows, bare, nearest, np.ones(len(bare)))
        if read.merge_begins is not UNSET:
            cover[bare] = -1 - degrees
    return Weighting(rows, cover, ratios, sloped)


def _by_geometry(
    source: Cells,
    target: Cells,
    producer: str,
    method: Method,
    extensive: bool,
    copies: bool,
    rounding: float,
) -> tuple[Rows, Bools]:
    """The rows, and for each whether it is whole but for rounding."""
    rows, rounded = weights(method, source, target, copies, rounding), np.zeros(len(target), bool)
    if extensive:
        rows = with_whole_copies(rows, source, target)
    if method in CONSERVING:
        refuse_overlaps(source, rows.sources, f"{producer}'s grid")
        rounded = whole_but_for_rounding(rows, source, target) if rounding else rounded
    return rows, rounded


def _by_map(
    read: InputSpec,
    field_group: FieldGroup,
    source: Cells,
    target: Cells,
    excused: list[ConfigError] | None,
) -> tuple[Rows, str, Ints | None]:
    """The rows, the file by whose areas they conserve if any, and `sloped`."""
    from gridlink.regrid import mapfile

    path, extensive, by_cell = read.weights, field_group.extensive, field_group.arithmetic.by_cell
    if extensive:
        with _excusing(excused):
            mapfile.refuse_unconserving(path)
    if read.merge_begins is not UNSET:
        with _excusing(excused):
            mapfile.refuse_coasts_without_shares(path)
    if not by_cell:
        mapfile.refuse_local(path)
    rows, needs_negatives = mapfile.read_rows(path, source, target), mapfile.needs_negatives(path)
    if read.merge_begins is not UNSET and mapfile.interpolates(path):
        return mapfile.with_shares_of_area(path, rows, source, target), path, None
    # With slopes, these could not both conserve and be fraction times value.
    is_shared_out = (
        extensive or field_group.weighted or (by_cell and read.merge_begins is not UNSET)
    )
    if (needs_negatives and is_shared_out) or (extensive and mapfile.misstates_overlaps(path)):
        return mapfile.true_overlaps(path, source, target), "", None
    is_second_order = needs_negatives and not mapfile.is_by_scrip(path)
    if is_second_order:
        with _excusing(excused):
            return rows, path, mapfile.sloped_sources(path, source)
    return rows, path, None


def budget_areas(coupling: Coupling, share: LocalCells) -> Floats | None:
    """For an input with a budget: each position's area, or 0 if it does not count at this rank."""
    if not coupling.input.budget:
        return None
    counted = share.cells.area_by(coupling.input.areas) * (
        1 if share.repeats is None else ~share.repeats
    )
    return np.where(share.owned, counted[share.places.ravel()], 0)


@contextmanager
def _excusing(excused: list[ConfigError] | None) -> Iterator[None]:
    try:
        yield
    except ConfigError as refusal:
        if excused is None:
            raise
        excused.append(refusal)


def _refuse_overruns(source: Cells, target: Cells, extensive: bool) -> None:
    """No total can be shared out from no area, or be added up over cells that overlap."""
    for role, cells in (("producer", source), ("consumer", target)):
        if not cells.rectilinear:
            continue
        west, east = edges.source_columns(cells.lon)
        wrong = np.abs(np.diff(cells.lon)) - (east - west) > edges.SINGLE_PRECISION
        if role == "producer":
            wrong = extensive & (east - west <= edges.ROUND_OFF)
        if wrong[cells.unmasked().rows_and_columns()[1]].any():
            raise GridRefused(
                f"the {role}'s lon_edges run from {cells.lon[0]:g} to {cells.lon[-1]:g}, so its "
                "last columns overlap its first without repeating them, and no total can be kept. "
                "End the edges after 360 degrees, or mask those columns."
            )


def _at_most_whole(coupling: Coupling, field_group: FieldGroup, rows: Rows) -> Rows:
    """Shrinks rows that round-off has made too large, so that a full cover never gives more.

    These are the kernel's own products and sums for that cover, and a lesser one cannot give more.
    """
    steps = 1 if field_group.arithmetic.extreme else field_group.arithmetic.steps
    fulls = {steps * whole for whole in coupling.wholes}
    row, shrunk, margin = rows.targets(), rows.weights, 1.0
    while True:
        over = np.max([sums(row, shrunk * full, len(rows)) / full for full in fulls], axis=0)
        if not (over > 1).any():
            return structs.replace(rows, weights=shrunk)
        shrunk = shrunk / np.where(over > 1, over * margin, 1)[row]
        margin = max(margin * margin, 1 + 2**-52)


def _area_ratios(map_file: str, rows: Rows, source: Cells, target: Cells) -> Floats:
    """What turns an overlap's share of its target into its share of its source."""
    theirs, ours = source.source_area(), target.area()
    if map_file:
        from gridlink.regrid import mapfile

        theirs, ours = mapfile.conserved_areas(map_file, source, target)
    return np.asarray(ours[rows.targets()] / theirs[locate(source.index, rows.sources)[0]])


def _in_model_areas(rows: Rows, source: Cells, target: Cells) -> Rows:
    """Scaled so that what is conserved is value times the model's own area, on either side."""
    if source.model_area is None and target.model_area is None:
        raise ConfigError(
            'areas = "model", but neither grid has areas of its own. Give model_area= to a grid.'
        )
    scaled = rows.weights
    if source.model_area is not None:
        place = locate(source.index, rows.sources)[0]
        scaled = scaled * (source.model_area[place] / source.source_area()[place])
    if target.model_area is not None:
        row = rows.targets()
        scaled = scaled * (target.area()[row] / target.model_area[row])
    return structs.replace(rows, weights=scaled)
