"""An archive has one history, whole: through edits, backups, rewinds and ranks over land."""

import errno
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
import xarray

import gridlink
from gridlink import RunHandle
from gridlink.apps.archive import months
from gridlink.apps.archive.archiver import archive
from gridlink.apps.consumer import Consumer
from gridlink.config.coupling import couplings
from gridlink.config.runfile import parse
from tests.harness import cli, gridlink_command, results, wait_until
from tests.support.archive import ocean
from tests.support.archive.adoption import adopted
from tests.support.archive.archiver import (
    assert_daily_means,
    dataset,
    start_archiver,
    with_archiver,
)
from tests.support.archive.histories import (
    DAILY,
    HALVES,
    NORTHERN,
    SEA,
    daily_job,
    means,
    put_daily,
    rewind,
)
from tests.support.archive.jobs import await_draft, copy_of, job, names
from tests.support.archive.ocean import DAY, OCEAN


@pytest.mark.parametrize("behind", [0, 1])
def test_days_that_are_half_written_outlive_an_edit_that_lengthens_the_header(start_run, behind):
    text = with_archiver(2)
    run = start_run(text)
    out, link = run.dir / "archive", run.join("ocean", grid=ocean.grid())
    ranks = [start_archiver(run, rank=rank) for rank in range(2)]
    ocean.put_days(link, 0, 1)
    wait_until(lambda: sum(f"t={2 * DAY}" in each.call for each in run.status().ranks) == 2)
    ranks[behind].pause()
    with link:
        ocean.put_days(link, 1, 4)
    await_draft(out)
    for rank in ranks:
        rank.kill()
    run.down()
    longer = text.replace('"Salinity"', '"Practical salinity of the sea near its surface"')
    run.spec = start_run(longer, up=False).spec
    results(job(run, 4, 6))
    assert len(names(out)) == 6
    for day, name in enumerate(names(out)):
        assert_daily_means(xarray.load_dataset(out / name), [day])


@pytest.mark.parametrize(("value", "rewound"), [(0, False), (100, False), (100, True)])
def test_a_restored_backup_takes_back_the_later_files(start_run, tmp_path, value, rewound):
    run, options = start_run(DAILY.format(ranks=1, archiver=SEA)), ("--out", tmp_path / "out")
    daily_job(run, range(2), *options).result()
    shutil.copytree(run.dir, tmp_path / "backup", symlinks=True)
    daily_job(run, range(2, 5), *options).result()
    if rewound:
        rewind(run, "4d")
        daily_job(run, [4], *options).result()
    shutil.rmtree(run.dir)
    (tmp_path / "backup").rename(run.dir)
    rank = daily_job(adopted(run, tmp_path / "out"), range(2, 4), *options, value=value)
    rank.result()
    assert means(tmp_path / "out") == [0, 1, value + 2, value + 3]
    assert {*means(tmp_path / "out/rewound")} == {2, 3, 4}


def test_a_rewind_leaves_alone_an_input_whose_name_extends_anothers(start_run):
    run = start_run(DAILY.format(ranks=1, archiver=f'{SEA}\ninputs.sea_2000m = "ocean.surface"'))
    daily_job(run, range(4)).result()
    rewind(run, "2d")
    daily_job(run, range(2, 4), value=100).result()
    for name in ("sea", "sea_2000m"):
        assert means(run.dir / "archive", name) == [0, 1, 102, 103]


def test_a_copy_that_is_rewound_takes_back_its_own_archive(start_run):
    run = start_run(text := DAILY.format(ranks=1, archiver=SEA))
    daily_job(run, range(4)).result()
    rewind(copy := copy_of(start_run, run, text), "2d")
    daily_job(copy, range(2, 4), value=100).result()
    assert means(copy.dir / "archive") == [0, 1, 102, 103]
    assert means(run.dir / "archive") == [0, 1, 2, 3]


def joined_pids(run):
    return {rank.pid for rank in run.status().ranks}


