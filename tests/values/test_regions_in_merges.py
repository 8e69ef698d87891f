"""An interpolating map gives a merged part its values, and the grids give its share."""

import netCDF4
import numpy as np
import pytest

from gridlink.regrid.export import write_map
from tests.support.meanings import band, holds
from tests.support.plan.merges import RUN


def write_without(path, method, source, target, unlinked):
    """As from a maker that links no target whose centre lies outside the sources."""
    write_map(path, method, source.cells(), target.cells(), 1)
    with netCDF4.Dataset(path, "a") as file:
        file["S"][:] *= ~np.isin(file["row"][:] - 1, unlinked)


@pytest.mark.parametrize("normalize", ["covered", "cell"])
@pytest.mark.parametrize("unlinked", [[], [0, 3]], ids=["extrapolated", "not"])
def test_a_region_counts_for_the_share_that_it_covers(story, tmp_path, normalize, unlinked):
    sea, air = band(1.5, 2.5, 3.5, 4.5, 5.2), band(0, 2, 4, 6, 8)
    write_without(path := tmp_path / "map.nc", "nearest", sea, air, unlinked)
    run = story(RUN.replace("map.nc", str(path)) + f'inputs.in.normalize = "{normalize}"')
    run.link("a", grid=sea).put("out", 0, {"x": np.array([[1.0, 2, 3, 4]])})
    run.link("c", grid=air).put("out", 0, {"x": np.zeros(air.shape)})
    frame = run.link("b", grid=air).get("in", 0)
    holds(frame, "x", [0.25, 2, 0.6 * 4, 0], 1)
    np.testing.assert_allclose(frame.fraction("x", part="sea"), [[0.25, 1, 0.6, 0]], 1e-12)
