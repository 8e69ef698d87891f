"""The library leaves a model's environment alone, and its forked children out of the run."""

import numpy as np
import pytest

from gridlink import Grid, PeerLost
from tests.bindings.compiling import build
from tests.bindings.netcdf_files import dataset

RUN = """
timeouts.lost = "3s"
[components.model]
ranks = 1
outputs.out = { every = 60, fields.x = { dtype = "float32" } }
[components.partner]
ranks = 1
inputs.in = "model.out"
"""


def test_a_grid_file_that_needs_a_plugin_leaves_none_in_the_environment(
    start_run, tmp_path, monkeypatch
):
    data, path = dataset(np.zeros((2, 2))), tmp_path / "grid.nc"
    data.to_netcdf(path, encoding={name: {"compression": "zstd"} for name in data.variables})
    monkeypatch.delenv("HDF5_PLUGIN_PATH", raising=False)
    assert "plugins: unset" in start_run(RUN).start([build("forks.c", tmp_path), path]).result()


def test_a_child_does_not_keep_a_dead_rank_alive(start_run, tmp_path):
    program, path, stay = build("forks.c", tmp_path), tmp_path / "grid.nc", tmp_path / "stay"
    dataset(np.zeros((2, 2))).to_netcdf(path)
    run = start_run(RUN)
    stay.touch()
    try:
        with pytest.raises(PeerLost), run.join("partner", grid=Grid.from_file(path)) as link:
            model = run.start([program, path, stay])
            assert link.get("in", 0, timeout=60)["x"].tolist() == [[1, 2], [3, 4]]
            link.get("in", 60, timeout=60)
    finally:
        stay.unlink()
    assert "child: UsageError" in model.result() and "closed" in model.output
