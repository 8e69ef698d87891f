"""Flags, zeros, levels and angles, by what the files and the run file say together."""

import shutil

import numpy as np
import pytest

from gridlink import ConfigError
from tests.support.netcdf_files import dataset
from tests.support.stand_in.datasets import currents, sea, uniform, winds_on_a_turned_grid
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import run_file, saved

VECTORS = ', vectors = [["u", "v"], ["a", "b"]]'


@pytest.mark.parametrize(
    ("marks", "expected"),
    [({"valid_range": [0, 100]}, 40), ({"valid_max": 100}, 40), ({"valid_max": 255}, 20)],
)
def test_flags_for_missing_values_do_not_make_classes(marks, expected, tmp_path):
    flags = {"flag_values": [251, 254], "flag_meanings": "pole land"}
    data = opened([uniform([20, 60], [0, 2], attrs=flags | marks)], tmp_path)
    assert put(data, [1]) == [expected]


@pytest.mark.parametrize(
    "files",
    [
        [sea(np.nan, [0, 1]), sea(0, [2, 3])],
        [sea([np.nan, np.nan, 0, 0], [0, 1, 2, 3])],
        [sea(0, [0, 1], units="")],
    ],
    ids=["a later file", "later records", "units only in the run file"],
)
def test_zeros_over_land_are_refused(files, tmp_path):
    with pytest.raises(ConfigError, match="exactly 0"):
        opened(files, tmp_path)


def test_a_bearing_may_be_named_only_in_the_run_file(tmp_path):
    text = run_file('{ x = { units = "degree", standard_name = "wind_from_direction" } }')
    assert put(opened([uniform([350, 30], [0, 2], units="")], tmp_path, text), [1]) == [10]


def on_depths(depths, units, folder):
    data = dataset(np.ones((3, 2, 4))).assign_coords(
        category=("category", depths, {"units": units})
    )
    text = run_file('{ x = { levels = { values = [5, 15, 25], units = "m" } } }')
    return opened([data], folder, text)


@pytest.mark.parametrize("levels", [([100, 1000, 4000], "m"), ([5, 15, 25], "cm")])
def test_other_levels_are_refused(levels, tmp_path):
    with pytest.raises(ConfigError, match="is on the levels"):
        on_depths(*levels, tmp_path)


@pytest.mark.parametrize(
    "levels", [([5.02, 15.08, 25.16], "meters"), ([500, 1500, 2500], "cm"), ([6, 16, 26], "dbar")]
)
def test_levels_may_be_rounded_or_in_other_units(levels, tmp_path):
    assert put(on_depths(*levels, tmp_path), [0]) == [1]


@pytest.mark.parametrize("angle", [(90.0, "degree"), (np.pi / 2, "radian")])
def test_vectors_lie_along_the_angle_that_they_name(angle, tmp_path):
    data = currents(*angle)
    for name in "uvab":
        data[name].attrs["ancillary_variables"] = "angle"
    grids = opened([data], tmp_path, run_file('["u", "v", "a", "b"]' + VECTORS)).grids
    for grid in grids.values():
        np.testing.assert_allclose(grid.cells().angle, 90)


def test_a_guest_is_refused_a_vector_that_would_be_turned_twice(start_run, tmp_path):
    run, stand_in, guest = winds_on_a_turned_grid(start_run, tmp_path)
    run.start(stand_in).result()
    with pytest.raises(ConfigError, match='"a" is eastward or northward'):
        guest("a", "b").close()
    guest("u", "v").close()


def test_so_is_a_guest_on_a_machine_with_a_folder_of_its_own(start_run, tmp_path):
    run, stand_in, guest = winds_on_a_turned_grid(start_run, tmp_path)
    own = shutil.copytree(run.dir, tmp_path / "own", ignore=shutil.ignore_patterns("data", "logs"))
    run.start(stand_in).result()
    with pytest.raises(ConfigError, match='"a" is eastward or northward'):
        guest("a", "b", folder=own).close()
    guest("u", "v", folder=own).close()


def test_a_guest_that_comes_first_is_refused_such_a_vector_at_each_get(start_run, tmp_path):
    run, stand_in, guest = winds_on_a_turned_grid(start_run, tmp_path)
    with guest("a", "b") as eastward, guest("u", "v", name="other") as along:
        run.start(stand_in).result()
        for _ in range(2):
            with pytest.raises(ConfigError, match='"a" is eastward or northward'):
                eastward.get("in", 0, timeout=60)
        assert np.allclose(along.get("in", 0, timeout=60)["a"], 1)


def test_an_eastward_vector_does_not_make_an_unnamed_one_eastward(tmp_path):
    data = currents(90.0, "degree", ("eastward_wind", "northward_wind"))
    grid = f'grid = {{ file = "{saved([data], tmp_path)[0]}", angle = "angle" }}'
    with pytest.raises(ConfigError, match="lies along the grid's axes"):
        opened([data], tmp_path, run_file('["u", "v", "a", "b"]' + VECTORS, grid=grid))


@pytest.mark.parametrize(
    ("fields", "read"),
    [
        ('["a", "b"]', ""),
        (
            '["u", "v", "a", "b"]',
            'fields = { x.expr = "-a", y.expr = "-b" }, vectors = [["x", "y"]]',
        ),
        (
            '["u", "v", "a", "b"]',
            'fields = { x.expr = "u * sqrt(a*a + b*b) * a", y.expr = "u * sqrt(a*a + b*b) * b" }, '
            'vectors = [["x", "y"]]',
        ),
        (
            '["u", "v", "a", "b"]',
            'fields = { x.expr = "u * (a - b)", y.expr = "u * (a + b)" }, vectors = [["x", "y"]]',
        ),
    ],
    ids=["for a guest", "in expressions", "in a stress", "in a rotation"],
)
def test_eastward_winds_are_not_turned_though_no_pair_names_them(fields, read, tmp_path):
    data = currents(90.0, "degree", ("eastward_wind", "northward_wind"))
    grid = f'grid = {{ file = "{saved([data], tmp_path)[0]}", angle = "angle" }}'
    grids = opened([data], tmp_path, run_file(fields, grid=grid, read=read)).grids
    assert [each.cells().angle for each in grids.values()] == [None]


@pytest.mark.parametrize("is_dimension", [False, True])
def test_a_single_level_is_compared_too(is_dimension, tmp_path):
    def at(height):
        data = dataset(np.ones((2, 4))).assign_coords(height=((), height, {"units": "m"}))
        text = run_file('{ x = { levels = { values = [10], units = "m" } } }')
        return opened([data.expand_dims("height") if is_dimension else data], tmp_path, text)

    assert put(at(10.1), [0]) == [1]
    with pytest.raises(ConfigError, match="is on the levels"):
        at(100)
