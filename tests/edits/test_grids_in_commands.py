"""`check` foresees whether an archiver or viewer can join with the grid that it would now take."""

import numpy as np
import pytest

from gridlink import Grid
from gridlink.apps.archive.region import within
from gridlink.apps.choices import regular_grid
from tests.harness import cli, gridlink_command, wait_until
from tests.support.edits.grids_in_commands import stopped, text_of
from tests.support.grids.gridfiles import EAST, NORTH, write
from tests.support.stories import put

LON, LAT = np.arange(10.0, 70, 10), np.arange(-15.0, 20, 10)


def assert_refused(run, old, same, other):
    text = run.file.read_text()
    for new in same, other:
        run.file.write_text(text.replace(old, new))
        done = cli("check", run.file, "--dir", run.dir)
        assert "has another grid" in done.stderr if new == other else not done.returncode, done


@pytest.mark.parametrize("options, value", [("--grid $SIZE", ""), ("${SIZE}", "--grid ")])
def test_a_variable_of_the_run_file_counts(story, options, value):
    env = f'[components.air.env]\nSIZE = "{value}12x6"\n'
    run = stopped(story, text_of(f"gridlink archive {options}", env), regular_grid(12, 6))
    assert_refused(run, "12x6", "012x6", "8x4")


def test_another_region_of_a_grid_that_the_run_file_names_is_refused(story, tmp_path):
    write(file := tmp_path / "a.nc", {"lon": ("lon", LON, EAST), "lat": ("lat", LAT, NORTH)})
    text = text_of("gridlink archive --region 0,35,-40,40")
    text = text.replace("command =", f'grid = "{file}"\ncommand =')
    run = stopped(story, text, within(Grid.from_file(file), (0, 35, -40, 40)))
    assert_refused(run, "0,35,", "1,34,", "15,45,")


def test_another_curvilinear_grid_of_the_same_shape_is_refused(story, tmp_path):
    lon, lat = np.meshgrid(LON, LAT)
    for name, shift in ("a.nc", 0), ("b.nc", 0), ("c.nc", 5):
        axes = {"lon": ("y x", lon + lat / 5 + shift, EAST), "lat": ("y x", lat + lon / 9, NORTH)}
        write(tmp_path / name, axes)
    text = text_of(f"gridlink archive --grid {tmp_path}/a.nc")
    assert_refused(stopped(story, text, Grid.from_file(tmp_path / "a.nc")), "a.nc", "b.nc", "c.nc")


def test_so_is_a_region_that_masks_other_cells_of_the_same_rows_and_columns(story, tmp_path):
    lon, lat = np.meshgrid(LON, LAT)
    axes = {"lon": ("y x", lon, EAST), "lat": ("y x", lat + lon / 9, NORTH)}
    write(file := tmp_path / "a.nc", axes)
    text = text_of(f"gridlink archive --grid {file} --region 0,90,-40,40")
    run = stopped(story, text, within(Grid.from_file(file), (0, 90, -40, 40)))
    assert_refused(run, "-40,40", "-39,39", "-40,19")
    assert cli("check", run.file, "--dir", run.dir, "--remask").returncode == 0


def test_a_viewer_whose_grid_is_taken_out_of_its_command_keeps_it(story):
    run = stopped(story, text_of("gridlink view --grid 12x6"), regular_grid(12, 6))
    run.file.write_text(text_of("gridlink view"))
    assert cli("check", run.file, "--dir", run.dir).returncode == 0
    put(run.up().link("ocean"), 0)
    run.start(gridlink_command("view", "--component", "air", "--dir", run.dir, "--port", 0))
    wait_until(lambda: any(rank.inputs.get("ocean") == 10 for rank in run.status().ranks))
