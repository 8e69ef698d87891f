"""What was published never changes its values or its labels."""

import os
import resource
import signal

import netCDF4
import numpy as np
import pytest
import xarray
import zarr
from msgspec.structs import replace

from gridlink import Grid, RunHandle
from gridlink.apps.archive import layout
from gridlink.apps.archive.archiver import archive
from gridlink.apps.archive.place import Place
from gridlink.apps.archive.region import within
from gridlink.apps.archive.target import Target
from gridlink.apps.choices import box_of
from gridlink.apps.consumer import Consumer
from gridlink.geometry import EARTH_RADIUS
from gridlink.util.durable import write_whole
from tests.harness import gridlink_command, results, wait_until
from tests.support import netcdf_files
from tests.support.archive.archiver import dataset, start_archiver
from tests.support.archive.edits import TWO_RANKS
from tests.support.archive.formats import opened
from tests.support.archive.histories import DAILY, NO_LAND, SEA, daily_job, means, put_daily, rewind
from tests.support.archive.ocean import DAY
from tests.support.edits.editing import edit

ZARR = "--format", "zarr"


def text(put, read):
    return f"""
run.start = "1980-01-01"
[components.ocean]
ranks = 1
checkpoint_every = "2d"
outputs.surface = {{ every = "1d", fields = {{ {put} }} }}
[components.archiver]
ranks = 1
inputs.sea = {{ from = "ocean.surface", fields = {read} }}
"""


def job(run, days, *options):
    rank = start_archiver(run.up(), *options)
    with run.join("ocean", grid=NO_LAND) as link:
        fields = link.spec.outputs["surface"].fields.items()
        shapes = {name: (f.levels,) * bool(f.levels) + NO_LAND.shape for name, f in fields}
        for day in days:
            link.put("surface", day * DAY, {n: np.full(s, float(day)) for n, s in shapes.items()})
        link.checkpoint((day + 1) * DAY)
    rank.result()
    run.down()
    return run


def days(field):
    return field.values.reshape(len(field), -1)[:, 0].tolist()


def at(name, depths):
    return f'{name}.levels = {{ values = {depths}, units = "m" }}'


def test_a_field_on_other_depths_leaves_the_stored_ones(start_run):
    run = job(start_run(text(at("x", [5, 15]), '["x"]'), up=False), [0, 1], *ZARR)
    job(edit(run, text(at("y", [0, 10]), '["y"]')), [2, 3], *ZARR)
    store = opened(run.dir / "archive/sea.zarr")
    assert [store[store[n].dims[1]].values.tolist() for n in "xy"] == [[5, 15], [0, 10]]


@pytest.mark.parametrize("options", [(), ZARR], ids=["files", "store"])
def test_a_field_that_is_not_read_renames_no_levels(start_run, options):
    run = job(start_run(text(at("x", [5, 15]), '["x"]'), up=False), [0, 1], *options)
    job(edit(run, text(at("x", [5, 15]) + ", ice.levels = 2", '["x"]')), [2, 3], *options)
    found = opened(run.dir / "archive/sea.zarr") if options else dataset(run.dir / "archive")
    assert (days(found.x), found.x.level_2.values.tolist()) == ([0, 1, 2, 3], [5, 15])


@pytest.mark.parametrize(
    ("read", "labels"),
    [
        ('{ x = "air" }', ("K", "air_temperature")),
        ('{ x = { from = "sea", units = "mK" } }', ("mK", "sea_surface_temperature")),
    ],
)
def test_another_meaning_begins_the_next_store_which_a_rewind_takes_back(start_run, read, labels):
    put = (
        'sea = { units = "K", standard_name = "sea_surface_temperature" }, '
        'air = { units = "K", standard_name = "air_temperature" }'
    )
    run = job(start_run(text(put, '{ x = "sea" }'), up=False), [0, 1], *ZARR)
    job(edit(run, text(put, read)), [2, 3], *ZARR)
    rewind(run, "2d")
    job(run, [2, 3], *ZARR)
    first, second, old = (
        opened(run.dir / f"archive/{n}.zarr").x for n in ("sea", "sea.2", "rewound/sea")
    )
    assert (days(first), first.units, first.standard_name) == (
        [0, 1],
        "K",
        "sea_surface_temperature",
    )
    assert (len(second), second.units, second.standard_name) == (2, *labels)
    assert old.identical(second)


@pytest.mark.parametrize("pattern", [".zmetadata", "**/.z*"])
def test_a_store_that_lacks_metadata_is_not_written_over(start_run, pattern):
    run = job(start_run(text("x = {}", '["x"]'), up=False), [0, 1], *ZARR)
    store = run.dir / "archive/sea.zarr"
    chunks = {file: file.read_bytes() for file in store.glob("x/[0-9]*")}
    for file in list(store.glob(pattern)):
        file.unlink()
    job(run, [2, 3], *ZARR)
    assert len(chunks) == 2 and chunks == {file: file.read_bytes() for file in chunks}
    if pattern == ".zmetadata":
        assert days(opened(store).x) == [0, 1, 2, 3]
    else:
        assert days(opened(store.with_name("sea.2.zarr")).x) == [2, 3]


def archive_under_a_longer_name():
    spec = RunHandle.spec
    RunHandle.spec = lambda handle: replace(spec(handle), name="as another machine's file has it")
    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    archive(Consumer(handle, "archiver", 1), handle.path / "archive")


