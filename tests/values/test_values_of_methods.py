"""Budgets, totals, poles and frames, in the cases where 0.6.0 gave a wrong value or none."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.regrid.export import write_map
from tests.support.meanings import first_frames, run_file
from tests.support.netcdf_files import dataset, grid_of
from tests.support.plan.exchange import globe
from tests.support.values.grids import reduced_corners

RUNOFF = 'fields.x = { units = "m3 s-1", extensive = true }'


@pytest.mark.parametrize("kind", [np.zeros, np.ma.zeros])
def test_a_kept_frame_has_its_own_step_whatever_becomes_of_out(story, kind):
    run, own, frames = story(run_file('fields = ["x"]', one="")), kind((2, 4)), []
    a, b = (run.link(name, grid=grid_of(4)) for name in "ab")
    for t in range(8):
        a.put("out", t, {"x": np.full((2, 4), 1.0 * t)})
        frames.append(b.get("one", t, out={"x": own}))
        assert (own == t).all()
        own += 100
    assert [frame["x"].mean() for frame in frames] == list(range(8))


def test_a_rank_without_cells_may_change_a_fraction(story):
    run = story(run_file("fields.x.levels = 2", one=""))
    run.link("a", grid=grid_of(4)).put("out", 0, {"x": np.ones((2, 2, 4))})
    frame = run.link("b", grid=grid_of(4), cells=np.arange(0)).get("one", 0)
    assert frame.fraction("x").flags.writeable


@pytest.mark.parametrize("radius", [6_371_229, 6_378_137])
def test_a_total_is_divided_by_the_models_square_metres(story, tmp_path, radius):
    area, path = grid_of(4).area * radius**2, tmp_path / "grid.nc"
    dataset(area, "area", units="m2").to_netcdf(path)
    target = Grid.from_file(path, area="area", radius=radius)
    keys = 'areas = "model"\nbudget = true\nfields.x.units = "m s-1"'
    puts = [{"x": np.ones((3, 6))}]
    frame = first_frames(story, RUNOFF, globe(6, 3), puts, one=(target, keys))["one"]
    assert (frame["x"] * area).sum() == pytest.approx(18, 1e-12)
    assert frame.budget("x").received == pytest.approx(frame.budget("x").sent, 1e-12)


def test_a_conserved_field_has_a_budget(story, tmp_path):
    source, target = globe(12, 6), globe(7, 5)
    write_map(path := tmp_path / "map.nc", "bilinear", source.cells(), target.cells(), 1)
    keys = f'weights = "{path}"\nconserve = "scale"\nbudget = true\nfields.x.units = "mm"'
    x = np.random.default_rng(0).random(source.shape)
    frame = first_frames(story, 'fields.x = "m"', source, [{"x": x}], one=(target, keys))["one"]
    assert frame.budget("x") == pytest.approx([1000 * (x * source.area).sum()] * 2, 1e-12)


@pytest.mark.parametrize(("ranks", "axis"), [(1, 0), (2, 0), (2, 1)])
def test_a_budget_counts_the_column_that_a_halo_repeats(story, tmp_path, ranks, axis):
    grid = Grid.rectilinear(np.arange(-60, 421, 60), [-90, 0, 90])
    first = dataset(np.ones((2, 8))).assign_coords(lon=np.arange(-30.0, 400, 60))
    first.to_netcdf(path := tmp_path / "first.nc")
    text = run_file('fields = ["x"]', one=f'budget = true\nlag = 1\ninitial = "{path}"')
    run = story(text.replace("b]\nranks = 1", f"b]\nranks = {ranks}"))
    run.link("a", grid=grid_of(4)).put("out", 0, {"x": np.ones((2, 4))})
    links = [
        run.link("b", rank, grid=grid, cells=cells, halo=np.isin(cells % 8, (0, 7)))
        for rank, cells in enumerate(np.split(grid.index, ranks, axis))
    ]
    for t in 0, 1:
        received = sum(link.get("one", t).budget("x").received for link in links)
        assert received == pytest.approx(4 * np.pi)


def test_a_total_is_copied_between_equal_reduced_grids(story):
    half = 20 + 4 * np.arange(24)
    grid = Grid.polygons(*reduced_corners([*half, *half[::-1]]))
    x = 1 + np.random.default_rng(1).random(grid.size)
    assert (first_frames(story, RUNOFF, grid, [{"x": x}], one=(grid, ""))["one"]["x"] == x).all()


@pytest.mark.parametrize("columns", [180, 45])
@pytest.mark.parametrize("side", [1, -1])
def test_patch_keeps_a_slope_across_a_row_on_the_pole(story, columns, side):
    def slope(grid):
        return np.degrees(grid.cells().points() @ [0.6, 0.8, 0]).reshape(grid.shape)

    lon, rows = np.linspace(0, 360, columns + 1), np.arange(90, -91, -2.0)
    centres = (lon[1:] + lon[:-1]) / 2, rows
    source = Grid.rectilinear(lon, [90, *(rows[1:] + 1), -90], centres=centres)
    target = Grid.rectilinear(np.arange(0, 361, 3), side * np.arange(80, 90.1, 0.5))
    puts, read = [{"x": slope(source)}], (target, 'method = "patch"')
    frame = first_frames(story, 'fields = ["x"]', source, puts, one=read)["one"]
    assert abs(frame["x"] - slope(target)).max() < 0.01


@pytest.mark.parametrize("units", ["degC", "K", ""])
def test_an_initial_file_may_have_the_producers_name_and_the_consumers_units(
    story, tmp_path, units
):
    dataset(np.full((2, 4), 5), units=units).to_netcdf(path := tmp_path / "first.nc")
    keys = f'lag = 1\ninitial = "{path}"\nfields.y = {{ from = "x", units = "degC" }}'
    run = story(run_file('fields.x = "K"', one=keys))
    if units == "degC":
        assert run.link("b", grid=grid_of(4)).get("one", 0)["y"].mean() == 5
    else:
        with pytest.raises(ConfigError, match='"degC"'):
            run.link("b", grid=grid_of(4)).get("one", 0)
