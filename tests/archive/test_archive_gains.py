"""A run gains `vectors` and `extensive` between jobs, with days and a month half written."""

import numpy as np
import pytest
import xarray

from gridlink import ConfigError
from tests.harness import results
from tests.support.archive.archiver import dataset, start_archiver
from tests.support.archive.gains import GRID, OPTIONS, TEXT, put_days
from tests.support.edits.editing import edit
from tests.support.upgrade.half_written import half_written

GAINED = TEXT.replace("= 2 }", "= 2, extensive = true }").replace(
    "x = {} }", 'x = {} }\nvectors = [["u", "v"]]'
)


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
