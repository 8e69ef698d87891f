"""A labelled or foreign array arrives as it was meant, or is refused."""

import gc
from collections import deque
from itertools import permutations

import cftime
import numpy as np
import pytest
import xarray as xr

from gridlink import Grid, UsageError
from tests.support.arrays.dated import put_dated
from tests.support.arrays.dlpack import Tensor
from tests.support.arrays.tiles import GRID, TILES, TRUTH, curvilinear, join_tiles, run_of

DEEP = TRUTH + 100 * np.arange(4)[:, None, None]


def as_pair(array):
    return array.data, array.mask


@pytest.mark.parametrize("turn", [np.asarray, np.transpose], ids=["rows first", "columns first"])
def test_names_order_every_tile_alike(start_run, turn):
    run = run_of(start_run, "{ t.levels = 4 }", len(TILES))
    links, b, t = join_tiles(run, GRID, turn), run.join("b", grid=GRID), 0
    for dims in [("nc", "nj", "ni"), ("z_t", "nlat", "nlon"), ("k", "yh", "xh"), ("lev", "a", "x")]:
        for order in permutations(dims):
            for link, tile in zip(links, TILES, strict=True):
                field = xr.DataArray(DEEP[:, *tile], dims=dims).transpose(*order)
                link.put("out", t, {"t": field})
            np.testing.assert_allclose(b.get("in", t)["t"].data, DEEP, err_msg=str(order))
            t += 1
    for link in [*links, b]:
        link.close()


@pytest.mark.parametrize(
    ("grid", "dims"), [(GRID, ("b", "a")), (GRID, ("i", "j")), (curvilinear(), ("nlon", "nlat"))]
)
def test_a_transposed_array_that_names_do_not_settle_is_refused_by_every_rank(
    start_run, grid, dims
):
    run = run_of(start_run, '["t"]', len(TILES))
    for link, tile in zip(join_tiles(run, grid), TILES, strict=True):
        if TRUTH[tile].size > 1:
            with pytest.raises(UsageError, match=r"order is unclear.*\(y, x\)"):
                link.put("out", 0, {"t": xr.DataArray(TRUTH[tile].T, dims=dims)})
        for t, sound in enumerate([("y", "x"), ("j", "i"), ("nlat", "nlon"), None]):
            link.put("out", t, {"t": xr.DataArray(TRUTH[tile], dims=sound)})
        link.close()
    with run.join("b", grid=grid) as b:
        for t in range(4):
            np.testing.assert_allclose(b.get("in", t)["t"].data, TRUTH, atol=1e-9)


def test_levels_that_cannot_be_told_from_rows_are_refused(start_run):
    with run_of(start_run, "{ t.levels = 4 }").join("a", grid=GRID) as a:
        lon = {"lon": np.linspace(18, 342, 10)}
        for coords in (None, lon):
            field = xr.DataArray(DEEP, coords, ("p", "q", "lon")).transpose("q", "lon", "p")
            with pytest.raises(UsageError, match="order is unclear"):
                a.put("out", 0, {"t": field})


@pytest.mark.parametrize("name", ["y", "yh"])
def test_an_axis_is_checked_whatever_came_before(start_run, name):
    bare = xr.DataArray(TRUTH, dims=(name, "x"))
    with run_of(start_run, '["t", "u"]').join("a", grid=GRID) as a:
        with pytest.raises(UsageError, match=f'"u" has "{name}" in another order'):
            a.put("out", 0, {"t": bare, "u": bare.assign_coords({name: [60, 20, -20, -60]})})
        a.put("out", 0, {"t": bare, "u": bare.assign_coords({name: [-60, -20, 20, 60]})})


def test_a_field_keeps_its_name_in_a_dataset(start_run):
    levels = "{ levels = { values = [5, 15], units = 'm' } }"
    run = run_of(start_run, f'{{ snow_fraction = "1", snow = "m", level_2 = "1", z = {levels} }}')
    put = {"snow_fraction": TRUTH / 40, "snow": TRUTH, "level_2": -TRUTH, "z": DEEP[:2]}
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, put)
        dataset = b.get("in", 0).to_xarray()
    for name, values in put.items():
        np.testing.assert_allclose(dataset.data_vars[name], values)
    np.testing.assert_allclose(dataset.snow_fraction_, 1)
    assert dataset.z.level_2_.values.tolist() == [5, 15]


