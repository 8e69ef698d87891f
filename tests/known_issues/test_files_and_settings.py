"""Open bugs of forcing files, means and run files."""

import numpy as np

from gridlink import ConfigError
from tests.support.arrays.dated import with_land
from tests.support.stand_in.datasets import uniform
from tests.support.stand_in.dates import opened
from tests.support.stand_in.forced import DAY, run_file
from tests.support.stand_in.jobs import job
from tests.support.verdict import open_bug, outcome, promised


def test_four_of_five_records_that_are_missing_at_an_end_are_a_gap(tmp_path):
    days = [0, 5, 10, 15, 16, 17, 18]
    data = outcome(opened, [uniform(days, days)], tmp_path, until=9 * DAY)
    promised(isinstance(data, ConfigError), "they pass for another frequency")


@open_bug("values2-frozen-lakes")
def test_a_sea_that_is_truly_at_0_degrees_is_taken(tmp_path):
    half_frozen = with_land(4, "degC", standard_name="sea_surface_temperature")
    found = outcome(opened, [half_frozen], tmp_path, run_file('["x"]'))
    assert not isinstance(found, ConfigError) or "exactly 0" in str(found), found
    promised(not isinstance(found, ConfigError), found)


@open_bug("user/02")
def test_a_stand_in_that_is_started_by_hand_goes_on_at_once_with_more_ice(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 2), "0").result()
    run.down()
    promised(job(run.up(), tmp_path, (0, 2), "1d").wait() == 0, "the run must start once more")


def test_full_cover_that_is_packed_in_single_precision_is_no_more_than_1(tmp_path):
    cover = uniform([1, 1], [0, 1], units="1")
    cover.x.encoding = {"dtype": "i2", "scale_factor": np.float32(0.001), "_FillValue": -999}
    most = opened([cover], tmp_path, run_file('{ x = "1" }')).at("out", 0)["x"].max()
    promised(most == 1, most)
