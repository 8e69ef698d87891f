"""Whether a grid's centres and its corners describe the same cells."""

from functools import reduce

import numpy as np

from gridlink.errors import ConfigError
from gridlink.grids import polygons
from gridlink.grids.arrays import Bools, Floats, Ints, dot
from gridlink.grids.batches import in_batches
from gridlink.grids.cells import Cells
from gridlink.grids.readings import replaceable

_AT_ONE_END, _OUTSIDE, _FAR_OUTSIDE = 0.75, 1.1, 2.0
"""In diameters, from a centre to its cell's furthest corner. In the middle, that is a half."""
_STRETCHED = 2.0
"""A cell with its centre at one end has a stray corner if it is this many times as long as those
beside it. Otherwise the model's points merely lie there, as they often do round a pole."""


@replaceable
def refusal_of_centres(cells: Cells) -> str:
    """What `join` is to say of them: nothing, since wrong ones are refused at once."""
    check_centres(cells)
    return ""


def check_centres(cells: Cells) -> None:
    """Refuses an unmasked cell with a stray corner, and centres that are those of other cells."""
    is_off = np.concatenate(in_batches(lambda at: _is_off_centre(cells.take(at)), len(cells)))
    if not is_off.any():
        return
    off = cells.take(is_off)
    lat = off.centres()[1]
    chords = off.corners() - off.points()[:, None]
    reach = np.degrees(2 * np.arcsin(np.sqrt(dot(chords, chords).max(axis=1).clip(0, 4)) / 2))
    diameter = off.diameters()
    usual = _diameters_beside(cells, np.flatnonzero(is_off), np.flatnonzero(cells.mask & ~is_off))
    wrong = (reach > _AT_ONE_END * np.minimum(diameter, 90)) & (reach > _STRETCHED * usual)
    wrong &= (np.abs(lat) < 90) | (diameter > _STRETCHED * reach)
    wrong |= reach > _FAR_OUTSIDE * diameter
    if 2 * (outside := reach > _OUTSIDE * diameter).sum() > cells.mask.sum():
        wrong |= outside
    if wrong.any():
        at = np.where(wrong, reach, 0).argmax()
        lon, corners = off.centres()[0], zip(off.lon[at], off.lat[at], strict=True)
        raise ConfigError(
            f"cell {off.index[at]} is centred on ({lon[at]:.6g}, {lat[at]:.6g}), but has a corner "
            f"{reach[at]:.3g}° away: its (lon, lat) corners are "
            f"{', '.join(f'({x:.6g}, {y:.6g})' for x, y in corners)}. Mend the corners or the "
            f"centres; {wrong.sum():,} unmasked cells are like this."
        )


def _is_off_centre(cells: Cells) -> Bools:
    """A quick sieve, in plain degrees, which passes nearly all the cells of a sound grid."""

    def is_off(corners: Floats, centre: Floats) -> Bools:
        low, high = reduce(np.minimum, corners.T), reduce(np.maximum, corners.T)
        return np.asarray(np.abs(low + high - 2 * centre) > 0.4 * (high - low))

    lon, lat = cells.centres()
    east = cells.lon - lon[:, None]
    east -= 360 * np.rint(east / 360)
    return cells.mask & (is_off(east, np.zeros(1)) | is_off(cells.lat, lat))


def _diameters_beside(cells: Cells, places: Ints, sound: Ints) -> Floats:
    """Of the larger of the sound cells that come before and after each place."""
    if not len(sound):
        return np.full(len(places), 45.0)
    beside = sound[(np.searchsorted(sound, places) - [[1], [0]]).clip(0, len(sound) - 1)].ravel()
    diameters = polygons.measure(cells.lon[beside], cells.lat[beside]).diameter
    return np.asarray(diameters.reshape(2, -1).max(axis=0))
