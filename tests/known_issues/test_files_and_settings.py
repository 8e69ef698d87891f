"""Open bugs of forcing files, means and run files."""

import numpy as np

from gridlink import ConfigError
from tests.bindings.forced import DAY, run_file
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_times import uniform
from tests.bindings.test_stand_in_rejoins import job
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.plan.test_maps_keep_their_word import Exchange, couple, globe, second_order


@open_bug("known/21")
def test_four_of_five_records_that_are_missing_at_an_end_are_a_gap(tmp_path):
    days = [0, 5, 10, 15, 16, 17, 18]
    data = outcome(opened, [uniform(days, days)], tmp_path, until=9 * DAY)
    promised(isinstance(data, ConfigError), "they pass for another frequency")


@open_bug("user/02")
def test_a_stand_in_goes_on_by_itself_with_ice_that_reaches_further(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 2), "0").result()
    run.down()
    promised(job(run.up(), tmp_path, (0, 2), "1d").wait() == 0, "it needs --redecompose")


@open_bug("values2/04")
def test_a_second_order_map_gives_fraction_times_value_beside_invalid_sources(tmp_path):
    coupling = couple(weights=second_order(tmp_path)[0], normalize="cell")
    flux = np.ma.masked_equal([0, 0, 100, 100, 100, 0, 100, 0.0], 0)
    values, fractions = Exchange(coupling, globe(8, 1), globe(16, 1)).read({"f": flux})["f"]
    promised(np.allclose(values.filled(0), 100 * fractions), f"{values} with {fractions}")
