"""Input that is hard to tell from other input is not misread."""

import numpy as np
import xarray as xr

from gridlink import ConfigError, Grid, UsageError
from tests.support.arrays.levels import DEPTHS, at_depths, started
from tests.support.arrays.tiles import run_of
from tests.support.stand_in.datasets import uniform, winds_on_a_turned_grid
from tests.support.stand_in.dates import opened
from tests.support.verdict import outcome, promised


def test_files_that_are_missing_at_a_forecasts_spacing_are_a_gap(tmp_path):
    files = [uniform([hour], [hour / 24]) for hour in [*range(6), *range(6, 30, 3)]]
    got = outcome(opened, files, tmp_path)
    promised(isinstance(got, ConfigError), "two of three records are interpolated")


def test_eastward_winds_are_not_turned_for_a_guest_with_another_folder(start_run, tmp_path):
    run, stand_in, guest = winds_on_a_turned_grid(start_run, tmp_path)
    with guest("a", "b") as link:
        run.start(stand_in).result()
        got = outcome(link.get, "in", 0, timeout=60)
    promised(isinstance(got, ConfigError) or np.allclose(got["a"], 1), "they are turned")


def test_longitudes_with_no_units_that_could_be_column_numbers_are_checked(start_run):
    grid = Grid.rectilinear(np.arange(-180.5, 180), [0, 1])
    field = xr.DataArray(np.ones(grid.shape), {"x": np.arange(360.0)}, ("y", "x"))
    with run_of(start_run, '["t"]').join("a", grid=grid) as a:
        got = outcome(a.put, "out", 0, {"t": field})
    promised(isinstance(got, UsageError), "it is put half a turn away")


def test_a_list_that_repeats_a_level_is_held_to_the_run_files(start_run):
    with started(start_run, DEPTHS).join("sea") as link:
        got = outcome(link.put, "out", 0, {"z": list(at_depths(100, 100, 100))})
    promised(isinstance(got, UsageError), "100 m passes for 5, 15 and 30 m")
