"""A read is exact for the corners as given, or for common corners that only rounding parts."""

import numpy as np
import pytest

from gridlink.grids.grid import Grid
from tests.support.grids.exact_overlaps import overlaps
from tests.support.grids.gridfiles import quads
from tests.support.plan.exchange import couple
from tests.support.plan.single_precision import read
from tests.support.plan.totals import TOTAL

CORNERS = {
    **dict.fromkeys(["lattice", "boxes", "quads"], ((0, 1, 2, 3),)),
    "triangles": ((0, 1, 2), (0, 2, 3)),
    "flipped": ((0, 1, 3), (1, 2, 3)),
}
BOXED = "lattice", "boxes"
LINES = {
    "same": np.arange(7.0),
    "uneven": np.array([0, 0.9, 1, 2, 2.1, 3, 4]),
    "finer": np.arange(13) / 2,
    "coarser": np.arange(0.0, 7, 3),
    "3 to 2": np.arange(7) / 1.5,
    "mixed": np.array([0, 1, 1.1, 2, 3, 3.9, 4, 5, 6]),
}
"""In widths of a source."""


def corners(kind, lines, dtype, common=None):
    """Lines or corners that the source has too take the type `common`."""
    steps = np.array(np.meshgrid(LINES[lines], LINES[lines]))
    degrees, shared = [[[280.1]], [[45.1]]] + 0.7 * steps, steps % 1 == 0
    shared = shared if kind in BOXED else shared.all(axis=0)
    degrees = np.where(shared, degrees.astype(common or dtype), degrees.astype(dtype)).astype("f8")
    lon, lat = (quads(each)[..., CORNERS[kind]] for each in degrees)
    return lon.reshape(-1, lon.shape[-1]), lat.reshape(-1, lon.shape[-1]), kind in BOXED


def grid(kind, lon, lat, parallels, mask=None):
    if kind != "lattice":
        return Grid.polygons(lon, lat, mask=mask, parallels=parallels)
    mask = None if mask is None else mask.reshape(6, 6)
    return Grid.rectilinear(np.unique(lon), np.unique(lat), mask=mask)


@pytest.mark.parametrize("theirs", list(CORNERS)[:-1])
@pytest.mark.parametrize("ours", CORNERS)
@pytest.mark.parametrize("lines", LINES)
@pytest.mark.parametrize("types", [("f4", "f8"), ("f8", "f4")], ids="-".join)
def test_a_read_agrees_with_exact_overlaps(theirs, ours, lines, types):
    sources, targets = corners(theirs, "same", types[0]), corners(ours, lines, types[1])
    values, chance = np.random.default_rng(0).random((2, len(sources[0])))
    source, target = grid(theirs, *sources, chance > 0.2), grid(ours, *targets)
    field, area = np.ma.array(1 + values, mask=chance < 0.4), target.area.ravel()
    given = shared = overlaps(targets, sources) * ~field.mask
    is_alike = source.size == target.size and (theirs in BOXED) == (ours in BOXED)
    if lines != "3 to 2" and (is_alike or theirs == ours == "lattice"):
        shared = overlaps(corners(ours, lines, *types[::-1]), sources) * ~field.mask

    found, fraction = read(couple(normalize="cell"), source, target, field)
    np.testing.assert_allclose(found.filled(0), given @ field.data / area, 0, 1e-8)
    np.testing.assert_allclose(fraction, given.sum(axis=1) / area, 0, 1e-8)

    found, fraction = read(couple(), source, target, field)
    covered, flux = shared.sum(axis=1) / area, shared @ field.data / area
    assert found.mask[covered < 1e-17].all()
    np.testing.assert_allclose(found.filled(0) * covered, flux, 0, 1e-8)
    assert (found * fraction).filled(0) @ area / (flux @ area) == pytest.approx(1, 1e-10)
    total = shared.sum(axis=0) @ (field.data / source.area.ravel())
    assert read(TOTAL, source, target, field)[0].sum() == pytest.approx(total, 1e-10)
