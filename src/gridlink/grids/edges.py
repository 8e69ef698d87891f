"""The edges of a rectilinear grid: checking them, and measuring what lies between them."""

import numpy as np
from numpy.typing import ArrayLike

from gridlink.errors import ConfigError
from gridlink.grids.arrays import Bools, Floats, Ints

ROUND_OFF = 1e-10
"""Edges closer than this, in degrees, are one edge. It is 0.01 mm on the Earth."""

SINGLE_PRECISION = 1e-4
"""How far, in degrees, a coordinate that was once a 32-bit number may be from its true value."""

LAST_BIT = 3.1e-5
"""The step, in degrees, from one 32-bit longitude near 360 to the next."""

MOST_DEGREES = 1080
"""From the first edge of longitude to the last."""


class HandedOver(np.ndarray):
    """A view of an array that its maker will not change, so that a grid may keep it as it is."""


def numbers(values: ArrayLike, name: str) -> Floats:
    """A float64 copy, with NaN for masked entries. What is `HandedOver` need not be copied."""
    if isinstance(values, HandedOver):
        return np.require(values, np.float64, ["C_CONTIGUOUS", "WRITEABLE", "ENSUREARRAY"])
    try:
        if hasattr(values, "filled"):
            values = np.ma.filled(np.ma.asarray(values, np.float64), np.nan)
        return np.array(values, np.float64, order="C")
    except (TypeError, ValueError) as error:
        raise ConfigError(f"{name} must be an array of numbers: {error}") from None


def checked_longitudes(values: ArrayLike) -> Floats:
    """Edges that run one way. A jump such as 359, 0, 1 is taken as crossing the meridian."""
    edges = _vector(values, "lon_edges")
    if not _is_monotonic(edges):
        edges = edges - 360 * np.cumsum(np.round(np.diff(edges, prepend=edges[0]) / 360))
    _require_monotonic(edges, "lon_edges")
    if np.abs(np.diff(edges)).max() > 360 + SINGLE_PRECISION or np.ptp(edges) > MOST_DEGREES:
        raise ConfigError(
            f"lon_edges run from {edges[0]:g} to {edges[-1]:g}, which is too far round the "
            "sphere. They must be in degrees."
        )
    return edges


def two_readings(lon: Floats) -> str:
    """Why these edges are refused, if they are: one column's cannot show that they jump."""
    if len(lon) > 2 or not 0 < lon[0] - lon[1] < 360 - SINGLE_PRECISION:
        return ""
    return (
        f"lon_edges of [{lon[0]:g}, {lon[1]:g}] may run east across a jump, or west. Give them "
        f"rising: [{lon[0]:g}, {lon[1] + 360:g}], or else [{lon[1]:g}, {lon[0]:g}]."
    )


def checked_latitudes(values: ArrayLike) -> Floats:
    edges = _vector(values, "lat_edges")
    if np.abs(edges).max() > 90 + SINGLE_PRECISION:
        raise ConfigError(
            f"lat_edges run from {edges[0]:g} to {edges[-1]:g}, past a pole. Give longitudes "
            "first, and end polar cells at the pole: np.clip(lat_edges, -90, 90)."
        )
    edges = np.clip(edges, -90, 90)
    _require_monotonic(edges, "lat_edges")
    return edges


def _vector(values: ArrayLike, name: str) -> Floats:
    edges = numbers(values, name)
    if edges.ndim != 1 or len(edges) < 2:
        raise ConfigError(
            f"{name} has shape {edges.shape}, but must be one row of at least two edges. "
            "For a grid that is not rectilinear, use Grid.polygons."
        )
    if not np.isfinite(edges).all():
        place = int(np.argmin(np.isfinite(edges)))
        raise ConfigError(f"{name}[{place}] is {edges[place]}, but every edge must be finite.")
    return edges


def _steps(edges: Floats) -> Floats:
    steps = np.diff(edges)
    return steps if steps[0] > 0 else -steps


def _is_monotonic(edges: Floats) -> bool:
    return bool(_steps(edges).min() > 4 * ROUND_OFF)


def _require_monotonic(edges: Floats, name: str) -> None:
    if not _is_monotonic(edges):
        place = int(np.argmax(_steps(edges) <= 4 * ROUND_OFF))
        raise ConfigError(
            f"{name} must rise or fall throughout, but [{place}] is {edges[place]:g} and "
            f"[{place + 1}] is {edges[place + 1]:g}."
        )


def intervals(edges: Floats) -> tuple[Floats, Floats]:
    """The lower and upper end of each row or column, whichever way the edges run."""
    return np.minimum(edges[:-1], edges[1:]), np.maximum(edges[:-1], edges[1:])


def whole_turns(degrees: Floats) -> Floats:
    return 360 * np.rint(degrees / 360)


def is_short(degrees: Floats) -> Bools:
    """Numbers such as 45.25 are the same in any precision."""
    return np.asarray(degrees * 1024 == np.rint(degrees * 1024))


