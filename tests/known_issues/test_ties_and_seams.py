"""Where `SCRIPR` takes other sources than OASIS3-MCT's does."""

from math import acos, cos, radians, sin

import numpy as np

from tests.support.oasis.jobs import Boxes
from tests.support.oasis.weights import GLOBE, reduced, regrid, smooth
from tests.support.verdict import open_bug, promised

__all__ = ["regrid"]


def distance(*degrees):
    """By the formula in SCRIP's user guide."""
    x, y, u, v = map(radians, degrees)
    return acos(cos(y) * cos(v) * (cos(x) * cos(u) + sin(x) * sin(u)) + sin(y) * sin(v))


@open_bug("scripr-differs")
def test_a_tie_goes_to_the_source_that_rounding_makes_nearer(regrid):
    source, target = (
        Boxes("from", (0, 360, 72), (10, 15, 1)),
        Boxes("to", (2.5, 357.5, 71), (9, 14, 1)),
    )
    nearest = [
        np.argmin([distance(lon, 11.5, other, 12.5) for other in source.lon]) for lon in target.lon
    ]
    got = regrid("DISTWGT LR SCALAR LATLON 1 1", source, target, np.arange(72.0))
    assert np.isin(got - np.arange(71), (0, 1)).all()
    promised((got == nearest).all(), f"{(got != nearest).sum()} of 71 ties go the other way")


def by_bilinear_and_by_distance(regrid, kind, source, target):
    settings = f"BILINEAR {kind} SCALAR LATLON 1", f"DISTWGT {kind} SCALAR LATLON 1 4"
    found = [regrid(setting, source, target, smooth(source)) for setting in settings]
    assert abs(np.array(found) - smooth(target)).max() < 0.5
    return found


@open_bug("scripr-differs")
def test_a_seam_across_0_degrees_has_no_quadrangles(regrid):
    """OASIS was seen to find none there. Its guide then gives a target the four nearest."""
    source, target = Boxes("from", (0, 360, 36), (-90, 90, 18)), Boxes("to", (1, 3, 1), (31, 33, 1))
    promised(np.allclose(*(got := by_bilinear_and_by_distance(regrid, "LR", source, target))), got)


@open_bug("scripr-differs")
def test_a_reduced_grid_from_south_to_north_gives_the_four_nearest(regrid):
    """So OASIS's guide says."""
    source = reduced()
    source.planes[1] *= -1
    source.planes[10] = 0
    promised(np.allclose(*(got := by_bilinear_and_by_distance(regrid, "D", source, GLOBE))), got)


@open_bug("scripr-differs")
def test_scripr_takes_an_edge_of_one_latitude_for_a_parallel(regrid):
    """SCRIP's edges are straight in longitude and latitude, so the target is in the north cell."""
    source, target = Boxes("from", (0, 40, 1), (0, 60, 2)), Boxes("to", (15, 25, 1), (30, 35, 1))
    source.planes[2:6] += (source.planes[6:10] - 30) / 10
    setting = "CONSERV LR SCALAR LATLON 1 FRACAREA FIRST"
    (got,) = regrid(setting, source, target, np.array([0.0, 1]))
    assert 0.5 < got < 1.001
    promised(got > 0.999, got)
