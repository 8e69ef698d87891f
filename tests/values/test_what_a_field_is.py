"""Totals for a cell, vectors that an output declares, and fluxes over a part of a cell."""

import numpy as np
import pytest

import gridlink
from gridlink.config.runfile import parse
from gridlink.regrid.export import write_map
from tests.harness import cli
from tests.support.grids import gridfiles
from tests.support.meanings import band, first_frames, holds, reduced, row, run_file
from tests.support.stories import globe

RIVER = 'fields.q = { units = "m3 s-1", extensive = true }'
WIND = 'fields = ["u", "v"]\nvectors = [["u", "v"]]'


def test_a_river_is_shared_out_and_keeps_its_sum(story):
    source = gridlink.Grid.rectilinear([0, 0.5, 1], [60, 60.5])
    fine = gridlink.Grid.rectilinear(np.linspace(0, 1, 21), np.linspace(60, 60.5, 11))
    coast = band(0, 0.25, 1, mask=[0, 1], lat=(60, 60.5))
    frames = first_frames(
        story,
        RIVER,
        source,
        [{"q": row(1000, 10)}, {"q": row(None, 30)}],
        fine=(fine, "budget = true"),
        second=(fine, 'method = "conservative2"\nfields = { q = {}, one.expr = "q / q" }'),
        coarse=(globe(4, 2), 'normalize = "cell"'),
        same=(source, ""),
        coast=(coast, "budget = true"),
        strays=(coast, 'strays = "nearest"'),
        mean=(fine, reduced("mean", 2) + "budget = true"),
        mean_of_all=(fine, reduced("mean", 2) + 'normalize = "cell"'),
        total=(fine, reduced("sum", 2)),
        most=(fine, reduced("max", 2)),
    )
    sums = {"coast": 510, "mean": 1020, "mean_of_all": 520, "total": 1040, "most": 1030}
    for name, frame in frames.items():
        assert frame["q"].sum() == pytest.approx(sums.get(name, 1010), rel=1e-12), name
    share = fine.area[:, :10] / source.area[0, 0]
    np.testing.assert_allclose(frames["fine"]["q"][:, :10], 1000 * share, 1e-12)
    assert frames["same"]["q"].tolist() == [[1000, 10]]
    assert frames["fine"].budget("q") == pytest.approx((1010, 1010))
    assert frames["coast"].budget("q") == pytest.approx((1010, 510))
    assert frames["mean"].budget("q") == pytest.approx((1020, 1020))


def test_a_rivers_fraction_is_a_share_of_area(story):
    puts, inputs = [{"q": row(5, None)}], {"one": (band(0, 4), "")}
    holds(first_frames(story, RIVER, band(0, 1, 4), puts, **inputs)["one"], "q", 5, 0.25)


def test_a_river_goes_by_a_conservative_map_and_by_no_other(story, tmp_path):
    source, target, puts = band(0, 2, 4), band(0, 1, 3, 4), [{"q": row(4, 8)}]
    for method in ("conservative", "bilinear"):
        write_map(tmp_path / f"{method}.nc", method, source.cells(), target.cells(), 1)
    keys = f'weights = "{tmp_path}/conservative.nc"'
    holds(first_frames(story, RIVER, source, puts, one=(target, keys))["one"], "q", [2, 6, 4])
    with pytest.raises(gridlink.ConfigError, match="would not keep the sum"):
        keys = keys.replace("conservative.nc", "bilinear.nc")
        first_frames(story, RIVER, source, puts, one=(target, keys))


@pytest.mark.parametrize("key", ['method = "bilinear"', 'method = "nearest"', 'fill = "nearest"'])
def test_settings_that_would_invent_water_are_refused(key):
    with pytest.raises(gridlink.ConfigError, match="is extensive"):
        parse(run_file(RIVER, one=key))