def is_rounded(degrees: Floats) -> Bools:
    """Whether they look as if they came from 32-bit numbers. Between others, no edge ever moves.

    A 32-bit number ends in 29 zero bits, and one half way between two in 27. One that was in
    radians may have changed its last bits on the way. Near 0, any error is only round-off.
    """
    least = degrees - whole_turns(degrees)
    in_degrees = least.view(np.int64) & (2**27 - 1) == 0
    in_radians = (degrees * (np.pi / 180)).view(np.int64) + 2 & (2**29 - 1) <= 4
    found: Bools = in_degrees | in_radians
    if found.any():
        found &= (np.abs(least) > 2**24 * ROUND_OFF) & ~is_short(degrees)
    return found


def rounding_of(lines: tuple[Floats, ...], rounding: float) -> float:
    """How far rounding may part these lattices' lines: not at all, if they are exact.

    One number may look rounded by chance, so an axis goes by most of those that could show it.
    """
    return rounding * any(2 * is_rounded(x).sum() > (~is_short(x)).sum() for x in lines)


def onto(
    values: Floats, low: Floats, high: Floats, most: Floats | float, parts: int = 1000
) -> Floats:
    """Each value, or else that end of its interval from which only rounding parts it.

    Rounding is up to `most` degrees, and one of so many `parts` of the interval.
    """
    end = np.where(values - low < high - values, low, high)
    apart = np.abs(end - values)
    is_rounded = (apart > ROUND_OFF) & (apart <= np.minimum(most, (high - low) / parts))
    return np.where(is_rounded, end, values)


def leeway(widths: Floats, rounding: float) -> Floats:
    """How far cells' corners may move. Neighbours must agree, so only the tiniest hold back."""
    return np.minimum(rounding, widths / 4)


def leeway_of_edges(lines: Floats, rounding: float) -> Floats:
    """For each edge, so that the cells on both its sides move it alike."""
    widths = np.pad(np.abs(np.diff(lines)), 1, "edge")
    return np.asarray(np.minimum(rounding, np.minimum(widths[:-1], widths[1:]) / 1000))


def closed(lon: Floats, rounding: float) -> Floats:
    """A target's edges, of which any that is a turn from the first but for rounding is just so."""
    turn = np.full(len(lon), 360.0)
    most = leeway_of_edges(lon, rounding_of((lon,), rounding))
    return onto(lon, lon[0] - turn, lon[0] + turn, most)


def middles(edges: Floats) -> Floats:
    return (edges[:-1] + edges[1:]) / 2


def band(south: Floats, north: Floats) -> Floats:
    """sin(north) - sin(south), to full precision even in thin bands and at the poles."""
    from_pole = np.minimum((90 - south) + (90 - north), (90 + south) + (90 + north)) / 2
    return np.asarray(2 * np.sin(np.radians(from_pole)) * np.sin(np.radians(north - south) / 2))


def areas(lon: Floats, lat: Floats, row: Ints, column: Ints) -> Floats:
    return band(*intervals(lat))[row] * np.radians(np.abs(np.diff(lon)))[column]


def across(west: Floats, east: Floats) -> Floats:
    """The longitude part of the integrals of the three components of position."""
    middle, width = np.radians((west + east) / 2), np.radians(east - west)
    chord = 2 * np.sin(width / 2)
    return np.stack([chord * np.cos(middle), chord * np.sin(middle), width], axis=1)


def upward(south: Floats, north: Floats) -> Floats:
    """The latitude part of those integrals. Times `across`, it is a cell's moment."""
    middle, height = np.radians((south + north) / 2), np.radians(north - south)
    series = height**3 / 6 * (1 - height**2 / 20 * (1 - height**2 / 42 * (1 - height**2 / 72)))
    excess = np.where(height < 0.1, series, height - np.sin(height))
    outward = excess / 2 + np.sin(height) * np.cos(middle) ** 2
    return np.stack([outward, outward, np.sin(height) * np.sin(middle) * np.cos(middle)], axis=1)


def originals(lon: Floats) -> Ints:
    """For each column, the first that is in the same place: itself, unless it is a turn later."""
    along = np.abs(lon - lon[0])
    low, high = along[:-1], along[1:]
    tolerance = np.minimum(SINGLE_PRECISION, (high - low) / 100)
    back = 360 * ((low + tolerance) // 360)
    first = np.searchsorted(low, low - back - tolerance)
    apart = np.maximum(np.abs(low[first] + back - low), np.abs(high[first] + back - high))
    return np.where(apart <= tolerance, first, np.arange(len(low)))


def source_columns(lon: Floats) -> tuple[Floats, Floats]:
    """The columns' intervals, less any part beyond a full turn that is not a whole repeat."""
    low, high = intervals(lon)
    reach = np.where(originals(lon) == np.arange(len(low)), 360.0, np.inf)
    return np.clip(low, lon[0] - reach, lon[0] + reach), np.clip(
        high, lon[0] - reach, lon[0] + reach
    )
