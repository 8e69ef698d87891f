"""Open bugs of forcing files whose records only CDO's history tells of."""

import pytest

from gridlink import ConfigError
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_totals_and_means import by_xarray_and_then_cdo, monthly, rain, redated
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("values31/08")
def test_a_mean_of_totals_is_refused_in_a_merges_second_variable(tmp_path):
    history = "Mon: cdo merge m.nc z.nc o.nc\nMon: cdo monmean i.nc m.nc"
    (data,) = monthly("time: sum", history=history)
    got = outcome(opened, [data.rename(x="snow").assign(x=data.x)], tmp_path, rain("1month"))
    promised(isinstance(got, ConfigError), "it is put as the month's total")


@pytest.mark.parametrize(
    "files",
    [
        redated("setday,1 -monmean", "time: point"),
        by_xarray_and_then_cdo(*redated("setday,1 -monmean", "time: point"), "copy"),
        redated("setday,1 -timselmean,30"),
        redated("mul mask.nc -setday,1 -monmean"),
    ],
)
@open_bug("clients40/04")
def test_all_means_that_cdo_has_dated_anew_are_asked_about(files, tmp_path):
    got = outcome(opened, files, tmp_path, rain("1d"))
    promised(isinstance(got, ConfigError), "they are put as snapshots")