def test_masks_survive_in_lazy_and_nested_fields(start_run):
    dask = pytest.importorskip("dask.array")
    level = np.ma.masked_equal(np.where(TRUTH < 7, 1e20, TRUTH), 1e20)
    lazy = dask.ma.masked_equal(dask.from_array(level.data, chunks=2), 1e20)
    cells = [[level[j, i] for i in range(10)] for j in range(4)]
    ways = [dask.stack([lazy] * 2), [lazy] * 2, deque([level] * 2), [list(level)] * 2, [cells] * 2]
    run = run_of(start_run, "{ t.levels = 2 }")
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, field in enumerate(ways):
            a.put("out", t, {"t": field})
            assert b.get("in", t)["t"].round(9).tolist() == [level.tolist()] * 2, t


def test_a_date_that_has_moved_may_not_stay_behind(start_run):
    with pytest.raises(UsageError, match=r"dated 2030-01-01 02.* put is at 2030-01-01 03"):
        put_dated(start_run, "2030-01-01", [0, 1, 2, 2, 2, 2, 2])


def test_a_record_may_be_held_through_a_longer_month(start_run):
    run = start_run("""
        run.start = "2001-02-01"
        [components.a]
        ranks = 1
        outputs.out = { every = "1d", fields = ["t"] }
    """)
    field, days = xr.DataArray(TRUTH), np.arange("2001-02-01", "2001-06-01", dtype="M8[D]")
    with run.join("a", grid=GRID) as a, pytest.raises(UsageError, match=r"put is at 2001-05-06"):
        for day in days:
            month = min(day.astype("M8[M]"), np.datetime64("2001-04"))
            a.put("out", day, {"t": field.assign_coords(time=month.astype("M8[ns]"))})


def test_a_years_short_last_record_does_not_shorten_the_next(start_run):
    run = start_run("""
        run.start = "2001-12-19"
        components.a = { ranks = 1, outputs.out = { every = "1d", fields = ["t"] } }
    """)
    records = np.array(["2001-12-19", "2001-12-27", "2002-01-01"], "M8[ns]")
    with run.join("a", grid=GRID) as a, pytest.raises(UsageError, match=r"put is at 2002-01-12"):
        for day in np.arange("2001-12-19", "2002-02-01", dtype="M8[D]"):
            dated = xr.DataArray(TRUTH).assign_coords(time=records[records <= day][-1])
            a.put("out", day, {"t": dated})


class Negated(Tensor):
    """As PyTorch's `z.conj().imag`, whose memory holds the opposite of its values."""

    def is_neg(self):
        return True

    def resolve_neg(self):
        return Tensor(-self.values)


def test_a_negated_view_keeps_its_sign(start_run):
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": Negated(TRUTH)})
        with pytest.raises(UsageError, match="negated view"):
            b.get("in", 0, out={"t": Negated(TRUTH)})
        np.testing.assert_allclose(b.get("in", 0)["t"].data, -TRUTH)


