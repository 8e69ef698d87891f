"""Only the present life of the present run writes."""

import os
import shutil
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from gridlink import RunHandle
from gridlink.apps.archive.archiver import archive
from gridlink.apps.archive.ranks import Ranks
from gridlink.apps.consumer import Consumer
from gridlink.launch.rewind import rewind as rewind_records
from gridlink.status import RankStatus
from gridlink.util.fence import Fence, Life, as_visitor, in_place
from gridlink.util.outside import manifest
from tests.harness import cli, results, wait_until
from tests.support.archive.adoption import adopt, as_left_by, asked
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import TWO_RANKS
from tests.support.archive.formats import opened
from tests.support.archive.histories import NO_LAND, NORTHERN, daily_job, means, put_daily, rewind
from tests.support.archive.jobs import copy_of
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import even_job
from tests.support.archive.tape import MEANS, to_tape
from tests.support.edits.editing import edit


def freeze_at_a_sync(part, count, format):
    """The `count`th of a file whose path has that `part`."""
    sync, seen = os.fsync, []

    def freezing(descriptor):
        sync(descriptor)
        if part in str(Path(f"/proc/self/fd/{descriptor}").readlink()):
            seen.append(descriptor)
            if len(seen) == count:
                os.kill(os.getpid(), signal.SIGSTOP)

    os.fsync = freezing
    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    archive(Consumer(handle, "archiver"), handle.path / "archive", True, format=format)


def frozen(run, *when):
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, range(6))
    first = run.spawn(freeze_at_a_sync, *when)
    wait_until(lambda: psutil.Process(first.pid).status() == psutil.STATUS_STOPPED)
    return first


def test_a_rank_that_wakes_cuts_no_day_out_of_a_store(start_run):
    first, zarr = frozen(run := start_run(MEANS), "zarr/x/.", 3, "zarr"), ("--format", "zarr")
    start_archiver(run, *zarr).result()
    first.resume()
    assert first.wait() == 1
    run.down()
    daily_job(run, [6, 7], *zarr).result()
    assert opened(run.dir / "archive/sea.zarr").x.max(["lat", "lon"]).values.tolist() == [*range(8)]


def test_nor_does_it_write_old_totals_over_the_months(start_run):
    first = frozen(run := start_run(MEANS), ".digests", 3, "netcdf3")
    start_archiver(run, "--monthly").result()
    first.resume(), first.wait(), run.down()
    daily_job(run, range(6, 31), "--monthly").result()
    assert means(run.dir / "archive/monthly") == [15]


def test_one_that_stays_frozen_holds_up_no_rewind(start_run):
    first = frozen(run := start_run(MEANS), ".small", 6, "netcdf4")
    run.down()
    rewind(run, "4d")
    daily_job(run, [4, 5], value=100).result()
    first.resume(), first.wait()
    assert means(run.dir / "archive") == [0, 1, 2, 3, 104, 105]


def test_a_close_from_before_the_producer_went_on_ends_no_other_rank(start_run):
    run = start_run(f'timeouts.stalled = "20s"{TWO_RANKS}')

    def put(days):
        with run.join("ocean", grid=NO_LAND) as ocean:
            put_daily(ocean, days)

    put([0, 1])
    results([start_archiver(run, rank=rank) for rank in range(2)])
    put([2, 3])
    alone = start_archiver(run)
    assert alone.wait() == 1
    assert "waits for archiver rank 1" in alone.output
    results([start_archiver(run, rank=rank) for rank in range(2)])
    assert means(run.dir / "archive") == [0, 1, 2, 3]


@pytest.mark.parametrize("release", ["", "0.7.0", "0.6.0"])
def test_a_copy_gets_the_archive_only_once_its_original_is_gone(start_run, tmp_path, release):
    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, [0, 1], *options).result(), as_left_by(release, run, out)
    copy = copy_of(start_run, run, MEANS)
    copy.dir = copy.dir.rename(run.dir.with_name("member"))
    copy.folder = type(run.folder)(copy.dir)
    said = daily_job(copy, [2], *options, value=100).output
    assert ("did not note where" if release == "0.6.0" else f"the one in {run.dir}") in said
    assert means(out) == [0, 1]
    shutil.rmtree(run.dir)
    if release == "0.6.0":
        adopt(copy, out)
    daily_job(copy, [3], *options, value=100).result()
    assert means(out) == [0, 1, 102, 103]


def test_a_branch_is_refused_though_all_finished_files_are_on_tape(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(3), out := tmp_path / "out")
    branch = start_run(TWO_RANKS, up=False)
    assert cli("branch", branch.dir, "--dir", run.dir).returncode == 0
    to_tape(out)
    with branch.up().join("ocean", grid=NO_LAND) as ocean:
        put_daily(ocean, [2, 3], 100)
    ranks = [start_archiver(branch, "--out", out, rank=rank) for rank in range(2)]
    assert [rank.wait() for rank in ranks] == [1, 1]
    even_job(run.up(), [3], out)
    assert means(out) == [3]


