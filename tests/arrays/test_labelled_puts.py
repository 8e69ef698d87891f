"""What an array says about itself is used or checked."""

import numpy as np
import pytest
import xarray as xr

from gridlink import ConfigError, Grid, UsageError
from tests.support.arrays.labelled import FIELD, GRID, RUN, VALUES

DEEP = xr.concat([FIELD, 10 * FIELD], xr.DataArray([5, 15], dims="depth", name="depth"))
LON, LAT = np.meshgrid(FIELD.lon, FIELD.lat)
CURVED = xr.DataArray(
    VALUES,
    {"a": (("j", "i"), LON, {"units": "degrees_east"}), "nav_lat": (("j", "i"), LAT)},
    dims=("j", "i"),
)


def test_dimensions_in_any_order_arrive_the_right_way_round(start_run):
    run = start_run(RUN)
    packed = (2 * FIELD).astype("i2").assign_attrs(scale_factor=0.5, _FillValue=-1)
    sound = [
        FIELD,
        FIELD.T,
        FIELD.T.drop_vars("lon"),
        FIELD.T.drop_vars(["lon", "lat"]),
        FIELD.T.variable,
        FIELD.assign_coords(lon=[90, -90]),
        FIELD.assign_coords(lon=("lon", np.radians([90, 270]), {"units": "radians"})),
        CURVED.T,
        packed,
    ]
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for t, field in enumerate(sound):
            a.put("out", t, {"t": field})
            assert b.get("in", t)["t"].tolist() == VALUES
        for t, order in enumerate([("lat", "lon", "depth"), ("lon", "depth", "lat")]):
            a.put("deep", t, xr.Dataset({"t": DEEP.transpose(*order)}))
            assert b.get("deep", t)["t"].tolist() == DEEP.values.tolist()
        bare = xr.DataArray(DEEP.values, dims=("lev", "j", "i")).transpose("j", "i", "lev")
        for t, field in enumerate([[FIELD.T, 10 * FIELD], bare], 2):
            a.put("deep", t, {"t": field})
            assert b.get("deep", t)["t"].tolist() == DEEP.values.tolist()
        a.put("deep", 4, {"t": [FIELD, FIELD.where(FIELD > 1)]})
        assert b.get("deep", 4)["t"][1].tolist() == [[None, 2], [3, 4]]


def test_labels_that_do_not_fit_are_refused_and_the_step_can_be_put_again(start_run):
    run = start_run(RUN)
    unsound = [
        (FIELD[::-1], "is at 90°E 1°N, but that cell is at 90°E -1°N"),
        (FIELD[::-1].drop_vars("lon"), "not in the order"),
        (CURVED[:, ::-1], "not in the order"),
        (FIELD.assign_coords(lon=[0, 180]), "not in the order"),
        (FIELD.assign_attrs(units="degC"), 'is in "degC", but the run file says "K"'),
        (FIELD.assign_attrs(standard_name="dew_point_temperature"), "standard_name"),
    ]
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": FIELD})
        for field, message in unsound:
            with pytest.raises(UsageError, match=message):
                a.put("out", 1, {"t": field})
        a.put("out", 1, {"t": FIELD})
        assert b.get("in", 0)["t"].tolist() == b.get("in", 1)["t"].tolist() == VALUES
        a.put("deep", 0, {"t": DEEP})
        with pytest.raises(UsageError, match="levels from 15 to 5"):
            a.put("deep", 1, {"t": DEEP[::-1]})


def test_labels_are_held_against_the_ranks_own_cells(start_run):
    run = start_run(RUN)
    with run.join("a", grid=GRID, cells=GRID.index[::-1].T) as a, run.join("b", grid=GRID) as b:
        with pytest.raises(UsageError, match="not in the order"):
            a.put("out", 0, {"t": FIELD})
        a.put("out", 0, {"t": FIELD[::-1]})
        assert b.get("in", 0)["t"].tolist() == VALUES


def test_a_get_does_not_fill_a_labelled_array_behind_its_labels(start_run):
    run = start_run(RUN)
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        a.put("out", 0, {"t": FIELD})
        with pytest.raises(UsageError, match="has labels"):
            b.get("in", 0, out={"t": FIELD.T.copy()})
        assert b.get("in", 0)["t"].tolist() == VALUES


def test_an_x_and_y_that_are_the_grids_centres_count_as_coordinates(start_run):
    raster = FIELD.rename(lon="x", lat="y")
    with start_run(RUN).join("a", grid=GRID) as a:
        with pytest.raises(UsageError, match='"y" in another order'):
            a.put("out", 0, {"t": raster[::-1]})
        a.put("out", 0, {"t": raster})


@pytest.mark.parametrize("name", ["mask", "model_area", "angle"])
def test_a_grids_own_arrays_are_held_to_their_labels(name):
    def grid(values):
        return Grid.rectilinear([0, 180, 360], [-2, 0, 2], **{name: values})

    assert grid(FIELD).digest == grid(VALUES).digest
    for values, message in [(FIELD.T, "Transpose"), (FIELD[::-1], "not in the order")]:
        with pytest.raises(ConfigError, match=message):
            grid(values)


@pytest.mark.parametrize("stored", ["i2", "f4", "f8"])
def test_only_integers_are_taken_for_packed(start_run, tmp_path, stored):
    (2 * FIELD).astype(stored).assign_attrs(scale_factor=0.5).to_netcdf(tmp_path / "packed.nc")
    raw, run = xr.load_dataarray(tmp_path / "packed.nc", mask_and_scale=False), start_run(RUN)
    with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
        for unpacked in (raw * 0.5).assign_attrs(raw.attrs), raw.copy(data=raw.values * 0.5):
            with pytest.raises(UsageError, match="unpacked already"):
                a.put("out", 0, {"t": unpacked})
        packed = [raw, raw.T] if stored == "i2" else []
        advised = xr.decode_cf(raw.astype(float).to_dataset(name="t")).t
        for t, sound in enumerate(
            [*packed, advised, FIELD.assign_attrs(scale_factor=1.0, add_offset=None)]
        ):
            a.put("out", t, {"t": sound})
            assert b.get("in", t)["t"].tolist() == VALUES
