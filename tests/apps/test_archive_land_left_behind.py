"""A job of 0.4.0 ended while the archiver's rank over land was days behind the others."""

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError
from tests.apps.half_written import half_written
from tests.harness import gridlink_command, results
from tests.runs.stories import INDEX, globe
from tests.runs.test_edits import edit

DAY = 86400
SEA = globe(6, 4, mask=INDEX >= 6)


def text(ranks):
    return f"""
run = {{ start = "2030-02-01", end = "28d" }}
[components.ocean]
ranks = 1
outputs.out = {{ every = "1d", fields.x = "K" }}
[components.archiver]
ranks = {ranks}
inputs.sea = {{ from = "ocean.out", every = "1d", reduce = "mean", lag = "1d" }}
"""


def archivers(run):
    command = gridlink_command("archive", "--component", "archiver", "--monthly")
    return [run.start(command, rank) for rank in range(run.spec.components["archiver"].ranks)]


def put(ocean, days):
    for day in days:
        ocean.put("out", day * DAY, {"x": np.full(SEA.shape, float(day))})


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
