"""A stand-in that puts only a region of a large file, and one that puts scalars."""

import shutil

import numpy as np
import pytest
import xarray

import gridlink
from gridlink.apps.viewer import hooks
from gridlink.client import admin
from tests.harness import gridlink_command
from tests.support.edits.editing import edit
from tests.support.stand_in.parts import DAYS, RUN

SNAPSHOTS = "--stamped", "instant"
REGION = gridlink.Grid.rectilinear(np.linspace(-4, 3.3, 12), np.linspace(48, 55, 9))


@pytest.fixture
def forcing(tmp_path):
    x = np.random.default_rng(3).normal(size=(2, 900, 1800)).astype("f4")
    x[:, 195:198, :3] = np.nan
    axes = {"time": DAYS, "lat": 89.9 - np.arange(900) / 5, "lon": 0.1 + np.arange(1800) / 5}
    xarray.Dataset({"x": (("time", "lat", "lon"), x)}, axes).to_netcdf(tmp_path / "x.nc")
    return gridlink_command("stand-in", "sea", tmp_path / "x.nc", *SNAPSHOTS)


def test_a_region_across_the_files_ends_has_the_bits_of_the_whole(start_run, forcing):
    found = []
    for reader_is_first in (True, False):
        run = start_run(RUN)
        if not reader_is_first:
            assert "region" not in run.start([*forcing, "--until", "0"]).result()
        with run.join("coast", grid=REGION) as link:
            assert ("region" in run.start(forcing).result()) == reader_is_first
            found.append([link.get("in", t)["x"].data.tobytes() for t in (0, 86400)])
        cells = admin.grid(run.folder, "sea").mask.sum()
        assert cells < 10_000 if reader_is_first else cells > 1_000_000
    assert found[0] == found[1]


FAR = gridlink.Grid.rectilinear([100, 105], [40, 45])
OUTSIDE = "outside the region"


def guest(run, grid, name="guest", folder=None, **read):
    inputs = {"in": {"from": "sea.out", **read}}
    return gridlink.attach(name, inputs, grid=grid, run=folder or run.dir)


@pytest.mark.parametrize("shares_the_folder", [True, False])
def test_a_guest_is_served_only_within_the_region(start_run, forcing, shares_the_folder, tmp_path):
    run, folder = start_run(RUN), None
    if not shares_the_folder:
        left_out = shutil.ignore_patterns("data", "logs", f"{run.folder.store_file.name}*")
        folder = shutil.copytree(run.dir, tmp_path / "own", ignore=left_out)
    with run.join("coast", grid=REGION):
        run.start([*forcing, "--until", "0"]).result()
        own = admin.grid(run.folder, "sea")
        across_the_rim = gridlink.Grid.rectilinear([0, 20], [50, 52])
        for grid, read in (FAR, {}), (across_the_rim, {}), (REGION, {"fill": "nearest"}):
            with pytest.raises(gridlink.ConfigError, match=OUTSIDE):
                guest(run, grid, folder=folder, **read)
        with (
            guest(run, REGION, "inside", folder, method="bilinear") as inside,
            guest(run, own, "alike", folder, method="nearest") as alike,
        ):
            run.start(forcing).result()
            assert inside.get("in", 86400, timeout=60)["x"].count() > 80
            assert alike.get("in", 86400, timeout=60)["x"].count() == own.mask.sum()


def test_also_if_the_stand_in_takes_checkpoints_inside_a_script(start_run, forcing, tmp_path):
    """Its command and its role then look like a model's, and its note is on another machine."""
    run = start_run(RUN.replace("ranks = 1", 'ranks = 1\ncheckpoint_every = "1d"', 1))
    left_out = shutil.ignore_patterns("data", "logs", f"{run.folder.store_file.name}*")
    folder = shutil.copytree(run.dir, tmp_path / "own", ignore=left_out)
    with run.join("coast", grid=REGION), guest(run, FAR, "early", folder) as early:
        run.start([*forcing, "--until", "0"]).result()
        with pytest.raises(gridlink.ConfigError, match=OUTSIDE):
            guest(run, FAR, folder=folder)
        with pytest.raises(gridlink.ConfigError, match=OUTSIDE):
            early.get("in", early.next_time("in"), timeout=60)
        guest(run, REGION, "inside", folder).close()


def test_a_guest_that_comes_first_is_refused_at_its_get(start_run, forcing):
    run = start_run(RUN)
    with run.join("coast", grid=REGION), guest(run, FAR) as early:
        assert "region" in run.start(forcing).result()
        with pytest.raises(gridlink.ConfigError, match=OUTSIDE):
            early.get("in", early.next_time("in"), timeout=60)


def test_the_viewer_may_look_past_the_region(start_run, forcing):
    run = start_run(RUN)
    with run.join("coast", grid=REGION):
        run.start([*forcing, "--until", "0"]).result()
        with hooks.as_viewer(), guest(run, FAR) as viewer:
            assert not viewer.get("in", viewer.next_time("in"), timeout=60)["x"].count()


def test_a_reader_that_an_edit_adds_elsewhere_is_served_after_the_remedy(start_run, forcing):
    run = start_run(RUN)
    with run.join("coast", grid=REGION) as link:
        run.start([*forcing, "--until", "0"]).result()
        link.get("in", 0, timeout=60)
    run.down()
    text = RUN + '[components.far]\nranks = 1\ninputs.in = "sea.out"'
    with pytest.raises(gridlink.ConfigError, match=OUTSIDE):
        edit(run, text).up().join("far", grid=FAR)
    run.down()
    edit(run, text.replace("ranks = 1", "ranks = 2", 1))
    run.start(gridlink_command("up", run.file, "--dir", run.dir, "--remask")).result()
    with run.join("coast", grid=REGION), run.join("far", grid=FAR) as far:
        for each in [run.start(forcing, rank) for rank in range(2)]:
            each.result()
        assert far.get("in", far.next_time("in"), timeout=60)["x"].count() == 1


def test_scalars_come_from_a_series_with_no_grid(start_run, tmp_path):
    fields = 'scalars = true, fields = { x = "ppm", z.levels.values = [5, 15] }'
    run = start_run(RUN.replace('fields = ["x"]', fields))
    data = xarray.Dataset(
        {"x": ("time", [400.0, 401.0]), "z": (("time", "depth"), [[1.0, 2.0], [3.0, 4.0]])},
        {"time": DAYS, "depth": [5, 15]},
    )
    data.isel(depth=[1, 0]).to_netcdf(tmp_path / "reversed.nc")
    data.to_netcdf(tmp_path / "x.nc")
    refused = run.start(gridlink_command("stand-in", "sea", tmp_path / "reversed.nc"))
    assert refused.wait() and "levels in another order" in refused.output
    run.start(gridlink_command("stand-in", "sea", tmp_path / "x.nc", *SNAPSHOTS)).result()
    with run.join("coast") as link:
        frames = [link.get("in", t) for t in (0, 86400)]
    assert [(f["x"].item(), f["z"].tolist()) for f in frames] == [(400, [1, 2]), (401, [3, 4])]


def test_a_put_with_its_levels_reversed_is_refused(start_run):
    run = start_run(
        RUN.replace('fields = ["x"]', "scalars = true, fields.z.levels.values = [5, 15]")
    )
    z = xarray.DataArray([1.0, 2.0], {"depth": [5, 15]})
    with run.join("sea") as link:
        with pytest.raises(gridlink.UsageError, match="levels in another order"):
            link.put("out", 0, {"z": z[::-1]})
        link.put("out", 0, {"z": z})
