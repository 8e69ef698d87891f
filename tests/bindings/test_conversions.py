import datetime as dt

import cftime
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from gridlink import UsageError
from gridlink.client.model_time import model_time
from gridlink.config.spec import RunSpec
from tests.support.netcdf_files import grid_of

NOLEAP = RunSpec(components={}, start="2032-02-28 00:00:00", calendar="365_day")


@pytest.mark.parametrize(
    "t",
    [
        np.int32(86400),
        dt.timedelta(days=1),
        pd.Timedelta("24h"),
        np.timedelta64(1, "D"),
        np.timedelta64(86400 * 10**9, "ns"),
        cftime.DatetimeNoLeap(2032, 3, 1),
        dt.date(2032, 3, 1),
        dt.datetime(2032, 3, 1, 2, tzinfo=dt.timezone(dt.timedelta(hours=2))),
        pd.Timestamp("2032-03-01"),
        np.datetime64("2032-03-01T00:00:00.000000000"),
        xr.DataArray([cftime.DatetimeNoLeap(2032, 3, 1)])[0],
    ],
    ids=repr,
)
def test_every_spelling_of_the_second_day(t):
    seconds = model_time(NOLEAP, t)
    assert seconds == 86400 and type(seconds) is int


@pytest.mark.parametrize(
    ("t", "message"),
    [
        (0.1 + 0.2, "whole seconds"),
        (3600.0, "whole seconds"),
        (True, "whole seconds"),
        (np.True_, "whole seconds"),
        ("1h", "whole seconds"),
        (np.arange(2), "whole seconds"),
        (dt.timedelta(seconds=0.5), "whole seconds"),
        (pd.Timedelta(1, "ns"), "whole seconds"),
        (np.timedelta64(1, "M"), "whole seconds"),
        (np.timedelta64(1500, "ms"), "whole seconds"),
        (np.datetime64("NaT", "s"), "whole seconds"),
        (np.datetime64("10000-01-01"), "cftime date"),
        (dt.datetime(2032, 3, 1, microsecond=1), "whole seconds"),
        (dt.date(2032, 2, 29), "does not exist"),
        (cftime.Datetime360Day(2032, 3, 1), "360_day calendar"),
    ],
    ids=repr,
)
def test_what_is_no_model_time_is_refused(t, message):
    with pytest.raises(UsageError, match=message):
        model_time(NOLEAP, t)


def test_a_date_needs_the_runs_start():
    with pytest.raises(UsageError, match="set `start`"):
        model_time(RunSpec(components={}), dt.date(2030, 1, 1))


def test_xarray_goes_in_and_comes_out_by_date(start_run):
    run = start_run("""
        run = { start = "2030-02-30", calendar = "360_day" }
        [components.a]
        ranks = 1
        outputs.out = { every = "1d", fields = { x = { units = "K" }, ice = { levels = 3 } } }
        [components.b]
        ranks = 1
        inputs.in = { from = "a.out" }
    """)
    x = np.array([[1, np.nan, np.nan, np.nan], [2, 4, 6, 6]])
    sent = xr.Dataset({"x": (("j", "i"), x), "ice": (("n", "j", "i"), [x, 2 * x, 3 * x])})
    with run.join("a", grid=grid_of(4)) as a, run.join("b", grid=grid_of(2)) as b:
        a.put("out", dt.timedelta(0), sent)
        a.put("out", cftime.Datetime360Day(2030, 3, 1), {"x": sent.x, "ice": sent.ice})
        for t in (cftime.Datetime360Day(2030, 2, 30), np.timedelta64(24, "h")):
            assert b.due("in", t)
            got = b.get("in", t).to_xarray()
            np.testing.assert_allclose(got.x, [[1, np.nan], [3, 6]])
            np.testing.assert_allclose(got.x_fraction, [[0.5, 0], [1, 1]])
            np.testing.assert_allclose(got.ice[2], 3 * got.x)
            assert got.x.attrs == {"units": "K"} and got.ice.dims[1:] == got.x.dims
