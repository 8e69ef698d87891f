"""Overlaps on the sphere in extended precision, by a method and code unlike Gridlink's.

A cell is the signed sum of the areas south of its sides, so an overlap is a sum over pairs of
sides. Along each, tan(latitude) = a cos(longitude) + b sin(longitude) + c. Cells must be small,
and clear of the poles and the seam.
"""

import numpy as np

NODES, WEIGHTS = np.polynomial.legendre.leggauss(6)


def overlaps(ours, theirs):
    """Each is (lon, lat, whether sides follow parallels), with a row of corners for each cell."""
    near = True
    for a, b in zip(ours[:2], theirs[:2], strict=True):
        slack = np.ptp(a) / 100
        near = (
            near & (a.min(1)[:, None] < b.max(1) + slack) & (a.max(1)[:, None] > b.min(1) - slack)
        )
    i, j = np.nonzero(near)
    origin, found = ours[0][i, :1].astype("g"), np.zeros(near.shape)
    base = np.sin(np.radians(ours[1][i, 0].astype("g")))
    others = list(_sides(*theirs, j, origin))
    found[near] = sum(_below(p, q, base) for p in _sides(*ours, i, origin) for q in others)
    return found


def _sides(lon, lat, parallels, cells, origin):
    x, t = np.radians(lon[cells] - origin).T, np.tan(np.radians(lat[cells].astype("g"))).T
    for x0, x1, t0, t1 in zip(x, np.roll(x, -1, 0), t, np.roll(t, -1, 0), strict=True):
        if (x0 != x1).any():
            span = np.where(x0 == x1, 1, np.sin(x1 - x0))
            a = (t0 * np.sin(x1) - t1 * np.sin(x0)) / span
            b = (t1 * np.cos(x0) - t0 * np.cos(x1)) / span
            curve = np.array([0 * a, 0 * a, t0] if parallels else [a, b, 0 * a])
            yield np.minimum(x0, x1), np.maximum(x0, x1), np.sign(x1 - x0), curve


def _below(p, q, base):
    """The signed area between the base and the lower of two sides, which cross twice at most."""
    west = np.maximum(p[0], q[0])
    east = np.maximum(west, np.minimum(p[1], q[1]))
    a, b, c = p[3] - q[3]
    with np.errstate(all="ignore"):
        root = -b - np.copysign(np.sqrt(b * b + (a - c) * (a + c)), b)
        crossings = np.nan_to_num(2 * np.arctan([root / (c - a), (a + c) / root]))
    cuts = np.sort([west, *crossings.clip(west, east), east], axis=0)
    half = np.diff(cuts, axis=0) / 2
    x = cuts[:-1] + half * (1 + NODES[:, None, None])
    t = np.minimum(*(a * np.cos(x) + b * np.sin(x) + c for a, b, c in (p[3], q[3])))
    heights = t / np.sqrt(1 + t * t) - base
    return p[2] * q[2] * (WEIGHTS[:, None, None] * half * heights).sum(axis=(0, 1))
