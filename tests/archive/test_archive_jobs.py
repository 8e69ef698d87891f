"""An archive through a long experiment: copies, moves, other ranks, and the ends of time."""

import shutil

import numpy as np
import pytest
import xarray

from tests.harness import results, wait_until
from tests.support.archive import ocean
from tests.support.archive.adoption import adopt, asked
from tests.support.archive.archiver import (
    assert_daily_means,
    dataset,
    start_archiver,
    with_archiver,
)
from tests.support.archive.jobs import FROM_FEBRUARY, await_draft, copy_of, job, names
from tests.support.archive.ocean import DAY, PERIOD


@pytest.mark.parametrize("is_seen", [True, False], ids=["in sight", "hidden"])
@pytest.mark.parametrize("first", ["original", "copy"])
def test_of_two_branches_with_one_archive_the_second_is_refused(
    start_run, tmp_path, first, is_seen
):
    text, out, other = with_archiver(2), tmp_path / "both", tmp_path / "other"
    run = start_run(text)
    results(job(run, 0, 2, "--out", out))
    runs = run, copy_of(start_run, run, text)
    ahead, second = runs if first == "original" else runs[::-1]
    (hidden := tmp_path / "far/away/out/of").mkdir(parents=True)
    second.dir.rename(hidden / "sight")
    results(job(ahead, 2, 3, "--out", out))
    (hidden / "sight").rename(second.dir)
    meanwhile = ahead.dir.rename(ahead.dir if is_seen else hidden / "sight")
    if not is_seen:
        adopt(asked(second, out), "--none")
    for days in ((2, 5), (5, 5)):  # A restart changes nothing.
        for rank in job(second, *days, "--out", out):
            assert rank.wait() == 1
            assert "such as a copy" in rank.output
            assert ("the one in" in rank.output) == is_seen
    meanwhile.rename(ahead.dir)
    assert len(names(out)) == 3
    results(job(second, 5, 5, "--out", other))
    assert_daily_means(dataset(other).isel(time=[-3, -2, -1]), range(2, 5))
    results(job(ahead, 3, 4, "--out", out))
    assert_daily_means(dataset(out), range(4))


def test_a_branch_goes_on_with_its_own_copy_of_the_archive(start_run):
    run = start_run(with_archiver(2))
    results(job(run, 0, 2))
    for each in (copy_of(start_run, run, with_archiver(2)), run):
        results(job(each, 2, 4))
        assert_daily_means(dataset(each.dir / "archive"), range(4))


@pytest.mark.parametrize("is_moved", [False, True], ids=["beside a mirror", "moved"])
def test_but_not_with_an_outside_one_that_its_original_needs(start_run, tmp_path, is_moved):
    run, out, kept = start_run(text := with_archiver(1)), tmp_path / "out", tmp_path / "kept"
    results(job(run, 0, 1, "--out", kept))
    shutil.copytree(kept, out), results(job(run, 1, 2, "--out", out))
    if is_moved:
        out = out.rename(tmp_path / "moved")
    else:
        shutil.rmtree(kept), shutil.copytree(out, kept)
    (rank,) = job(copy_of(start_run, run, text), 2, 3, "--out", out)
    assert rank.wait() == 1 and "the one in" in rank.output


def test_a_copy_goes_on_with_its_own_copy_of_an_outside_archive(start_run, tmp_path):
    run = start_run(text := with_archiver(2))
    results(job(run, 0, 2, "--out", out := run.path / "out"))
    copy, own = copy_of(start_run, run, text), shutil.copytree(out, tmp_path / "own")
    for each, folder, last in (copy, own, 3), (run, out, 4):
        results(job(each, 2, last, "--out", folder))
        assert_daily_means(dataset(folder), range(last))


def test_it_gets_none_that_its_original_has_left_for_another(start_run, tmp_path):
    run = start_run(text := with_archiver(1))
    results(job(run, 0, 2, "--out", out := tmp_path / "out"))
    copy = copy_of(start_run, run, text)
    results(job(run, 2, 3, "--out", tmp_path / "later"))
    out = out.rename(tmp_path / "renamed")
    (rank,) = job(copy, 2, 3, "--out", out)
    assert rank.wait() == 1 and "the one in" in rank.output
    assert len(names(out)) == 2


def test_nor_with_that_of_a_backup_that_is_restored_and_has_yet_to_start(start_run, tmp_path):
    run = start_run(text := with_archiver(1))
    results(job(run, 0, 2, "--out", out := tmp_path / "out"))
    shutil.copytree(removed := run.dir.rename(run.path / "removed"), run.dir, symlinks=True)
    copy = copy_of(start_run, run, text)
    shutil.rmtree(removed)
    (rank,) = job(copy, 2, 3, "--out", out)
    assert rank.wait() == 1 and "the one in" in rank.output
    results(job(run, 2, 4, "--out", out))
    assert_daily_means(dataset(out), range(4))
    results(job(copy, 3, 3, "--out", own := tmp_path / "own"))
    assert names(own)[-1] == names(out)[2]


def test_two_runs_that_start_together_never_share_a_folder(start_run, tmp_path):
    runs = [start_run(with_archiver(1)) for _ in range(2)]
    ranks = [start_archiver(run, "--grid", "6x3", "--out", tmp_path / "out") for run in runs]
    for run in runs:
        wait_until(lambda run=run: any(c.joined for c in run.status().components))
    for days, run in enumerate(runs):
        with run.join("ocean", grid=ocean.grid()) as link:
            ocean.put_days(link, 0, days + 1)
        assert ranks[days].wait() == days
    assert "from another run" in ranks[1].output
    assert len(names(tmp_path / "out")) == 1


