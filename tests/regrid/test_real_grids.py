import numpy as np
import pytest

from gridlink.grids.grid import Grid
from gridlink.regrid.mapfile import read_rows
from gridlink.regrid.weights import weights
from tests.support.grids import shapes
from tests.support.grids.shapes import REAL_GRIDS

pytestmark = pytest.mark.skipif(not REAL_GRIDS.is_dir(), reason="the real grid files are absent")


@pytest.mark.parametrize(("name", "options"), shapes.real_grids())
@pytest.mark.parametrize("other", [shapes.regular(45), shapes.cube(21)])
def test_a_real_grid_conserves_against_a_global_one_both_ways(name, options, other):
    grid = Grid.from_file(REAL_GRIDS / name, **options)
    cells = grid.cells()
    found = shapes.delivered(weights("conservative", cells, other.cells()), grid, other)
    np.testing.assert_allclose(found, cells.area() * (cells.mask & ~cells.repeats()), rtol=1e-12)
    back = weights("conservative", other.cells(), cells)
    np.testing.assert_allclose(back.sums(), cells.mask, rtol=1e-12)


def grids_of(path):
    return [Grid.from_file(path, grid=side).cells() for side in ("source", "target")]


def test_weights_agree_with_tempestremap():
    path = REAL_GRIDS / "weights_tempest_cs20_to_triangles.nc"
    source, target = grids_of(path)
    ours, theirs = weights("conservative", source, target), read_rows(path, source, target)
    assert len(theirs.weights) == 16_324
    assert shapes.greatest_difference(ours, theirs) < 1e-10


def test_an_oasis_map_is_accepted_for_the_grid_set_that_it_was_made_from():
    source, target = (
        Grid.from_file(REAL_GRIDS / "oasis_torc_lmdz", grid=name).cells()
        for name in ("torc", "lmdz")
    )
    rows = read_rows(REAL_GRIDS / "weights_scrip_torc_to_lmdz_bilinear.nc", source, target)
    np.testing.assert_allclose(rows.sums(), target.mask, atol=1e-12)
