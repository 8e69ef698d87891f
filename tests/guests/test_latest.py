"""An analyst looks at a live run without joining it."""

import pickle

import numpy as np
import pytest
import xarray

import gridlink
from gridlink import ConfigError, Grid, RunHandle, RunStopped, Timeout
from tests.support.archive import ocean
from tests.support.archive.archiver import with_archiver
from tests.support.archive.histories import HALVES, NO_LAND, NORTHERN, put_daily, rewind
from tests.support.archive.ocean import DAY, OCEAN, PERIOD

TWO = """
[components.ocean]
ranks = 2
checkpoint_every = "2d"
outputs.surface = { every = "1d", fields = ["x"] }
"""


def halves(run, grid=NO_LAND):
    return [run.join("ocean", rank, grid=grid, cells=cells) for rank, cells in enumerate(HALVES)]


def day_of(run, timeout=120):
    found = RunHandle(run.dir).latest("ocean.surface", timeout)
    assert found.x.min() == found.x.max() == found.time / DAY
    return int(found.time) // DAY


@pytest.mark.parametrize("text", [OCEAN, with_archiver(1)], ids=["unread", "read as a mean"])
def test_it_has_the_very_values_with_their_places_and_date(start_run, text):
    run = start_run(text.replace("ranks = 1", "ranks = 2", 1))
    index = ocean.grid().index
    for rank in range(2):
        with run.join("ocean", rank, grid=ocean.grid(), cells=index[::-1, rank::2]) as link:
            for t in range(0, 4 * PERIOD, PERIOD):
                link.put(
                    "surface", t, {n: f[..., ::-1, rank::2] for n, f in ocean.fields(t).items()}
                )
    RunHandle(run.dir).latest("ocean.surface").to_netcdf(run.path / "live.nc")
    found = xarray.load_dataset(run.path / "live.nc")
    for name, field in ocean.fields(3 * PERIOD).items():
        np.testing.assert_array_equal(found[name].values, field.filled(np.nan), strict=True)
    assert str(found.time.item()) == "2030-01-30 18:00:00"
    assert found.sst.dims == ("lat", "lon") and found.sst.units == "K"
    assert (found.lat[0], found.lon[-1]) == (-75, 345)
    assert not any(each.guest for each in run.status().components)


def test_ranks_at_different_steps_give_one_step(start_run):
    south, north = halves(run := start_run(TWO))
    put_daily(south, [0])
    with pytest.raises(Timeout, match="for the first time"):
        day_of(run, 0)
    put_daily(south, [1]), put_daily(north, [0])
    assert day_of(run) == 0
    put_daily(south, range(2, 6))
    with pytest.raises(Timeout, match=f"at t={5 * DAY}"):
        day_of(run, 0)
    put_daily(north, range(1, 6))
    run.kill_broker(run.holders("ocean")[0])
    assert day_of(run) == 5


def test_a_rank_over_land_may_be_at_any_step(start_run):
    land, sea = halves(run := start_run(TWO), NORTHERN)
    put_daily(land, range(9)), put_daily(sea, range(3))
    assert day_of(run) == 2


def race(rank):
    with gridlink.join("ocean", rank=rank, grid=NO_LAND, cells=HALVES[rank]) as link:
        put_daily(link, range(10**6))


def test_ranks_that_race_each_other_give_whole_steps(start_run):
    run = start_run(TWO.replace('checkpoint_every = "2d"', ""))
    ranks = run.spawn_all("ocean", race)
    days = [day_of(run) for _ in range(3)]
    for rank in ranks:
        rank.kill()
    assert days == sorted(days)


def test_nothing_abandoned_or_unknown_is_given(start_run):
    for link in halves(run := start_run(TWO)):
        put_daily(link, range(2)), put_daily(link, [2], value=100), link.close()
    rewind(run, "2d")
    for link in halves(run):
        put_daily(link, [2]), link.close()
    assert day_of(run) == 2
    with pytest.raises(ConfigError, match=r'Did you mean "ocean\.surface"'):
        RunHandle(run.dir).latest("ocean.surfac")
    run.down()
    with pytest.raises(RunStopped):
        day_of(run)


@pytest.mark.parametrize("kind", ["rows", "columns first", "list", "polygons"])
def test_a_frame_has_its_cells_places_and_may_be_put_at_a_later_time(start_run, kind):
    run = start_run("""
        run.start = "2000-01-01"
        components.a = { ranks = 1, outputs.out = { every = "3h", fields = ["x0"] } }
        [components.b]
        ranks = 1
        inputs.a = "a.out"
        outputs.out = { every = "1h", fields = ["x0"] }
    """)
    grid, lon, lat = NO_LAND, *NO_LAND.cells().centres()
    if kind == "polygons":
        corners = (each.reshape(6, 12, 4) for each in grid.cells().corner_degrees())
        lon, lat = lon + lat / 100, lat + lon / 100
        grid = Grid.polygons(*corners, centres=(lon.reshape(6, 12), lat.reshape(6, 12)))
    cells = {"columns first": grid.index.T, "list": np.arange(72)[::-1]}.get(kind, grid.index)
    with run.join("a", grid=grid) as a, run.join("b", grid=grid, cells=cells) as b:
        for hour in range(6):
            if hour % 3 == 0:
                a.put("out", hour * 3600, {"x0": (lon + 1000 * lat).reshape(6, 12)})
                data = pickle.loads(pickle.dumps(b.get("a", hour * 3600))).to_xarray()
            b.put("out", hour * 3600, data)
    assert data.time == np.datetime64("2000-01-01T03")
    for each in (data, RunHandle(run.dir).latest("b.out")):
        assert abs(each.x0 - each.lon - 1000 * each.lat).max(skipna=False) < 1e-6
