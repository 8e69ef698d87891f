"""A run and a recording that 0.4.0 began, on a grid and with weights that it got wrong.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import os
import sys
import tempfile

import numpy as np
import pytest

import gridlink
from tests.harness import Run
from tests.support import stored
from tests.support.grids.gridfiles import EAST, NORTH, SEA, sheared, write
from tests.support.stories import globe
from tests.support.upgrade.weights_of_0_4_0 import OVERRUN

TEXT = """
[components.land]
ranks = 1
outputs.out = { every = 1, fields.q = { units = "m3 s-1", extensive = true } }
[components.ocean]
ranks = 1
inputs.in = { from = "land.out", max_behind = 5 }
[components.ice]
ranks = 1
inputs.in = { from = "land.out", max_behind = 5 }
"""


def history(folder):
    """0.4.0 lost its mask."""
    variables = {}
    for point, offset in ("T", 0), ("U", 0.5):
        lon, lat = sheared(*SEA.shape, offset=offset)
        variables |= {f"{point}LON": ("nj ni", lon, EAST), f"{point}LAT": ("nj ni", lat, NORTH)}
    data = "nj ni", np.where(SEA, 0.8, np.nan), {"coordinates": "TLON TLAT"}
    return gridlink.Grid.from_file(write(folder / "h.nc", variables | {"HTN": data, "aice": data}))


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        with run.up().join("land", grid=OVERRUN) as link:
            for t in (0, 1):
                link.put("out", t, {"q": np.ones(OVERRUN.shape)})
        with run.join("ocean", grid=globe(8, 4)) as link:
            assert link.get("in", 0)["q"].sum() < 51.5
        os.environ["GRIDLINK_RECORD"] = str(run.dir / "recording")
        with run.join("ice", grid=history(run.path)) as link:
            link.get("in", 0)
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "recording"))


def resumed(start_run):
    run = start_run(TEXT, up=False)
    stored.unpack("weights_of_0.4.0.tar.gz", run.dir)
    return run.up()


def test_its_next_read_has_the_right_weights_and_the_log_says_so(start_run):
    run = resumed(start_run)
    with run.join("ocean", grid=globe(8, 4)) as link:
        assert link.get("in", 1)["q"].sum() == pytest.approx(52, 1e-12)
    assert any("ocean.in is planned again" in log.read_text() for log in run.dir.glob("logs/b*"))


def test_they_go_on_with_their_grid_and_say_so(start_run, monkeypatch, caplog, tmp_path):
    run, grid = resumed(start_run), history(tmp_path)
    assert (grid.mask == SEA).all()
    with run.join("ice", grid=grid) as link:
        assert not link.get("in", 1)["q"].mask.any()
    monkeypatch.setenv("GRIDLINK_REPLAY", str(run.dir / "recording"))
    with run.join("ice", grid=grid) as link:
        assert not link.get("in", 0)["q"].mask.any()
    assert caplog.text.count("as Gridlink 0.4.0 made it") == 2


if __name__ == "__main__":
    store(sys.argv[1])
