"""A stand-in throws its inputs away, so their settings should not matter."""

import subprocess

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import DAY, saved
from tests.support.stand_in.jobs import up_anew

HEAT = {"heat": np.ones((2, 4))}
RUN = """
    [components.files]
    ranks = 1
    outputs.out = { every = "1d", fields = ["x"] }
    inputs.air = { from = "model.air", areas = "model" }
    [components.model]
    ranks = 1
    outputs.air = { every = "1d", fields = ["heat"] }
    inputs.in = "files.out"
"""


def test_it_replaces_a_model_that_had_areas_of_its_own(start_run, tmp_path):
    run, paths = start_run(RUN), saved([dataset(np.ones((2, 4)))], tmp_path)
    with run.join("model", grid=grid_of(4)) as link:
        stand_in = run.start(gridlink_command("stand-in", "files", *paths, "--until", "0"))
        link.put("air", 0, HEAT)
        assert not stand_in.wait(), stand_in.output


@pytest.mark.parametrize("own_grid", ["", ', grid = "sea"'])
def test_it_does_so_in_a_run_that_has_begun(start_run, tmp_path, own_grid):
    run = start_run(RUN.replace('areas = "model"', f'areas = "model"{own_grid}'))
    paths, plain = saved([dataset(np.ones((2, 4)))], tmp_path), grid_of(4)
    grid = Grid.rectilinear(plain.lon, plain.lat, model_area=1.01 * plain.area)
    with (
        run.join("files", grid={"": grid, "sea": grid}) as files,
        run.join("model", grid=plain) as link,
    ):
        files.put("out", 0, {"x": np.ones((2, 4))}), link.put("air", 0, HEAT)
        files.get("air", 0), link.get("in", 0)
    up_anew(run)
    with run.join("model", grid=plain) as link:
        stand_in = run.start(gridlink_command("stand-in", "files", *paths, "--until", "1d"))
        link.put("air", DAY, HEAT)
        assert not stand_in.wait(), stand_in.output
        assert link.get("in", DAY)["x"].mean() == 1


def test_its_own_readers_are_still_told_that_no_grid_has_areas(start_run, tmp_path):
    run = start_run(RUN.replace('"files.out"', '{ from = "files.out", areas = "model" }'))
    paths = saved([dataset(np.ones((2, 4)))], tmp_path)
    run.start(gridlink_command("stand-in", "files", *paths, "--until", "0"))
    with pytest.raises(ConfigError, match=r"model\.in.*neither grid has areas"):
        run.join("model", grid=grid_of(4)).get("in", 0)


SEA = Grid.rectilinear(
    np.linspace(0, 360, 7), np.linspace(-90, 90, 4), np.arange(18).reshape(3, 6) > 1
)


def as_polygons(grid, cells):
    rows, columns = np.divmod(cells, grid.shape[1])
    lon, lat = grid.lon[columns[:, None] + [0, 1, 1, 0]], grid.lat[rows[:, None] + [0, 0, 1, 1]]
    return Grid.polygons(lon, lat, cells=cells, shape=grid.shape)


@pytest.mark.parametrize("kind", ["whole", "without land", "partial polygons"])
def test_it_takes_over_a_grid_on_which_the_model_only_read(start_run, tmp_path, kind):
    run = start_run(RUN.replace('areas = "model"', 'grid = "sea"'))
    paths, plain = saved([dataset(np.ones((2, 4)))], tmp_path), grid_of(4)
    cells = {"": plain.index, "sea": SEA.index if kind == "whole" else np.arange(6, 12)}
    sea = as_polygons(SEA, cells["sea"]) if "polygons" in kind else SEA
    with (
        run.join("files", grid={"": plain, "sea": sea}, cells=cells) as files,
        run.join("model", grid=plain) as link,
    ):
        files.put("out", 0, {"x": np.ones((2, 4))}), link.put("air", 0, HEAT)
        files.get("air", 0), link.get("in", 0)
    for day in 1, 2, 3:
        if day == 2:
            run.down()
            run.start(gridlink_command("up", run.file, "--dir", run.folder.path)).result()
        else:
            up_anew(run)
        with run.join("model", grid=plain) as link:
            command = gridlink_command("stand-in", "files", *paths, "--until", f"{day}d")
            stand_in = run.start(command)
            link.put("air", day * DAY, HEAT)
            assert not stand_in.wait(), stand_in.output
            assert link.get("in", day * DAY)["x"].mean() == 1


@pytest.mark.parametrize(("columns", "shift"), [(6, 0), (4, 90), (4, 0)])
def test_it_reads_through_a_map_to_a_grid_that_only_the_model_had(
    start_run, tmp_path, columns, shift
):
    sea = dataset(np.ones((2, columns)))
    paths = saved([dataset(np.ones((2, 4))), sea.assign_coords(lon=sea.lon + shift)], tmp_path)
    weights = tmp_path / "map.nc"
    subprocess.run(gridlink_command("weights", *paths, "-o", weights), check=True)
    run = start_run(RUN.replace('areas = "model"', f'grid = "sea", weights = "{weights}"'))
    for day in 0, 1:
        with run.join("model", grid=grid_of(4)) as link:
            command = gridlink_command("stand-in", "files", paths[0], "--until", f"{day}d")
            stand_in = run.start(command)
            link.put("air", day * DAY, HEAT)
            assert not stand_in.wait(), stand_in.output
            assert link.get("in", day * DAY)["x"].mean() == 1
        up_anew(run)
