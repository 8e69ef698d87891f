"""A rewind reaches the folders of finished guests, and those that an archiver has left."""

import os
import shutil
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from gridlink import RunHandle, attach
from gridlink.apps.archive import hooks
from gridlink.apps.archive.retired import take_back_elsewhere
from gridlink.apps.archive.zarr_store import rejoin
from gridlink.cli.abandoned_files import take_back
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.archive.adoption import adopt, as_left_by, refused_rewind
from tests.support.archive.archiver import start_archiver
from tests.support.archive.backups import MANY_CUTS, OCEAN, back_up
from tests.support.archive.guests import attached_guest, days, guest_job, moved
from tests.support.archive.histories import NORTHERN, daily_job, put_daily, rewind
from tests.support.archive.jobs import copy_of
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import restore
from tests.support.archive.tape import MEANS
from tests.support.edits.editing import edit, lenient
from tests.support.grids.gridfiles import EAST, NORTH, write

CRASHES_AT_ITS_END = """
import gridlink, os
from tests.support.archive.histories import NORTHERN, put_daily
from tests.harness import wait_until
with gridlink.join("ocean", grid=NORTHERN) as link:
    print("joined", flush=True)
    wait_until(lambda: os.path.exists("attached"))
    put_daily(link, range(link.restart_time // 86400, 4), 100 * len(link.rewinds))
    wait_until(lambda: os.path.exists("finished"))
    link.rewinds or os._exit(1)
"""


def test_a_rewind_takes_back_the_files_in_a_folder_that_the_archiver_leaves(start_run, tmp_path):
    run, folders = start_run(MANY_CUTS + MEANS, up=False), [tmp_path / "old", tmp_path / "new"]
    daily_job(run, range(4)).result()
    daily_job(run, [4, 5], "--out", folders[0]).result()
    rewind(run, "2d")
    daily_job(run, [2, 3], "--out", folders[1], value=100).result()
    assert [*map(days, [run.dir / "archive", *folders])] == [[0, 1], [], [102, 103]]


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
def test_they_return_with_a_backup_from_before_the_rewind(start_run, tmp_path, format):
    run, old = start_run(MEANS, up=False), tmp_path / "old"
    options = "--format", format, "--monthly", "--out"
    daily_job(run, range(32), *options, old).result()
    back_up(run, tmp_path), rewind(run, "30d")
    daily_job(run, [30, 31], *options, tmp_path / "trial", value=100).result()
    assert (days(old), days(old / "monthly")) == ([*range(30)], [])
    daily_job(restore(run, tmp_path, adopts=False), [32], *options, old).result()
    assert (days(old), days(old / "monthly")) == ([*range(33)], [15])


def test_a_trial_from_an_older_backup_leaves_the_first_folder_alone(start_run, tmp_path):
    run, old = start_run(MEANS, up=False), tmp_path / "old"
    daily_job(run, range(4), "--out", old).result()
    back_up(run, tmp_path)
    daily_job(run, [4], "--out", old).result()
    refused_rewind(restore(run, tmp_path, adopts=False), "2d", old)
    adopt(run, "--none"), rewind(run, "2d")
    daily_job(run, [2], "--out", tmp_path / "trial", value=100).result()
    assert days(old) == [*range(5)]


@pytest.mark.parametrize("is_far", [False, True], ids=["beside it", "out of its sight"])
def test_so_does_a_copy_that_is_rewound(start_run, tmp_path, is_far):
    run, out = start_run(OCEAN, up=False), tmp_path / "out"
    guest_job(run, range(4), "--out", out, "--lag", "1d")
    copy = copy_of(start_run, run, OCEAN)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        if is_far:
            copy.dir = shutil.move(copy.dir, Path(place, "copy"))
            copy.folder = RunFolder(copy.dir)
            (tmp_path / "far/away").mkdir(parents=True)
            run.dir.rename(tmp_path / "far/away/elsewhere")
        for _ in "before its first start", "and after":
            refused_rewind(copy, "2d", out) if is_far else rewind(copy, "2d")
            copy.up().down()
    assert days(out, "ocean_surface") == [*range(4)]


def test_a_rewind_takes_back_the_days_of_a_guest_that_has_finished(start_run, tmp_path):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", tmp_path / "out")
    rewind(run, "2d")
    assert days(tmp_path / "out", "ocean_surface") == [0, 1]


def test_and_those_of_a_detached_archiver(start_run):
    daily_job(run := start_run(MEANS, up=False), range(4)).result()
    RunHandle(run.up().dir).detach("archiver", PATIENCE), run.down(), rewind(run, "2d")
    assert days(run.dir / "archive") == [0, 1]


