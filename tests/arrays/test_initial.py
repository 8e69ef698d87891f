import numpy as np
import pytest
import xarray

from gridlink import ConfigError, Grid, UsageError
from gridlink.client.offline.initial import initial_frame
from gridlink.config.coupling import couplings
from gridlink.config.runfile import parse
from gridlink.plan.registration import register
from tests.support.netcdf_files import dataset, grid_of

RUN = """
[components.a]
ranks = 1
outputs.out = {{ every = 60, fields.x = {{ units = "K", levels = {levels} }} }}
[components.b]
ranks = 1
inputs.in = {{ from = "a.out", fields.y = "x", lag = 120, initial = "{file}" }}
"""
VALUES = np.arange(8.0).reshape(2, 4)


def first_frame(data, folder, levels=0, t=0, grid=None, **options):
    data.to_netcdf(folder / "first.nc", **options)
    run = parse(RUN.format(file=folder / "first.nc", levels=levels))
    grid = grid or grid_of(4)
    share = register(run.components["b"], {"": grid}, {}, {}).grids[""]
    return initial_frame(couplings(run.components)["b.in"], grid, share, t)


def test_the_file_answers_until_the_first_window(start_run, tmp_path):
    records = np.stack([VALUES, VALUES + 10])
    records[1, 0, 2] = np.nan
    dataset(records, days=[0, 1]).to_netcdf(tmp_path / "first.nc")
    run = start_run(RUN.format(file=tmp_path / "first.nc", levels=0))
    grid = grid_of(4, mask=VALUES != 7)
    with run.join("b", grid=grid, cells=[7, 2, 5]) as b:
        assert b.due("in", 0) and b.due("in", 60)
        assert b.get("in", 0)["y"].tolist() == [None, 2, 5]
        second = b.get("in", 60)
        assert second["y"].tolist() == [None, None, 15]
        assert second.fraction("y").tolist() == [0, 0, 1]
        with run.join("a", grid=grid) as a:
            a.put("out", 0, {"x": VALUES + 100})
        assert b.get("in", 120)["y"].tolist() == [None, 102, 105]


@pytest.mark.parametrize(
    ("data", "options"),
    [
        (dataset(VALUES, name="y"), {}),
        (dataset(VALUES, units="kelvin").transpose(), {"format": "NETCDF3_CLASSIC"}),
        (dataset([VALUES], days=[5]).expand_dims("depth", axis=1), {}),
        (dataset(VALUES).drop_vars(["lon", "lat"]).rename(lon="i", lat="j"), {}),
        (
            dataset(VALUES),
            {"encoding": {"x": {"dtype": "i2", "scale_factor": 0.5, "_FillValue": 99}}},
        ),
    ],
    ids=["renamed", "transposed", "extra dimensions", "bare", "packed"],
)
def test_however_it_was_saved_the_values_are_the_same(data, options, tmp_path):
    assert first_frame(data, tmp_path, t=60, **options)["y"].tolist() == VALUES.tolist()


def test_levels_come_first_wherever_the_file_has_them(tmp_path):
    data = dataset([VALUES, -VALUES]).transpose("lat", "lon", "category")
    assert first_frame(data, tmp_path, levels=2)["y"][1].tolist() == (-VALUES).tolist()


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (dataset(VALUES, name="z"), 'no variable "y"'),
        (dataset(VALUES, units="degC"), 'the run file says "K"'),
        (dataset(VALUES[:, :3]), r"shape \(2, 3\)"),
        (dataset(VALUES).sortby("lat", ascending=False), "not on this grid"),
        (dataset([VALUES] * 3, days=[0, 1, 2]), "3 records"),
        (dataset([VALUES] * 3), "category = 3"),
    ],
)
def test_a_file_that_does_not_fit_is_refused(data, message, tmp_path):
    with pytest.raises(ConfigError, match=message):
        first_frame(data, tmp_path)


@pytest.fixture
def run_with_a_gap(start_run, tmp_path):
    dataset(np.where(VALUES == 2, np.nan, VALUES)).to_netcdf(tmp_path / "first.nc")
    return start_run(RUN.format(file=tmp_path / "first.nc", levels=0))


def test_an_early_read_fills_and_checks_out_as_any_other_does(run_with_a_gap):
    with run_with_a_gap.join("b", grid=grid_of(4), cells=[7, 2, 5]) as b:
        with pytest.raises(UsageError, match="float64 array"):
            b.get("in", 0, out={"y": np.zeros(3, int)})
        mine = np.ma.zeros(3)
        frame = b.get("in", 0, out={"y": mine})
    assert mine.tolist() == frame["y"].tolist() == [7, None, 5]
    assert np.array_equal(mine, frame["y"], equal_nan=True)
    assert not np.shares_memory(mine, frame["y"])


