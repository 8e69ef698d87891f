"""Weights that are computed here differ from those of OASIS3-MCT 5.2 in some cells."""

from tests.known_issues.verdict import open_bug, promised
from tests.oasis.test_weights_of_odd_grids import GLOBE, reduced, regrid, smooth  # noqa: F401


@open_bug("oasis/02")
def test_bicubic_from_the_outer_rows_of_a_reduced_grid_is_as_in_oasis(regrid):  # noqa: F811
    got = regrid("BICUBIC D SCALAR LATITUDE 1", reduced(), GLOBE, smooth(reduced()))
    promised(abs(got[0] - 1.97822326818) < 1e-9, f"the first cell has {got[0]}")
