"""No abandoned value stays in place, and a month's mean is that of its days as they now are."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray

from gridlink.wire.folder import RunFolder
from tests.harness import gridlink_command, results, wait_until
from tests.support.archive.adoption import (
    adopt,
    as_left_by,
    forget_which_starts_wrote,
    refused_rewind,
)
from tests.support.archive.archiver import start_archiver
from tests.support.archive.backups import MANY_CUTS, OCEAN, back_up
from tests.support.archive.formats import opened
from tests.support.archive.histories import NO_LAND, NORTHERN, daily_job, means, put_daily, rewind
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import compress_with_loss, restore
from tests.support.archive.tape import MEANS, to_tape
from tests.support.edits.editing import edit


def at_cut(run, day):
    with run.up().join("ocean", grid=NORTHERN) as ocean:
        ocean.checkpoint(day * DAY)
    run.down()
    return run


@pytest.mark.parametrize("format", ["netcdf3", "zarr"])
def test_months_are_made_again_after_a_backup_whose_totals_are_long_gone(
    start_run, tmp_path, format
):
    run, out = start_run(MEANS, up=False), tmp_path / "out"
    options = "--monthly", "--out", out, "--format", format

    def months():
        if format == "zarr":
            stores = out.glob("monthly/sea.zarr")
            return [x for each in stores for x in opened(each).x.mean(["lat", "lon"]).values]
        return means(out / "monthly")

    daily_job(run, range(28), *options).result()
    back_up(run, tmp_path)
    daily_job(run, range(28, 62), *options).result()
    daily_job(restore(run, tmp_path), [28, 29], *options).result()
    assert months() == []
    daily_job(run, range(30, 60), *options, value=31).result()
    assert months() == pytest.approx([16, 76])


def test_but_not_from_files_that_were_changed(start_run, tmp_path):
    run, out = start_run(MEANS, up=False), tmp_path / "out"
    daily_job(run, range(29), "--monthly", "--out", out, value=0.25).result()
    compress_with_loss(out)
    for totals in [*out.glob(".gridlink/*/*.totals"), *run.dir.glob("*/*/*/*.totals")]:
        totals.unlink()
    assert "no mean for 1980-01" in daily_job(run, [29, 30], "--monthly", "--out", out).result()
    assert means(out / "monthly") == []


def test_a_month_comes_again_if_only_one_ranks_cells_differ(start_run, tmp_path):
    def job(days, value=0):
        ranks = [
            start_archiver(run.up() if not k else run, "--monthly", "--out", out, rank=k)
            for k in (0, 1)
        ]
        with run.join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, days, value)
        results(ranks)
        run.down()

    out = tmp_path / "out"
    run = start_run(MEANS.replace("r]\nranks = 1", "r]\nranks = 2"), up=False)
    job(range(30)), back_up(run, tmp_path), job([30, 31])
    restore(run, tmp_path), to_tape(out)
    job([30, 31], np.repeat([0, 62], 3)[:, None])
    assert means(out / "monthly") == pytest.approx([16])


def test_the_totals_of_a_cut_outlast_an_edit_of_the_period(start_run):
    run = start_run(text := MANY_CUTS + MEANS, up=False)

    def job(days):
        rank = start_archiver(run.up(), "--monthly")
        with run.join("ocean", grid=NORTHERN) as ocean:
            for day in days:
                put_daily(ocean, [day])
                ocean.put("surface", day * DAY + DAY // 2, {"x": np.full((6, 12), float(day))})
        rank.result(), run.down()

    daily_job(run, range(4), "--monthly").result()
    at_cut(run, 4)
    halved = text.replace('every = "1d"', 'every = "12h"')
    edit(run, halved.replace('lag = "1d"', 'lag = "12h", every = "1d"'))
    job(range(4, 17))
    rewind(run, "2d"), to_tape(run.dir / "archive")
    job(range(2, 31))
    assert means(run.dir / "archive/monthly") == pytest.approx([15])


def test_a_month_is_converted_to_the_units_of_its_last_day(start_run):
    text = MEANS.replace('["x"]', '{ x = "K" }')
    daily_job(run := start_run(text, up=False), range(10), "--monthly").result()
    edit(at_cut(run, 10), text.replace("max_behind", 'fields.x.units = "degC", max_behind'))
    daily_job(run, range(10, 31), "--monthly").result()
    assert means(run.dir / "archive/monthly") == pytest.approx([15 - 273.15])


def test_the_month_of_an_extensive_field_is_the_plain_mean_of_its_days(start_run):
    run = start_run(MEANS.replace('["x"]', "{ x.extensive = true }"))
    rank = start_archiver(run, "--monthly", "--grid", "3x2")
    with run.join("ocean", grid=NO_LAND) as ocean:
        for day in range(31):
            if day % 2 == 0:
                ocean.checkpoint(day * DAY)
            frozen = (day >= 15) & (NO_LAND.index % 4 > 0)
            ocean.put("surface", day * DAY, {"x": np.ma.masked_array(np.ones((6, 12)), frozen)})
    rank.result()
    month = xarray.load_dataset(run.dir / "archive/monthly/sea_1980-01.nc")
    assert float(month.x.sum()) == pytest.approx((15 * 72 + 16 * 18) / 31)


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
def test_a_rewind_takes_back_the_files_of_an_input_that_is_then_renamed(start_run, format):
    run, options = start_run(MEANS, up=False), ("--monthly", "--format", format)
    daily_job(run, range(32), *options).result()
    rewind(run, "30d")
    daily_job(edit(run, MEANS.replace("inputs.sea", "inputs.top")), [30], *options).result()
    out = run.dir / "archive"
    assert len(opened(out / "sea.zarr").time if format == "zarr" else means(out)) == 30
    assert not list(out.glob("monthly/sea*"))


def test_an_archiver_that_was_added_and_edited_outlives_a_rewind_to_before_it(start_run):
    ocean = MANY_CUTS + OCEAN
    run = start_run(ocean)
    with run.join("ocean", grid=NORTHERN) as link:
        put_daily(link, [0, 1]), link.checkpoint(2 * DAY)
    run.down()
    daily_job(edit(run, MANY_CUTS + MEANS), [2, 3]).result()
    both = MEANS.replace("max_behind", 'fields = { x = "x", y = "x" }, max_behind')
    daily_job(edit(at_cut(run, 4), MANY_CUTS + both), [4, 5]).result()
    rewind(run, "2d")
    daily_job(run, [2, 3], value=100).result()
    assert means(run.dir / "archive") == [102, 103]


def test_a_backup_keeps_no_file_of_a_later_rewind_to_before_it(start_run, tmp_path):
    run, options = start_run(MANY_CUTS + MEANS, up=False), ("--out", tmp_path / "out")
    daily_job(run, range(4), *options).result()
    back_up(run, tmp_path), rewind(run, "2d")
    daily_job(run, range(2, 6), *options, value=100).result()
    assert "has a gap" in daily_job(restore(run, tmp_path), [4], *options).result()
    assert means(tmp_path / "out") == [0, 1, 4]


@pytest.mark.parametrize("release", ["0.7.0", "0.6.0"])
def test_entries_that_a_refreshed_backup_kept_repeat_no_rewind(start_run, release):
    daily_job(run := start_run(MEANS, up=False), range(4)).result()
    as_left_by(release, run, out := run.dir / "archive")
    entries = list(out.glob(".gridlink/sea.writers/*.0"))
    rewind(run, "2d")
    daily_job(run, range(2, 6)).result(), as_left_by(release, run, out)
    for entry in entries:
        entry.touch()
    daily_job(run, [6]).result()
    assert entries and means(out) == [*range(7)]


def test_a_restored_run_may_later_move_to_another_file_system(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--out", tmp_path / "out")
    daily_job(run, [0, 1], *options).result()
    back_up(run, tmp_path)
    daily_job(run, [2], *options).result()
    daily_job(restore(run, tmp_path), range(2, 6), *options).result()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        subprocess.run(["mv", run.dir, place], check=True)
        run.dir = Path(place, run.dir.name)
        run.folder = RunFolder(run.dir)
        refused_rewind(run, "4d", tmp_path / "out"), adopt(run), rewind(run, "4d")
        daily_job(run, [4], *options, value=100).result()
    assert means(tmp_path / "out") == [0, 1, 2, 3, 104]


@pytest.mark.parametrize("attach", [4, 6, 8], ids=["within", "just after", "long after"])
def test_a_guest_that_attaches_late_to_a_backup_keeps_no_abandoned_day(start_run, tmp_path, attach):
    def job(first, attach, last, value=0):
        with run.up().join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, range(first, attach), value)
            guest = run.start(gridlink_command("archive", "--out", tmp_path / "out", "--lag", "1d"))
            wait_until(lambda: any("get" in each.call for each in run.status().ranks))
            put_daily(ocean, range(attach, last), value)
        guest.result(), run.down()

    run = start_run(OCEAN, up=False)
    job(0, 0, 2), back_up(run, tmp_path), job(2, 2, 6, 900)
    restore(run, tmp_path), job(2, attach, 10)
    assert means(tmp_path / "out", "ocean_surface") == [0, 1, *range(attach, 10)]


@pytest.mark.parametrize("format", ["netcdf4", "zarr"])
@pytest.mark.parametrize("has_gone_on", [False, True], ids=["at once", "a job later"])
def test_a_return_to_a_newer_backup_keeps_no_day_of_a_trial_by_0_6_0(
    start_run, tmp_path, format, has_gone_on
):
    def old_job(days, value=0):
        daily_job(run, days, *options, value=value).result(), as_left_by("0.6.0", run, out)

    run, out = start_run(MEANS, up=False), tmp_path / "out"
    options = "--format", format, "--out", out
    old_job([0, 1]), back_up(run, tmp_path), old_job([2, 3])
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    adopt(restore(run, tmp_path, adopts=False), out), old_job([2, 3], 100)
    (tmp_path / "newer").rename(tmp_path / "backup"), restore(run, tmp_path, adopts=False)
    if has_gone_on:  # That release saw nothing wrong.
        (aside := tmp_path / "aside").mkdir()
        trial = [each.rename(aside / each.name) for each in out.glob(".gridlink/*/*.life")]
        adopt(run, out), old_job([4])
        for each in trial:
            each.rename(next(out.glob(".gridlink/sea-*")) / each.name)
    rank = daily_job(run, [5] if has_gone_on else [4], *options)
    assert rank.wait() == 1 and "gridlink adopt" in rank.output
    adopt(run, out), daily_job(run, [], *options).result()
    found = (
        opened(out / "sea.zarr").x.mean(["lat", "lon"]).values if format == "zarr" else means(out)
    )
    assert [each for each in found if not np.isnan(each)] == [0, 1, 4, 5][: 3 + has_gone_on]


def test_a_return_to_a_newer_backup_keeps_no_day_of_a_trial(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(2), *options).result()
    back_up(run, tmp_path)
    daily_job(run, range(2, 6), *options).result()
    shutil.copytree(run.dir, tmp_path / "newer", symlinks=True)
    daily_job(restore(run, tmp_path), range(2, 8), *options, value=100).result()
    (tmp_path / "newer").rename(tmp_path / "backup")
    assert "has a gap" in daily_job(restore(run, tmp_path), range(6, 31), *options).result()
    assert (means(out), means(out / "monthly")) == ([0, 1, *range(6, 31)], [15])


@pytest.mark.parametrize("release", ["", "0.7.0", "0.6.0"])
def test_an_input_that_returns_after_a_backup_keeps_no_abandoned_day(start_run, tmp_path, release):
    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, range(2), *options).result(), as_left_by(release, run, out)
    back_up(at_cut(run, 2), tmp_path)
    daily_job(run, range(2, 6), *options).result(), as_left_by(release, run, out)
    adopt(restore(run, tmp_path, adopts=False), out)
    edit(run, MEANS.replace("inputs.sea", "inputs.top"))
    daily_job(run, [2, 3], *options, value=100).result()
    daily_job(edit(at_cut(run, 4), MEANS), [4, 5], *options, value=100).result()
    assert means(out) == [0, 1, 104, 105]


@pytest.mark.parametrize("lag", ['"1d"', "0"])
def test_a_removed_input_that_0_6_0_wrote_loses_just_its_abandoned_days(start_run, lag):
    text = MEANS.replace('lag = "1d"', f"lag = {lag}")
    daily_job(run := start_run(text, up=False), range(6)).result()
    as_left_by("0.6.0", run, run.dir / "archive")
    rewind(run, "4d")
    daily_job(edit(run, text.replace("inputs.sea", "inputs.top")), [4]).result()
    files = sorted(run.dir.glob("archive/sea_*.nc"))
    assert [float(xarray.load_dataset(file).x.mean()) for file in files] == [0, 1, 2, 3]


def test_a_models_input_of_the_same_name_spares_no_abandoned_file(start_run):
    air = '\n[components.air]\nranks = 1\ninputs.sea = { from = "ocean.surface", max_behind = 9 }'

    def job(days):
        rank = start_archiver(run.up())
        with run.join("ocean", grid=NORTHERN) as ocean, run.join("air", grid=NO_LAND) as link:
            put_daily(ocean, days)
            for day in days:
                link.get("sea", day * DAY)
        rank.result(), run.down()

    run = start_run(MEANS + air, up=False)
    job(range(4)), rewind(run, "2d")
    edit(run, MEANS.replace("inputs.sea", "inputs.top") + air), job([2])
    assert means(run.dir / "archive") == [0, 1]


def test_days_that_0_6_0_wrote_are_counted_anew_after_an_edit_of_something_else(start_run):
    daily_job(run := start_run(MEANS, up=False), range(28), "--monthly").result()
    for kind in "totals", "quantities":
        next(run.dir.glob(f"archive/.gridlink/*/*.{kind}")).unlink()
    edit(at_cut(run, 28), MEANS.replace("r]\nranks = 1", "r]\nranks = 2")).up()
    ranks = [start_archiver(run, "--monthly", rank=rank) for rank in (0, 1)]
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, range(28, 31))
    results(ranks)
    assert means(run.dir / "archive/monthly") == [15]


@pytest.mark.parametrize("same", [0, 2], ids=["at once", "after days that agree"])
def test_a_backup_has_its_months_totals_though_the_files_are_gone(start_run, tmp_path, same):
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(3), *options).result()
    back_up(run, tmp_path)
    daily_job(run, range(3, 25), *options).result()
    assert len([*run.dir.glob("archive-folders/*/*/*.cut")]) < 10
    to_tape(out)
    daily_job(restore(run, tmp_path), range(3, 3 + same), *options).result()
    daily_job(run, range(3 + same, 31), *options, value=31).result()
    assert means(out / "monthly") == pytest.approx([15 + 28 - same])


def test_and_those_of_its_cuts(start_run, tmp_path):
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(6), *options).result()
    back_up(run, tmp_path)
    daily_job(run, range(6, 25), *options).result()
    to_tape(out), rewind(restore(run, tmp_path), "2d")
    daily_job(run, range(2, 31), *options, value=31).result()
    assert means(out / "monthly") == pytest.approx([15 + 29])


def test_copies_of_totals_do_not_pile_up_once_a_model_has_ended_the_cuts(start_run, tmp_path):
    ice = OCEAN[OCEAN.index("[components") :].replace("ocean", "ice")
    run = start_run(MEANS + ice)
    with run.join("ice", grid=NORTHERN) as link:
        put_daily(link, range(3))
    daily_job(run, range(40), "--monthly", "--out", out := tmp_path / "out").result()
    assert means(out / "monthly") == [15]
    assert all(0 < len([*folder.rglob("*.cut")]) < 15 for folder in (out, run.dir))


@pytest.mark.parametrize("cause", ["backup", "power cut"])
def test_days_that_are_made_again_without_monthly_leave_no_old_totals(start_run, tmp_path, cause):
    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, range(3), "--monthly", *options).result(), back_up(run, tmp_path)
    daily_job(run, [3, 4], "--monthly", *options, value=100).result()
    if cause == "power cut":
        forget_which_starts_wrote(out)
    adopt(restore(run, tmp_path, adopts=False))  # A power cut leaves the folder its files.
    daily_job(run, [3, 4], *options).result()
    daily_job(run, range(5, 31), "--monthly", *options).result()
    assert means(out / "monthly") == [15]


@pytest.mark.parametrize("release", ["", "0.7.0", "0.6.0"])
def test_a_backups_later_files_go_though_its_next_job_has_no_read(start_run, tmp_path, release):
    run, options = start_run(MEANS, up=False), ("--monthly", "--out", out := tmp_path / "out")
    daily_job(run, range(3), *options).result(), as_left_by(release, run, out)
    back_up(run, tmp_path)
    daily_job(run, range(3, 32), *options).result(), as_left_by(release, run, out)
    adopt(restore(run, tmp_path, adopts=False), out)
    daily_job(run, [], *options).result()
    assert (means(out), means(out / "monthly")) == ([0, 1, 2], [])


@pytest.mark.parametrize("release", ["", "0.7.0"])
@pytest.mark.parametrize(
    ("period", "puts", "cut"), [("4d", [0, 4, 8], 6), ("1mo", [0, 31, 60], 32)]
)
def test_a_rewind_to_between_two_puts_keeps_the_file_of_the_first(
    start_run, tmp_path, period, puts, cut, release
):
    text = MEANS.replace('"1d"', f'"{period}"').replace('"2d"', f'"{cut}d"')
    run, out = start_run(text, up=False), tmp_path / "out"

    def job(days, value):
        rank = start_archiver(run.up(), "--out", out)
        with run.join("ocean", grid=NORTHERN) as ocean:
            for day in days:
                if day == puts[2]:
                    ocean.checkpoint(cut * DAY)
                ocean.put("surface", day * DAY, {"x": np.full(NORTHERN.shape, value + day, float)})
        rank.result(), run.down()

    job(puts, 0), as_left_by(release, run, out), rewind(run, f"{cut}d")
    assert means(out) == puts[:2]
    job(puts[2:], 100)
    assert means(out) == [*puts[:2], 100 + puts[2]]