def test_a_guests_days_return_with_the_next_job_of_a_backup_that_was_never_rewound(
    start_run, tmp_path
):
    run = start_run(f'{OCEAN}command = "{sys.executable} o.py"', up=False)
    (run.path / "o.py").write_text(CRASHES_AT_ITS_END.partition("    wait_until(")[0])
    guest_job(run, range(4), "--out", tmp_path / "out")
    back_up(run, tmp_path), rewind(run, "2d"), restore(run, tmp_path, adopts=False)
    run.start(gridlink_command("run", run.file, "--dir", run.dir)).result()
    assert days(tmp_path / "out", "ocean_surface") == [*range(4)]


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
def test_no_trials_days_return_once_a_guest_has_gone_on(start_run, tmp_path, format):
    run, out = start_run(OCEAN, up=False), tmp_path / "out"
    options = "--lag", "1d", "--format", format, "--out", out
    guest_job(run, [0, 1], *options), back_up(run, tmp_path)
    guest_job(run, [2, 3], *options, value=100), rewind(run, "2d")
    guest_job(run, [2, 3], *options, value=200)
    guest_job(restore(run, tmp_path), [2, 3], *options, value=300)
    for file in sorted(out.glob("*.nc"))[2:]:
        file.unlink()  # They go to tape.
    before = days(out, "ocean_surface")
    take_back(RunHandle(run.dir))
    assert days(out, "ocean_surface") == before == [0, 1, 302, 303][: len(before)]


def test_a_store_that_has_gone_on_is_not_rejoined_with_what_was_cut_off(start_run, tmp_path):
    run, out = start_run(OCEAN, up=False), tmp_path / "out"
    options = "--lag", "1d", "--format", "zarr", "--out", out
    guest_job(run, range(4), *options), rewind(run, "2d")
    guest_job(run, [2], *options, value=100)
    rejoin(out / "ocean_surface.zarr", out / "rewound/ocean_surface.zarr")
    assert days(out, "ocean_surface") == [0, 1, 102]


def test_a_machine_that_lacks_a_rewind_takes_back_nothing(start_run):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--lag", "1d")
    old = hooks.past(handle := RunHandle(run.dir))
    rewind(run, "2d"), guest_job(run, [2, 3], "--lag", "1d", value=100)
    take_back_elsewhere(handle, replace(hooks.claimant(handle), past=lambda: old, is_apart=True))
    assert days(run.dir / "archive", "ocean_surface") == [0, 1, 102, 103]


def test_a_copy_in_its_originals_place_leaves_that_ones_archive_alone(start_run, tmp_path):
    daily_job(run := start_run(MEANS, up=False), range(4), "--out", tmp_path / "old").result()
    (tmp_path / "far/away").mkdir(parents=True)
    shutil.copytree(run.dir.rename(tmp_path / "far/away/control"), run.dir, symlinks=True)
    refused_rewind(run, "2d", tmp_path / "old"), adopt(run, "--none"), rewind(run, "2d")
    daily_job(run, [2], "--out", tmp_path / "new", value=100).result()
    assert days(tmp_path / "old") == [*range(4)]
    shutil.rmtree(tmp_path / "far/away/control")
    daily_job(run, [3], "--out", tmp_path / "new", value=100).result()
    assert days(tmp_path / "old") == [*range(4)]


@pytest.mark.parametrize("history", ["restored", "moved to another disk", "from before a job"])
def test_a_rewind_of_a_folder_that_was_written_anew_waits_for_the_word(
    start_run, tmp_path, history
):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := tmp_path / "out")
    back_up(run, tmp_path)
    if history == "from before a job":
        guest_job(run, range(4, 8), "--out", out)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        moved(run, place) if "moved" in history else restore(run, tmp_path, adopts=False)
        refused_rewind(run, "2d", out), adopt(run), rewind(run, "2d")
    assert days(out, "ocean_surface") == [0, 1]


def test_so_does_that_of_a_restored_run_whose_archive_is_on_another_file_system(
    start_run, tmp_path
):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := Path(place))
        back_up(run, tmp_path), refused_rewind(restore(run, tmp_path, adopts=False), "2d", out)
        adopt(run), rewind(run, "2d")
        assert days(out, "ocean_surface") == [0, 1]


def test_a_folder_that_only_0_6_0_wrote_is_reached_once_it_is_adopted(start_run, tmp_path):
    daily_job(
        run := start_run(MEANS, up=False), range(4), "--out", old := tmp_path / "old"
    ).result()
    as_left_by("0.6.0", run, old), rewind(run, "2d")
    daily_job(run, [2], "--out", tmp_path / "new").result()
    assert days(old) == [*range(4)]
    adopt(run, old)
    assert days(old) == [0, 1]
    rewind(run, "0")
    assert days(old) == []


