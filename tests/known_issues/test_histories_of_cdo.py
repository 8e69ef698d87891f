"""Open bugs of forcing files whose records only CDO's history tells of."""

import numpy as np
import pytest

from gridlink import ConfigError
from tests.bindings.test_forcing_dates import opened, put
from tests.bindings.test_totals_and_means import as_cdo_writes, divided, monthly, rain, redated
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
        as_cdo_writes(redated("setday,1 -monmean", "time: point")),
        redated("setday,1 -timselmean,30"),
        redated("mul mask.nc -setday,1 -monmean"),
    ],
)
@open_bug("clients40/04")
def test_all_means_that_cdo_has_dated_anew_are_asked_about(files, tmp_path):
    got = outcome(opened, files, tmp_path, rain("1d"))
    promised(isinstance(got, ConfigError), "they are put as snapshots")


@open_bug("a-part-of-a-daily-total")
def test_a_quarter_of_a_daily_total_is_put_every_six_hours(tmp_path):
    days = np.arange(4.0)[:, None] + [0, 1]
    files = monthly("time: sum", days, history="Mon: cdo -divc,4 -daysum a.nc b.nc")
    got = outcome(opened, files, tmp_path, rain("6h"))
    promised(not isinstance(got, ConfigError), got)


@open_bug("standins51/04")
def test_it_is_not_interpolated_if_it_was_dated_anew(tmp_path):
    history = "Mon: cdo divc,4 -settime,12:00:00 -daysum a.nc b.nc"
    got = outcome(opened, monthly("", None, np.arange(4) + 0.5, history), tmp_path, rain("6h"))
    promised(isinstance(got, ConfigError) or put(got, [1]) == [2], "it is blended with day 0")


@open_bug("a-redated-sum-of-snapshots")
def test_a_sum_of_snapshots_that_was_dated_anew_is_a_total(tmp_path):
    files = as_cdo_writes(redated("setday,1 -monsum", "time: point"))
    got = outcome(opened, files, tmp_path, rain("1d"))
    promised(isinstance(got, ConfigError), "a month's total is put every day")


@pytest.mark.parametrize(
    "command", ["mul -gec,1 -monsum r.nc", "mul wet.nc d.nc o.nc\nMon: cdo gec,1 -monsum"]
)
@open_bug("standins53/01")
def test_totals_stay_so_as_the_second_factor_after_their_own_mask(command, tmp_path):
    files, run = divided(command, "mm")
    got = outcome(opened, files, tmp_path, run)
    promised(isinstance(got, ConfigError), "a month's total is put every day")


@open_bug("standins53/03")
def test_an_older_sum_that_went_into_a_mask_makes_no_total(tmp_path):
    mask = "gtc,1 -timmean d.nc wet.nc\nMon: cdo monsum"
    files, run = divided(f"setunit,K -mul wet.nc t.nc o.nc\nMon: cdo {mask}", "K")
    got = outcome(opened, files, tmp_path, run)
    promised(not isinstance(got, ConfigError), got)
