"""A run gains `vectors` and `extensive` between jobs, with days and a month half written."""

import numpy as np
import pytest
import xarray

from gridlink import Grid
from tests.apps.half_written import half_written
from tests.apps.test_archive import dataset, start_archiver
from tests.harness import results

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
    run.spec = start_run(GAINED, up=False).spec
    run.up()
    ranks = [start_archiver(run, *OPTIONS, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=GRID) as link:
        put_days(link, 3, 28)
    assert "changed their meaning" in results(ranks)[behind]

    days = xarray.open_mfdataset(f"{out}/sea_*.nc", data_vars="minimal").load()
    half = np.where(np.arange(2) == behind, 1, np.nan)
    np.testing.assert_allclose(days.x, 5)
    np.testing.assert_allclose(days.flow[3:], 4)
    for day in (1, 2):
        np.testing.assert_allclose(days.flow[day, :, :, 0], [4 * half] * 2)
        np.testing.assert_allclose(days.v[day, :, 0], half, atol=1e-3)
        np.testing.assert_allclose(days.u_fraction[day, :, 0], np.nan_to_num(half))
    assert "area: sum" in xarray.load_dataset(out / "sea_2030-02-02.nc").flow.cell_methods
    month = dataset(out / "monthly")
    np.testing.assert_allclose(month.x, 5)
    assert month.flow[0, :, 1 - behind].isnull().all()
    assert (month.flow.fillna(4) == 4).all()