def test_a_rewind_moves_no_day_for_a_copy_of_a_run_that_has_just_moved(start_run, tmp_path):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", tmp_path / "out")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        shutil.copytree(shutil.move(run.dir, Path(place, "control")), run.dir, symlinks=True)
        refused_rewind(run, "2d", tmp_path / "out")
    assert days(tmp_path / "out", "ocean_surface") == [*range(4)]


def test_nor_for_a_copy_whose_archive_was_copied_too(start_run, tmp_path):
    guest_job(run := start_run(OCEAN, up=False), range(4), "--out", out := tmp_path / "out")
    shutil.copytree(out.rename(tmp_path / "first"), out)
    (tmp_path / "far/away").mkdir(parents=True)
    shutil.copytree(run.dir.rename(tmp_path / "far/away/control"), run.dir, symlinks=True)
    refused_rewind(run, "2d", out)
    assert days(out, "ocean_surface") == [*range(4)]


def test_a_guest_loses_its_days_to_a_job_that_rewinds_by_itself(start_run, tmp_path):
    text = f'run.end = "4d"\nstorage.recover = "together"{OCEAN}command = "{sys.executable} o.py"'
    run = start_run(text, up=False)
    (run.path / "o.py").write_text(CRASHES_AT_ITS_END)
    job = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until(lambda: "joined" in job.output)
    guest = attached_guest(run, "--out", tmp_path / "out")
    (run.path / "attached").touch()
    wait_until((tmp_path / "out/ocean_surface_1980-01-03.nc").exists)
    os.kill(guest.pid, signal.SIGINT), guest.wait(), (run.path / "finished").touch()
    assert "Reads moved to" in job.result()
    assert days(tmp_path / "out", "ocean_surface") == [0, 1]


@pytest.mark.parametrize(
    "options",
    [
        "--lag 0",
        "--lag 1d",
        "--lag 1d --reduce max --grid 6x2 --format zarr",
        "--lag 1d --grid 4x2 --region 0,90,10,80",
        "--lag 1d --region 0,90,-80,80",
    ],
)
def test_a_guest_of_0_6_0_loses_just_its_abandoned_days(start_run, options):
    run = start_run(MEANS)
    with run.join("ocean", grid=NORTHERN) as ocean:
        guest, rank = attached_guest(run, *options.split()), start_archiver(run)
        put_daily(ocean, range(4))
    guest.result(), rank.result(), run.down()
    as_left_by("0.6.0", run, run.dir / "archive")
    rewind(run, "2d")
    daily_job(run, [2]).result()
    assert days(run.dir / "archive", "ocean_surface") == [0, 1]


def come_and_go(run, guests):
    """The run's records forget all but the last few guests."""
    run.up()
    for number in range(guests):
        inputs = {"sea": {"from": "ocean.surface"}}
        attach(f"g{number}", inputs, grid=NORTHERN, run=run.dir).detach()
    run.down()


def guest_of_0_6_0(start_run, tmp_path, options):
    """Its grid file has a mask, which the archive's files do not tell from missing values."""
    lon, lat = np.arange(30.0, 360, 60), np.arange(-60.0, 90, 60)
    axes = {"lon": ("lon", lon, EAST), "lat": ("lat", lat, NORTH)}
    depth = np.where(np.arange(18).reshape(3, 6) % 4, 1.0, np.nan)
    write(tmp_path / "g.nc", axes | {"depth": ("lat lon", depth)})
    options = options.replace("FILE", str(tmp_path / "g.nc")).split()
    guest_job(run := start_run(OCEAN, up=False), range(4), *options)
    as_left_by("0.6.0", run, run.dir / "archive")
    return run


@pytest.mark.parametrize(
    ("options", "is_edited"),
    [
        ("--lag 1d --format zarr --region 0,90,-80,80", False),
        ("--lag 0 --format zarr --region 0,90,-80,80", False),
        ("--lag 1d --grid FILE", False),
        ("--lag 1d --grid FILE --format zarr", True),
    ],
)
def test_also_on_a_grid_that_its_files_do_not_give_back(start_run, tmp_path, options, is_edited):
    run = guest_of_0_6_0(start_run, tmp_path, options)
    if is_edited:
        edit(run, lenient(MEANS)).up().down()
    rewind(run, "2d")
    assert days(run.dir / "archive", "ocean_surface") == [0, 1]


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
def test_and_when_the_runs_records_have_forgotten_it(start_run, tmp_path, format):
    options = f"--lag 1d --region 0,90,-80,80 --format {format}"
    come_and_go(run := guest_of_0_6_0(start_run, tmp_path, options), 10)
    assert not hooks.guest_inputs(RunHandle(run.dir), "ocean_surface")
    rewind(run, "2d")
    assert days(run.dir / "archive", "ocean_surface") == [0, 1]


