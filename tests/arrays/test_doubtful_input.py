"""Input that has two readings is refused before it is put, and the remedy that is named works."""

import os

import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError, Grid, UsageError
from gridlink.client.grid_check import GridCheck
from gridlink.forcing import Years
from gridlink.grids.files.netcdf import open_file
from tests.harness import gridlink_command
from tests.support.arrays.levels import DEPTHS, at_depths, started
from tests.support.arrays.tiles import run_of
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.datasets import uniform
from tests.support.stand_in.dates import opened, put
from tests.support.stand_in.forced import DAY, forced, refused, run_file, saved

PAIR = run_file('["x", "y"]', start="2030-01-02")
SLOWING = np.array([0, 1, 2, 3, 6, 9, 12, 15, 18, 21]) / 24


def mean_and_snapshot(*step_types):
    """Both are the day, if `x` is taken for a mean that is dated at its end."""
    x, y = ({"GRIB_stepType": each} if each else {} for each in step_types)
    mean = uniform([0.5, 1.5, 2.5], [1, 2, 3], method="", attrs=x)
    return [mean.merge(uniform([1, 2, 3], [1, 2, 3], method="", attrs=y).rename(x="y"))]


@pytest.mark.parametrize("step_type", ["", "avg", "accum"])
def test_stamped_leaves_what_grib_calls_a_snapshot(step_type, tmp_path):
    data = opened(mean_and_snapshot(step_type, "instant"), tmp_path, PAIR, stamped="end")
    assert put(data, [0, 1]) == ([1.5, 2.5] if step_type == "accum" else [1, 2])  # Totals are held.
    assert put(data, [0, 1], "y") == [1, 2]


@pytest.mark.parametrize(
    ("step_types", "stamped", "message"),
    [
        (("", ""), "end", "--stamped x,y=end"),
        (("avg", ""), "end", "--stamped y=end"),
        (("avg", "instant"), None, "no time bounds"),
        (("instant", "instant"), "end", "would date nothing"),
    ],
)
def test_variables_that_may_differ_are_each_asked_for(
    step_types, stamped, message, start_run, tmp_path
):
    files = mean_and_snapshot(*step_types)
    with pytest.raises(ConfigError, match=message):
        opened(files, tmp_path, PAIR, stamped=stamped)
    options = "--stamped", "x=end", "--stamped", "y=instant"
    with forced(start_run(PAIR), saved(files, tmp_path), grid_of(1), *options) as get:
        assert [field.mean() for field in get(0).values()] == pytest.approx([1, 1])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"stamped_by_variable": {"z": "end"}}, 'no variable "z"'),
        ({"totals": {"z": "no"}}, '--total: no variable "z"'),
        ({"totals": {"x": "record"}, "stamped": "instant"}, "both a snapshot and a total"),
        ({"totals": {"x": 2 * DAY}, "stamped": "start"}, "no totals over 2d"),
        ({"origin": "2030-01-01"}, "no `start`"),
    ],
)
def test_an_option_that_cannot_be_obeyed_is_refused(options, message, tmp_path):
    refused(
        message, run_file(), [uniform([1, 2], [0, 1], method="time: mean")], tmp_path, **options
    )


@pytest.mark.parametrize("stamped", ["start", "middle", "end"])
@pytest.mark.parametrize("days", [[0, 1, 2, 3, 5, 7, 9], [0, 2, 4, 6, 7, 8, 9]])
def test_means_without_bounds_do_not_stretch_over_missing_ones(days, stamped, tmp_path):
    with pytest.raises(ConfigError, match="--max-gap 1d"):
        opened([uniform(days, days, method="time: mean")], tmp_path, stamped=stamped)


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("label", ["forecast_reference_time", "forecast_period"])
def test_analyses_with_a_forecasts_labels_may_not_slow_down(label, split, tmp_path):
    def files(leads):
        values = leads if label == "forecast_period" else SLOWING - leads
        data = uniform(SLOWING, SLOWING).assign_coords(a=("time", values, {"standard_name": label}))
        return [data.isel(time=[n]) for n in range(len(leads))] if split else [data]

    assert put(opened(files(SLOWING), tmp_path), [7 / 24]) == [7 / 24]
    with pytest.raises(ConfigError, match="--max-gap 3h"):
        opened(files(0 * SLOWING), tmp_path)


def test_a_short_step_at_the_turn_of_a_cycle_makes_no_gaps(tmp_path):
    weeks = np.arange(0, 365, 7)
    assert put(
        opened([uniform(weeks, weeks)], tmp_path, cycle=Years(1), stamped="instant"), [368]
    ) == [3]


@pytest.mark.parametrize("is_noted", [True, False])
@pytest.mark.parametrize("cycle", [(), ("--cycle", "6d", "--stamped", "instant")])
def test_later_files_go_on_from_the_origin_that_is_stated(cycle, is_noted, start_run, tmp_path):
    def job(files, *options):
        return run.start(gridlink_command("stand-in", "files", *files, *cycle, *options))

    paths = saved([uniform(range(d, d + 3), range(d, d + 3)) for d in (0, 3, 6)], tmp_path)
    run = start_run(run_file('["x"]', start="", read="max_behind = 9"))
    job(paths[:2], "--until", "2d").result()
    if not is_noted:
        (run.dir / "files.origin").unlink()
    later = job(paths[1:], "--until", "4d")
    assert later.wait() and "--origin" in later.output
    job(paths[1 if cycle else 0 :], "--until", "4d", "--origin", "2030-01-01").result()
    job(paths[:2], "--until", "5d").result()
    with run.join("model", grid=grid_of(4)) as link:
        found = [link.get("in", d * DAY, timeout=60)["x"].mean() for d in range(6)]
    assert found == pytest.approx(range(6))


