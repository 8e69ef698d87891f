"""Fortran and C read `patch`, `conserve` and `spread`, on a region across the date line."""

import numpy as np
import pytest

from gridlink import Grid
from gridlink.config.spec import EARTH_RADIUS
from tests.support.compiling import build

RUN = """
[components.air]
ranks = 1
outputs.out.every = 1
outputs.out.fields = { wind = {}, sun = {}, runoff = { units = "m3 s-1", extensive = true } }

[components.ocean]
ranks = 1
[components.ocean.inputs.air]
from = "air.out"
fields = { wind.method = "patch", sun = { method = "bilinear", conserve = "scale" } }
[components.ocean.inputs.rivers]
from = "air.out"
strays = "nearest"
spread = "600km"
fields.runoff.units = "m s-1"
"""
AIR = Grid.rectilinear(range(-180, 181, 10), range(-85, 86, 10))
SEA = Grid.rectilinear(range(170, 191, 5), range(0, 16, 5))


def wind(grid):
    _, y, z = grid.cells().points().T
    return (y * y + z).reshape(grid.shape)


@pytest.mark.parametrize("source", ["coast.f90", "coast.c"])
def test_a_compiled_model_gets_smooth_winds_and_whole_totals(start_run, tmp_path, source):
    program, run = build(source, tmp_path), start_run(RUN)
    ocean, (sun, runoff) = run.start([program]), np.zeros((2, *AIR.shape))
    sun[9, 0], runoff[12, 5] = 300, 7  # The river's mouth is to the north-east of the sea.
    with run.join("air", grid=AIR) as link:
        link.put("out", 0, {"wind": wind(AIR), "sun": sun, "runoff": runoff})
        link.put("out", 1, {"wind": sun, "sun": sun * np.nan, "runoff": runoff})
    got = np.array(ocean.result().split(), float).reshape(3, *SEA.shape)
    np.testing.assert_allclose(got[0], wind(SEA), atol=3e-4)
    assert (got[1] * SEA.area).sum() == pytest.approx(300 * AIR.area[9, 0], 1e-12)
    assert got[1, 0, 1] > 0
    plume = np.isin(SEA.index, [7, 10, 11])
    np.testing.assert_allclose(got[2], plume * 7 / (SEA.area[plume].sum() * EARTH_RADIUS**2))
