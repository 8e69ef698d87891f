import errno
import os
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray

import gridlink
from gridlink import RunHandle
from gridlink.apps.archive.archiver import archive
from gridlink.apps.choices import regular_grid
from gridlink.apps.consumer import Consumer
from gridlink.wire.folder import RunFolder, RunManifest
from tests.harness import cli, gridlink_command, results, wait_until
from tests.support.archive import ocean
from tests.support.archive.archiver import (
    assert_daily_means,
    dataset,
    start_archiver,
    tool,
    with_archiver,
)
from tests.support.archive.contents import held
from tests.support.archive.ocean import DAY, OCEAN, PERIOD


def contents(folder):
    return {file.relative_to(folder): held(file) for file in folder.glob("**/*_2030*.nc")}


@pytest.fixture
def three_days(start_run):
    run = start_run(with_archiver(3))
    ranks = [start_archiver(run, rank=rank) for rank in range(3)]
    assert results([run.spawn(ocean.run_ocean, 3), *ranks])[1:] == ["", "", ""]
    return run.dir / "archive"


def test_three_ranks_write_one_dataset_of_the_daily_means(three_days):
    names = [file.name for file in sorted(three_days.glob("*.nc"))]
    assert names == ["sea_2030-01-30.nc", "sea_2030-01-31.nc", "sea_2030-02-01.nc"]
    found = dataset(three_days)
    assert_daily_means(found, range(3))
    assert str(found.time.values[0]) == "2030-01-30 12:00:00"
    assert list(map(str, found.time_bnds.values[1])) == [
        "2030-01-31 00:00:00",
        "2030-02-01 00:00:00",
    ]
    assert found.time.values[0].calendar == "noleap"
    assert (found.sst.units, found.sst.cell_methods) == ("K", "time: mean area: mean")
    assert (found.sst.dtype, found.salt.dtype) == ("f8", "f4")
    np.testing.assert_array_equal(found.lat_bnds[:, 0], ocean.LAT[:-1])

    merged = "[", "-mergetime", *(three_days / name for name in names), "]"
    done = tool("cdo", "-s", "outputf,%.12g", "-selname,sst", *merged)
    values = np.array(done.stdout.split(), float)
    np.testing.assert_allclose(np.where(values > 1e36, np.nan, values), found.sst.values.ravel())


def test_the_files_pass_a_cf_checker(three_days):
    checker = Path(sys.executable).with_name("compliance-checker")
    done = subprocess.run(
        [checker, "--test=cf:1.8", three_days / "sea_2030-01-30.nc"], capture_output=True, text=True
    )
    assert "All tests passed" in done.stdout, done.stdout + done.stderr


def archive_and_die_at_a_sync(rank, fatal):
    """Kill this rank at its n-th sync: among them is every point between a get and the next."""
    sync, count = os.fsync, iter(range(10**9))

    def mortal(descriptor):
        if next(count) == fatal:
            os.kill(os.getpid(), signal.SIGKILL)
        sync(descriptor)

    def arm(_):
        os.fsync = mortal

    folder = RunFolder(os.environ["GRIDLINK_RUN"])
    consumer = Consumer(RunHandle(folder), "archiver", rank, regular_grid(6, 3))
    archive(consumer, folder.path / "archive", monthly=True, on_frame=arm)


def test_the_archive_and_its_months_are_the_same_after_ten_kills(start_run):
    days, options = 31, ("--grid", "6x3", "--monthly")
    calm = start_run(with_archiver(1))
    results([calm.spawn(ocean.run_ocean, days), start_archiver(calm, *options)])
    expected = contents(calm.dir / "archive")
    assert_daily_means(dataset(calm.dir / "archive"), range(days), coarser=2)
    february = dataset(calm.dir / "archive" / "monthly")
    assert list(map(str, february.time_bnds.values.ravel())) == [
        "2030-02-01 00:00:00",
        "2030-03-01 00:00:00",
    ]
    whole = ocean.mean("sst", ocean.puts_of_days(2, 30), coarser=2)
    np.testing.assert_allclose(february.sst[0], whole, rtol=1e-14)

    run = start_run(with_archiver(2, component_keys='checkpoint_every = "5d"'))
    others = [run.spawn(ocean.run_ocean, days), start_archiver(run, *options, rank=0)]
    for fatal in range(0, 20, 2):
        assert run.spawn(archive_and_die_at_a_sync, 1, fatal).wait() == -signal.SIGKILL
        assert contents(run.dir / "archive").items() <= expected.items()
    results([start_archiver(run, *options, rank=1), *others])
    assert contents(run.dir / "archive") == expected