def test_the_array_of_cells_may_be_reused_after_join(run_with_a_gap):
    cells = np.array([7, 2, 5])
    with run_with_a_gap.join("b", grid=grid_of(4), cells=cells) as b:
        cells[:] = 0
        assert b.get("in", 0)["y"].tolist() == [7, None, 5]


def test_an_early_read_has_a_budget_that_closes(start_run, tmp_path):
    dataset(np.where(VALUES == 2, np.nan, VALUES)).to_netcdf(tmp_path / "first.nc")
    text = RUN.format(file=tmp_path / "first.nc", levels=0).replace("lag =", "budget = true, lag =")
    grid = grid_of(4)
    with start_run(text).join("b", grid=grid, cells=[7, 2, 5, 1], halo=[0, 0, 0, 1]) as b:
        sent, received = b.get("in", 0).budget("y")
    assert sent == received == pytest.approx((7 + 5) * np.pi / 2)


def test_early_reads_are_counted_from_the_runs_beginning(start_run, tmp_path):
    dataset(np.stack([VALUES, VALUES + 10]), days=[0, 1]).to_netcdf(tmp_path / "first.nc")
    run = start_run("run.begin = 600\n" + RUN.format(file=tmp_path / "first.nc", levels=0))
    with run.join("b", grid=grid_of(4)) as b:
        assert [b.get("in", t)["y"][0, 0] for t in (600, 660)] == [0, 10]


SQUARE = Grid.rectilinear([0, 10, 20], [0, 10, 20])


@pytest.mark.parametrize("names", [("nlon", "nlat"), ("ni", "nj"), ("xi_rho", "eta_rho")])
def test_on_a_square_grid_the_dimensions_names_say_which_are_the_rows(names, tmp_path):
    data = xarray.Dataset({"y": (names, 1.0 + SQUARE.index.T)})
    for each in (data, data.transpose()):
        assert first_frame(each, tmp_path, grid=SQUARE)["y"].tolist() == [[1, 2], [3, 4]]


def test_names_that_may_mislead_transpose_no_square_field(tmp_path):
    j, i = np.indices((2, 2))[..., None]
    curved = Grid.polygons(10.0 * np.add(i, [0, 1, 1, 0]), 10.0 * np.add(j, [0, 0, 1, 1]))
    for names, grid in ((("i", "j"), SQUARE), (("ni", "nj"), curved)):
        data = xarray.Dataset({"y": (names, 1.0 + grid.index.T)})
        assert first_frame(data.transpose(), tmp_path, grid=grid)["y"].tolist() == [[1, 2], [3, 4]]
        with pytest.raises(ConfigError, match="the grid is square"):
            first_frame(data, tmp_path, grid=grid)


def test_a_fraction_is_the_models_to_change(tmp_path):
    frame = first_frame(dataset(VALUES), tmp_path)
    frame.fraction("y")[...] = 0
    assert frame.fraction("y").all()


WINDS = """
[components.a]
ranks = 1
[components.a.outputs.out]
every = 1
vectors = [["u", "v"]]
fields = {{ u.standard_name = "eastward_wind", v.standard_name = "northward_wind" }}
[components.b]
ranks = 1
inputs.in = {{ from = "a.out", lag = 1, initial = "{file}" }}
"""


def test_on_a_turned_grid_the_file_must_say_which_axes_its_vectors_have(tmp_path):
    def first_wind(angle, *names, u=3, v=4):
        data = dataset(0 * VALUES + u, name="u").merge(dataset(0 * VALUES + v, name="v"))
        for variable, name in zip("uv", names, strict=False):
            data[variable].attrs["standard_name"] = f"{name}_wind"
        data.to_netcdf(tmp_path / "first.nc")
        run = parse(WINDS.format(file=tmp_path / "first.nc"))
        grid = Grid.rectilinear(grid_of(4).lon, grid_of(4).lat, angle=0 * VALUES + angle)
        share = register(run.components["b"], {"": grid}, {}, {}).grids[""]
        frame = initial_frame(couplings(run.components)["b.in"], grid, share, 0)
        return [round(frame[name].mean()) for name in "uv"]

    one = np.arange(VALUES.size).reshape(VALUES.shape) == 0
    for u, v in (3, 4), (one, 0), (0, one):
        with pytest.raises(ConfigError, match="no standard_name"):
            first_wind(90, u=u, v=v)
    assert first_wind(90, u=0, v=0) == [0, 0]
    assert first_wind(90 * one, u=np.where(one, np.nan, 3)) == [3, 4]
    assert first_wind(0) == first_wind(90, "x", "y") == [3, 4]
    assert first_wind(90, "eastward", "northward") == first_wind(90, "eastward") == [4, -3]
