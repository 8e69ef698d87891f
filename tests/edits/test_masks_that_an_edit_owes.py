"""A read that is still to be made keeps its cells and masks over an edit, or that is refused."""

import errno

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError, Timeout
from gridlink.apps import stand_in_hooks
from gridlink.client import admin
from gridlink.edits import handover, kept_reads
from gridlink.launch.rewind import rewind
from gridlink.run_handle import RunHandle
from gridlink.wire.records import NEVER
from tests.harness import PATIENCE, cli, wait_until
from tests.support.edits.kept_reads import stop_when
from tests.support.edits.map_files import write_map
from tests.support.edits.owed_reads import edit
from tests.support.edits.remask import remask
from tests.support.stories import INDEX, NORTH, SOUTH, check, globe, model, pair, put, values

CUTS = {"checkpoint_every": 20}
COAST = INDEX >= 6


def test_a_consumer_takes_no_cells_that_its_saved_steps_lack(story):
    def put_all(*times):
        for rank, cells in enumerate((SOUTH, NORTH)):
            put(oceans[rank], *times, cells=cells)

    def join():
        return [run.link("ocean", rank, cells=own) for rank, own in enumerate((SOUTH, NORTH))]

    mean = {"ocean": {"every": 40, "reduce": "mean"}}
    run = story(model("ocean", 2, puts=True) + model("air", reads=mean))
    oceans = join()
    with run.link("air", cells=SOUTH) as air:
        for t in 40, 80:
            put_all(*range(oceans[0].next_time("out"), t + 30, 10))
            air.get("ocean", t)
    stop_when(run, "ocean", lambda south, north: north.floor > 80)
    remask(run)
    with pytest.raises(ConfigError, match="only the cells that it needed"):
        run.link("air")
    oceans = join()
    put_all(110, 120)
    check(run.link("air", cells=SOUTH).get("ocean", 120), 105, SOUTH)


@pytest.fixture
def mapped(story, tmp_path):
    """The air has yet to read the put at t=10, which has every cell."""
    write_map(tmp_path / "map.nc", 0)
    run = story(pair(CUTS, CUTS, lag=10, weights=str(tmp_path / "map.nc")))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10)
        air.get("ocean", 10)
        ocean.checkpoint(20), air.checkpoint(20)
    run.down()
    return run


def each_put_has_its_own_coast(run):
    remask(run)
    put(run.link("ocean", grid=globe(6, 4, COAST)), 20)
    check((air := run.link("air")).get("ocean", 20), 10)
    assert air.get("ocean", 30)["x"].tolist() == np.ma.masked_array(values(20), ~COAST).tolist()


def test_a_lagged_step_keeps_its_coast_through_a_map(mapped):
    each_put_has_its_own_coast(mapped)


def test_a_map_for_the_new_coast_alone_is_refused_while_that_step_is_unread(mapped, tmp_path):
    with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
        file.createVariable("mask_a", "i4", "n_a")[:] = COAST.ravel()
        file["S"][:] = COAST.ravel()
    assert "both masks" in cli("check", mapped.file, "--dir", mapped.dir, "--remask").stderr
    with pytest.raises(ConfigError, match="both masks"):
        remask(mapped)
    with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
        file["mask_a"][:] = file["S"][:] = 1
    each_put_has_its_own_coast(mapped)


def test_a_new_map_may_leave_out_the_cells_that_the_old_one_did(story, tmp_path):
    def write_southern(shift):
        write_map(tmp_path / "map.nc", shift)
        with netCDF4.Dataset(tmp_path / "map.nc", "a") as file:
            file["col"][:] = (file["col"][:] - 1) % SOUTH.size + 1
            file.map_method = "weighted sum"

    write_southern(0)
    run = story(pair(CUTS, CUTS, lag=10, weights=str(tmp_path / "map.nc")))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10)
        air.get("ocean", 10)
        ocean.checkpoint(20), air.checkpoint(20)
    run.down()
    write_southern(1)
    remask(run)
    run.link("ocean", grid=globe(6, 4, COAST))
    check(run.link("air").get("ocean", 20), 10, np.roll(INDEX, 1) % SOUTH.size)


