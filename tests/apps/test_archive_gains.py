"""A run gains `vectors` and `extensive` between jobs, with days and a month half written."""

import numpy as np
import pytest
import xarray

from gridlink import ConfigError, Grid
from tests.apps.half_written import half_written
from tests.apps.test_archive import dataset, start_archiver
from tests.harness import results
from tests.runs.test_edits import edit

DAY = 86400
TEXT = """
run.start = "2030-02-01"
[components.ocean]
ranks = 1
[components.ocean.outputs.surface]
every = "1d"
fields = { flow = { levels = 2 }, u = {}, v = {}, x = {} }
[components.archiver]
ranks = 2
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean", lag = "1d" }
"""
GAINED = TEXT.replace("= 2 }", "= 2, extensive = true }").replace(
    "x = {} }", 'x = {} }\nvectors = [["u", "v"]]'
)
GRID = Grid.rectilinear([0, 1], [-1, 1], angle=[[90]])
OPTIONS = "--monthly", "--grid", "1x2", "--region", "0,1,-1,1"


def put_days(link, first, last):
    for day in range(first, last):
        fields = {"flow": [[[8.0]]] * 2, "u": [[1.0]], "v": [[0.0]], "x": [[5.0]]}
        link.put("surface", day * DAY, fields)


@pytest.mark.parametrize("behind", [0, 1])
def test_no_file_has_values_of_both_meanings(start_run, behind):
    run = half_written(start_run, TEXT, f"gains{behind}")
    out = run.dir / "archive"
    with pytest.raises(ConfigError, match="only some ranks of archiver"):
        edit(run, GAINED).up()
    for text, days in (TEXT, (3, 3)), (GAINED, (3, 28)):
        edit(run, text).up()
        ranks = [start_archiver(run, *OPTIONS, rank=rank) for rank in range(2)]
        with run.join("ocean", grid=GRID) as link:
            put_days(link, *days)
        results(ranks), run.down()

    days = xarray.open_mfdataset(f"{out}/sea_*.nc", data_vars="minimal").load()
    np.testing.assert_allclose(days.x, 5)
    np.testing.assert_allclose(days.flow[:3], 8)
    np.testing.assert_allclose(days.flow[3:], 4)
    assert "area: sum" in xarray.load_dataset(out / "sea_2030-02-04.nc").flow.cell_methods
    month = dataset(out / "monthly")
    np.testing.assert_allclose(month.x, 5)
    assert month.flow.isnull().all() and month.v.isnull().all()
