"""Compressed files, Zarr stores and regions hold what plain files of the whole grid would."""

import itertools
import os
import signal
from unittest.mock import Mock

import netCDF4
import numpy as np
import pytest
import xarray

from gridlink import ConfigError, Grid, RunHandle
from gridlink.apps.archive.archiver import archive
from gridlink.apps.archive.compression import Compressor
from gridlink.apps.archive.region import within
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.apps.choices import box_of, regular_grid
from gridlink.apps.consumer import Consumer
from tests.harness import results
from tests.support.archive import ocean
from tests.support.archive.archiver import dataset, start_archiver, with_archiver
from tests.support.archive.contents import anonymous
from tests.support.archive.formats import opened
from tests.support.archive.histories import DAILY, SEA, daily_job, rewind
from tests.support.archive.jobs import FROM_FEBRUARY, job


def die_at_a_sync(fatal):
    sync, count = os.fsync, iter(range(10**9))

    def mortal(descriptor):
        if next(count) == fatal:
            os.kill(os.getpid(), signal.SIGKILL)
        sync(descriptor)

    def arm(_):
        os.fsync = mortal

    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    consumer = Consumer(handle, "archiver", 0, regular_grid(120, 60))
    archive(consumer, handle.path / "archive", True, arm, format="zarr")


def test_each_format_has_the_same_dataset_and_a_store_outlives_kills(start_run):
    text, options = with_archiver(2).replace(*FROM_FEBRUARY), ("--monthly", "--grid", "120x60")
    plain, small, run = (start_run(text, up=False) for _ in range(3))
    results(job(plain, 0, 28, *options, "--format", "netcdf3"))
    results(job(small, 0, 28, *options))
    sizes = [(each.dir / "archive/sea_2030-02-01.nc").stat().st_size for each in (plain, small)]
    assert sizes[1] < sizes[0] / 2
    days, options = dataset(plain.dir / "archive"), (*options, "--format", "zarr")
    others = [run.up().spawn(ocean.run_ocean, 28), start_archiver(run, *options, rank=1)]
    for fatal in (30, 70, 130, 15, 25, 35):
        assert run.spawn(die_at_a_sync, fatal).wait() == -signal.SIGKILL
        if (run.dir / "archive/sea.zarr/.zmetadata").exists():
            found = opened(run.dir / "archive/sea.zarr")
            xarray.testing.assert_equal(found, days.isel(time=slice(len(found.time))))
    results([start_archiver(run, *options), *others])
    for folder in ("archive", "archive/monthly"):
        for found in (dataset(small.dir / folder), opened(run.dir / folder / "sea.zarr")):
            found.attrs = anonymous(found.attrs)
            xarray.testing.assert_identical(found, dataset(plain.dir / folder))