def test_an_origin_is_a_date_of_the_files_calendar(tmp_path):
    files, text = [uniform([0, 90], [0, 90], calendar="360_day")], run_file(start="")
    assert put(opened(files, tmp_path, text, origin="2030-02-30T12:00"), [0]) == [59.5]
    refused("no date of the files' 360_day", text, files, tmp_path, origin="2030-01-31")


@pytest.mark.parametrize("date", ["01-07-2030", "2030-01-011"])
def test_a_date_is_not_cut_short_after_two_digits_of_its_day(date, tmp_path):
    files, text = [uniform([0, 1], [0, 1])], run_file(start="")
    options = {"origin": date, "cycle": 2 * DAY, "until": DAY, "stamped": "instant"}
    refused("no date of the files'", text, files, tmp_path, **options)
    files[0].time.attrs["units"] = f"days since {date}"
    refused("is not like", text, files, tmp_path)


@pytest.mark.parametrize("stamped", ["start", "end"])
def test_means_that_grow_by_half_stand_at_their_middles(stamped, tmp_path):
    ends = np.array([0, 2, 4, 6, 9, 12, 15])
    middles, days = (ends[1:] + ends[:-1]) / 2, ends[1:] if stamped == "end" else ends[:-1]
    data = opened([uniform(middles, days, method="time: mean")], tmp_path, stamped=stamped)
    assert put(data, middles) == middles.tolist()


@pytest.mark.parametrize(
    "change",
    [
        lambda data: data.isel(lat=[1, 0]),
        lambda data: data.roll(lon=2, roll_coords=True),
        lambda data: data.isel(category=[1, 0]),
        lambda data: data.assign(time_bnds=data.time_bnds - 1),
        lambda data: data.assign(x=data.x.assign_attrs(cell_methods="time: mean")),
    ],
    ids=["flipped", "rolled", "levels", "time bounds", "method"],
)
def test_a_file_that_is_replaced_in_mid_job_must_mean_the_same(change, tmp_path):
    def replace_with(other):
        other.to_netcdf(tmp_path / "new.nc")
        os.replace(tmp_path / "new.nc", tmp_path / "0.nc")

    file = dataset(np.ones((3, 2, 2, 4)), days=range(3)).assign_coords(category=[1, 2])
    file["time_bnds"] = ("time", "nv"), [[0, 1], [1, 2], [2, 3]]
    data = opened([file], tmp_path, run_file("{ x.levels = 2 }"), stamped="instant")
    replace_with(file)
    assert put(data, [0]) == [1]
    replace_with(change(file))
    with pytest.raises(ConfigError, match="has changed"):
        put(data, [1, 2])


@pytest.mark.parametrize("name", ["x", "y"])
def test_a_count_that_is_the_centres_in_another_order_is_refused(name, start_run, tmp_path):
    def check_file(field):
        field.to_netcdf(tmp_path / "t.nc")
        with open_file(tmp_path / "t.nc") as file:
            return GridCheck(grid).dimensions_in(file, "t")

    grid = Grid.rectilinear(np.arange(-180.5, 180), np.arange(3.5, -1, -1))
    plain = xr.DataArray(np.ones(grid.shape), dims=("y", "x"), name="t")
    counted = plain.assign_coords({name: np.arange(plain.sizes[name])})
    with pytest.raises(ConfigError, match="another order"):
        check_file(counted)
    assert check_file(plain) == ("y", "x")
    with (
        run_of(start_run, '["t"]', 2).join("a", grid=grid, cells=grid.index[:2]) as link,
        pytest.raises(UsageError, match="another order"),
    ):
        link.put("out", 0, {"t": counted[:2]})


@pytest.mark.parametrize(
    "field",
    [
        list(at_depths(5, 5, 30)),
        at_depths(5, 15, 30)[0].expand_dims(k=3),
        at_depths(100, 500, 2000).swap_dims(depth="k"),
    ],
    ids=["twice in a list", "spread", "along another dimension"],
)
def test_other_levels_are_put_only_without_their_coordinate(field, start_run):
    with started(start_run, DEPTHS).join("sea") as link:
        with pytest.raises(UsageError, match=r'drop_vars\("depth"\)'):
            link.put("out", 0, {"z": field})
        link.put("out", 0, {"z": [level.drop_vars("depth") for level in field]})


def test_a_files_depths_are_compared_though_its_levels_are_numbered(tmp_path):
    depths = "category", [100, 500, 2000], {"units": "m"}
    file = dataset(np.ones((3, 2, 4))).assign_coords(category=[1, 2, 3], depth=depths)
    with pytest.raises(ConfigError, match="is on the levels"):
        opened([file], tmp_path, run_file(f"{{ x.levels = {{ {DEPTHS} }} }}"))


@pytest.mark.parametrize("stored", ["i2", "i4"])
@pytest.mark.parametrize("scale", [np.float32, np.float64])
@pytest.mark.parametrize("offset", [None, np.float32, np.float64])
def test_a_packed_field_has_the_bits_that_xarray_gives_it(stored, scale, offset, tmp_path):
    file = dataset(np.linspace(0, 1, 200).reshape(2, 100), units="1")
    file.x.encoding = {"dtype": stored, "scale_factor": scale(0.001), "_FillValue": -9999}
    file.x.encoding |= {"add_offset": offset(0.3)} if offset else {}
    found = opened([file], tmp_path, run_file('["x"]')).at("out", 0)["x"]
    assert found.tolist() == xr.load_dataset(tmp_path / "0.nc").x.values.ravel().tolist()
