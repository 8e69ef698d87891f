"""Finished files go to tape between jobs, and some of their reads are then made again."""

import shutil

import pytest

from tests.harness import results
from tests.support.archive.adoption import forget_which_starts_wrote
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import TWO_RANKS
from tests.support.archive.histories import (
    NO_LAND,
    NORTHERN,
    daily_job,
    means,
    put_daily,
    rewind,
)
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import even_job, job, restore, without_rank_1
from tests.support.archive.tape import MEANS, restored_in_mid_month, to_tape
from tests.support.edits.editing import edit, lenient


@pytest.mark.parametrize("value", [0, 100])
def test_a_month_has_no_days_of_an_abandoned_history(start_run, tmp_path, value):
    run, options = restored_in_mid_month(start_run, tmp_path)
    daily_job(run, range(2, 31), *options, value=value).result()
    assert means(tmp_path / "a/monthly") == pytest.approx([15 + value * 29 / 31])


def test_a_rank_that_is_behind_takes_no_finished_day_for_lost(start_run, tmp_path):
    run = even_job(start_run(f'run.end = "3d"{TWO_RANKS}'), range(3), out := tmp_path / "a")
    without_rank_1(edit(run, TWO_RANKS), [3, 4], out)
    to_tape(out, spared=1)
    assert job(run, [5], out) == [0, 0]
    assert means(out) == [0, 3, 4, 5]


def test_after_a_rewind_just_the_days_from_the_cut_come_again(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(4), out := tmp_path / "a")
    to_tape(out)
    rewind(run, "2d")
    assert job(run, [2, 3], out, value=100) == [0, 0]
    assert means(out) == [102, 103]


def test_reads_that_outlive_a_rewind_are_written_again_as_they_were(start_run, tmp_path):
    text = TWO_RANKS.replace("max_behind", 'lag = "2d", max_behind') + 'checkpoint_every = "2d"'
    run = even_job(start_run(text), range(6), out := tmp_path / "a")
    to_tape(out)
    rewind(run, "4d")
    assert job(run, [4, 5], out, value=100) == [0, 0]
    assert means(out) == [2, 3, 104, 105]


@pytest.mark.parametrize("lag", [1, 2])
def test_nor_do_they_leave_when_a_backup_undoes_that_rewind(start_run, tmp_path, lag):
    text = MEANS.replace('lag = "1d"', f'lag = "{lag}d"') + 'checkpoint_every = "2d"'
    run, options = start_run(text, up=False), ("--out", out := tmp_path / "a")
    daily_job(run, range(6), *options).result()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    valid = means(out)
    with run.up().join("ocean", grid=NORTHERN) as ocean:
        ocean.checkpoint(6 * DAY)
    run.down(), rewind(run, "6d")
    daily_job(run, [6, 7], *options, value=100).result()
    said = daily_job(restore(run, tmp_path), [6, 7], *options).result()
    assert means(out)[: len(valid)] == valid, said


def test_a_day_that_is_made_again_gets_the_cells_of_a_rank_over_land(start_run, tmp_path):
    def in_turn(days):
        ranks = [start_archiver(run.up(), "--out", out, rank=0)]
        ranks.append(start_archiver(run, "--out", out, rank=1))
        with run.join("ocean", grid=NORTHERN) as ocean:
            put_daily(ocean, days)
        results(ranks)
        run.down()

    run, out = start_run(TWO_RANKS, up=False), tmp_path / "a"
    in_turn(range(2))
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    in_turn([2])
    to_tape(out), forget_which_starts_wrote(out)
    restore(run, tmp_path)  # As after a power cut.
    in_turn([2, 3])
    assert means(out) == [2, 3]


def test_what_a_rewind_abandoned_is_not_compared_with_later_reads(start_run):
    def monthly_job(count, ranks, days, value):
        edit(run, lenient(MEANS).replace("r]\nranks = 1", f"r]\nranks = {count}")).up()
        started = [start_archiver(run, "--monthly", rank=rank) for rank in ranks]
        with run.join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, days, value)
        results(started)
        run.down()

    run = start_run(MEANS, up=False)
    monthly_job(1, [0], range(6), 0)
    rewind(run, "2d")
    monthly_job(2, [0, 1], [2], 100)
    without_rank_1(run, [3, 4], run.dir / "archive", "--monthly", value=100)
    monthly_job(1, [0], [5], 100)
    assert means(run.dir / "archive") == [0, 1, 102, 103, 104, 105]
