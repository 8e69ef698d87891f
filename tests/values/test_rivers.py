"""Rivers on a running cluster, through edits of how they arrive."""

import numpy as np

from gridlink.config.spec import EARTH_RADIUS
from tests.harness import PATIENCE
from tests.support.edits.earlier_fields import text
from tests.support.edits.redecompose import resume
from tests.support.stories import GRID, globe


def test_edits_turn_a_total_into_a_flux_then_spread_it_then_turn_it_back(story):
    put = '{ bergs = { units = "m3/s", extensive = true } }'
    total, flux = '["bergs"]', '{ bergs = { units = "mm day-1" } }'
    near, far = ', strays = "nearest"', ', strays = "nearest", spread = "30000km"'
    sea = globe(6, 4, mask=GRID.index % 6 > 2)
    area = sea.cells().unmasked().area() * EARTH_RADIUS**2
    run, got = story(text(put, total + near)), []
    for t, edit in enumerate(["", flux + near, flux + far, total + far]):
        if edit:
            resume(run, text(put, edit))
        with run.link("ocean") as ocean, run.link("air", grid=sea) as air:
            ocean.put("out", t, {"bergs": np.ones(GRID.shape)})
            got.append(air.get("in", t, timeout=PATIENCE)["bergs"].compressed().copy())
        run.down()
    np.testing.assert_allclose(got[1], got[0] / area * 86_400_000, rtol=1e-12)
    np.testing.assert_allclose(got[2], 24 / area.sum() * 86_400_000, rtol=1e-12)
    np.testing.assert_allclose(got[3], 24 * area / area.sum(), rtol=1e-12)
