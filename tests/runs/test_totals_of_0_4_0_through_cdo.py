"""A run in which 0.4.0 shared out totals by the source areas that a map of CDO states.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import re
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np

from tests.grids.gridfiles import EAST, NORTH, write
from tests.harness import Run, cli
from tests.runs import stored

ARCHIVE = "totals_through_cdo_0.4.0.tar.gz"
TEXT = """
[components.rivers]
ranks = 1
grid = "rivers.nc"
outputs.out = { every = 1, fields.q = { extensive = true } }
[components.sea]
ranks = 1
grid = "sea.nc"
inputs.in = { from = "rivers.out", weights = "map.nc" }
"""


def total(run, t):
    with run.join("rivers") as rivers, run.join("sea") as sea:
        rivers.put("out", t, {"q": np.ones((2, 4))})
        return sea.get("in", t, timeout=60)["q"].sum()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        files = [Path(scratch, f"{name}.nc") for name in ("rivers", "sea", "map")]
        for path, size in zip(files[:2], (90, 45), strict=True):
            lon, lat = np.arange(size / 2, 360, size), np.arange(size / 2 - 90, 90, size)
            write(path, {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)})
        cli("weights", *files[:2], "-o", files[2])
        with netCDF4.Dataset(files[2], "a") as file:
            file.CDO = "2.1"
        run = Run(scratch, TEXT)
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        total(run.up(), 0)
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "../*.nc"))


def test_totals_through_a_map_of_cdo_do_not_change_in_silence(start_run, tmp_path, caplog):
    stored.unpack(ARCHIVE, tmp_path)
    run = start_run(re.sub(r"\w+\.nc", lambda name: str(tmp_path / name[0]), TEXT), up=False)
    stored.unpack(ARCHIVE, run.dir)
    np.testing.assert_allclose(total(run.up(), 1), 8)
    assert "sea.in no longer shares out totals" in caplog.text
    run.down()
    with run.file.open("a") as file:
        file.write('[components.new]\nranks = 1\ninputs.in = "rivers.out"\n')
    np.testing.assert_allclose(total(run.up(), 2), 8)


if __name__ == "__main__":
    store(sys.argv[1])
