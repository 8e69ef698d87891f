"""Open bugs of forcing files, means and run files."""

import numpy as np

from gridlink import ConfigError
from tests.bindings.forced import DAY, run_file, saved
from tests.bindings.netcdf_files import dataset
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_times import uniform
from tests.bindings.test_stand_in_rejoins import job
from tests.harness import gridlink_command
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.plan.test_maps_keep_their_word import Exchange, couple, globe, second_order
from tests.runs.test_edits import edit


@open_bug("known/21")
def test_records_that_are_missing_at_the_start_of_a_file_are_a_gap(tmp_path):
    days = [0, 2, 4, 6, 7, 8, 9]
    data = outcome(opened, [uniform(days, days)], tmp_path, until=9 * DAY)
    promised(isinstance(data, ConfigError), "days 1, 3 and 5 are interpolated")


@open_bug("user/02")
def test_a_stand_in_goes_on_with_ice_that_reaches_further(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 2), "0").result()
    promised(job(run, tmp_path, (0, 2), "1d").wait() == 0, "the second job is refused")


@open_bug("parts3/07")
def test_values_under_the_mask_are_refused_if_one_of_two_readers_is_renamed(start_run, tmp_path):
    text = """
        components.files.ranks = 1
        components.files.outputs.one = { every = "1d", fields = ["x"] }
        components.files.outputs.two = { every = "1d", fields = ["y"] }
        components.model = { ranks = 1, inputs = { one = "files.one", two = "files.two" } }
    """
    data = dataset(np.ones((2, 2, 4)), days=[0, 1])
    data["x"][:, 0, 0] = np.nan
    data["y"] = data["x"].copy()
    command = gridlink_command("stand-in", "files", *saved([data], tmp_path), "--until")
    (run := start_run(text)).start([*command, "0"]).result()
    run.down()
    data["y"][:] = 1
    saved([data], tmp_path)
    second = edit(run, text.replace('two = "', 'new = "')).up().start([*command, "1d"])
    promised(second.wait() == 1, "the job only warns")


@open_bug("values2/04")
def test_a_second_order_map_gives_fraction_times_value_beside_invalid_sources(tmp_path):
    coupling = couple(weights=second_order(tmp_path)[0], normalize="cell")
    flux = np.ma.masked_equal([0, 0, 100, 100, 100, 0, 100, 0.0], 0)
    values, fractions = Exchange(coupling, globe(8, 1), globe(16, 1)).read({"f": flux})["f"]
    promised(np.allclose(values.filled(0), 100 * fractions), f"{values} with {fractions}")
