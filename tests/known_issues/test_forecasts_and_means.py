"""Open bugs of input that is hard to tell from other input: it is misread."""

from gridlink import ConfigError
from tests.bindings.forced import run_file, saved
from tests.bindings.test_forcing_dates import opened
from tests.bindings.test_forcing_labels import currents
from tests.bindings.test_forcing_times import uniform
from tests.known_issues.verdict import open_bug, outcome, promised


@open_bug("values2/08")
def test_files_that_are_missing_at_a_forecasts_spacing_are_a_gap(tmp_path):
    files = [uniform([hour], [hour / 24]) for hour in [*range(6), *range(6, 30, 3)]]
    got = outcome(opened, files, tmp_path)
    promised(isinstance(got, ConfigError), "two of three records are interpolated")


@open_bug("values4/04")
def test_eastward_winds_beside_unnamed_variables_are_not_turned_for_a_guest(tmp_path):
    data = currents(90.0, "degree", ("eastward_wind", "northward_wind"))
    grid = f'grid = {{ file = "{saved([data], tmp_path)[0]}", angle = "angle" }}'
    (made,) = opened([data], tmp_path, run_file('["u", "v", "a", "b"]', grid=grid)).grids.values()
    promised(made.cells().angle is None, "they are put along the grid's axes")
