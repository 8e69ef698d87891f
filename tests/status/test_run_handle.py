"""A user's own program drives and watches a run through the public interface alone."""

import numpy as np
import pytest

import gridlink
from gridlink import RunHandle
from gridlink.dates import time_label

RUN = """
run.start = "2030-01-01"
components.ocean = { ranks = 1, outputs.surface = { every = "1h", fields = ["sst"] } }
components.air = { ranks = 1, inputs.sea = { from = "ocean.surface" } }
"""


def test_a_script_starts_a_run_asks_it_and_stops_it(tmp_path):
    (tmp_path / "run.toml").write_text(RUN)
    is_sea = np.arange(8).reshape(2, 4) > 2
    grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90], mask=is_sea)
    handle = RunHandle(tmp_path / "run")
    assert not handle.exists
    handle.up(tmp_path / "run.toml")
    try:
        with gridlink.join("ocean", grid=grid, run=handle.path) as ocean:
            ocean.put("surface", 0, {"sst": np.ones((2, 4))})
            assert (handle.grid("ocean", timeout=60).mask == is_sea).all()
            (rank,) = (each for each in handle.status(60).ranks if each.component == "ocean")
            assert time_label(handle.spec(), rank.outputs["surface"]) == "2030-01-01 01:00"
    finally:
        handle.down()
    assert {each.name for each in handle.last_status().components} == {"ocean", "air"}
    with pytest.raises(gridlink.RunStopped):
        handle.raise_if_stopped()
