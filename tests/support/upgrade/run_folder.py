"""The run that is stored in each format of shard files."""

import tempfile

import numpy as np

from tests.harness import Run, wait_until
from tests.support import stored
from tests.support.mishaps import cut_power
from tests.support.stories import GRID, NORTH, SOUTH, check, globe, model, put, table, values

COARSE = globe(3, 1)
READS = {
    "ocean": {"lag": 10},
    "mean": {"source": "ocean", "reduce": "mean", "every": 80},
    "coarse": {"source": "ocean", "grid": "coarse", "every": 20, "delivery": "direct"},
}
TEXT = model("ocean", 2, puts=True, checkpoint_every=40) + model(
    "air", reads=READS, checkpoint_every=40
)
GRIDS = {"": GRID, "coarse": COARSE}


def steps(ocean, air, times):
    for t in times:
        for link, cells in zip(ocean, (SOUTH, NORTH), strict=True):
            put(link, t, cells=cells)
        if air.due("ocean", t):
            check(air.get("ocean", t), t - 10)
        if air.due("mean", t):
            check(air.get("mean", t), t - 35)
        if air.due("coarse", t):
            area = np.reshape(GRID.area, (4, 3, 2))
            expected = np.average(values(t).reshape(4, 3, 2), (0, 2), area)
            np.testing.assert_allclose(air.get("coarse", t)["x"][0].data, expected, rtol=1e-13)


def run_file(archive):
    return table("storage", durability="disk") + TEXT if "power_cut" in str(archive) else TEXT


def store(archive):
    """Stop a run in the middle of a mean, past a checkpoint."""
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, run_file(archive)).up()
        ocean = [run.join("ocean", r, grid=GRID, cells=c) for r, c in enumerate((SOUTH, NORTH))]
        air = run.join("air", grid=GRIDS)
        steps(ocean, air, range(0, 70, 10))
        for link in (*ocean, air):
            link.checkpoint(40)
        if "power_cut" in str(archive):
            wait_until(lambda: all(link.restart_time == 40 for link in (*ocean, air)))
            cut_power(run, (*ocean, air))
        else:
            for link in (*ocean, air):
                link.close()
            run.down()
        stored.pack(run.dir, archive)
