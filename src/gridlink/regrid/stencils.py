"""Interpolation among centres that lie in rows, in the plane of longitude and latitude.

It needs no corners. Each function gives the targets that it can serve, and their sources.
"""

from typing import NamedTuple

import numpy as np

from gridlink.grids import polygons
from gridlink.grids.arrays import Bools, Floats, Ints, dot
from gridlink.grids.search import BoxTree, enclose

Centres = tuple[Floats, Floats]
"""Longitudes and latitudes, in degrees."""

WIDEST_SEAM = 10
"""In steps from one centre to the next."""
_ON_EDGE = 1e-9
_NEWTON_STEPS = 12


class Quadrangles(NamedTuple):
    """For each of some targets, the four centres round it, and its place between them."""

    targets: Ints
    corners: Ints
    """(targets, 4), at (0, 0), (1, 0), (1, 1) and (0, 1) of `along` and `across`."""
    along: Floats
    across: Floats

    def bilinear(self) -> Floats:
        """(targets, 4)"""
        return _products((1 - self.along, self.along), (1 - self.across, self.across))

    def bicubic(self) -> Floats:
        """(targets, 4, 4): Hermite's weights of a value, and of its ∂/∂i, ∂/∂j and ∂²/∂i∂j."""
        (x, dx), (y, dy) = _hermite(self.along), _hermite(self.across)
        return np.stack([_products(a, b) for b in (y, dy) for a in (x, dx)], axis=-1)


def on_lattice(source: Centres, shape: tuple[int, ...], target: Centres) -> Quadrangles:
    """For rows of equal length. Where quadrangles overlap the first stands, and a seam is last."""
    index = np.arange(len(source[0])).reshape(shape)
    points = polygons.vectors(*source)
    inner, seam = (
        np.stack([s[:-1, :-1], s[:-1, 1:], s[1:, 1:], s[1:, :-1]], axis=-1).reshape(-1, 4)
        for s in (index, index[:, [-1, 0]])
    )
    rings = np.concatenate([inner, seam[_closes(points[index.take([-2, -1, 0], 1, mode="wrap")])]])
    asked, ring = BoxTree(enclose(points[rings])).meeting(
        enclose(polygons.vectors(*target)[:, None])
    )
    order = np.lexsort((ring, asked))
    return _located(source, target, asked[order], rings[ring[order]])


def _closes(ends: Floats) -> Bools:
    """Whether each pair of rows goes round, by their last two centres and their first.

    In a region, the way from the last to the first is long, or leads back over the grid.
    """
    step, seam = np.diff(ends[:-1] + ends[1:], axis=1).swapaxes(0, 1)
    most = np.where(dot(step, seam) > 0, WIDEST_SEAM, 1.5)
    return np.asarray(dot(seam, seam) <= most**2 * dot(step, step))


def on_reduced(source: Centres, target: Centres) -> Quadrangles:
    """For rows along circles of latitude, each with its own number of cells."""
    targets, cells = from_rows(source, target, 2, 2)
    return _located(source, target, targets, cells.reshape(-1, 4)[:, [0, 1, 3, 2]])


def cubic_on_reduced(
    source: Centres, target: Centres, unmasked: Bools | None = None
) -> tuple[Ints, Ints, Floats]:
    """Targets, their 16 sources, and Lagrange's weights: along four rows, then across them.

    Masked cells lower the order. A row needs two cells, and a target the rows on either side.
    Beyond an outer row it extrapolates from two, as SCRIP does, but by at most their distance.
    """
    places, exists = _rows_round(source, target, 4)
    targets, cells = np.arange(len(places)), _cells_of(source, target[0], places, 4)
    used = np.ones(cells.shape, bool) if unmasked is None else unmasked[cells]
    rows = exists & (used.sum(axis=2) > 1)
    along = _lagrange(_turned(source[0][cells] - target[0][targets, None, None]), used)
    across = _lagrange(source[1][cells[..., 0]] - target[1][targets, None], rows)
    weights = (along * across[..., None]).reshape(-1, 16)
    sound = np.isfinite(weights).all(axis=1)  # A row may have fewer than four cells.
    sound &= (rows | ~exists)[:, 1:3].all(axis=1)
    sound &= exists[:, 1:3].all(axis=1) | (across.min(axis=1) >= -1)
    return targets[sound], cells.reshape(-1, 16)[sound], weights[sound]