def test_a_frozen_rank_keeps_its_sign_until_its_successor_has_joined(start_run):
    run = start_run(f'timeouts.lost = "1h"{TWO_RANKS}')
    with run.join("ocean", grid=NO_LAND):
        old, folder = start_archiver(run, rank=1), run.dir / "archive/.gridlink/positions"
        wait_until(lambda: any(folder.glob("*-0.archiver.1")))
        old.pause()
        Ranks(Consumer(RunHandle(run.dir), "archiver", 1), folder)
        other = Ranks(Consumer(RunHandle(run.dir), "archiver", 0), folder)
        listed = [RankStatus(component="archiver", rank=1, state="running", pid=old.pid)]
        assert other._elsewhere(listed) == other._elsewhere(listed) == []


def frozen_in_taking_back(run, text):
    daily_job(run, range(6)).result()
    rewind_records(run.folder, 4 * DAY)
    with edit(run, text).up().join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, [4], 100)
    first = run.spawn(freeze_at_a_sync, "rewound", 1, "netcdf4")
    wait_until(lambda: psutil.Process(first.pid).status() == psutil.STATUS_STOPPED)
    return first


def test_one_that_freezes_as_it_takes_files_back_holds_up_no_successor(start_run):
    first = frozen_in_taking_back(run := start_run(MEANS, up=False), MEANS)
    start_archiver(run).result()
    first.resume(), first.wait()
    assert means(run.dir / "archive") == [0, 1, 2, 3, 104]


def test_nor_does_one_that_freezes_over_a_removed_inputs_files(start_run):
    run = start_run(MEANS, up=False)
    daily_job(run, range(32), "--monthly").result()
    rewind_records(run.folder, 30 * DAY)
    edit(run, MEANS.replace("inputs.sea", "inputs.top")).up()
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, [30], 100)
    first = run.spawn(freeze_at_a_sync, "rewound", 1, "netcdf4")
    wait_until(lambda: psutil.Process(first.pid).status() == psutil.STATUS_STOPPED)
    assert means(months := run.dir / "archive/monthly") == [15]
    start_archiver(run).result()
    first.kill()
    assert (means(run.dir / "archive"), means(months)) == ([*range(30)], [])


def test_a_visitor_that_kept_a_rank_waiting_changes_nothing_until_its_next_turn(
    tmp_path, monkeypatch
):
    def work(fence):
        seen.append(text := (fence.root / "file").read_text())
        if len(seen) == 1:
            with opened_fence(tmp_path).turn():
                (tmp_path / "file").write_text("new")
        (fence.root / "file").write_text(f"{text} and visited")

    monkeypatch.setattr("gridlink.util.fence._PATIENCE", 0)
    (tmp_path / "file").write_text("old")
    seen = []
    as_visitor(tmp_path, "passes", work)
    assert (seen, (tmp_path / "file").read_text()) == (["old", "new"], "new and visited")


def opened_fence(folder, rank=0, life=1):
    fence = Fence(folder, "passes", Life("run", "archiver", rank, 8, 0, 0, life), lambda: None)
    fence.open()
    return fence


def test_ranks_take_their_turns_one_at_a_time(tmp_path):
    def count(rank):
        fence = opened_fence(tmp_path, rank)
        for _ in range(20):
            with fence.turn():
                file.write_text(str(int(file.read_text()) + 1))

    (file := tmp_path / "count").write_text("0")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(count, range(8)))
    assert file.read_text() == "160"


def test_a_revocation_that_was_cut_short_still_takes_away_an_open_file(tmp_path):
    path = opened_fence(tmp_path).root / "frames"
    with pytest.raises(FileNotFoundError), in_place(path), path.open("w") as file:
        (given,) = tmp_path.glob("passes/*")
        given.rename(given.with_suffix(".revoked"))
        opened_fence(tmp_path, life=2)
        file.write("late")
    assert not (tmp_path / "frames").read_text()


@pytest.mark.parametrize("at_once", [True, False], ids=["side by side", "with the files on tape"])
def test_twins_with_one_run_id_do_not_mix_an_archive(start_run, tmp_path, at_once):
    """Neither finds the other where the archive says, since that has moved since it wrote."""

    def move(each, home):
        each.dir = shutil.move(each.dir, home)
        each.folder = type(run.folder)(home)

    run, options = start_run(MEANS, up=False), ("--out", out := tmp_path / "out")
    daily_job(run, [0, 1], *options).result()
    twin = copy_of(start_run, run, MEANS)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        (tmp_path / "far/away").mkdir(parents=True)
        move(twin, Path(place, "twin")), move(run, tmp_path / "far/away/original")
        if at_once:
            rank, ocean = start_archiver(run.up(), *options), run.join("ocean", grid=NORTHERN)
            wait_until(lambda: any("get" in each.call for each in run.status().ranks))
            page = manifest.read(out, "sea")  # As if the twin's machine could not see that path.
            manifest.write(out, "sea", replace(page, holder=replace(page.holder, folder=b"/none")))
        daily_job(twin, [2, 3], *options, value=100).result()
        move(twin, Path(place, "moved"))
        if not at_once:
            to_tape(out), adopt(asked(run, out), "--none")
            rank, ocean = start_archiver(run.up(), *options), run.join("ocean", grid=NORTHERN)
        with ocean:
            put_daily(ocean, [2])
        assert rank.wait() == 1 and "from another run" in rank.output
    assert means(out) == [0, 1, 102, 103] * at_once
