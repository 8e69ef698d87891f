"""A run in which puts come before their reader joins."""

import netCDF4
import pytest

from tests.support.stories import GRID, pair, put


@pytest.fixture
def early(story, tmp_path):
    """The air's reads at 0 and 10 come from a file."""
    with netCDF4.Dataset(tmp_path / "first.nc", "w") as file:
        for name, size in zip(("lat", "lon"), GRID.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("x", "f8", ("lat", "lon"))[:] = 250
    run = story(pair(lag=20, initial=str(tmp_path / "first.nc")))
    put(run.link("ocean"), 0, 10, 20)
    return run, run.link("air")
