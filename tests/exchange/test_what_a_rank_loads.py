"""Each rank of a machine loads its libraries by itself, at every start and restart."""

import json

from tests.support.stories import pair

HEAVY = """
    asyncio cf_units cftime cryptography netCDF4 numpy.random prometheus_client psutil rich scipy
    ssl typer urllib3 xarray gridlink.broker gridlink.cli gridlink.cluster gridlink.launch
"""
RANK = """
import json, sys
import numpy as np
import gridlink

grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 7), np.linspace(-90, 90, 5))
cells = np.asarray(grid.index)
with (
    gridlink.join("ocean", rank=0, grid=grid, cells=cells) as ocean,
    gridlink.join("air", rank=0, grid=grid, cells=cells) as air,
):
    ocean.put("out", 0, {"x": np.ones(grid.shape)})
    assert air.get("ocean", 0)["x"].min() > 0.99
    ocean.checkpoint(10)
with open(sys.argv[1], "w") as file:
    json.dump(list(sys.modules), file)
"""


def test_a_plain_rank_loads_no_heavy_library_but_numpy(story, tmp_path):
    run = story(pair({"checkpoint_every": 10}))
    assert run.script(RANK, str(tmp_path / "modules")).wait() == 0
    loaded = set(json.loads((tmp_path / "modules").read_text()))
    assert "gridlink.client.link" in loaded
    assert not loaded & set(HEAVY.split())
