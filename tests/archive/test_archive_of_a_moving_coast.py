"""An archive goes on while its producer's mask and period change from day to day."""

import numpy as np
import pytest
import xarray

from gridlink import Grid
from gridlink.geometry import EARTH_RADIUS
from gridlink.launch import local
from gridlink.launch.rewind import rewind
from tests.harness import cli, results
from tests.support.archive.archiver import start_archiver
from tests.support.archive.moving_coast import DAILY, DAY, LAT, TEXT, curvilinear, one_day
from tests.support.edits.editing import edit
from tests.support.netcdf_files import dataset
from tests.support.stories import INDEX, globe


def test_each_file_has_the_mean_of_the_days_on_which_a_cell_was_wet(start_run):
    run = start_run(TEXT.format(DAY), up=False)
    jobs = [(DAY // 2, 12), (DAY // 4, 3), (DAY // 4, 12), (DAY, 12)]
    for day, (period, coast) in enumerate(jobs):
        local.up(edit(run, TEXT.format(period)).spec, run.folder, remask=True)
        ranks = [start_archiver(run, rank=rank) for rank in range(2)]
        with run.join("ocean", grid=globe(6, 4, coast <= INDEX)) as ocean:
            for t in range(day * DAY, (day + 1) * DAY, period):
                ocean.put("out", t, {"x": np.full(INDEX.shape, day)})
            ocean.checkpoint((day + 1) * DAY)
        results(ranks), run.down()
    files = sorted(run.dir.glob("archive/*.nc"))
    found = [xarray.load_dataset(file).x[0].fillna(-1) for file in files]
    right = [np.select([INDEX >= 12, INDEX >= 3], [0.5, 1], -1), np.where(INDEX >= 12, 2.5, -1)]
    np.testing.assert_allclose(found, right, rtol=1e-14)


def test_a_store_places_every_cell_that_was_ever_wet_though_ranks_leave_out_land(start_run):
    run, seas = start_run(DAILY, up=False), [LAT >= 20, np.isin(LAT, [10, 20])]
    for sea in seas:
        one_day(run, sea, "--format", "zarr", cells=INDEX[sea])
    store = xarray.open_zarr(run.dir / "archive/sea.zarr", chunks=None)
    np.testing.assert_allclose(store.v, np.where(seas, INDEX, np.nan))
    np.testing.assert_allclose(store.cell_area[1:] / EARTH_RADIUS**2, curvilinear(None).area[1:])
    np.testing.assert_allclose(store.lat, np.where(LAT >= 10, LAT + 5, np.nan), atol=0.1)


def test_a_region_keeps_its_rows_when_the_coast_moves(start_run):
    run, seas = start_run(DAILY, up=False), [LAT >= 20, LAT >= 10]
    for sea in seas:
        one_day(run, sea, "--region", "0,30,0,40")
    found = [xarray.load_dataset(file).v[0] for file in sorted(run.dir.glob("archive/*.nc"))]
    np.testing.assert_allclose(found, np.where(seas, INDEX, np.nan)[..., :3])


def test_an_archive_that_began_with_a_new_coast_goes_on_when_that_is_undone(start_run, tmp_path):
    one_day(run := start_run(DAILY, up=False), LAT >= 20)
    one_day(run, LAT >= 10, "--out", out := tmp_path / "later")
    rewind(run.folder, DAY)
    one_day(run, LAT >= 20, "--out", out)
    found = xarray.load_dataset(out / "sea_2030-02-02.nc").v[0]
    np.testing.assert_allclose(found, np.where(LAT >= 20, INDEX, np.nan))


@pytest.mark.parametrize("options", [(), ("--region", "0,30,0,40"), ("--format", "zarr")])
def test_a_mean_has_the_cells_that_dried_during_it_and_the_next_does_not(start_run, options):
    text = DAILY.replace('"1d", reduce', '"3d", fill = 99, reduce')
    run, is_region = start_run(text, up=False), "--region" in options
    for sea in LAT >= 20, np.isin(LAT, [10, 20]), LAT == 10, LAT == 10:
        one_day(run, sea, *options, cells=INDEX if is_region else INDEX[sea])
    run = edit(run, text.replace("fill", 'delivery = "bundled", fill'))
    for _ in range(2):
        one_day(run, sea, *options, cells=INDEX if is_region else INDEX[sea], remask=False)
    if "zarr" in options:
        store = xarray.open_zarr(run.dir / "archive/sea.zarr", chunks=None)
        first, second = store.isel(time=[0]), store.isel(time=[1])
    else:
        first, second = map(xarray.load_dataset, sorted(run.dir.glob("archive/*.nc")))
    np.testing.assert_allclose(first.v_fraction[0, :, 0] * 3, [0, 2, 2, 1], rtol=1e-6)
    for file, wet in (first, LAT >= 10), (second, sea):
        np.testing.assert_allclose(file.v[0, :, :3], np.where(wet, INDEX, np.nan)[:, :3])
    areas = curvilinear(None).area * EARTH_RADIUS**2
    np.testing.assert_allclose(first.cell_area[1:, :3], areas[1:, :3])


def test_the_plain_jobs_after_a_remask_that_dried_cells_go_on(start_run):
    run = start_run(DAILY.replace('"1d", reduce', '"3d", reduce'), up=False)
    for day, sea in enumerate([LAT >= 20, LAT == 10, LAT == 10]):
        one_day(run, sea, cells=INDEX[sea], remask=day == 1)
    found = xarray.load_dataset(run.dir / "archive/sea_2030-02-01.nc")
    np.testing.assert_allclose(found.v_fraction[0, :, 0] * 3, [0, 2, 1, 1], rtol=1e-6)


@pytest.mark.parametrize("dry", [[], [2]], ids=["all are wet again", "one stays dry"])
def test_a_stand_in_widens_after_a_remask_that_dried_cells(start_run, tmp_path, dry):
    v = np.random.default_rng(0).uniform(250, 270, (3, 2, 4))
    v[:2, :, 0] = v[1, 0] = v[2, 0, dry] = np.nan
    dataset(v, "v", range(3), since="2030-02-01").to_netcdf(file := tmp_path / "v.nc")
    text = DAILY.replace('"1d", reduce', '"3d", reduce')
    run = start_run(text.replace("= 1\n", f'= 1\ncommand = "gridlink stand-in ocean {file}"\n'))
    edges, centres = (range(0, 361, 90), [-90, 0, 90]), (range(45, 360, 90), [-45, 45])
    for day in 0, 1:
        local.up(run.spec, run.folder, remask=day == 1)
        ranks = [start_archiver(run, rank=rank) for rank in range(2)]
        grid = Grid.rectilinear(*edges, ~np.isnan(v[day]), centres=centres)
        with run.join("ocean", grid=grid) as ocean:
            ocean.put("out", day * DAY, {"v": v[day]}), ocean.checkpoint((day + 1) * DAY)
        results(ranks), run.down()
    done = cli("run", run.file, "--dir", run.dir)
    assert not done.returncode, done.stderr
    found = xarray.load_dataset(run.dir / "archive/sea_2030-02-01.nc").v[0]
    np.testing.assert_allclose(found, np.nanmean(v, axis=0))


def test_a_month_has_the_cells_of_a_rank_that_dries_in_it(start_run):
    halves = DAILY.replace(str(DAY), '"12h"').replace('_every = "1d"', '_every = "12h"')
    run = start_run(halves, up=False)
    for steps, sea in (range(3), LAT >= 10), (range(3, 56), LAT >= 20):
        local.up(run.spec, run.folder, remask=True)
        ranks = [start_archiver(run, "--monthly", rank=rank) for rank in range(2)]
        with run.join("ocean", grid=curvilinear(sea)) as ocean:
            for step in steps:
                ocean.put("out", step * DAY // 2, {"v": INDEX})
                ocean.checkpoint((step + 1) * DAY // 2)
        results(ranks), run.down()
    month = xarray.load_dataset(run.dir / "archive/monthly/sea_2030-02.nc")
    np.testing.assert_allclose(month.v[0], np.where(LAT >= 10, INDEX, np.nan))
    np.testing.assert_allclose(month.v_fraction[0, :, 0], [0, 3 / 56, 1, 1], rtol=1e-6)


def test_a_store_keeps_the_areas_of_its_records_when_they_are_edited(start_run):
    def area_in(store):
        return (
            xarray.open_zarr(run.dir / "archive" / store, chunks=None).cell_area / EARTH_RADIUS**2
        )

    run, zarr, own = start_run(DAILY, up=False), ("--format", "zarr"), curvilinear(None).area * 1.01
    one_day(run, None, *zarr, model_area=own)
    run = edit(run, DAILY.replace("reduce", 'areas = "model", reduce'))
    local.up(run.spec, run.folder)
    ranks = [start_archiver(run, *zarr, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=curvilinear(None, model_area=own)) as ocean:
        ocean.put("out", DAY, {"v": INDEX})
        ocean.checkpoint(2 * DAY)
    results(ranks)
    np.testing.assert_allclose(area_in("sea.zarr"), own / 1.01)
    np.testing.assert_allclose(area_in("sea.2.zarr"), own)
