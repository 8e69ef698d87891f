"""Patch recovery: a quadratic for each source cell, blended by the bilinear weights.

A cell's quadratic passes through its own value, and fits those of the cells that touch it. It lies
in the cell's tangent plane, scaled so that the cell is about 1 across in every direction. So the
thresholds below hold for cells of any size and shape.
"""

from typing import TYPE_CHECKING

import numpy as np

from gridlink.grids import edges, polygons
from gridlink.grids.arrays import Floats, Ints, dot, sums
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.regrid.adjacency import Vertices
from gridlink.regrid.rows import Rows

if TYPE_CHECKING:
    from scipy.sparse import csr_array

_TERMS = 5
_WIDEST = 90
"""A cell of more degrees across has no tangent plane to speak of, and stays level."""
_FARTHEST = 1.5
"""No quadratic is followed for more cells than this, as towards a coarse target's centre inland."""
_DETERMINED = 0.05
"""A fit with a smaller pivot has too few neighbours for some term, as at a coast or in a strait."""
_DAMPING = 0.05
"""What such a fit pays for the square of each doubtful term. It keeps the weights small."""
_COINCIDING = np.radians(edges.ROUND_OFF) ** 2
_LOUDEST = 5
"""A row that could amplify noise more than this stays bilinear."""


def interpolate(source: Cells, target: Cells, blend: Rows) -> Rows:
    """`blend` has the bilinear rows. Sparse products add in order of index, on any split."""
    from scipy.sparse import csr_array, vstack

    if not len(target):
        return blend
    used, patch = np.unique(np.searchsorted(source.index, blend.sources), return_inverse=True)
    vertices, centres, points = Vertices(source), source.points(), target.points()
    axes = np.concatenate(in_batches(lambda at: _axes(source.take(used[at])), len(used)))

    def fit(batch: slice) -> "csr_array":
        """For each cell a row for its own value, and then one for each term's coefficient."""
        own = used[batch]
        cell, other = np.hstack([vertices.neighbours(own), vertices.across_poles(own, centres)])
        apart = centres[other] - centres[own][cell]
        tells = dot(apart, apart) > _COINCIDING  # Not so a row on the pole.
        cell, other = cell[tells], other[tells]
        places = dot(apart[tells][:, None], axes[batch][cell])
        shares = _least_squares(cell, places, len(own))
        first, term = np.arange(len(own)) * (_TERMS + 1), np.arange(_TERMS + 1)[:, None]
        values = [np.ones(len(own)), *(-sums(cell, each, len(own)) for each in shares), *shares]
        row = np.append(first + term, first[cell] + term[1:])
        column = np.append(np.tile(own, _TERMS + 1), np.tile(other, _TERMS))
        return csr_array(
            (np.concatenate(values), (row, column)), (term.size * len(own), len(source))
        )

    fits = vstack(in_batches(fit, len(used)), format="csr")
    spokes = source.take(used).corners() - centres[used, None]
    is_half = dot(spokes, spokes).min(axis=1) <= _COINCIDING  # As a cell whose centre is the pole.
    farthest = _FARTHEST * (1 + is_half)

    def evaluate(batch: slice) -> "csr_array":
        starts = blend.starts[batch.start : batch.stop + 1]
        entries, counts = slice(starts[0], starts[-1]), np.diff(starts)
        apart = np.repeat(points[batch], counts, axis=0) - centres[used[patch[entries]]]
        places = dot(apart[:, None], axes[patch[entries]])
        far = np.sqrt((places * places).sum(axis=1))
        most = farthest[patch[entries]]
        places *= (most / np.maximum(far, most))[:, None]
        is_rounding = (far < 1e-3) & (dot(apart, apart) <= np.radians(2 * edges.LAST_BIT) ** 2)
        places[is_rounding & np.repeat(counts == 1, counts)] = 0
        column = patch[entries, None] * (_TERMS + 1) + np.arange(_TERMS + 1)
        while True:
            values = np.vstack([np.ones(len(far)), _terms(places)]) * blend.weights[entries]
            table = values.T.ravel(), column.ravel(), (starts - starts[0]) * (_TERMS + 1)
            product = csr_array(table, (len(counts), fits.shape[0])) @ fits
            product.sort_indices()
            if not (is_loud := abs(product) @ np.ones(len(source)) > _LOUDEST).any():
                return product
            places[np.repeat(is_loud, counts)] = 0

    rows = vstack(in_batches(evaluate, len(target)), format="csr")
    return Rows(rows.indptr.astype(np.int64), source.index[rows.indices], rows.data)


def _axes(cells: Cells) -> Floats:
    """(cells, 2, 3): tangents, along which a cell's corners scatter as a unit square's do."""
    east, north = polygons.tangents(*cells.centres())
    corners = cells.corners()
    cell, at = np.nonzero((corners != np.roll(corners, 1, axis=1)).any(axis=2))
    x, y = dot(corners[cell, at], east[cell]), dot(corners[cell, at], north[cell])
    scale = 4 / np.maximum(np.bincount(cell, minlength=len(cells)), 1)
    xx, xy, yy = (scale * sums(cell, each, len(cells)) for each in (x * x, x * y, y * y))
    is_flat = (cells.diameters() < _WIDEST) & (xx * yy > xy * xy)
    xx, area = np.where(is_flat, [xx, xx * yy - xy * xy], 1)
    along = east / np.sqrt(xx)[:, None]
    across = (north - (xy / xx)[:, None] * east) * np.sqrt(xx / area)[:, None]
    return np.asarray(np.stack([along, across], axis=1) * is_flat[:, None, None])


def _terms(places: Floats) -> Floats:
    """With the root of 2, damping is the same in every direction."""
    x, y = places.T
    return np.stack([x, y, x * x, 2**0.5 * x * y, y * y])


def _least_squares(cell: Ints, places: Floats, count: int) -> Floats:
    """(terms, neighbours): each neighbour's share in its cell's coefficients."""
    terms = _terms(places)
    nearness = 1 / np.square(0.25 + terms[2] + terms[4])
    weighted = terms * (nearness / sums(cell, nearness, count)[cell])
    normal = np.empty((_TERMS, _TERMS, count))
    for i, j in zip(*np.triu_indices(_TERMS), strict=True):
        normal[i, j] = normal[j, i] = sums(cell, weighted[i] * terms[j], count)
    (xx, xy), (_, yy) = normal[:2, :2]
    in_line = xx * yy - xy * xy <= _DETERMINED * (xx + yy)
    inverse, pivot = _invert(normal)
    doubtful = np.flatnonzero(in_line | (pivot < _DETERMINED))
    damped = normal[..., doubtful]
    for k in range(_TERMS):
        damped[k, k] += _DAMPING * (in_line[doubtful] if k < 2 else 1)
    inverse[..., doubtful] = _invert(damped)[0]
    return np.asarray(sum(inverse[:, k].take(cell, axis=1) * weighted[k] for k in range(_TERMS)))


@np.errstate(all="ignore")
def _invert(matrices: Floats) -> tuple[Floats, Floats]:
    """The inverses along the last axis, and their least pivots. LAPACK's bits vary by processor."""
    work, least = matrices.copy(), np.full(matrices.shape[2], np.inf)
    for k in range(len(work)):
        column = work[:, k].copy()
        least = np.fmin(least, column[k])
        work[:, k], work[k, k] = 0, 1
        row = work[k] / column[k]
        work -= column[:, None] * row
        work[k] = row
    return work, least