@pytest.mark.parametrize("moment", range(3))
def test_a_file_that_is_removed_as_it_is_compressed_is_begun_again(tmp_path, monkeypatch, moment):
    data = xarray.Dataset({"a": (("time", "cell"), [[1.0]])}, {"time": [0.0], "cell": [5.0]})
    data.to_netcdf(draft := tmp_path / "draft", unlimited_dims="time")
    layout = Mock(most_variables=3)
    compressor, calls, real = Compressor(), itertools.count(), netCDF4.Dataset

    def after_a_join(*arguments, **options):
        if next(calls) == moment:
            (tmp_path / "draft.small").unlink()
        return real(*arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(FileNotFoundError):
        patch.setattr(netCDF4, "Dataset", after_a_join)
        compressor.compressed(draft, layout)
    xarray.testing.assert_identical(xarray.load_dataset(compressor.compressed(draft, layout)), data)


def test_a_store_follows_a_rewind_and_keeps_its_format(start_run):
    def means(store):
        return opened(run.dir / store).x.mean(["lat", "lon"]).fillna(-1).values.tolist()

    run, zarr = start_run(DAILY.format(ranks=1, archiver=SEA)), ("--format", "zarr")
    daily_job(run, range(4), *zarr).result()
    rewind(run, "2d")
    assert "in another format" in daily_job(run, []).output
    daily_job(run, [2], *zarr, value=100).result()
    assert means("archive/sea.zarr") == [0, 1, 102]
    assert means("archive/rewound/sea.zarr") == [-1, -1, 2, 3]


def test_a_store_takes_fields_that_come_and_go_but_not_other_units(tmp_path, monkeypatch):
    monkeypatch.setattr("gridlink.apps.archive.zarr_store._TIMES_A_CHUNK", 2)
    store = ZarrSeries("sea", tmp_path, tmp_path / "rewound", "sea_{}".format)

    def publish(t, units="K", **fields):
        arrays = {n: (("time", "cell"), [[x]], {"units": units}) for n, x in fields.items()}
        xarray.Dataset(arrays, {"time": [float(t)]}).to_netcdf(
            draft := tmp_path / "draft",
            encoding={n: {"_FillValue": -9.0} for n in (*fields, "time")},
        )
        store.publish(draft, f"sea_{t}")

    publish(0, a=0.0), publish(1, a=1.0, b=1.0), publish(2, a=2.0, b=2.0), publish(2, a=2.0, b=2.0)
    assert not (tmp_path / "rewound").exists()
    publish(2, b=5.0)
    publish(3, "degC", b=3.0)
    first, second = (opened(tmp_path / name).b for name in ("sea.zarr", "sea.2.zarr"))
    assert (first.units, second.units, second.values.tolist()) == ("K", "degC", [[3]])
    found = opened(tmp_path / "sea.zarr").fillna(-1)
    assert [found[n].values.ravel().tolist() for n in ("time", "a", "b")] == [
        [0, 1, 2],
        [0, 1, -1],
        [-1, 1, 5],
    ]


def as_polygons(shape):
    corners = (each.reshape(*shape, 4) for each in ocean.grid().cells().corner_degrees())
    centres = tuple(each.reshape(shape) for each in ocean.grid().cells().centres())
    return Grid.polygons(*corners, ocean.SEA.reshape(shape), centres=centres)


@pytest.mark.parametrize("shape", [None, (6, 12), (72,)], ids=["boxes", "curvilinear", "mesh"])
def test_a_region_across_the_seam_has_the_sources_own_cells(start_run, shape):
    run = start_run(with_archiver(2).replace('reduce = "mean"', ""))
    grid, fields = as_polygons(shape) if shape else ocean.grid(), ocean.fields(0)
    ranks = [start_archiver(run, "--region", "310,80,-50,20", rank=rank) for rank in range(2)]
    with run.join("ocean", grid=grid) as link:
        link.put("surface", 0, {n: f.reshape(f.shape[:-2] + grid.shape) for n, f in fields.items()})
    results(ranks)
    found = dataset(run.dir / "archive").sst[0]
    _, lon, lat = (each.values.ravel() for each in xarray.broadcast(found, found.lon, found.lat))
    rows, columns = ((lat + 90) // 30).astype(int), (lon % 360 // 30).astype(int)
    assert found.size == 15
    assert ({*rows}, {*columns}) == ({1, 2, 3}, {10, 11, 0, 1, 2})
    np.testing.assert_allclose(
        found.values.ravel(), fields["sst"].filled(np.nan)[rows, columns], 1e-14
    )


@pytest.mark.parametrize(
    ("edges", "region", "kept"),
    [
        ([0, 90, 180, 270, 360], "0,360", [0, 90, 180, 270, 360]),
        ([360, 270, 180, 90, 0], "-50,50", [90, 0, -90]),
        ([-180, -90, 0, 90, 180], "300,50", [-90, 0, 90]),
        ([0, 90, 180, 270, 300], "280,50", "do not meet"),
        ([0, 90, 180, 270, 360], "50,60", "no unmasked cell"),
    ],
)
def test_a_region_of_unusual_columns(edges, region, kept):
    grid, box = Grid.rectilinear(edges, [10, 0]), box_of(f"{region},0,10")
    if isinstance(kept, str):
        with pytest.raises(ConfigError, match=kept):
            within(grid, box)
    else:
        assert within(grid, box).lon.tolist() == kept
