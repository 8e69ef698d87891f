"""Open bugs of forcing files, means and run files."""

from gridlink import ConfigError
from tests.bindings.forced import DAY, run_file
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_times import uniform
from tests.bindings.test_stand_in_rejoins import job
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("known/21")
def test_four_of_five_records_that_are_missing_at_an_end_are_a_gap(tmp_path):
    days = [0, 5, 10, 15, 16, 17, 18]
    data = outcome(opened, [uniform(days, days)], tmp_path, until=9 * DAY)
    promised(isinstance(data, ConfigError), "they pass for another frequency")


@open_bug("user/02")
def test_a_stand_in_that_is_started_by_hand_goes_on_at_once_with_more_ice(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 2), "0").result()
    run.down()
    promised(job(run.up(), tmp_path, (0, 2), "1d").wait() == 0, "the run must start once more")
