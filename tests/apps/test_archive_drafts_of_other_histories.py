"""Days are half written when the run is restored from a backup, copied, branched or rewound."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray

from gridlink.wire.folder import RunFolder
from tests.apps.ocean import DAY
from tests.apps.test_archive import start_archiver
from tests.apps.test_archive_histories import NO_LAND, means, put_daily, rewind
from tests.apps.test_archive_jobs import copy_of
from tests.apps.test_what_an_edit_inherits import TWO_RANKS
from tests.harness import cli, gridlink_command, results, wait_until
from tests.runs.test_edits import edit


def job(run, days, out, ranks=(0, 1), value=0):
    """The ranks run in turn, and one that is left out is behind. Gives their statuses."""
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, days, value)
    statuses = [start_archiver(run, "--out", out, rank=rank).wait() for rank in ranks]
    run.down()
    return statuses


def even_job(run, days, out, value=0, count=2):
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(count)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, days, value)
    results(ranks)
    run.down()
    return run


def restore(run, tmp_path):
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    return run


@pytest.fixture(params=["signed", "by 0.4.0", "by another machine", "during the job"])
def restored(request, start_run, tmp_path):
    """Rank 0 alone had written days 2 to 4, after the backup."""
    run = even_job(start_run(TWO_RANKS), range(2), out := tmp_path / "a")
    if request.param == "during the job":
        ocean = run.up().join("ocean", grid=NO_LAND)
        rank = start_archiver(run, "--out", out, rank=0)
        wait_until(lambda: any(f"t={2 * DAY}" in each.call for each in run.status().ranks))
        subprocess.run(["cp", "-a", run.dir, tmp_path / "backup"], check=True)
        with ocean:
            put_daily(ocean, range(2, 5))
        rank.result()
        run.down()
        return restore(run, tmp_path)
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    assert job(run, range(2, 5), out, [0]) == [0]
    for signature in list(out.glob(".gridlink/*/steps/*/by.*")):
        if request.param == "by 0.4.0":
            signature.unlink()
        elif request.param == "by another machine":
            signature.rename(signature.with_suffix(".elsewhere-1"))
    return restore(run, tmp_path)


@pytest.mark.parametrize(("out", "statuses"), [("a", [0, 1]), ("b", [0, 0])])
def test_no_file_is_finished_with_another_historys_values(restored, tmp_path, out, statuses):
    assert job(restored, range(2, 6), tmp_path / out, [1, 0], value=100) == statuses
    assert job(restored, [6], tmp_path / "b", value=100) == [0, 0]
    assert means(tmp_path / "a") == [0, 1]
    assert means(tmp_path / "b")[-5:] == [102, 103, 104, 105, 106]


@pytest.mark.parametrize("ranks", [[0, 1], [1, 0]])
def test_the_same_values_finish_them(restored, tmp_path, ranks):
    assert job(restored, range(2, 5), tmp_path / "a", ranks) == [0, 0]
    assert means(tmp_path / "a") == list(range(5))


@pytest.mark.parametrize("restored", ["signed"], indirect=True)
@pytest.mark.parametrize(("value", "status", "days"), [(0, 0, 6), (100, 1, 2)])
def test_other_ranks_compare_them_too(restored, tmp_path, value, status, days):
    run = edit(restored, TWO_RANKS.replace("ranks = 2", "ranks = 1"))
    assert job(run, range(2, 6), tmp_path / "a", [0], value) == [status]
    assert means(tmp_path / "a") == list(range(days))


@pytest.mark.parametrize("ranks", [[0, 1], [1, 0]])
def test_no_day_is_lost_if_only_one_ranks_cells_differ(start_run, tmp_path, ranks):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    restore(even_job(run.up(), range(2, 5), tmp_path / "a"), tmp_path)
    north = np.repeat([0, 100], 3)[:, None]
    assert job(run, range(2, 7), tmp_path / "a", value=north) == [0, 1]
    assert job(run, [7], tmp_path / "b", ranks, value=north) == [0, 0]
    assert means(tmp_path / "b")[-6:] == [52, 53, 54, 55, 56, 57]


def test_a_run_that_is_moved_after_a_power_cut_finishes_its_half_written_days(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS, simulate_machines=False), [0], out := tmp_path / "a")
    with run.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(1, 4))
    start_archiver(run, "--out", out, rank=0).result()
    run.kill_broker(*run.broker_processes())
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        subprocess.run(["mv", run.dir, place], check=True)
        run.folder = RunFolder(moved := Path(place, run.dir.name))
        run.dir = moved
        assert job(run, [4], out) == [0, 0]
    assert means(out) == list(range(5))


def compress_with_loss(out):
    for file in list(out.glob("*.nc")):
        data = xarray.load_dataset(file, decode_cf=False)
        data.x.values = data.x.values.round()
        data.to_netcdf(file, encoding={"x": {"zlib": True}})


def restored_to_day_2(start_run, tmp_path, value):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    return restore(even_job(run.up(), range(2, 5), tmp_path / "a", value), tmp_path)


@pytest.mark.parametrize("when", ["before", "after"])
def test_no_day_is_lost_or_rounded_as_a_compressed_folder_is_left(start_run, tmp_path, when):
    run, north = restored_to_day_2(start_run, tmp_path, 0.25), np.repeat([0.25, 100.25], 3)[:, None]
    if when == "before":
        compress_with_loss(tmp_path / "a")
    assert job(run, range(2, 7), tmp_path / "a", value=north) == [0, 1]
    if when == "after":
        compress_with_loss(tmp_path / "a")
    assert job(run, [7], tmp_path / "b", value=north) == [0, 0]
    assert means(tmp_path / "b")[-6:] == [day + 50.25 for day in range(2, 8)]


def test_no_values_stay_beside_compressed_files_that_all_ranks_agree_with(start_run, tmp_path):
    run = restored_to_day_2(start_run, tmp_path, 0.25)
    compress_with_loss(out := tmp_path / "a")
    assert job(run, range(2, 6), out, [0], value=0.25) == [0]
    assert any(out.rglob("kept.*"))
    assert job(run, [], out, [1]) == [0]
    assert not any(out.rglob("kept.*"))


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
    job(run, range(2, 5), tmp_path / "a", [0])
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
def test_on_another_file_system_it_rewinds_no_file_of_its_original(start_run, tmp_path, went_on):
    run = even_job(start_run(TWO_RANKS), range(4), out := tmp_path / "a")
    other = start_run(TWO_RANKS, up=False)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        other.dir = shutil.copytree(run.dir, Path(place, "copy"), symlinks=True)
        other.folder = RunFolder(other.dir)
        if went_on:
            job(run, [4], out)
        (tmp_path / "far/away").mkdir(parents=True)
        run.dir.rename(tmp_path / "far/away/elsewhere")
        rewind(other, "2d")
        assert job(other, [2], out, value=100) == [went_on] * 2
    assert means(out) == (list(range(5)) if went_on else [0, 1, 102])


def test_after_a_rewind_only_those_before_the_cut_are_finished(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(2), tmp_path / "a")
    job(run, range(2, 6), tmp_path / "a", [0])
    rewind(run, "4d")
    assert job(run, range(4, 7), tmp_path / "b", [1, 0], value=100) == [0, 0]
    assert means(tmp_path / "a") == [0, 1, 2, 3]
    assert means(tmp_path / "b")[-3:] == [104, 105, 106]


def test_a_new_folder_is_not_owed_days_that_the_old_one_has_whole(start_run, tmp_path):
    """One rank alone makes those reads again, as it may after a power cut too."""
    run = even_job(start_run(TWO_RANKS), range(2), old := tmp_path / "old")
    assert job(run, range(2, 5), old, [0]) == [0]
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    assert job(run, [], old, [1]) == [0]
    assert job(restore(run, tmp_path), range(5, 7), tmp_path / "new") == [0, 0]
    assert means(old) + means(tmp_path / "new")[-2:] == list(range(7))


def test_a_folder_whose_files_are_all_finished_is_left_untouched(start_run, tmp_path):
    text = TWO_RANKS + 'checkpoint_every = "10d"'
    run, old = start_run(text), tmp_path / "old"
    ranks = [start_archiver(run, "--out", old, rank=rank) for rank in range(2)]
    with run.join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, range(2))
        wait_until(lambda: sum(f"t={2 * DAY}" in each.call for each in run.status().ranks) == 2)
        for rank in ranks:  # So the next job compares their last read with its file.
            rank.kill()
    run.down()
    even_job(run.up(), range(2, 4), old)
    before = sorted(old.rglob("*"))
    assert any(each.suffix == ".compared" for each in before)
    edit(run, text.replace("ranks = 2", "ranks = 3"))
    even_job(run.up(), range(4, 6), tmp_path / "new", count=3)
    assert sorted(old.rglob("*")) == before


@pytest.mark.parametrize(("value", "status", "days"), [(0, 0, 7), (100, 1, 5)])
def test_a_copy_compares_the_days_that_its_own_archive_is_ahead_by(
    start_run, tmp_path, value, status, days
):
    """As after a power cut, the brokers have forgotten reads that are in the files."""
    run = start_run(TWO_RANKS)
    even_job(run, range(2), out := run.dir / "archive")
    other = copy_of(start_run, run, TWO_RANKS)
    even_job(run.up(), range(2, 5), out)
    shutil.rmtree(own := other.dir / "archive")
    shutil.copytree(out, own)
    assert job(other, range(2, 7), own, value=value) == [status] * 2
    assert means(own) == list(range(days))


def test_an_original_is_refused_in_its_own_folder_once_a_copy_has_written_there(start_run):
    run = start_run(TWO_RANKS)
    even_job(run, range(2), out := run.dir / "archive")
    even_job(copy_of(start_run, run, TWO_RANKS).up(), range(2, 4), out)
    assert job(run, range(2, 5), out) == [1, 1]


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