@pytest.mark.parametrize(
    "keys",
    [
        'normalize = "cell"',
        'method = "bilinear"',
        'fill = "nearest"\nfields = ["salt"]',
        'fields.salt = { weight_by = "sst" }',
    ],
)
def test_a_month_built_from_days_equals_one_read_of_the_month(start_run, keys):
    daily = with_archiver(1, keys).replace("2030-01-30", "2030-02-01")
    witness = daily[daily.index("[components.archiver]") :].replace("archiver", "witness")
    run = start_run(daily + witness.replace('"1d"', '"28d"'))
    ranks = [run.spawn(ocean.run_ocean, 28), start_archiver(run, "--grid", "18x8", "--monthly")]
    with run.join("witness", grid=regular_grid(18, 8)) as link:
        frame = link.get("sea", 28 * DAY)
    results(ranks)
    february = dataset(run.dir / "archive" / "monthly")
    for name, field in frame.items():
        np.testing.assert_allclose(february[name][0], field.filled(np.nan), rtol=3e-7)


def both_ranks_wait_for_more(run, days, land_pid):
    _, land, sea = run.status().ranks
    return land.pid == land_pid and land.inputs.get("sea") == (days + 1) * DAY and sea.call


@pytest.mark.parametrize("closes", [True, False])
def test_a_rank_that_has_only_land_keeps_in_step_and_ends_with_the_job(start_run, closes):
    run = start_run(with_archiver(2))
    sea = ocean.SEA.copy()
    sea[:3] = False
    grid, out, steps = gridlink.Grid.rectilinear(ocean.LON, ocean.LAT, sea), run.dir / "archive", 0
    for hours, days in ((12, 0), (60, 2), (144, 6)):
        link = run.up().join("ocean", grid=grid)
        ranks = [start_archiver(run, rank=rank) for rank in (0, 1)]
        for t in range(steps * PERIOD, hours * 3600 + 1, PERIOD):
            link.put("surface", t, ocean.fields(t))
            steps += 1
        wait_until(lambda days=days: len(list(out.glob("*.nc"))) == days)
        if closes:
            link.close()
        else:
            wait_until(partial(both_ranks_wait_for_more, run, days, ranks[0].pid))
            run.down()
        results(ranks)
        run.down()
        link.abort()
        assert len(list(out.rglob("*2030-*"))) <= days + 1
    found = dataset(out)
    assert found.sst[:, :3].isnull().all()
    expected = [ocean.mean("sst", ocean.puts_of_days(day, day + 1))[3:] for day in range(6)]
    np.testing.assert_allclose(found.sst[:, 3:], expected, rtol=1e-14)


def test_a_guest_attaches_to_a_live_run_and_leaves_it(start_run):
    run = start_run(OCEAN)
    out = run.path / "mine"
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 0, 2)
        guest = run.start(gridlink_command("archive", "--out", out, "--fields", "sst,salt"))
        wait_until(lambda: any(c.guest and c.joined for c in run.status().components))
        ocean.put_days(link, 2, 8)
        wait_until((out / "ocean_surface_2030-02-06.nc").exists)
        guest.signal(signal.SIGINT)
        guest.wait()
        ocean.put_days(link, 8, 20)
    found = dataset(out)
    assert len(found.time) >= 4
    assert_daily_means(found, range(8 - len(found.time), 8))


def test_a_killed_guest_resumes_and_one_that_left_tells_of_the_gap(start_run):
    run = start_run(OCEAN)
    out = run.dir / "archive"

    def start(rank):
        return run.start(gridlink_command("archive", "--ranks", 2), rank=rank)

    with run.join("ocean", grid=ocean.grid()) as link:
        ranks = [start(0), start(1)]
        wait_until(lambda: any(c.guest and c.joined == 2 for c in run.status().components))
        ocean.put_days(link, 0, 2)
        wait_until((out / "ocean_surface_2030-01-31.nc").exists)
        ranks[1].kill()
        ocean.put_days(link, 2, 4)
        ranks[1] = start(1)
        wait_until((out / "ocean_surface_2030-02-02.nc").exists)
        assert_daily_means(dataset(out), range(4))
        assert "gap" not in ranks[1].output
        for rank in ranks:
            rank.signal(signal.SIGINT)
            rank.wait()
        ocean.put_days(link, 4, 12)
        ranks = [start(0), start(1)]
        wait_until(lambda: sum(r.state in ("running", "waiting") for r in run.status().ranks) == 3)
        ocean.put_days(link, 12, 16)
    assert "gap between ocean_surface_2030-02-02.nc and" in "".join(results(ranks))
    assert_daily_means(dataset(out).isel(time=[-1]), [15])