def join_halves(run):
    return [run.join("ocean", r, grid=NORTHERN, cells=cells) for r, cells in enumerate(HALVES)]


def test_a_rank_over_land_leaves_no_drafts_ahead_and_takes_every_checkpoint(start_run):
    text = DAILY.replace('checkpoint_every = "2d"', "")
    run = start_run(text.format(ranks=2, archiver=f'{SEA}\ncheckpoint_every = "2d"'))
    out = run.dir / "archive"
    for first, last in ((0, 12), (12, 40)):
        land, sea = join_halves(run.up())
        ranks = [start_archiver(run, rank=rank) for rank in range(2)]
        # In the second job it repeats its last put, and so vouches for those that the sea lacks.
        put_daily(land, range(min(land.next_time("surface") // DAY, 99), 100))
        put_daily(sea, range(first, last))
        wait_until(lambda last=last: len(names(out)) == last)
        wait_until(lambda last=last: run.status().components[1].restart_time == last * DAY)
        wait_until(lambda ranks=ranks: {r.pid for r in ranks} <= joined_pids(run))
        wait_until(lambda: not list(out.glob(".gridlink/*/drafts/*.step*")))
        run.down()
        results(ranks)
        land.abort(), sea.abort()
    assert means(out) == list(range(40))


def test_a_guests_rank_over_land_begins_where_the_others_do(start_run):
    run = start_run(DAILY.format(ranks=1, archiver=SEA).partition("[components.archiver]")[0])
    out, link = run.dir / "archive", run.join("ocean", grid=NORTHERN)
    put_daily(link, range(200))
    command = gridlink_command("archive", "--ranks", 2, "--reduce", "instant")
    ranks = [run.start(command, rank=rank) for rank in range(2)]
    wait_until(lambda: any(c.guest and c.joined == 2 for c in run.status().components))
    put_daily(link, range(200, 210))
    wait_until(lambda: len(names(out)) == 10)
    for rank in ranks:
        rank.signal(signal.SIGINT)
        rank.wait()
    link.close()
    assert not any("left out" in rank.output for rank in ranks)


def archive_where_no_folder_can_be_made_while(flag):
    mkdir = Path.mkdir

    def failing(path, *arguments, **options):
        if flag.exists() and "archive" in path.parts:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        mkdir(path, *arguments, **options)

    Path.mkdir = failing
    handle = RunHandle(os.environ["GRIDLINK_RUN"])
    archive(Consumer(handle, "archiver"), handle.path / "archive")


def test_a_disk_that_is_full_at_the_start_is_outwaited(start_run):
    run = start_run(with_archiver(1))
    (flag := run.path / "full").touch()
    ranks = [run.spawn(archive_where_no_folder_can_be_made_while, flag)]
    ranks.append(run.spawn(ocean.run_ocean, 2))
    wait_until(lambda: "No space left on device" in ranks[0].output)
    flag.unlink()
    results(ranks)
    assert_daily_means(dataset(run.dir / "archive"), range(2))


def test_a_merges_days_have_24_hours_whichever_part_is_listed_first(start_run):
    run = start_run(
        OCEAN.replace("outputs.surface]", "outputs.slow]")
        + """
        [components.ocean.outputs.fast]
        every = "1h"
        fields.sst = "K"
        [components.archiver]
        ranks = 1
        [components.archiver.inputs.sea]
        every = "1d"
        merge.ice = { from = "ocean.slow", fields = ["sst"], reduce = "mean" }
        merge.water = { from = "ocean.fast", fields = ["sst"], reduce = "mean" }
        """
    )
    rank = start_archiver(run, "--grid", "12x6")
    with run.join("ocean", grid=ocean.grid()) as link:
        for t in range(0, DAY + 1, 3600):
            link.put("fast", t, {"sst": ocean.fields(t)["sst"]})
            if link.due("slow", t):
                link.put("slow", t, ocean.fields(t))
    rank.result()
    day = xarray.load_dataset(run.dir / "archive/sea_2030-01-30.nc")
    assert [str(each)[:13] for each in day.time_bnds.values[0]] == [
        "2030-01-30 00",
        "2030-01-31 00",
    ]


def test_a_guests_rank_over_land_holds_up_no_other_input_while_it_waits(start_run):
    run = start_run("""
        components.ocean = { ranks = 1, outputs.surface = { every = "1d", fields = ["x"] } }
        components.air = { ranks = 1, outputs.surface = { every = "1h", fields = ["x"] } }
    """)
    sea, air = run.join("ocean", grid=NORTHERN), run.join("air", grid=ocean.grid())

    def go_on(hours):
        for t in (3600 * hour for hour in hours):
            for link in (sea, air):
                if link.due("surface", t):
                    link.put("surface", t, {"x": np.zeros((6, 12))})

    go_on(range(241))
    inputs = {"sea": {"from": "ocean.surface"}, "air": {"from": "air.surface", "grid": "air"}}

    def guest(rank):
        handle = RunHandle(os.environ["GRIDLINK_RUN"])
        archive(Consumer(handle, "guest", rank, inputs=inputs, ranks=2), handle.path / "archive")

    ranks = [run.spawn(guest, rank) for rank in range(2)]
    wait_until(lambda: any(c.guest and c.joined == 2 for c in run.status().components))
    go_on(range(241, 13 * 24))
    sea.close(), air.close()
    results(ranks)
    assert len(list(run.dir.glob("archive/sea_*.nc"))) == 2


def test_copies_of_totals_outlast_a_lead_over_the_latest_cut(tmp_path):
    text = with_archiver(1, "max_behind = 40").replace("2030-01-30", "2030-01-01")
    run = parse(text.replace("[components.ocean]", '[components.ocean]\ncheckpoint_every = "1d"'))
    month = months.Month(run, couplings(run.components)["archiver.sea"], tmp_path, range(72), 0)
    fields = {n: f.reshape(*f.shape[:-2], 72) for n, f in ocean.fields(0).items()}
    for day in range(1, 31):
        frame = gridlink.Frame(day * DAY, (0, 0), fields, lambda name: 1.0 * ~fields[name].mask)
        month.add((day - 1) * DAY, day * DAY, frame)
        months.drop_copies(run, tmp_path, lambda: [0, 3 * DAY, 4 * DAY])
    kept = sorted(int(file.name.split(".")[1]) // DAY for file in tmp_path.glob("*.cut"))
    assert kept == list(range(3, 30))  # The totals themselves reach to the last day.


def test_a_rank_over_land_that_had_read_on_leaves_no_gap_in_a_new_folder(start_run, tmp_path):
    run = start_run(DAILY.format(ranks=2, archiver=SEA))
    with run.join("ocean", 0, grid=NORTHERN, cells=HALVES[0]) as land:
        sea = run.join("ocean", 1, grid=NORTHERN, cells=HALVES[1])
        put_daily(land, range(4)), put_daily(sea, range(4)), sea.close()
    links = [run.join("archiver", r, grid=NORTHERN, cells=h.ravel()) for r, h in enumerate(HALVES)]
    for day in range(4):
        links[0].get("sea", day * DAY)
    for link in links:
        link.abort()
    results([start_archiver(run, "--out", tmp_path / "new", rank=rank) for rank in range(2)])
    assert means(tmp_path / "new") == [0, 1, 2, 3]


def test_a_new_folder_is_not_owed_the_first_read_of_a_rewind_that_came_before_it(start_run):
    text = DAILY.format(ranks=1, archiver=SEA).replace('every = "1d"', 'every = "2d"')
    run, branch = start_run(text), start_run(text, up=False)
    daily_job(run, [0, 2, 4]).result()
    rewind(run, "2d")
    daily_job(run, [2, 4]).result()
    done = cli("branch", branch.dir, "--dir", run.dir, "--to", "4d")
    assert done.returncode == 0, done.stderr
    daily_job(branch, [4, 6], value=100).result()
    assert means(branch.dir / "archive") == [104, 106]
