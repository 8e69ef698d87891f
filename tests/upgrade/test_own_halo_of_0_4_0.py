"""Up to 0.4.0, the first copy of a cell that a rank gave twice stood, even in its halo."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from tests.support.plan.halos import CELLS, HALO, LAT, LON, UNFILLED
from tests.support.stories import keep_old_grid, model


@pytest.mark.parametrize("extra", [{"mask": ~HALO}, {"angle": UNFILLED["angle"]}])
def test_a_run_that_was_begun_so_goes_on_and_warns(story, caplog, extra):
    run = story(model("ocean", puts=True))
    first = {name: values[:, :12] for name, values in extra.items()}
    begun = Grid.polygons(LON[:, :12], LAT[:, :12], cells=CELLS[:, :12], shape=(2, 12), **first)
    given = Grid.polygons(LON, LAT, cells=CELLS, shape=(2, 12), **extra)
    for t, grid in (0, begun), (10, given):
        with run.join("ocean", grid=grid, cells=CELLS, halo=HALO) as link:
            link.put("out", t, {"x": np.ones(CELLS.shape)})
        run.down(), keep_old_grid(run)
    assert "as Gridlink 0.4.0 made it" in caplog.text


def one_row(row, columns):
    """Its first cell is land, but not in the halo. The owned copy comes first."""
    lon, lat, cells, halo = (each[row, columns] for each in (LON, LAT, CELLS, HALO))
    return Grid.polygons(lon, lat, (cells % 12 > 0) | halo, cells=cells, shape=(2, 12))


def test_so_does_one_that_joins_without_its_halo(story, caplog):
    run = story(model("ocean", puts=True).replace("ranks = 1", "ranks = 2"))
    for t, columns in (0, np.s_[:12]), (10, np.s_[:]):
        links = [
            run.link("ocean", r, grid=one_row(r, columns), cells=CELLS[r, 1:-1]) for r in (0, 1)
        ]
        for link in links:
            link.put("out", t, {"x": np.ones(12)})
            link.close()
        run.down(), keep_old_grid(run)
    assert "as Gridlink 0.4.0 made it" in caplog.text


def test_a_late_rank_of_a_new_run_is_still_refused(story):
    run = story(model("ocean", puts=True).replace("ranks = 1", "ranks = 2"))
    run.link("ocean", 0, grid=one_row(0, np.s_[1:-1]), cells=CELLS[0, 1:-1])
    with pytest.raises(ConfigError, match="unclear which this rank owns"):
        run.link("ocean", 1, grid=one_row(1, np.s_[:]), cells=CELLS[1, 1:-1])
