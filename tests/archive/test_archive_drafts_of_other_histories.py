"""Days are half written when the run is restored from a backup, copied, branched or rewound."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

from gridlink import RunHandle
from gridlink.apps.archive.archiver import archive
from gridlink.apps.archive.drafts import Drafts
from gridlink.apps.consumer import Consumer
from gridlink.wire.folder import RunFolder
from tests.harness import cli, gridlink_command, wait_until
from tests.support.archive.adoption import adopt, refused_rewind
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import TWO_RANKS
from tests.support.archive.histories import NO_LAND, means, put_daily, rewind
from tests.support.archive.jobs import await_draft, copy_of
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import (
    compress_with_loss,
    even_job,
    job,
    restore,
    without_rank_1,
)
from tests.support.edits.editing import edit, lenient


@pytest.fixture
def restored(start_run, tmp_path):
    """Rank 0 alone had written day 2, after the backup."""
    run = even_job(start_run(TWO_RANKS), range(2), out := tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    without_rank_1(run, range(2, 5), out)
    return restore(run, tmp_path)


@pytest.mark.parametrize("ranks", [1, 2, 3])
def test_no_file_is_finished_with_another_historys_values(restored, tmp_path, ranks):
    run = edit(restored, lenient(TWO_RANKS).replace("ranks = 2", f"ranks = {ranks}"))
    assert job(run, range(2, 6), tmp_path / "a", value=100) == [0] * ranks
    assert means(tmp_path / "a") == [0, 1, 102, 103, 104, 105]


def test_a_run_that_is_moved_after_a_power_cut_finishes_its_half_written_days(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS, simulate_machines=False), [0], out := tmp_path / "a")
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(1, 4))
    rank = start_archiver(run, "--out", out, rank=0)
    await_draft(out)
    rank.kill()
    run.kill_broker(*run.broker_processes())
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        subprocess.run(["mv", run.dir, place], check=True)
        run.folder = RunFolder(moved := Path(place, run.dir.name))
        run.dir = moved
        assert job(run, [4], out) == [0, 0]
    assert means(out) == list(range(5))


def restored_to_day_2(start_run, tmp_path, value):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    return restore(even_job(run.up(), range(2, 5), tmp_path / "a", value), tmp_path)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_no_day_is_lost_or_rounded_if_only_one_ranks_cells_differ(
    start_run, tmp_path, is_compressed
):
    run, north = restored_to_day_2(start_run, tmp_path, 0.25), np.repeat([0.25, 100.25], 3)[:, None]
    if is_compressed:
        compress_with_loss(tmp_path / "a")
    assert job(run, range(2, 7), tmp_path / "a", value=north) == [0, 0]
    assert means(tmp_path / "a")[2:] == [day + 50.25 for day in range(2, 7)]
    assert len(means(tmp_path / "a/rewound")) == 3


def test_a_new_folder_gets_no_cells_that_only_the_abandoned_history_agreed_to(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    ocean = run.up().join("ocean", grid=NO_LAND)
    put_daily(ocean, [2])
    ocean.close()
    run.down()
    for _ in range(2):  # With an end, the second job makes the last read again.
        assert job(edit(run, f'run.end = "3d"{TWO_RANKS}'), [], tmp_path / "a") == [0, 0]
    edit(restore(run, tmp_path), TWO_RANKS)
    assert job(run, range(2, 4), tmp_path / "b", value=100) == [0, 0]
    assert means(tmp_path / "b")[-2:] == [102, 103]


@pytest.mark.parametrize("how", ["copy", "branch"])
def test_a_copy_with_its_own_folder_leaves_them_to_its_original(start_run, tmp_path, how):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    without_rank_1(run, range(2, 5), tmp_path / "a")
    if how == "copy":
        other, first = copy_of(start_run, run, TWO_RANKS), 5
    else:
        other, first = start_run(TWO_RANKS, up=False), 4
        assert cli("branch", other.dir, "--dir", run.dir).returncode == 0
    even_job(other.up(), range(first, 7), tmp_path / "b", value=100)
    assert means(tmp_path / "b")[-2:] == [105, 106]
    assert means(tmp_path / "a") == [0, 1]
    assert job(run, [5], tmp_path / "a") == [0, 0]
    assert means(tmp_path / "a") == list(range(6))


@pytest.mark.parametrize("went_on", [False, True], ids=["moved", "copied"])
def test_on_another_file_system_it_rewinds_no_file_unasked(start_run, tmp_path, went_on):
    run = even_job(start_run(TWO_RANKS), range(4), out := tmp_path / "a")
    other = start_run(TWO_RANKS, up=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        other.dir = shutil.copytree(run.dir, Path(place, "copy"), symlinks=True)
        other.folder = RunFolder(other.dir)
        if went_on:
            job(run, [4], out)
        (tmp_path / "far/away").mkdir(parents=True)
        run.dir.rename(tmp_path / "far/away/elsewhere")
        refused_rewind(other, "2d", out)
        adopt(other), rewind(other, "2d")
        assert job(other, [2], out, value=100) == [0, 0]
    assert (means(out), means(out / "rewound")) == ([0, 1, 102], [*range(2, 4 + went_on)])


def test_after_a_rewind_only_those_before_the_cut_are_finished(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    without_rank_1(run, range(2, 6), tmp_path / "a")
    rewind(run, "4d")
    assert job(run, range(4, 7), tmp_path / "b", value=100) == [0, 0]
    assert means(tmp_path / "a") + means(tmp_path / "b") == [0, 1, 2, 3, 104, 105, 106]


def die_as_day_2_appears(out):
    """Just before its get returns."""
    is_published = Drafts.is_published

    def mortal(drafts, t):
        if (found := is_published(drafts, t)) and t == 2 * DAY:
            os.kill(os.getpid(), signal.SIGKILL)
        return found

    Drafts.is_published = mortal
    archive(Consumer(RunHandle(os.environ["GRIDLINK_RUN"]), "archiver", 1), out)


@pytest.mark.parametrize("then", ["stays", "is moved", "has another folder"])
def test_a_rank_that_is_one_read_behind_passes_over_its_file(start_run, tmp_path, then):
    run, old = start_run(TWO_RANKS), tmp_path / "old"
    ranks = start_archiver(run, "--out", old), run.spawn(die_as_day_2_appears, old)
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(3))
    assert [rank.wait() for rank in ranks] == [0, -signal.SIGKILL]
    run.down()
    if then == "is moved":
        (old / "sea_1980-01-03.nc").unlink()
    out = tmp_path / "new" if then == "has another folder" else old
    assert job(run, [3, 4], out) == [0, 0]
    assert means(out) == [*{"stays": [0, 1, 2], "is moved": [0, 1]}.get(then, []), 3, 4]


def test_a_folder_whose_files_are_all_finished_is_left_untouched(start_run, tmp_path):
    text = TWO_RANKS + 'checkpoint_every = "10d"'
    run, old = start_run(text), tmp_path / "old"
    ranks = [start_archiver(run, "--out", old, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(2))
        wait_until(lambda: sum(f"t={2 * DAY}" in each.call for each in run.status().ranks) == 2)
        for rank in ranks:
            rank.kill()
    run.down()
    even_job(run.up(), range(2, 4), old)
    before = sorted(old.rglob("*"))
    edit(run, lenient(text).replace("ranks = 2", "ranks = 3"))
    even_job(run.up(), range(4, 6), tmp_path / "new", count=3)
    assert sorted(old.rglob("*")) == before


@pytest.mark.parametrize("value", [0, 100])
def test_a_copy_writes_again_the_days_that_its_own_archive_is_ahead_by(start_run, value):
    """As after a power cut, the brokers have forgotten reads that are in the files."""
    run = start_run(TWO_RANKS)
    even_job(run, range(2), out := run.dir / "archive")
    other = copy_of(start_run, run, TWO_RANKS)
    even_job(run.up(), range(2, 5), out)
    shutil.rmtree(own := other.dir / "archive")
    shutil.copytree(out, own)
    assert job(other, range(2, 7), own, value=value) == [0, 0]
    assert means(own) == [0, 1, *range(value + 2, value + 7)]


def test_an_original_is_refused_in_its_own_folder_once_a_copy_has_written_there(start_run):
    run = start_run(TWO_RANKS)
    even_job(run, range(2), out := run.dir / "archive")
    copy = copy_of(start_run, run, TWO_RANKS).up()
    hidden = run.folder.manifest_file.rename(run.path / "out of sight")
    even_job(copy, range(2, 4), out)
    hidden.rename(run.folder.manifest_file)
    assert job(run, range(2, 5), out) == [1, 1]
    assert means(out) == [*range(4)]


def test_a_guest_of_a_copy_goes_on_in_its_archive_after_a_gap(start_run):
    def guest_job(run, first):
        with run.up().join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, range(first, first + 3))
            guest = run.start(gridlink_command("archive"))
            wait_until(lambda: any("get" in each.call for each in run.status().ranks))
            put_daily(ocean, range(first + 3, first + 6))
        output = guest.result()
        run.down()
        return output

    text = TWO_RANKS.partition("[components.archiver]")[0]
    guest_job(run := start_run(text, up=False), 0)
    assert "has a gap" in guest_job(copy_of(start_run, run, text), 6)
