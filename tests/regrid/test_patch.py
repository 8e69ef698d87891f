"""Patch recovery: smooth gradients on any grid, and small weights at any coast."""

import numpy as np
import pytest

from gridlink.grids.arrays import sums
from gridlink.grids.grid import Grid
from gridlink.regrid.weights import weights
from tests.support.plan.exchange import globe, tripolar
from tests.support.plan.fields import continents, smooth


def errors(method, source, target):
    rows = weights(method, source.cells(), target.cells())
    got = sums(rows.targets(), rows.weights * smooth(source)[rows.sources], len(rows))
    return (got - smooth(target))[np.diff(rows.starts) > 0]


def test_it_is_of_third_order():
    coarse, fine = (abs(errors("patch", globe(2 * n, n), globe(250, 131))).mean() for n in (20, 40))
    assert coarse / fine > 7


@pytest.mark.parametrize("columns", [72, 71])
def test_a_pole_is_no_coast(columns):
    cap = Grid.rectilinear(np.linspace(0, 360, 51), np.linspace(87, 90, 7))
    patch, bilinear = (errors(each, globe(columns, 36), cap) for each in ("patch", "bilinear"))
    assert abs(patch).max() < abs(bilinear).max() / 5


@pytest.mark.parametrize(
    "source",
    [globe(72, 36, continents(globe(72, 36))), tripolar(), tripolar(continents(tripolar()))],
)
def test_it_is_far_closer_than_bilinear_with_coasts_and_folds(source):
    patch, bilinear = (errors(each, source, globe(200, 101)) for each in ("patch", "bilinear"))
    assert len(patch) == len(bilinear)
    assert abs(patch).mean() < abs(bilinear).mean() / 3


@pytest.mark.parametrize("sea", [0.1, 0.4, 0.8])
@pytest.mark.parametrize("target", [globe(200, 101), globe(7, 5)])
def test_weights_stay_small_among_islands_and_straits(sea, target):
    dice = np.random.default_rng(0)
    masks = dice.random((36, 72)) < sea, dice.random(tripolar().shape) < sea
    for source in globe(72, 36, masks[0]), tripolar(masks[1]), globe(1, 9), globe(3, 2):
        rows = weights("patch", source.cells(), target.cells())
        np.testing.assert_allclose(rows.sums()[np.diff(rows.starts) > 0], 1, rtol=1e-13)
        assert sums(rows.targets(), abs(rows.weights), len(rows)).max() <= 5


@pytest.mark.parametrize("grid", [globe(24, 12), tripolar(continents(tripolar()))])
def test_equal_grids_copy(grid):
    rows = weights("patch", grid.cells(), grid.cells(), copies=True)
    np.testing.assert_array_equal(rows.sources, grid.cells().counted().index)
    assert (rows.weights == 1).all()