def test_a_rank_with_another_name_for_the_run_writes_its_cells_in_their_places(start_run):
    run = start_run(TWO_RANKS)
    ranks = [start_archiver(run), run.spawn(archive_under_a_longer_name)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, [0], NO_LAND.index)
    results(ranks)
    with netCDF4.Dataset(run.dir / "archive/sea_1980-01-01.nc") as file:
        assert file["x"][0].tolist() == NO_LAND.index.tolist()
        assert file.title == f"ocean.surface of run {run.spec.name}"


def archive_under_a_longer_header():
    layout._NAME += b"????"
    archive_under_a_longer_name()


def test_ranks_whose_headers_differ_otherwise_publish_nothing(start_run):
    first = start_archiver(run := start_run(TWO_RANKS))
    run.spawn(archive_under_a_longer_header)
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, [0])
    assert first.wait() == 1 and "disagree on the header" in first.output
    assert not means(run.dir / "archive")


@pytest.mark.parametrize("options", [(), ("--grid", "3x3")])
def test_a_region_does_not_gather_the_strays_of_the_globe(start_run, options):
    sea = 'inputs.sea = { from = "ocean.surface", strays = "nearest", normalize = "cell" }'
    run = start_run(DAILY.format(ranks=1, archiver=sea), up=False)
    assert (
        "with `strays`, --region" in daily_job(run, [0], "--region", "0,90,0,90", *options).output
    )
    assert not means(run.dir / "archive")


@pytest.mark.parametrize(
    ("west", "east", "masked"), [(0, 390, []), (-30, 390, []), (-30, 390, [0, -1])]
)
def test_a_region_may_lie_across_repeated_columns(west, east, masked):
    edges = np.arange(west, east + 1.0, 30)
    mask = np.ones((1, len(edges) - 1), bool)
    mask[:, masked] = False
    region = within(Grid.rectilinear(edges, [0, 10], mask), box_of("-60,60,0,10"))
    assert (region.lon % 360).tolist() == [300, 330, 0, 30, 60]
    assert region.mask.all()


def test_a_folder_may_have_a_backslash_in_its_name(start_run, tmp_path):
    run = start_run(DAILY.format(ranks=1, archiver=SEA), up=False)
    daily_job(run, [0], "--out", tmp_path / "a\\b").result()
    assert means((tmp_path / "a\\b").rename(tmp_path / "plain")) == [0]


def test_a_guest_is_not_promised_a_later_job(start_run):
    run = start_run(TWO_RANKS.partition("[components.archiver]")[0])
    with run.join("ocean", grid=NO_LAND) as ocean:
        guest = run.start(gridlink_command("archive", "--every", "3d"))
        wait_until(lambda: any("get" in each.call for each in run.status().ranks))
        put_daily(ocean, range(3))
    assert "no later one can write it" in guest.result()


def write_past_a_limit(folder):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 16, 1 << 16))
    with pytest.raises(OSError, match="too large"):
        write_whole(folder / "chunk", bytes(1 << 17))


def test_a_write_that_fails_leaves_no_draft(start_run, tmp_path):
    (folder := tmp_path / "store").mkdir()
    start_run(TWO_RANKS, up=False).spawn(write_past_a_limit, folder).result()
    assert not os.listdir(folder)


def test_a_store_keeps_the_attributes_that_a_user_adds(start_run):
    run = job(start_run(text("x = {}", '["x"]'), up=False), [0, 1], *ZARR)
    group = zarr.open_group(path := run.dir / "archive/sea.zarr", mode="r+", use_consolidated=False)
    group["x"].attrs["contact"] = group.attrs["contact"] = "me"
    zarr.consolidate_metadata(path)
    job(run, [2, 3], *ZARR)
    store = opened(path)
    assert (days(store.x), store.x.contact, store.contact) == ([0, 1, 2, 3], "me", "me")


def archive_as_0_6_0_did():
    Target.radius = lambda *_: EARTH_RADIUS
    Place.keep_form = lambda _: None
    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    archive(Consumer(handle, "archiver"), handle.path / "archive")


@pytest.mark.parametrize("is_old", [False, True], ids=["", "as 0.6.0 began it"])
def test_a_series_stays_on_the_sphere_that_it_was_begun_on(start_run, tmp_path, is_old):
    radius, path = 6_371_229, tmp_path / "grid.nc"
    area = netcdf_files.grid_of(4).area * radius**2
    netcdf_files.dataset(area, "area", units="m2").to_netcdf(path)
    own = f"""grids.own = {{ file = "{path}", area = "area", radius = {radius} }}
inputs.sea = {{ from = "ocean.surface", grid = "own", areas = "model" }}"""
    run = start_run(DAILY.format(ranks=1, archiver=own))
    rank = run.spawn(archive_as_0_6_0_did) if is_old else start_archiver(run)
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, [0, 1])
    rank.result(), run.down()
    job(run, [2, 3])
    files = map(xarray.load_dataset, run.dir.glob("archive/*.nc"))
    wanted = area.sum() * (EARTH_RADIUS / radius if is_old else 1) ** 2
    assert [float(each.cell_area.sum()) for each in files] == pytest.approx([wanted] * 4, 1e-9)