def test_a_discharge_must_say_what_it_is_before_it_leaves_its_grid(story):
    source, puts, output = band(0, 1, 2), [{"q": row(4, 8)}], 'fields.q = { units = "m3/s" }'
    same = band(0, 1, 2, mask=[1, 0])
    holds(first_frames(story, output, source, puts, one=(same, ""))["one"], "q", [4, np.nan])
    with pytest.raises(gridlink.ConfigError, match="extensive = true"):
        first_frames(story, output, source, puts, one=(band(0, 2), ""))
    output = output.replace(" }", ", extensive = false }")
    holds(first_frames(story, output, source, puts, one=(band(0, 2), ""))["one"], "q", 6)


def test_check_knows_the_units_of_a_total(tmp_path):
    totals = "m3 s-1,m^3/s,km3 yr-1,Sv,L/min,kg,kg/s,Gt/year,Pg C yr-1,kg N s-1,TgC/yr,J,W,PW,kWh"
    totals += ",m2,km2,1e6 km2,10^6 m3 s-1,ha,cubic meters per second,mol s-1,kg of water s-1"
    others = "kg m-2 s-1,W m-2,m2 s-1,m2 s-2,J kg-1,m3 m-3,kg/kg,m,mm/day,Pa,N m-2,K,psu,1,m s-1"
    units = [*totals.split(","), *others.split(",")]
    output = "".join(f'fields.f{k} = "{each}"\n' for k, each in enumerate(units))
    (tmp_path / "run.toml").write_text(run_file(output, one=""))
    said = cli("check", tmp_path / "run.toml").stdout
    asked = [each for k, each in enumerate(units) if f'"f{k}" must say extensive' in said]
    assert asked == totals.split(",")


def test_every_reader_turns_the_vectors_of_an_output(story):
    turned, plain = band(0, 1, angle=[[90]]), band(0, 1)
    renamed = 'fields = { east = "u", north = "v" }'
    run = story(run_file(WIND, both=renamed, own='fields = ["u"]', lone='fields = ["u"]'))
    a = run.link("a", grid=turned)
    b = run.link("b", grid={"both": plain, "own": turned, "lone": plain})
    guest = run.guest("guest", {"wind": "a.out"}, grid=plain)
    a.put("out", 0, {"u": row(1), "v": row(0)})
    frame = b.get("both", 0)
    holds(frame, "east", 0)
    holds(frame, "north", 1)
    holds(guest.get("wind", 0), "v", 1)
    holds(b.get("own", 0), "u", 1)
    with pytest.raises(gridlink.ConfigError, match='Read "v"'):
        b.get("lone", 0)


def test_one_component_may_go_alone_between_grids_without_angles(story):
    puts, inputs = [{"u": row(1, 3), "v": row(0, 0)}], {"one": (band(0, 2), 'fields = ["u"]')}
    holds(first_frames(story, WIND, band(0, 1, 2), puts, **inputs)["one"], "u", 2)


@pytest.mark.parametrize(
    "keys", [reduced("max", 2), 'fields = { u = {}, v.method = "nearest" }', 'vectors = ["v", "u"]']
)
def test_an_input_cannot_tear_an_outputs_vector_apart(keys):
    with pytest.raises(gridlink.ConfigError, match="vector"):
        parse(run_file(WIND, one=keys))


def grid_file(path, step):
    lon, lat = np.meshgrid(np.arange(0.0, 9, step), np.arange(0.0, 9, step))
    variables = {
        "lon": ("y x", lon - lat / 4, {"units": "degrees_east"}),
        "lat": ("y x", lat + lon / 4, {"units": "degrees_north"}),
    }
    gridfiles.write(path, variables)
    return path


def test_check_tells_the_axes_of_vectors_and_refuses_what_the_run_would(tmp_path):
    def check(output, keys=""):
        text = run_file(output, one=keys)
        text += '[components.a.grid]\nfile = "a.nc"\nangle = true\n'
        (tmp_path / "run.toml").write_text(text + '[components.b.grids.one]\nfile = "b.nc"\n')
        return cli("check", tmp_path / "run.toml")

    grid_file(tmp_path / "a.nc", 1)
    grid_file(tmp_path / "b.nc", 2)
    said = check(WIND).stdout
    assert "components.a.grid: vectors (u, v) lie along the grid's own x and y axes" in said
    assert "components.b.grids.one: vectors (u, v) lie east and north" in said
    assert 'Read "v"' in check(WIND, 'fields = ["u"]').stderr
    assert "extensive = true" in check('fields.q = "m3 s-1"').stderr