def held_back(run, *options):
    """The ocean's link and two ranks that have written one day. The second is then frozen."""
    link = run.join("ocean", grid=ocean.grid())
    ranks = [start_archiver(run, *options, rank=rank) for rank in range(2)]
    ocean.put_days(link, 0, 1)
    wait_until(lambda: sum(f"t={2 * DAY}" in each.call for each in run.status().ranks) == 2)
    ranks[1].pause()
    return link, ranks


def test_every_day_is_written_as_year_9999_ends_with_one_rank_behind(start_run):
    run = start_run(with_archiver(2, "max_behind = 12").replace("2030-01-30", "9999-12-26"))
    link, ranks = held_back(run)
    with link:
        ocean.put_days(link, 1, 10)
    await_draft(run.dir / "archive")
    ranks[1].resume()
    assert results(ranks) == ["", ""]
    assert len(names(run.dir / "archive")) == 10


def test_files_are_dated_past_the_292_000_years_that_cftime_counts(start_run):
    text = with_archiver(1).replace('"6h"', '"100000000d"').replace('"1d"', '"100000000d"')
    run = start_run(text.replace('reduce = "mean"', ""))
    archiver = start_archiver(run)
    with run.join("ocean", grid=ocean.grid()) as link:
        for step in range(3):
            link.put("surface", step * 10**8 * DAY, ocean.fields(0))
    assert archiver.result() == ""
    dates = "2030-01-30", "276002-09-07", "549975-04-15"
    assert names(run.dir / "archive") == [f"sea_{date}.nc" for date in dates]


def assert_february(folder):
    found = xarray.load_dataset(folder / "monthly" / "sea_2030-02.nc")
    puts = ocean.puts_of_days(0, 28)
    np.testing.assert_allclose(found.sst[0], ocean.mean("sst", puts), rtol=1e-14)
    valid = np.mean([~ocean.fields(t)["sst"].mask for t in puts], axis=0)
    np.testing.assert_allclose(found.sst_fraction[0], valid, rtol=1e-6)


def by_copying(old, new):
    """As `mv` does between file systems."""
    shutil.copytree(old, new)
    shutil.rmtree(old)


@pytest.mark.parametrize(
    ("part", "move"), [(".gridlink/positions", shutil.move), ("", shutil.move), ("", by_copying)]
)
def test_folders_may_be_moved_away_in_mid_run_with_days_half_written(start_run, part, move):
    run = start_run(with_archiver(2).replace(*FROM_FEBRUARY))
    out, away = run.dir / "archive", run.path / "away"
    link, ranks = held_back(run, "--monthly")
    with link:
        ocean.put_days(link, 1, 3)
        await_draft(out)
        ranks[0].pause()
        move(out / part, away)
        ranks[0].resume(), ranks[1].resume()
        ocean.put_days(link, 3, 28)
    assert results(ranks) == ["", ""]
    assert_daily_means(dataset(out), range(0 if part else 1, 28))
    assert_february(out)


def test_a_finished_day_that_goes_with_the_archive_is_not_called_lost(start_run):
    run = start_run(with_archiver(2))
    link, ranks = held_back(run)
    with link:
        (run.dir / "archive").rename(run.path / "away")
        ranks[1].resume()
        ocean.put_days(link, 1, 3)
    assert results(ranks) == ["", ""]
    assert_daily_means(dataset(run.dir / "archive").isel(time=[-2, -1]), range(1, 3))


def test_a_run_folder_that_is_moved_is_not_made_anew_for_the_archive(start_run):
    run = start_run(with_archiver(2))
    link, ranks = held_back(run)
    ocean.put_days(link, 1, 3)
    await_draft(run.dir / "archive")
    moved = run.dir.rename(run.path / "moved")
    ranks[1].resume()
    ranks[1].wait()
    made_anew = run.dir.exists()
    moved.rename(run.dir)
    link.abort()
    assert not made_anew


def test_a_month_outlives_a_change_of_ranks_that_had_come_unequally_far(start_run):
    text = with_archiver(2, "max_behind = 40").replace(*FROM_FEBRUARY)
    run = start_run(text)
    link, ranks = held_back(run, "--monthly")
    with link:
        ocean.put_days(link, 1, 30)
    await_draft(run.dir / "archive")
    for rank in ranks:
        rank.kill()
    run.down()
    run.spec = start_run(text.replace("ranks = 2", "ranks = 3"), up=False).spec
    assert results(job(run, 30, 31, "--monthly")) == [""] * 3
    assert_daily_means(dataset(run.dir / "archive"), range(31))
    assert_february(run.dir / "archive")


@pytest.mark.parametrize(("keys", "files"), [("", 2), ('lag = "6h"', 3)])
def test_a_last_day_without_its_last_put_is_named_and_a_lag_gives_it(start_run, keys, files):
    run = start_run(with_archiver(2, keys))
    ranks = [start_archiver(run, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=ocean.grid()) as link:
        for t in range(0, 3 * DAY, PERIOD):
            link.put("surface", t, ocean.fields(t))
    said = "".join(results(ranks))
    assert len(names(run.dir / "archive")) == files
    for words in ("sea_2030-02-01.nc is not written", "its last put", 'lag = "6h"'):
        assert said.count(words) == (files == 2)


def test_so_is_one_that_run_end_cuts_short_though_its_producer_is_still_at_work(start_run):
    run = start_run(with_archiver(1).replace("[run]", '[run]\nend = "3d"'))
    rank = start_archiver(run)
    with run.join("ocean", grid=ocean.grid()) as link:
        for t in range(0, 2 * DAY + PERIOD, PERIOD):
            link.put("surface", t, ocean.fields(t))
        [said] = results([rank])
    assert "sea_2030-02-01.nc is not written. The run ends first, so it lacks its last put" in said
