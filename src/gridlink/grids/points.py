"""Grids of points, such as stations. A point is kept as a cell that has one corner and no area."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike

from gridlink.errors import ConfigError
from gridlink.grids import edges, polygons
from gridlink.grids.arguments import checked_mask, per_cell
from gridlink.grids.arrays import Bools, Floats

MAX_NAME = 256
"""In bytes."""


def checked(
    lon: ArrayLike, lat: ArrayLike, mask: ArrayLike | None
) -> tuple[Floats, Floats, Bools | None]:
    lon, lat = np.atleast_1d(edges.numbers(lon, "lon"), edges.numbers(lat, "lat"))
    if lon.shape != lat.shape or lon.ndim != 1 or not len(lon):
        raise ConfigError(
            f"lon has shape {lon.shape} and lat {lat.shape}. Each must be a list, with one number "
            "for each of at least one point."
        )
    exists = checked_mask(mask, lon.shape)
    lon, lat = per_cell(lon, "lon", lon.shape, exists), per_cell(lat, "lat", lat.shape, exists)
    wrong = (np.abs(lat) > 90 + edges.SINGLE_PRECISION) | (np.abs(lon) > edges.MOST_DEGREES)
    if (wrong := wrong & (True if exists is None else exists)).any():
        at = wrong.argmax()
        raise ConfigError(
            f"point {at} has longitude {lon[at]:g} and latitude {lat[at]:g}, which is no place on "
            "the sphere. Give degrees, longitudes first."
        )
    return lon, lat.clip(-90, 90), exists


def checked_names(names: Iterable[str], count: int) -> tuple[str, ...]:
    names = np.asarray(names).tolist() if hasattr(names, "dims") else names
    found = (names,) if isinstance(names, str) else tuple(names)
    if len(found) != count or not all(isinstance(name, str) for name in found):
        raise ConfigError(f"names must have one text for each of the {count} points.")
    for name in found:
        if not name.isprintable() or len(name.encode()) > MAX_NAME:
            raise ConfigError(
                f"{name[:40]!r} cannot name a point. Use up to {MAX_NAME} printable bytes."
            )
    return tuple(map(str, found))


def measure(lon: Floats, lat: Floats) -> polygons.Measures:
    """From coordinates shaped (points, 1). A point on a pole has every longitude."""
    lon, lat = lon[:, 0], lat[:, 0]
    found = polygons.Measures(np.zeros((len(lon), 9)))
    found.moment[:] = polygons.vectors(lon, lat)
    found.box[:] = np.stack([lon, lon + 360 * (np.abs(lat) == 90), lat, lat], axis=1)
    return found
