"""What a forcing or initial file says of its masks, grid, levels and vectors is used or checked."""

import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError, Grid, RunHandle, UsageError
from gridlink.apps.stand_in import stand_in
from gridlink.forcing import Forcing
from gridlink.forcing import grid as stand_in_grid
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import DAY, forced, refused, run_file, saved

GLOBE = Grid.rectilinear([0, 360], [-90, 90])
ONES = np.ones((2, 4))
SOUTH = np.where([[True], [False]], ONES, np.nan)
WIND = 'vectors = [["u", "v"]]'


@pytest.mark.parametrize("fields", ['["sst", "t2m"]', '["t2m", "sst"]'])
def test_one_fields_missing_cells_do_not_mask_another(fields, start_run, tmp_path):
    data = [dataset(290 * SOUTH, "sst"), dataset([[300], [260]] * ONES, "t2m")]
    with forced(start_run(run_file(fields)), saved(data, tmp_path), GLOBE, "--until", "0") as get:
        frame = get(0)
    got = [(frame[name].item(), frame.fraction(name).item()) for name in ("t2m", "sst")]
    np.testing.assert_allclose(got, [(280, 1), (290, 0.5)])


@pytest.mark.parametrize("named", [None, 0, 1], ids=["own grid", "three records", "one record"])
def test_each_record_has_its_own_missing_cells_and_only_land_is_filled(named, start_run, tmp_path):
    records = np.stack([SOUTH, 2 * ONES, 3 * SOUTH, 4 * SOUTH])
    records[:, 0, 0] = np.nan
    data = [dataset(records[:3], days=[0, 1, 2]), dataset(records[3:], days=[3])]
    paths = saved(data, tmp_path)
    grid = "" if named is None else f'grid = "{paths[named]}"'
    run = start_run(run_file(read='fill = "nearest"', grid=grid))
    with forced(run, paths, grid_of(4)) as get:
        frames = [get(day * DAY)["x"] for day in range(4)]
    assert [frame[1].tolist() for frame in frames] == [
        [value] * 4 for value in (None, 2, None, None)
    ]
    assert frames[1][0, 0] == 2


def test_a_value_that_the_masks_sample_missed_is_not_dropped(start_run, tmp_path, monkeypatch):
    monkeypatch.setattr(stand_in_grid, "MOST_LAYERS", 8)
    monkeypatch.setenv("GRIDLINK_RANK", "0")
    records = np.stack([SOUTH, ONES, *[SOUTH] * 30])
    paths = saved([dataset(records, days=np.arange(32))], tmp_path)
    run = start_run(run_file())
    stand_in(RunHandle(run.folder.path), "files", Forcing(paths, until=DAY))
    with run.join("model", grid=grid_of(4)) as link:
        assert [link.get("in", t, timeout=60)["x"].count() for t in (0, DAY)] == [4, 8]


def rotated(rlat=(0, 1, 2), rlon=(17, 18, 19, 20), **fields):
    """Each field is a standard name and a value. Here x is about 22° clockwise from east."""
    pole = {
        "grid_mapping_name": "rotated_latitude_longitude",
        "grid_north_pole_longitude": -170.0,
        "grid_north_pole_latitude": 40.0,
    }
    data = xr.Dataset({"pole": ((), 0, pole)}, {"rlat": np.array(rlat, float), "rlon": list(rlon)})
    for name, (standard_name, value) in fields.items():
        values = np.broadcast_to(value, (len(rlat), len(rlon)))
        data[name] = (
            ("rlat", "rlon"),
            values,
            {"grid_mapping": "pole", "standard_name": standard_name},
        )
    return data


def x_axis(data, folder):
    """Of each cell, in radians from east: the way to a point a little further along its row."""
    paths = saved([data.assign_coords(rlon=data.rlon + by) for by in (-1e-3, 1e-3)], folder)
    (lon, lat), (lon2, lat2) = (Grid.from_file(path).cells().centres() for path in paths)
    east = (lon2 - lon) * np.cos(np.radians(lat + lat2) / 2)
    return np.arctan2(lat2 - lat, east).reshape(data.sizes["rlat"], -1)