def from_rows(source: Centres, target: Centres, count: int, width: int) -> tuple[Ints, Ints]:
    """The targets that have `count` rows round them, and `width` cells of each row."""
    rows, exists = _rows_round(source, target, count)
    targets = np.flatnonzero(exists.all(axis=1))
    return targets, _cells_of(source, target[0][targets], rows[targets], width)


def _rows_round(source: Centres, target: Centres, count: int) -> tuple[Ints, Bools]:
    """From the south, with whether the grid has each. If not, it is given as the outer row."""
    latitudes = np.unique(source[1])
    below = np.searchsorted(latitudes[:-1], target[1], "right") + (target[1] > latitudes[-1])
    rows = below[:, None] + np.arange(count) - count // 2
    return rows.clip(0, len(latitudes) - 1), (rows >= 0) & (rows < len(latitudes))


def _cells_of(source: Centres, lon: Floats, rows: Ints, width: int) -> Ints:
    row_of = np.unique(source[1], return_inverse=True)[1]
    keys = row_of * 512.0 + source[0] % 360
    order, lengths = np.argsort(keys, kind="stable"), np.bincount(row_of)
    steps = np.arange(width) - width // 2
    east = np.searchsorted(keys[order], rows * 512.0 + lon[:, None] % 360, "right")
    first = (np.cumsum(lengths) - lengths)[rows][..., None]
    return order[first + (east[..., None] + steps - first) % lengths[rows][..., None]]


@np.errstate(all="ignore")
def _located(source: Centres, target: Centres, targets: Ints, corners: Ints) -> Quadrangles:
    """Of candidates in ascending order of targets, each target's first that holds it."""
    west = source[0][corners[:, 0]]
    lon = _turned(source[0][corners] - west[:, None])
    a, b, c, d = (lon + 1j * source[1][corners]).T
    wanted = _turned(target[0][targets] - west) + 1j * target[1][targets]
    twist, (u, v) = a - b + c - d, np.full((2, len(targets)), 0.5)
    for _ in range(_NEWTON_STEPS):
        miss = wanted - (a + (b - a) * u + (d - a) * v + twist * u * v)
        by_u, by_v = b - a + twist * v, d - a + twist * u
        area = (by_u.conj() * by_v).imag
        u, v = u + (miss.conj() * by_v).imag / area, v + (by_u.conj() * miss).imag / area
    holds = (np.maximum(abs(u - 0.5), abs(v - 0.5)) <= 0.5 + _ON_EDGE) & (abs(miss) <= _ON_EDGE)
    kept = np.flatnonzero(holds & (np.ptp(lon, axis=1) <= 180))
    kept = kept[np.diff(targets[kept], prepend=-1) > 0]
    return Quadrangles(targets[kept], corners[kept], u[kept].clip(0, 1), v[kept].clip(0, 1))


def _turned(degrees: Floats) -> Floats:
    return np.asarray(degrees - 360 * np.round(degrees / 360))


def _products(x: tuple[Floats, Floats], y: tuple[Floats, Floats]) -> Floats:
    return np.stack([x[0] * y[0], x[1] * y[0], x[1] * y[1], x[0] * y[1]], axis=1)


def _hermite(t: Floats) -> tuple[tuple[Floats, Floats], tuple[Floats, Floats]]:
    """The weights of the values at 0 and 1, and of the slopes there."""
    rise = t * t * (3 - 2 * t)
    return (1 - rise, rise), (t * (t - 1) ** 2, t * t * (t - 1))


@np.errstate(all="ignore")
def _lagrange(nodes: Floats, used: Bools) -> Floats:
    """The weights at 0 of a polynomial through the used nodes of the last axis."""
    others = nodes[..., None, :]
    factors = others / (others - nodes[..., None])
    idle = np.eye(nodes.shape[-1], dtype=bool) | ~used[..., None, :]
    return np.where(used, np.where(idle, 1, factors).prod(axis=-1), 0)
