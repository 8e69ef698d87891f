"""Open bugs of forcing files, means and run files."""

import numpy as np

from gridlink import ConfigError, RunHandle
from gridlink.apps.stand_in import stand_in
from gridlink.forcing import Forcing, grid
from tests.bindings.forced import DAY, run_file, saved
from tests.bindings.netcdf_files import dataset, grid_of
from tests.bindings.test_dates_and_zeros import with_land
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_fields import ONES, SOUTH
from tests.bindings.test_forcing_times import uniform
from tests.bindings.test_stand_in_rejoins import job, up_anew
from tests.known_issues.verdict import open_bug, outcome, promised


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


@open_bug("parts8/04")
def test_a_mask_widens_for_a_record_that_the_sample_missed(start_run, tmp_path, monkeypatch):
    monkeypatch.setattr(grid, "MOST_LAYERS", 8)
    monkeypatch.setenv("GRIDLINK_RANK", "0")
    paths = saved([dataset(np.stack([SOUTH, ONES, *[SOUTH] * 30]), days=range(32))], tmp_path)
    run = start_run(run_file())
    stand_in(RunHandle(run.dir), "files", Forcing(paths, until=0))
    for _ in range(2):
        up_anew(run)
        error = outcome(stand_in, RunHandle(run.dir), "files", Forcing(paths, until=DAY))
    promised(error is None, error)


def test_full_cover_that_is_packed_in_single_precision_is_no_more_than_1(tmp_path):
    cover = uniform([1, 1], [0, 1], units="1")
    cover.x.encoding = {"dtype": "i2", "scale_factor": np.float32(0.001), "_FillValue": -999}
    most = opened([cover], tmp_path, run_file('{ x = "1" }')).at("out", 0)["x"].max()
    promised(most == 1, most)


@open_bug("user/02")
def test_a_read_from_before_the_mask_widened_is_filled_as_in_an_unbroken_run(start_run, tmp_path):
    def first_read(missing):
        run = start_run(run_file(read='fill = "nearest"'))
        job(run, tmp_path, missing, "0").result()
        with run.join("model", grid=grid_of(4)) as link:
            return link.get("in", 0)["x"].tolist()

    with_later_files, without = first_read((2, 1)), first_read((2, 2))
    promised(without == with_later_files, without)