@pytest.mark.parametrize(
    ("upgraded", "hindrance"),
    [
        ("before the edit", ""),
        ("before the rewind", ""),
        ("after the rewind", ""),
        ("before the rewind", "a live rewind"),
        ("after the rewind", "a crash"),
        ("after the rewind", "a full disk"),
    ],
)
def test_a_mean_that_a_rewind_opens_again_has_the_cells_of_both_masks(
    story, monkeypatch, upgraded, hindrance
):
    def full_disk(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    def job(start, end):
        with run.link("air") as air:
            frames = {t: air.get("ocean", t) for t in range(start, end) if air.due("ocean", t)}
            air.checkpoint(end)
        return frames

    def stand_in(grid):
        link = run.link("ocean", grid=grid)
        stand_in_hooks.declare_timeless(RunHandle(run.dir), "ocean")
        return link

    def is_under_way():
        """Until then a crash leaves the run as `down` did, and the next start mends it unasked."""
        placements = admin.browse(run.folder, PATIENCE).placements.values()
        return all(each.closed_at == NEVER for each in placements)

    cuts = {"checkpoint_every": 60}
    run = story(pair({}, cuts, every=50, reduce="mean", fill="nearest", max_behind=9))
    with stand_in(globe(6, 4, COAST)) as ocean:
        put(ocean, *range(0, 180, 10))
    job(0, 60)
    with monkeypatch.context() as patch:
        if upgraded != "before the edit":  # 0.6.0 made no twins.
            patch.setattr(kept_reads, "may_reopen", lambda *_: False)
        remask(run)
    with stand_in(globe(6, 4)) as ocean:
        put(ocean, 180)
    job(60, 120)
    run.down(), run.up()  # An edit now would hide the saved steps.
    filled = job(120, 180)[150]
    np.testing.assert_allclose(filled["x"][0].filled(np.nan), values(130)[1])
    run.down()
    if upgraded == "before the rewind":
        run.up().down()
    if hindrance in ("a live rewind", "a crash"):
        run.up()
    if hindrance == "a crash":
        wait_until(is_under_way)
        run.kill_broker(*run.broker_processes())
    rewind(run.folder, 120)
    with monkeypatch.context() as patch:
        if hindrance == "a full disk":
            patch.setattr(handover, "hand_over", full_disk)
        run.up()
    if hindrance:
        for component in "ocean", "air":
            with pytest.raises(ConfigError, match=r"air\.ocean would lack.*`gridlink down`"):
                run.link(component)
        run.down(), run.up()
    with stand_in(globe(6, 4)) as ocean:
        put(ocean, *range(120, 160, 10))
    frame = job(120, 180)[150]
    np.testing.assert_allclose(frame["x"].filled(np.nan), np.where(COAST, values(130), values(135)))
    np.testing.assert_allclose(frame.fraction("x"), np.where(COAST, 1, 0.8))
    run.down()
    edits = run.folder.manifest().run.edits
    assert run.up().folder.manifest().run.edits == edits


@pytest.mark.parametrize("change", ["mask", "period"])
def test_latest_takes_no_carried_step_for_a_put_of_today(story, change):
    run = story(text := pair(CUTS, CUTS, lag=10))
    with run.link("ocean") as ocean, run.link("air") as air:
        put(ocean, 0, 10)
        air.get("ocean", 10)
        ocean.checkpoint(20), air.checkpoint(20)
    remask(run) if change == "mask" else edit(run, text.replace("every = 10", "every = 5"))
    ocean = run.link("ocean", grid=globe(6, 4, COAST if change == "mask" else None))
    run.link("air").get("ocean", 20)
    with pytest.raises(Timeout):
        RunHandle(run.dir).latest("ocean.out", timeout=1)
    put(ocean, 20)
    assert RunHandle(run.dir).latest("ocean.out")["x"].values.ravel()[-1] == values(20)[-1, -1]