def test_a_get_fills_only_arrays_that_can_hold_their_fields(start_run):
    land, both = np.zeros((4, 10), bool), np.ma.masked_all((5, 10, 2))
    spread = np.lib.stride_tricks.as_strided(np.zeros(10), (4, 10), (0, 8))
    unsound = [
        ({name: np.ma.array(0 * TRUTH, mask=land) for name in "tu"}, "mask of .* share memory"),
        (dict.fromkeys("tu", 0 * TRUTH), "share memory"),
        ({"t": both.data[1:, :, 0], "u": both.data[:4, :, 0]}, "share memory"),
        ({"t": spread}, "cells that share memory"),
        ({"t": np.ma.array(0 * TRUTH, mask=np.broadcast_to(False, (4, 10)))}, "read-only"),
    ]
    run = run_of(start_run, '["t", "u"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": TRUTH, "u": np.ma.masked_less(TRUTH, 7)})
        for out, message in unsound:
            with pytest.raises(UsageError, match=message):
                b.get("in", 0, out=out)
        both.harden_mask()
        b.get("in", 0, out={"t": as_pair(both[1:, :, 0]), "u": as_pair(both[:0:-1, :, 1])})
    assert not land.any() and both.mask[0].all()
    assert both[1:, :, 0].round(9).tolist() == TRUTH.tolist()
    assert both[:0:-1, :, 1].round(9).tolist() == np.ma.masked_less(TRUTH, 7).tolist()


@pytest.mark.parametrize("part", [np.s_[:], np.s_[1:-1]], ids=["arrays", "views"])
def test_a_get_leaves_an_earlier_array_that_shares_its_mask_alone(start_run, part):
    land = np.zeros((4 if part == np.s_[:] else 6, 10), bool)
    one, other = (np.ma.array(np.zeros(land.shape), mask=land) for _ in range(2))
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, least in enumerate([0, 0, 7, 9]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
        b.get("in", 0, out={"t": one[part]})
        b.get("in", 1, out={"t": other[part]})
        gc.freeze()
        try:
            with pytest.raises(UsageError, match="shares its mask"):
                b.get("in", 2, out={"t": other[part]})
        finally:
            gc.unfreeze()
        assert not one.mask.any()
        other = other.copy()
        for t, least in (2, 7), (3, 9):
            b.get("in", t, out={"t": other if part == np.s_[:] else as_pair(other[part])})
            assert other[part].mask.tolist() == (least > TRUTH).tolist()


@pytest.mark.parametrize(
    "masked",
    [
        lambda land: np.ma.array(0 * TRUTH, mask=land),
        lambda land: np.ma.array(0 * TRUTH, mask=land[:4]),
        lambda land: np.ma.array((0 * DEEP)[1], mask=land),
        lambda land: -np.ma.array(0 * TRUTH, mask=land),
        lambda land: np.ma.array(np.ma.zeros(TRUTH.shape), mask=land),
        lambda land: np.ma.array(np.ma.zeros(TRUTH.shape).copy(), mask=np.ma.array(land)),
        lambda land: np.ma.array(np.ma.zeros(DEEP.shape)[1], mask=land[:4]),
    ],
    ids=["whole", "rows of land", "one level", "computed", "masked", "a copy", "a masked level"],
)
def test_a_get_leaves_the_array_that_a_mask_was_made_from_alone(start_run, masked):
    land, run = TRUTH < 3, run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, least in enumerate([3, 7]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
        b.get("in", 0, out={"t": (sst := masked(land))})
        with pytest.raises(UsageError, match=r"shares its mask.*copy"):
            b.get("in", 1, out={"t": sst})
        b.get("in", 1, out={"t": (sst := sst.copy())})
    assert (land.sum(), sst.mask.sum()) == (3, 7)


@pytest.mark.parametrize("memory", ["file", "buffer"])
def test_values_in_foreign_memory_change_a_lent_mask_only_if_asked_to(start_run, tmp_path, memory):
    values = np.memmap(tmp_path / "sst", "f8", "w+", shape=TRUTH.shape)
    if memory == "buffer":
        values = np.ndarray(TRUTH.shape, buffer=bytearray(values.nbytes))
    land, run = np.zeros((6, 10), bool), run_of(start_run, '["t"]')
    sst = np.ma.array(values, mask=land[1:-1])
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        with pytest.raises(UsageError, match=r"shares its mask.*copy"):
            b.get("in", 0, out={"t": sst})
        assert not land.any()
        b.get("in", 0, out={"t": as_pair(sst)})
    assert land.sum() == sst.mask.sum() == 7


def test_a_get_fills_values_and_a_mask_that_are_both_in_files(start_run, tmp_path):
    values, mask = (np.memmap(tmp_path / kind, kind, "w+", 0, TRUTH.shape) for kind in ("f8", "b1"))
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        b.get("in", 0, out={"t": (values, mask)})
    assert values[~mask].tolist() == TRUTH[TRUTH >= 7].tolist()


@pytest.mark.parametrize(
    "made",
    [np.ma.zeros, np.ma.masked_all, lambda shape: np.ma.array(np.zeros(shape), mask=TRUTH < 0)],
    ids=["no mask", "all masked", "a new mask"],
)
def test_a_view_of_an_array_with_its_own_mask_follows_later_gets(start_run, made):
    sst, run = made(TRUTH.shape), run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, least in enumerate([3, 7]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
        b.get("in", 0, out={"t": sst})
        south = sst[0]
        b.get("in", 1, out={"t": sst})
    assert south.mask.sum() == 7


@pytest.mark.parametrize(
    "values", [np.zeros, np.ma.zeros, lambda size: np.ma.zeros(size).copy(), np.ma.masked_all]
)
@pytest.mark.parametrize("part", [np.s_[:], np.s_[10:-10]], ids=["whole", "inner"])
def test_a_reshaped_view_sets_the_mask_of_its_array_if_asked_to(start_run, values, part):
    size, run = 40 if part == np.s_[:] else 60, run_of(start_run, '["t"]')
    flat = np.ma.array(values(size), mask=np.zeros(size, bool))
    view = (flat if size == 40 else flat[part]).reshape(TRUTH.shape)
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        with pytest.raises(UsageError, match="shares its mask"):
            b.get("in", 0, out={"t": view})
        assert flat.mask.all() or not flat.mask.any()
        b.get("in", 0, out={"t": as_pair(view)})
    assert flat[part].mask.sum() == 7


def test_a_kept_frame_keeps_its_mask_and_a_kept_mask_follows_if_asked_to(start_run):
    run, sst = run_of(start_run, '["t"]'), np.ma.masked_all(TRUTH.shape)
    south = sst.mask[0]
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, least in enumerate([3, 7]):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
        kept = b.get("in", 0)["t"]
        for array in -kept, sst:
            with pytest.raises(UsageError, match=r"shares its mask.*\(array.data, array.mask\)"):
                b.get("in", 1, out={"t": array})
        b.get("in", 1, out={"t": as_pair(sst)})
    assert (kept.mask.sum(), south.sum()) == (3, 7)


WHOLE_VIEWS = [np.asanyarray, np.squeeze, np.ma.MaskedArray.view, np.ma.asarray, np.ma.atleast_2d]


@pytest.mark.parametrize("values", [np.zeros, np.ma.zeros], ids=["plain", "masked"])
def test_a_mask_that_views_share_is_set_if_asked_to(start_run, values):
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for k, view in enumerate(WHOLE_VIEWS):
            sst = np.ma.array(values(TRUTH.shape), mask=False)
            south = sst[0]
            for t, least in enumerate([3, 7], 2 * k):
                a.put("out", t, {"t": np.ma.masked_less(TRUTH, least)})
                b.get("in", t, out={"t": as_pair(view(sst))})
                assert sst.mask.sum() == south.mask.sum() == least


@pytest.mark.parametrize(
    "sharing",
    [
        lambda state, land: land,
        lambda state, land: land[0],
        lambda state, land: np.ma.array(0 * TRUTH, mask=land),
        lambda state, land: np.ma.array(state[..., 1], mask=land),
    ],
    ids=["land", "a row of land", "other values", "another level"],
)
def test_views_do_not_hide_another_array_that_shares_their_mask(start_run, sharing):
    run, state = run_of(start_run, '["t"]'), np.zeros((*TRUTH.shape, 2))
    sst = np.ma.array(state[..., 0], mask=False)
    kept = sst[0], sharing(state, np.ma.getmask(sst))
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": np.ma.masked_less(TRUTH, 7)})
        with pytest.raises(UsageError, match="shares its mask"):
            b.get("in", 0, out={"t": sst.squeeze()})
        assert not sst.mask.any()
        kept = kept[0]
        b.get("in", 0, out={"t": as_pair(sst)})
    assert kept.mask.sum() == 7


def test_fields_of_earlier_frames_serve_in_turn_as_two_time_levels(start_run):
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        old = new = None
        for t in range(16):
            a.put("out", t, {"t": np.ma.masked_less(TRUTH, t)})
            old, new = new, b.get("in", t, out=None if old is None else {"t": old})["t"]
            assert new.mask.sum() == t and (old is None or old.mask.sum() == t - 1)


def test_a_square_tile_with_unknown_names_is_refused_and_the_advice_is_right(start_run):
    run = run_of(start_run, '["t"]', len(TILES))
    links = join_tiles(run, GRID)
    with pytest.raises(UsageError, match=r"unclear.* rename it to \(y, x\)"):
        links[0].put("out", 0, {"t": xr.DataArray(TRUTH[TILES[0]], dims=("up", "along"))})
    for link, tile in zip(links, TILES, strict=True):
        link.put("out", 0, {"t": xr.DataArray(TRUTH[tile], dims=("y", "x"))})
        link.close()
    with run.join("b", grid=GRID) as b:
        np.testing.assert_allclose(b.get("in", 0)["t"].data, TRUTH, atol=1e-9)


def test_the_height_of_an_image_is_not_taken_for_levels(start_run):
    run = run_of(start_run, "{ t = { levels = 4 } }")
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        with pytest.raises(UsageError, match="unclear"):
            a.put("out", 0, {"t": xr.DataArray(DEEP, dims=("band", "height", "width"))})
        a.put("out", 0, {"t": xr.DataArray(DEEP.swapaxes(0, 1), dims=("y", "height", "x"))})
        np.testing.assert_allclose(b.get("in", 0)["t"].data, DEEP, atol=1e-9)


@pytest.mark.parametrize("turned", ["a", "b"])
def test_a_dataset_names_a_vector_by_the_axes_that_it_was_turned_to(start_run, turned):
    along = "sea_water_x_velocity", "sea_water_y_velocity"
    east = "eastward_sea_water_velocity", "northward_sea_water_velocity"
    put, read = (along, east) if turned == "a" else (east, along)
    fields = '{{ u.standard_name = "{}", v.standard_name = "{}" }}'.format(*put)
    run = run_of(start_run, fields + ', vectors = [["u", "v"]]')
    grids = {"a": GRID, "b": GRID, turned: Grid.rectilinear(GRID.lon, GRID.lat, angle=TRUTH)}
    with run.join("a", grid=grids["a"]) as a, run.join("b", grid=grids["b"]) as b:
        a.put("out", 0, {"u": TRUTH, "v": TRUTH})
        data = b.get("in", 0).to_xarray()
    assert (data.u.standard_name, data.v.standard_name) == read


@pytest.mark.parametrize(("angle", "label"), [(None, "Eastward wind"), (TRUTH, "x wind")])
def test_a_long_name_is_kept_only_while_its_standard_name_is(start_run, angle, label):
    u = 'u = { standard_name = "eastward_wind", long_name = "Eastward wind" }'
    run = run_of(
        start_run, f'{{ {u}, v.standard_name = "northward_wind" }}, vectors = [["u", "v"]]'
    )
    grid = Grid.rectilinear(GRID.lon, GRID.lat, angle=angle)
    with run.join("a", grid=GRID) as a, run.join("b", grid=grid) as b:
        a.put("out", 0, {"u": TRUTH, "v": TRUTH})
        data = b.get("in", 0).to_xarray()
    assert (data.u.long_name, data.v.attrs.get("long_name")) == (label, None)


@pytest.mark.parametrize("first", [0, 0.5], ids=["whole degrees", "half degrees"])
def test_a_ranks_part_of_a_reversed_or_shifted_axis_is_refused(start_run, first):
    x, y, tile = np.arange(360) + first, np.arange(-60, 60) + first, np.s_[:30, 20:90]
    grid = Grid.rectilinear(*(np.append(c - 0.5, c[-1] + 0.5) for c in (x, y)))

    def part(y, x):
        return {"t": xr.DataArray(np.zeros(grid.shape), {"y": y, "x": x})[tile]}

    run = run_of(start_run, '["t"]', 2)
    with run.join("a", grid=grid, cells=grid.index[tile]) as a:
        rest = np.setdiff1d(grid.index, grid.index[tile])
        with run.join("a", 1, grid=grid, cells=rest):
            for name, wrong in ("y", part(y[::-1], x)), ("x", part(y, x - 180)):
                with pytest.raises(UsageError, match=f'"{name}" in another order'):
                    a.put("out", 0, wrong)
            rows, columns = map(np.arange, grid.shape)
            sound = [(y, x), (y, x - 360), (rows, columns - 22), (rows + 1, columns + 1)]
            sound.append((("y", rows + 0.5, {"units": "1"}), ("x", columns + 2.5, {"units": "1"})))
            for t, axes in enumerate([*sound, (y + 0.5, x + 0.5), (1e3 * rows, 1e3 * columns)]):
                a.put("out", t, part(*axes))


def test_a_climatology_goes_round_a_year_of_360_days(start_run):
    run = start_run("""
        run = { start = "2000-12-25", calendar = "360_day" }
        components.a = { ranks = 1, outputs.out = { every = "1d", fields = ["t"] } }
    """)
    with run.join("a", grid=GRID) as a:
        for day, end in enumerate(cftime.num2date(range(9), "days since 1850-12-26", "360_day")):
            a.put("out", 86400 * day, {"t": xr.DataArray(TRUTH).assign_coords(time=end)})
        assert a.next_time("out") == 9 * 86400


@pytest.mark.parametrize("key", ["missing_value", "_FillValue"])
def test_a_mark_in_double_precision_masks_values_in_single(start_run, key):
    values = np.where(TRUTH < 7, 1e20, TRUTH).astype("f4")
    run = run_of(start_run, '["t"]')
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": xr.DataArray(values, attrs={key: np.float64(1e20)})})
        assert b.get("in", 0)["t"].mask.sum() == 7
