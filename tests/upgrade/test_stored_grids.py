"""A run and a recording that 0.3.0 began, on grids that are now read otherwise.

Never write the archive anew to make this pass. It is what `store` wrote under 0.3.0.
"""

import os
import sys
import tempfile

import numpy as np
import pytest
import xarray

import gridlink
from tests.harness import Run, gridlink_command
from tests.support import stored
from tests.support.stories import keep_old_grid

DAY = 86400
TEXT = """
[components.files]
ranks = 1
outputs.out = { every = "1d", fields = ["sst", "t2m"] }
[components.model]
ranks = 1
inputs.in = { from = "files.out", method = "nearest" }
"""


def reduced_grid(west=0):
    lon, lat = [], []
    for south, count in zip((-60, -30, 0, 30), (10, 12, 12, 10), strict=True):
        for start in west + np.arange(count) * 360 // count:
            lon.append([start, start + 360 // count, start + 360 // count, start])
            lat.append([south, south, south + 30, south + 30])
    return gridlink.Grid.polygons(lon, lat)


def force(run, until, *options):
    """0.3.0 masked the north, which the first field lacks."""
    t2m = np.arange(4.0)[:, None, None] + np.ones((2, 4))
    sst = np.where([[True], [False]], t2m, np.nan)
    time = "time", np.arange(4), {"units": "days since 2030-01-01"}
    xarray.Dataset(
        {"sst": (("time", "lat", "lon"), sst), "t2m": (("time", "lat", "lon"), t2m)},
        {"time": time, "lat": [-45.0, 45], "lon": [45.0, 135, 225, 315]},
    ).to_netcdf(run.path / "in.nc")
    options = "--stamped", "instant", "--until", until, *options
    command = gridlink_command("stand-in", "files", "in.nc", *options)
    return run.start(command, rank=0, env={"PYTHONPATH": os.environ.get("PYTHONPATH", "")}).result()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        force(run.up(), "2d")
        os.environ["GRIDLINK_RECORD"] = str(run.dir / "recording")
        with run.join("model", grid=reduced_grid()) as link:
            link.get("in", 0)
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "recording"))


def resumed(start_run):
    run = start_run(TEXT, up=False)
    stored.unpack("grids_of_0.3.0.tar.gz", run.dir)
    return run.up()


def test_they_go_on_with_their_grids_and_say_so(start_run, monkeypatch, caplog):
    keep_old_grid(run := resumed(start_run))
    assert "as Gridlink 0.3.0 made it" in force(run, "3d", "--origin", "2030-01-01")
    for variable, first in (("GRIDLINK_RECORD", 1), ("GRIDLINK_REPLAY", 0)):
        monkeypatch.setenv(variable, str(run.dir / "recording"))
        with run.join("model", grid=reduced_grid()) as link:
            for day in range(first, 4):
                assert link.get("in", day * DAY)["sst"][:22].tolist() == [day + 1] * 22
    assert caplog.text.count("as Gridlink 0.3.0 made it") == 2


def test_another_grid_is_still_refused(start_run):
    with pytest.raises(gridlink.ConfigError, match="differ from those"):
        resumed(start_run).join("model", grid=reduced_grid(west=1))


def test_a_run_file_may_take_the_advice_of_a_reader_that_now_refuses_its_grid(start_run, tmp_path):
    """0.3.0 let `angle = true` pass on rows that run south, and gave the grid no angle."""
    path = tmp_path / "south.nc"
    values = {"x": (("lat", "lon"), np.ones((2, 4)))}
    xarray.Dataset(values, {"lat": [45.0, -45], "lon": [45.0, 135, 225, 315]}).to_netcdf(path)
    text = TEXT + f'grid = {{ file = "{path}", angle = true }}'
    run = start_run(text)
    run.join("model", grid=gridlink.Grid.from_file(path)).close()
    run.down()
    with pytest.raises(gridlink.ConfigError, match="with no angle"):
        run.up().join("model")
    run.down()
    run.spec = start_run(text.replace(", angle = true", ""), up=False).spec
    run.up().join("model").close()
    run.down()
    run.spec = start_run(text.replace("angle = true", "mask = false"), up=False).spec
    with pytest.raises(gridlink.ConfigError, match="holds a different run"):
        run.up()


if __name__ == "__main__":
    store(sys.argv[1])