def archive_onto_a_disk_that_is_full_while(flag):
    sync = os.fsync

    def failing(descriptor):
        if flag.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        sync(descriptor)

    def arm(_):
        os.fsync = failing

    folder = RunFolder(os.environ["GRIDLINK_RUN"])
    archive(Consumer(RunHandle(folder), "archiver"), folder.path / "archive", on_frame=arm)


def test_a_full_disk_holds_the_run_and_says_so(start_run):
    run = start_run(with_archiver(1, "max_behind = 1"))
    flag = run.path / "full"
    flag.touch()
    ranks = [run.spawn(archive_onto_a_disk_that_is_full_while, flag), run.spawn(ocean.run_ocean, 5)]
    wait_until(lambda: "No space left on device" in ranks[0].output)
    wait_until(lambda: [c.component for c in run.status().causes] == ["archiver"])
    assert "archiver" in cli("status", "--dir", run.dir).stdout.splitlines()[0]
    assert "No space left on device in" in run.status().causes[0].text
    assert not contents(run.dir / "archive")
    flag.unlink()
    results(ranks)
    assert_daily_means(dataset(run.dir / "archive"), range(5))


def test_fluxes_stamped_early_are_filed_under_the_day_that_they_cover(start_run):
    run = start_run(with_archiver(1, 'lag = "6h"'))
    results([run.spawn(ocean.run_ocean, 1), start_archiver(run)])
    found = xarray.load_dataset(run.dir / "archive" / "sea_2030-01-30.nc", decode_times=False)
    assert found.time_bnds.values.tolist() == [[0, DAY]]
    np.testing.assert_allclose(found.sst[0], ocean.mean("sst", range(0, DAY, PERIOD)), rtol=1e-14)


def test_snapshots_on_the_sources_own_polygons_keep_their_units_as_text(start_run):
    units = '<b>"K"</b>/../x'
    text = with_archiver(2).replace('"K"', repr(units)).replace('reduce = "mean"', "")
    run = start_run(text.replace('every = "1d"', ""))
    lon, lat = np.meshgrid(np.linspace(0, 60, 13), np.linspace(-15, 15, 7))
    clockwise = [
        np.stack([c[:-1, :-1], c[1:, :-1], c[1:, 1:], c[:-1, 1:]], axis=-1) for c in (lon, lat)
    ]
    ranks = [start_archiver(run, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=gridlink.Grid.polygons(*clockwise, ocean.SEA)) as link:
        ocean.put_days(link, 0, 1)
    results(ranks)
    file = run.dir / "archive" / "sea_2030-01-30T060000.nc"
    found = xarray.load_dataset(file)
    np.testing.assert_array_equal(found.sst[0], ocean.fields(PERIOD)["sst"].filled(np.nan))
    assert (found.sst.units, found.sst.cell_methods) == (units, "time: point area: mean")
    np.testing.assert_array_equal(found.lon_bnds, clockwise[0][..., ::-1])
    assert "curvilinear" in tool("cdo", "-s", "griddes", file).stdout


def test_another_runs_files_are_never_mixed_in(start_run, tmp_path):
    run = start_run(with_archiver(1))
    (tmp_path / "sea_2030-01-30.nc").write_text("of another run")
    archiver = start_archiver(run, "--grid", "6x3", "--out", tmp_path)
    assert archiver.wait() == 1
    assert "from another run" in archiver.output
    assert (tmp_path / "sea_2030-01-30.nc").read_text() == "of another run"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--from", "ocean.surfac"], 'Did you mean "ocean.surface"'),
        (["--fields", "ssst"], 'Did you mean "sst"'),
        (["--component", "ocean"], "must have inputs and no outputs"),
        (["--grid", "0x3"], "must have from 1"),
        (["--grid", "4x3", "--region", "europe"], "WEST,EAST,SOUTH,NORTH"),
        (["--grid", "4x3", "--reduce", "max", "--monthly"], "monthly means are made of means"),
        (["--grid", "4x3", "--name", "../up"], "letters"),
    ],
)
def test_wrong_options_are_refused_before_attaching(start_run, options, message):
    run = start_run(OCEAN, up=False)
    run.folder.create(RunManifest(run=run.spec))
    done = cli("archive", "--dir", run.dir, *options)
    assert done.returncode == 1
    assert message in done.stderr
