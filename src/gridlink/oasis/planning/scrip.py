"""SCRIPR's methods: which of Gridlink's weights each takes, and what it does at a coast."""

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids import polygons
from gridlink.grids.arrays import Floats, Ints, dot, sums
from gridlink.oasis.entries import Scrip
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
        links = _by_neighbours(source, target, cells, scrip.neighbours, scrip.variance)
    if scrip.fills:
        bare, sea = _bare(links, target), np.flatnonzero(source.unmasked)
        nearest = sea[neighbours.search(target.points[bare], source.points[sea], 1)[0]]
        links = links.joined(_links(bare, nearest, np.ones(nearest.shape)))
    links = links.where(np.flatnonzero(links.weights.any(axis=1)))
    return links.where(np.lexsort((links.sources, links.targets)))


def _links(targets: Ints, sources: Ints, weights: Floats) -> Links:
    """From a row of sources for each target."""
    sets = weights.shape[2] if weights.ndim == 3 else 1
    return Links(targets.repeat(sources.shape[1]), sources.ravel(), weights.reshape(-1, sets))


def _bare(links: Links, target: FileGrid) -> Ints:
    return np.flatnonzero(target.unmasked & (np.bincount(links.targets, None, target.size) == 0))


def _by_neighbours(
    source: FileGrid, target: FileGrid, cells: Ints, count: int, variance: float = 0.0
) -> Links:
    """Masked sources count among the nearest, and are then dropped."""
    among = source.distinct
    places, distances = neighbours.search(target.points[cells], source.points[among], count)
    near = among[places]
    used = source.unmasked[near]
    shares = neighbours.weigh(distances, used, source.points[near], variance)
    return _links(cells, near, shares).where(used.ravel())


def _locally_conservative(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    """Each source is shared out among its nearest targets."""
    givers, takers = np.flatnonzero(source.unmasked), np.flatnonzero(target.unmasked)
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
        used = source.unmasked[found.corners] & target.unmasked[found.targets, None]
        apart = neighbours.arcs(target.points[found.targets, None], source.points[found.corners])
        by_coast = neighbours.by_distance(apart, used)  # Here only the four centres count.
        weights = np.where(used.all(axis=1, keepdims=True), found.bilinear(), by_coast)
        links = _links(*found[:2], weights).where(used.ravel())
        if is_cubic:
            cubic = at_sea(*stencils.cubic_on_reduced(source.centres, target.centres))
            links = cubic.joined(links.where(~np.isin(links.targets, cubic.targets)))
    return links.joined(_by_neighbours(source, target, _bare(links, target), 4))


def _conservative(scrip: Scrip, source: FileGrid, target: FileGrid) -> Links:
    theirs, ours = source.cells.counted(), target.cells.unmasked()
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
        scale *= (source.areas[theirs.index] / theirs.area())[place]
        scale *= (ours.area() / target.areas[ours.index])[row]
    return Links(ours.index[row], rows.sources, weights * scale[:, None])