@pytest.mark.parametrize("keys", ["", reduced("mean", 2), 'normalize = "cell"\n'])
def test_a_flux_for_each_unit_of_sea_balances_over_the_sea_fraction(story, keys):
    ocean = band(0, 1, 2, 3, 4, mask=[1, 1, 1, 0])
    puts = [{"heat": row(100, 100), "sea": row(1, 0.5)}] * 2
    keys += 'fields = ["heat"]\nbudget = "sea"'
    output = 'fields = ["heat", "sea"]'
    frame = first_frames(story, output, band(0, 2, 4), puts, one=(ocean, keys))["one"]
    holds(frame, "heat", [100, 100, 100, np.nan], [1, 1, 1, 0])
    assert np.array(frame.budget("heat")) / ocean.area[0, 0] == pytest.approx([300, 300])


THREE_WEIGHTS = {
    "src_address": ("num_links", [1, 2]),
    "dst_address": ("num_links", [1, 1]),
    "remap_matrix": ("num_links num_wgts", [[0.5, 3, -3], [0.5, -3, 3]]),
    "src_grid_dims": ("rank", [2, 1]),
    "dst_grid_dims": ("rank", [1, 1]),
}


def test_a_map_that_was_made_for_gradients_is_refused_wherever_it_is_new(story, tmp_path):
    path = gridfiles.write(tmp_path / "map.nc", THREE_WEIGHTS, remap_order=2)
    remedy = 'method = "conservative2"'
    new = story(text := run_file('fields = ["x"]', one=f'weights = "{path}"'), up=False)
    assert remedy in cli("check", new.file).stderr
    assert remedy in cli("up", new.file, "--dir", new.dir).stderr
    assert not new.folder.manifest_file.exists()

    run = story(run_file('fields = ["x"]', one=""))
    with pytest.raises(gridlink.ConfigError, match=remedy):
        run.guest("guest", {"in": {"from": "a.out", "weights": str(path)}}, grid=band(0, 2))
    run.down()
    run.file.write_text(text)
    assert remedy in cli("up", run.file, "--dir", run.dir).stderr


def test_a_map_with_three_weights_a_link_is_announced_as_first_order(story, tmp_path):
    gridfiles.write(tmp_path / "map.nc", THREE_WEIGHTS)
    run = story(run_file('fields = ["x"]', one=f'weights = "{tmp_path}/map.nc"'))
    assert "used as first order" in cli("check", run.file).stdout
    a, b = run.link("a", grid=band(0, 1, 2)), run.link("b", grid={"one": band(0, 2)})
    a.put("out", 0, {"x": row(1, 3)})
    holds(b.get("one", 0), "x", 2)
    assert any("used as first order" in log.read_text() for log in run.dir.glob("logs/*.log"))


def test_a_budget_counts_a_cell_once_whose_copy_only_another_rank_knows(story):
    run = story(
        run_file('fields = ["x"]', one="budget = true").replace("b]\nranks = 1", "b]\nranks = 3")
    )
    a = run.link("a", grid=globe(4, 2))
    west, ranks = np.array([0, 1, 2, 1, 0]), []
    for rank, cells in enumerate([[0, 1], [2, 3], [4]]):
        lon, lat = west[cells, None] + [0, 1, 1, 0], np.tile([0, 0, 1, 1], (len(cells), 1))
        grid = {"one": gridlink.Grid.polygons(lon, lat, cells=cells, shape=5)}
        ranks.append(run.link("b", rank, f"b{rank % 2}", grid=grid, cells={"one": cells}))
    a.put("out", 0, {"x": np.ones((2, 4))})
    received = [link.get("one", 0).budget("x").received for link in ranks]
    assert np.array(received) / np.radians(1) ** 2 == pytest.approx([2, 1, 0], rel=1e-3)
