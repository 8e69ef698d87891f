"""A run in which 0.4.0 shared out totals by the source areas that a map of CDO states.

Never write the archive anew to make this pass. It is what `store` wrote under 0.4.0.
"""

import re
import sys
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError
from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.grids.gridfiles import EAST, NORTH, write

ARCHIVE = "totals_through_cdo_0.4.0.tar.gz"
SEA = np.arange(32).reshape(4, 8) != 9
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


def text_of(archive):
    masked = TEXT.replace('"sea.nc"', '{ file = "sea.nc", mask = "mask" }')
    return masked if "coast" in archive else TEXT


def total(run, t):
    with run.join("rivers") as rivers, run.join("sea") as sea:
        rivers.put("out", t, {"q": np.ones((2, 4))})
        return sea.get("in", t, timeout=60)["q"].sum()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        files = [Path(scratch, f"{name}.nc") for name in ("rivers", "sea", "map")]
        for path, size in zip(files[:2], (90, 45), strict=True):
            lon, lat = np.arange(size / 2, 360, size), np.arange(size / 2 - 90, 90, size)
            axes = {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)}
            write(path, axes)
        cli("weights", *files[:2], "-o", files[2])
        with netCDF4.Dataset(files[2], "a") as file:
            file.CDO = "2.1"
            if "coast" in archive:
                write(files[1], axes | {"mask": ("lat lon", SEA * 1)})
                file["mask_b"][:], rows = SEA.ravel(), file["row"][:] - 1
                file["S"][:] *= SEA.ravel()[rows]
                overlaps = file["S"][:] * file["area_b"][:][rows]
                file["area_a"][:] = np.bincount(file["col"][:] - 1, overlaps)
        run = Run(scratch, text_of(archive))
        run.dir.mkdir()
        run.folder.token_file.touch(0o600)
        run.folder.token_file.write_text("stored")
        total(run.up(), 0)
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "token", "../*.nc"))


def resumed(start_run, tmp_path, archive):
    stored.unpack(archive, tmp_path)
    run = start_run(
        re.sub(r"\w+\.nc", lambda name: str(tmp_path / name[0]), text_of(archive)), up=False
    )
    stored.unpack(archive, run.dir)
    return run


def test_a_total_that_today_s_weights_would_lose_on_a_coast_is_kept(start_run, tmp_path):
    run = resumed(start_run, tmp_path, "totals_to_a_coast_0.4.0.tar.gz").up()
    np.testing.assert_allclose([total(run, t) for t in (1, 2, 3)], 8)
    run.down()
    assert cli("rewind", "--dir", run.dir, "--to", 0).returncode == 0
    np.testing.assert_allclose(total(run.up(), 0), 8)
    run.down()
    text = run.file.read_text() + '[components.new]\nranks = 1\ninputs.in = "rivers.out"\n'
    with pytest.raises(ConfigError, match="in place of the map"):
        edit(run, text).up()
    edit(run, re.sub(r'weights = ".*"', 'strays = "nearest"', text))
    np.testing.assert_allclose(total(run.up(), 1), 8)


@pytest.mark.parametrize("word", ["drop", "nearest"])
def test_a_run_that_0_6_0_gave_weights_that_lose_it_must_state_strays(start_run, tmp_path, word):
    run = resumed(start_run, tmp_path, "totals_to_a_coast_0.6.0.tar.gz").up()
    with pytest.raises(ConfigError, match=r'"q" is extensive.*strays = "drop"'):
        total(run, 2)
    run.down()
    kept = r"\g<0>, " if word == "drop" else ""
    edit(run, re.sub(r'weights = ".*"', f'{kept}strays = "{word}"', run.file.read_text()))
    assert total(run.up(), 2) == pytest.approx(8 if word == "nearest" else 7.646, abs=1e-3)


def test_totals_through_a_map_of_cdo_with_no_coast_go_on(start_run, tmp_path):
    run = resumed(start_run, tmp_path, ARCHIVE)
    np.testing.assert_allclose(total(run.up(), 1), 8)
    run.down()
    with run.file.open("a") as file:
        file.write('[components.new]\nranks = 1\ninputs.in = "rivers.out"\n')
    np.testing.assert_allclose(total(run.up(), 2), 8)


if __name__ == "__main__":
    store(sys.argv[1])
