"""A job of 0.4.0 ended while the archiver's rank over land was days behind the others."""

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError
from tests.harness import results
from tests.support.archive.land import SEA, archivers, put, text
from tests.support.edits.editing import edit
from tests.support.upgrade.half_written import half_written


@pytest.mark.parametrize("ranks", [2, 4, 7])
def test_the_old_ranks_finish_its_days_and_new_ones_its_month(start_run, ranks):
    run = half_written(start_run, text(4), "own_cells")
    with pytest.raises(ConfigError, match="only some ranks of archiver"):
        edit(run, text(3)).up()
    for count, days in (4, range(12, 14)), (ranks, range(14, 28)):
        with edit(run, text(count)).up().join("ocean", grid=SEA) as ocean:
            processes = archivers(run)
            put(ocean, days)
        results(processes), run.down()
    names = [f"sea_2030-02-{day:02}.nc" for day in range(1, 29)]
    for name, value in (*zip(names, range(28), strict=True), ("monthly/sea_2030-02.nc", 13.5)):
        with netCDF4.Dataset(run.dir / "archive" / name) as file:
            field = file["x"][0]
        assert field.mask.ravel().tolist() == [True] * 6 + [False] * 18
        np.testing.assert_allclose(field.compressed(), value, atol=1e-12)