@pytest.mark.parametrize("lag", ["1d", "0"])
def test_where_nothing_tells_its_lag_the_rewind_asks_for_it(start_run, tmp_path, lag):
    come_and_go(run := guest_of_0_6_0(start_run, tmp_path, f"--lag {lag} --grid FILE"), 10)
    for _ in "before a start", "and after":
        assert "--lag DURATION" in refused_rewind(run, "2d", run.dir / "archive/rewound")
        run.up().down()
    adopt(run, "--lag", lag), rewind(run, "2d")
    assert days(run.dir / "archive", "ocean_surface") == [0, 1]


def test_a_rewind_leaves_a_present_input_of_0_5_0_to_its_archiver(start_run):
    unlike_a_guests = MEANS.replace("max_behind", 'fields = { x = "x", y = "x" }, max_behind')
    daily_job(run := start_run(unlike_a_guests, up=False), range(6)).result()
    shutil.rmtree(run.dir / "archive/.gridlink/positions")
    as_left_by("0.6.0", run, run.dir / "archive")
    rewind(run, "4d")
    daily_job(run, [4], value=100).result()
    assert days(run.dir / "archive") == [0, 1, 2, 3, 104]


def test_a_guest_does_not_await_the_end_of_a_job_that_waits_for_it(start_run):
    guest = "(env -u GRIDLINK_COMPONENT gridlink archive; touch left) &"
    command = f'command = "{guest} {sys.executable} o.py; wait"'
    run = start_run(f'run.end = "4d"\nstorage.recover = "together"{OCEAN}{command}', up=False)
    (run.path / "o.py").write_text(CRASHES_AT_ITS_END.rpartition("    wait_until(")[0])
    job = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until(lambda: "joined" in job.output)
    wait_until(lambda: any("get" in each.call for each in run.status().ranks))
    (run.path / "attached").touch(), job.result()
    assert (run.path / "left").exists()


def test_a_late_guest_is_refused_days_that_0_6_0_may_have_written_after_a_backup(
    start_run, tmp_path
):
    run, options = start_run(OCEAN, up=False), ("--out", out := tmp_path / "out")
    guest_job(run, [0, 1], *options), as_left_by("0.6.0", run, out), back_up(run, tmp_path)
    guest_job(run, [2, 3], *options), as_left_by("0.6.0", run, out)
    with restore(run, tmp_path, adopts=False).up().join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, range(2, 8), 100)
        guest = attached_guest(run, *options)
    assert guest.wait() == 1
    assert "gridlink adopt" in guest.output and days(out, "ocean_surface") == [*range(4)]
    adopt(run, out)
    assert days(out, "ocean_surface") == [0, 1]


def test_a_backup_from_before_an_earlier_releases_rewind_heeds_its_own(start_run, tmp_path):
    def old_job(put):
        daily_job(run, put, "--out", out).result(), as_left_by("0.7.0", run, out)

    run, out = start_run(MANY_CUTS + MEANS, up=False), tmp_path / "out"
    old_job(range(4)), back_up(run, tmp_path), old_job(range(4, 8))
    rewind(run, "6d"), old_job([6]), restore(run, tmp_path)
    assert days(out) == [0, 1, 2, 3]
    rewind(run, "2d")
    assert days(out) == [0, 1]


def test_a_rewind_finds_an_archive_that_was_moved_along_with_the_run(start_run, tmp_path):
    run, project = start_run(OCEAN, up=False), tmp_path / "project"
    project.mkdir()
    run.dir, run.folder = project / "run", RunFolder(project / "run")
    guest_job(run, range(4), "--out", project / "out", "--lag", "1d")
    run.dir = (project := project.rename(tmp_path / "renamed")) / "run"
    run.folder = RunFolder(run.dir)
    rewind(run, "2d")
    assert days(project / "out", "ocean_surface") == [0, 1]


def test_old_files_that_heeded_a_rewind_also_heed_a_backups_earlier_one(start_run, tmp_path):
    run, out = start_run(MANY_CUTS + OCEAN, up=False), tmp_path / "out"
    guest_job(run, range(6), "--out", out, "--lag", "1d")
    back_up(run, tmp_path), rewind(run, "4d"), as_left_by("0.7.0", run, out)
    shutil.copytree(run.dir / "lives", tmp_path / "backup/lives")
    [heeded] = out.glob(".gridlink/*.writers/*.rewinds")
    heeded.write_text(f"[{4 * DAY}]")
    refused_rewind(restore(run, tmp_path, adopts=False), "2d")
    adopt(run), rewind(run, "2d")
    assert days(out, "ocean_surface") == [0, 1]