def east_wind(folder, **axes):
    turn = x_axis(rotated(**axes), folder)
    assert abs(turn).min() > 0.3
    return rotated(**axes, u=("x_wind", 10 * np.cos(turn)), v=("y_wind", -10 * np.sin(turn)))


@pytest.mark.parametrize(
    ("axes", "named"),
    [
        ({}, False),
        ({}, True),
        ({"rlat": (2, 1, 0), "rlon": (20, 19, 18, 17)}, False),
        ({"rlat": (2, 1, 0)}, False),
    ],
    ids=["own grid", "the run file's grid", "both axes descend", "rows descend"],
)
def test_winds_along_a_rotated_grid_are_turned(axes, named, start_run, tmp_path):
    [path] = saved([east_wind(tmp_path, **axes)], tmp_path)
    run = start_run(run_file('["u", "v"]', read=WIND, grid=f'grid = "{path}"' * named))
    with forced(run, [path], Grid.from_file(path), "--until", "0") as get:
        frame = get(0)
    np.testing.assert_allclose(frame["u"] + 1j * frame["v"], 10, atol=1e-6)


def test_eastward_winds_are_not_turned_by_the_grids_angle(start_run, tmp_path):
    [path] = saved([rotated(u=("eastward_wind", 10.0), v=("northward_wind", 0.0))], tmp_path)
    text = run_file('["u", "v"]', read=WIND, grid=f'grid = {{ file = "{path}", angle = true }}')
    with forced(start_run(text), [path], Grid.from_file(path), "--until", "0") as get:
        frame = get(0)
    np.testing.assert_allclose(frame["u"] + 1j * frame["v"], 10, atol=1e-6)


@pytest.mark.parametrize(
    ("names", "message"),
    [(("y_wind", "x_wind"), "in that order"), (("x_wind", "northward_wind"), "is northward")],
)
def test_components_that_are_no_vector_are_refused(names, message, tmp_path):
    data = rotated(u=(names[0], 1.0), v=(names[1], 1.0))
    refused(message, run_file('["u", "v"]', read=WIND), [data], tmp_path, until=0)


ROWS = rotated(x=("", np.arange(3.0)[:, None]))
UPSIDE_DOWN = ROWS.isel(rlat=[2, 1, 0])


@pytest.mark.parametrize(
    "data",
    [UPSIDE_DOWN, UPSIDE_DOWN.drop_vars("pole"), ROWS.assign_coords(rlon=ROWS.rlon + 1)],
    ids=["flipped", "flipped, with no pole", "shifted"],
)
def test_a_rotated_file_that_is_out_of_place_is_refused(data, start_run, tmp_path):
    ROWS.to_netcdf(tmp_path / "grid.nc")
    text = run_file(grid=f'grid = "{tmp_path}/grid.nc"')
    refused("not on this grid", text, [data], tmp_path, until=0)
    with pytest.raises(ConfigError, match="not on this grid"):
        initial(start_run, data, Grid.from_file(tmp_path / "grid.nc"), tmp_path)


def initial(start_run, data, grid, folder, fields='["x"]', read="", lag=1):
    data.to_netcdf(folder / "first.nc")
    read = f'lag = "{lag}d", initial = "{folder}/first.nc"' + (read and f", {read}")
    with start_run(run_file(fields, read=read)).join("model", grid=grid) as link:
        return link.get("in", 0)


def test_a_rotated_array_that_is_upside_down_is_refused_in_a_put(start_run, tmp_path):
    grid = Grid.from_file(saved([ROWS], tmp_path)[0])
    with start_run(run_file()).join("files", grid=grid) as link:
        with pytest.raises(UsageError, match="in another order"):
            link.put("out", 0, {"x": UPSIDE_DOWN.x})
        link.put("out", 0, {"x": ROWS.x.T})


def test_an_initial_vector_lies_along_the_grids_axes_and_is_missing_as_one(start_run, tmp_path):
    data = xr.merge([dataset(10 * ONES, "u"), dataset(3 * SOUTH, "v")])
    data.u.attrs["standard_name"], data.v.attrs["standard_name"] = "eastward_wind", "northward_wind"
    grid = Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90], angle=90 * ONES)
    frame = initial(start_run, data, grid, tmp_path, '["u", "v"]', WIND)
    np.testing.assert_allclose([frame[n].filled(np.nan) for n in "uv"], [3 * SOUTH, -10 * SOUTH])


