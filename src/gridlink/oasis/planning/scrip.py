"""SCRIPR's methods: which of Gridlink's weights each takes, and what it does at a coast."""

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids import polygons
from gridlink.grids.arrays import Floats, Ints, dot, sums
from gridlink.grids.cells import Cells
from gridlink.oasis.entries import Scrip
from gridlink.oasis.planning import bins, poles
from gridlink.oasis.planning.grid_files import FileGrid
from gridlink.oasis.planning.maps import Links
from gridlink.regrid import clipping, neighbours, separable, stencils


def compute(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    """No masked cell has a link."""
    if scrip.method == "CONSERV":
        links = _conservative(scrip, source, target)
    elif scrip.method.startswith("LOCC"):
        links = _locally_conservative(scrip, source, target)
    elif scrip.method.startswith("BI"):
        links = _interpolating(scrip, source, target)
    else:
        cells = np.flatnonzero(target.unmasked)
        links = _by_neighbours(scrip, source, target, cells)
    if scrip.fills:
        links = links.joined(_filling(scrip, source, target, _bare(links, target)))
    links = links.where(np.flatnonzero(links.weights.any(axis=1)))
    return links.where(np.lexsort((links.sources, links.targets)))


def _links(targets: Ints, sources: Ints, weights: Floats) -> Links:
    """From a row of sources for each target."""
    sets = weights.shape[2] if weights.ndim == 3 else 1
    return Links(targets.repeat(sources.shape[1]), sources.ravel(), weights.reshape(-1, sets))


def _bare(links: Links, target: FileGrid) -> Ints:
    return np.flatnonzero(target.unmasked & (np.bincount(links.targets, None, target.size) == 0))


def _filling(scrip: Scrip, source: FileGrid, target: FileGrid, cells: Ints) -> Links:
    """From the nearest unmasked source. Most methods look in the bins first."""
    sea, links = np.flatnonzero(source.unmasked), Links.copying(0)
    spans = np.tile([0, source.size], (len(cells), 1))
    if "WGT" in scrip.method or (scrip.method.startswith("BI") and scrip.grid_kind == "LR"):
        centres = target.centres[0][cells], target.centres[1][cells]
        spans = bins.searched(source, centres, scrip.bins, widely=bool(scrip.neighbours))
    for first, last in np.unique(spans, axis=0):
        own, inside = cells[(spans == (first, last)).all(axis=1)], (sea >= first) & (sea <= last)
        seen = sea[inside] if inside.any() else sea
        nearest = seen[neighbours.search(target.points[own], source.points[seen], 1)[0]]
        links = links.joined(_links(own, nearest, np.ones(nearest.shape)))
    return links


def _by_neighbours(scrip: Scrip, source: FileGrid, target: FileGrid, cells: Ints) -> Links:
    """Masked sources count among the nearest, and are then dropped."""
    among, links = source.distinct, Links.copying(0)
    points, centres = target.points[cells], (target.centres[0][cells], target.centres[1][cells])
    spans = bins.searched(source, centres, scrip.bins, widely=bool(scrip.neighbours))
    if scrip.fills:  # OASIS ends the job where a target's bins are empty.
        spans[spans[:, 0] > spans[:, 1]] = 0, source.size
    for first, last in np.unique(spans, axis=0):
        own, seen = (spans == (first, last)).all(axis=1), among[(among >= first) & (among <= last)]
        if len(seen):
            found = neighbours.search(points[own], source.points[seen], scrip.neighbours or 4)
            used = source.unmasked[near := seen[found[0]]]
            shares = neighbours.weigh(found[1], used, source.points[near], scrip.variance)
            links = links.joined(_links(cells[own], near, shares).where(used.ravel()))
    return links


def _locally_conservative(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    """Each source is shared out among its nearest targets."""
    givers, takers = (
        np.flatnonzero(source.unmasked),
        target.distinct[target.unmasked[target.distinct]],
    )
    points = target.points[takers]
    near, distances = neighbours.search(source.points[givers], points, scrip.neighbours)
    used = np.ones(near.shape, bool)
    if scrip.method == "LOCCDIST":
        shares = neighbours.by_distance(distances, used)
    else:
        shares = used / used.sum(axis=1, keepdims=True)
    back = _links(givers, takers[near], shares)
    ratios = source.areas[back.targets] / target.areas[back.sources]
    return Links(back.sources, back.targets, back.weights * ratios[:, None])


def _interpolating(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    """A target with no centres round it, or a masked one, takes its four nearest by distance."""

    def at_sea(targets: Ints, sources: Ints, weights: Floats) -> Links:
        kept = target.unmasked[targets] & source.unmasked[sources].all(axis=1)
        return _links(targets[kept], sources[kept], weights[kept])

    is_cubic = scrip.method == "BICUBIC"
    if scrip.grid_kind == "LR":
        found = stencils.on_lattice(source.centres, source.shape, target.centres)
        links = at_sea(*found[:2], found.bicubic() if is_cubic else found.bilinear())
    else:
        found = stencils.on_reduced(source.centres, target.centres)
        links = at_sea(*found[:2], found.bilinear())
        coastal = np.intersect1d(_bare(links, target), found.targets)
        links = links.joined(_from_two_rows(source, target, coastal))
        if is_cubic:
            cubic = _links(
                *stencils.cubic_on_reduced(source.centres, target.centres, source.unmasked)
            )
            cubic = cubic.where(target.unmasked[cubic.targets])
            links = cubic.joined(links.where(~np.isin(links.targets, cubic.targets)))
    return links.joined(_by_neighbours(scrip, source, target, _bare(links, target)))


def _from_two_rows(source: FileGrid, target: FileGrid, cells: Ints) -> Links:
    """By distance, from the four nearest in the two rows of a reduced grid round a target."""
    centres = target.centres[0][cells], target.centres[1][cells]
    served, near = stencils.from_rows(source.centres, centres, 2, 8)
    cells, near = cells[served], np.sort(near.reshape(-1, 16))
    apart = neighbours.arcs(target.points[cells, None], source.points[near])
    apart[np.diff(near, prepend=-1) == 0] = 2 * np.pi  # A short row gives a cell again.
    order = np.argsort(apart, kind="stable")[:, :4]
    near, apart = np.take_along_axis(near, order, 1), np.take_along_axis(apart, order, 1)
    used = source.unmasked[near] & (apart <= np.pi)
    return _links(cells, near, neighbours.by_distance(apart, used)).where(used.ravel())


def _conservative(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    theirs, ours = poles.mended(source, True).counted(), poles.mended(target, False).unmasked()
    overlaps = separable if theirs.rectilinear and ours.rectilinear else clipping
    rows = overlaps.conservative(theirs, ours, moments=scrip.second_order, rounding=0)
    row, place = rows.targets(), np.searchsorted(theirs.index, rows.sources)
    weights = rows.weights[:, None]
    if rows.offsets is not None:  # How far north and east of its source's centroid an overlap is.
        east, north = polygons.tangents(*polygons.degrees(theirs.moments(as_source=True)))
        slopes = [dot(rows.offsets, axis[place]) for axis in (north, east)]
        weights = np.stack([rows.weights, *slopes], axis=1)
    scale = np.ones(len(row))
    if scrip.normalization.startswith("FRAC"):
        scale /= sums(row, rows.weights, len(ours))[row]
    if scrip.normalization.endswith("TR"):
        if max(source.areas[theirs.index].max(), target.areas[ours.index].max()) > 4 * np.pi:
            raise ConfigError(
                f"{scrip.normalization} needs areas.nc in square radians. With other units, OASIS "
                "leaves out its correction: for those numbers, name a normalization without TR."
            )
        scale *= _correction(theirs, source.areas[theirs.index], theirs.area())[place]
        scale *= _correction(ours, ours.area(), target.areas[ours.index])[row]
    return Links(ours.index[row], rows.sources, weights * scale[:, None])


@np.errstate(all="ignore")
def _correction(cells: Cells, above: Floats, below: Floats) -> Floats:
    """A ratio of areas. OASIS makes no correction of a fifth or more, nor any round a pole."""
    lon, lat = cells.corner_degrees()
    turn = ((np.roll(lon, 1, axis=1) - lon + 180) % 360 - 180).sum(axis=1)
    is_polar = (abs(turn) > 180) & (abs(lat) < 90).all(axis=1) & (not cells.boxed)
    ratio = above / below
    return np.where((ratio > 0.8) & (ratio < 1.2) & ~is_polar, ratio, 1)
