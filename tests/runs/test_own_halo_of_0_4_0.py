"""Up to 0.4.0, the first copy of a cell that a rank gave twice stood, even in its halo."""

import numpy as np
import pytest

from gridlink import Grid
from tests.plan.test_halos_that_differ import CELLS, HALO, LAT, LON, UNFILLED
from tests.runs.stories import model


@pytest.mark.parametrize("extra", [{"mask": ~HALO}, {"angle": UNFILLED["angle"]}])
def test_a_run_that_was_begun_so_goes_on_and_warns(story, caplog, extra):
    run = story(model("ocean", puts=True))
    first = {name: values[:, :12] for name, values in extra.items()}
    begun = Grid.polygons(LON[:, :12], LAT[:, :12], cells=CELLS[:, :12], shape=(2, 12), **first)
    given = Grid.polygons(LON, LAT, cells=CELLS, shape=(2, 12), **extra)
    for t, grid in (0, begun), (10, given):
        with run.join("ocean", grid=grid, cells=CELLS, halo=HALO) as link:
            link.put("out", t, {"x": np.ones(CELLS.shape)})
        run.down(), run.up()
    assert "as Gridlink 0.4.0 made it" in caplog.text