def test_an_initial_x_wind_is_not_taken_for_an_eastward_one(start_run, tmp_path):
    data = east_wind(tmp_path)
    grid = Grid.from_file(saved([data], tmp_path)[0])
    with pytest.raises(ConfigError, match="the grid has no angle"):
        initial(start_run, data, grid, tmp_path, '["u", "v"]', WIND)


def test_initial_records_answer_in_the_order_of_their_times(start_run, tmp_path):
    data = dataset([2 * ONES, ONES], days=[1, 0])
    assert initial(start_run, data, grid_of(4), tmp_path, lag=2)["x"].tolist() == ONES.tolist()


SQUARE = dataset([[1, 2], [3, 4]])


@pytest.mark.parametrize(
    "data",
    [
        SQUARE.drop_vars(["lon", "lat"]).transpose(),
        SQUARE.drop_vars("lon").transpose(),
        SQUARE.rename(lon="i", lat="j")
        .drop_vars(["i", "j"])
        .assign_coords(lon=(("j", "i"), [[90, 270]] * 2), lat=(("j", "i"), [[-45] * 2, [45] * 2]))
        .transpose(),
    ],
    ids=["names", "one coordinate", "two-dimensional coordinates"],
)
def test_a_square_file_may_be_transposed(data, start_run, tmp_path):
    assert initial(start_run, data, grid_of(2), tmp_path)["x"].tolist() == [[1, 2], [3, 4]]


def deep(name, depths, days):
    return dataset([[ONES, ONES]], name, days).assign_coords(category=depths)


def named(standard_name, days):
    data = dataset([ONES], days=days)
    data.x.attrs["standard_name"] = standard_name
    return data


@pytest.mark.parametrize(
    ("fields", "datasets", "message"),
    [
        ("{ x.levels = 2 }", [deep("x", [5, 15], [0]), deep("x", [15, 5], [1])], "has the levels"),
        (
            "{ x.levels = 2, y.levels = 2 }",
            [deep("x", [5, 15], [0]), deep("y", [15, 5], [0])],
            "has the levels",
        ),
        ('["x"]', [dataset([ONES], days=[0]), dataset([ONES], days=[1], units="degC")], "degC"),
        (
            '["x"]',
            [named("air_temperature", [0]), named("dew_point_temperature", [1])],
            "dew_point",
        ),
        (
            '{ x.standard_name = "surface_downward_latent_heat_flux" }',
            [named("surface_upward_latent_heat_flux", [0])],
            "standard_name",
        ),
        (
            '["x"]',
            [dataset([ONES], days=[0]), dataset([ONES], days=[1]).isel(lat=[1, 0])],
            "not on",
        ),
        (
            '["x"]',
            [
                dataset([ONES], days=[0]),
                dataset([ONES], days=[1]).isel(lat=[1, 0]).drop_vars("lon"),
            ],
            "not on this grid",
        ),
    ],
    ids=[
        "levels",
        "fields' levels",
        "units",
        "quantity",
        "sign",
        "rows",
        "rows, with no longitude",
    ],
)
def test_files_that_disagree_are_refused(fields, datasets, message, tmp_path):
    refused(message, run_file(fields), datasets, tmp_path)


def test_a_put_of_x_wind_needs_the_grids_angle(start_run, tmp_path):
    data = east_wind(tmp_path)
    [path], text = saved([data], tmp_path), run_file('["u", "v"]', read=WIND)
    refusal = pytest.raises(UsageError, match="would be read as the eastward one")
    with start_run(text).join("files", grid=Grid.from_file(path)) as link, refusal:
        link.put("out", 0, data[["u", "v"]])
    run = start_run(text)
    with run.join("files", grid=Grid.from_file(path, angle=True)) as link:
        link.put("out", 0, data[["u", "v"]])
        with run.join("model", grid=Grid.from_file(path)) as model:
            np.testing.assert_allclose(model.get("in", 0)["v"], 0, atol=1e-3)
