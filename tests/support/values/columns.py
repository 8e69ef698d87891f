"""Other levels by plain loops over the columns, and an atmosphere that puts such columns."""

from itertools import pairwise

import numpy as np

from tests.support.stories import globe

GRID = globe(6, 4)
PRESSURES, BOUNDS = [850, 500], [1050, 700, 0]
ON_LEVELS = '{ values = [850, 500], units = "hPa", along = "p" }'
IN_LAYERS = '{ bounds = [1050, 700, 0], units = "hPa", along = "edge" }'
OUTPUT = """
every = "6h"
fields.t = { units = "K", levels = 4 }
fields.p = { units = "Pa", levels = 4 }
fields.edge = { units = "Pa", levels = 5 }
"""
STEP = 6 * 3600


def state(t, shift=0):
    """At some cells and times, 850 hPa is below the lowest level."""
    surface = 9.5e4 + 1e4 * np.sin(np.asarray(GRID.index) + t / STEP)
    edge = np.array([0, 0.3, 0.6, 0.85, 1])[:, None, None] * surface
    p = (edge[1:] + edge[:-1]) / 2
    return {"t": 200 + 90 * (p / 1e5) ** 2 + t / STEP + shift, "p": p, "edge": edge}


def expected(puts, shift=0):
    """The means over these puts of `t` ON_LEVELS and IN_LAYERS, each with its fraction."""
    states = [state(t, shift) for t in puts]
    levels = np.array([interpolated(s["t"], s["p"] / 100, PRESSURES) for s in states])
    layers, shares = np.stack([averaged(s["t"], s["edge"] / 100, BOUNDS) for s in states], 1)
    return mean(levels, np.isfinite(levels) * 1.0), mean(layers, shares)


def mean(values, weights):
    total = weights.sum(0)
    return np.nansum(values * weights, 0) / np.where(total, total, np.nan), total / len(weights)


def _columns(values, heights):
    """Each column's place, and its values and heights, rising. NaN stands for invalid."""
    values, heights = (np.ma.filled(each.astype(float), np.nan) for each in (values, heights))
    for at in np.ndindex(values.shape[1:]):
        own, z = values[:, *at], heights[:, *at]
        way = 1 if z[0] < z[-1] else -1
        if np.isfinite(z).all() and (np.diff(z) * way >= 0).all() and z[0] != z[-1]:
            yield at, own[::way], z[::way]


def interpolated(values, heights, wanted, extend=False):
    found = np.full((len(wanted), *values.shape[1:]), np.nan)
    for at, own, z in _columns(values, heights):
        valid = np.flatnonzero(np.isfinite(own))
        for j, level in enumerate(wanted):
            if extend and len(valid):
                level = np.clip(level, z[valid[0]], z[valid[-1]])
            if level in z:
                found[j, *at] = own[list(z).index(level)]
            elif z[0] < level < z[-1]:
                k = np.searchsorted(z, level)
                found[j, *at] = np.interp(level, z[k - 1 : k + 1], own[k - 1 : k + 1])
    return found


def averaged(values, edges, bounds, extend=False):
    means = np.full((len(bounds) - 1, *values.shape[1:]), np.nan)
    shares = np.zeros_like(means)
    for at, own, z in _columns(values, edges):
        lows, highs = z[:-1].copy(), z[1:].copy()
        valid = np.flatnonzero(np.isfinite(own) & (highs > lows))
        if extend and len(valid):
            lows[valid[0]], highs[valid[-1]] = -np.inf, np.inf
        for j, (low, high) in enumerate(map(sorted, pairwise(bounds))):
            common = (np.minimum(highs, high) - np.maximum(lows, low)).clip(0)[valid]
            if common.any():
                means[j, *at] = common @ own[valid] / common.sum()
                shares[j, *at] = common.sum() / (high - low)
    return means, shares
