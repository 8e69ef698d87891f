"""The disk tier: spilling, damage, a full disk, and a long run's footprint."""

import os
import shutil
import subprocess
import time
from contextlib import suppress

import numpy as np
import psutil
import pytest

import gridlink
from gridlink.client import admin
from tests.harness import cli, wait_until
from tests.support.disks.small import fill, small_disk  # noqa: F401
from tests.support.mishaps import cut_power, damage, stored
from tests.support.stories import blames, check, exchange, globe, model, pair, put, read, table

LARGE = globe(1000, 500)
CELLS = np.asarray(LARGE.index)
PIECE = 8 * LARGE.size


def test_steps_past_the_memory_budget_spill_to_disk_and_survive_a_failover(story):
    run = story(table("storage", memory="16MiB") + pair(max_behind=64))
    ocean = run.link("ocean", broker="b0", grid=LARGE)
    put(ocean, 0, 10, 20, 30, cells=CELLS)
    brokers = run.broker_processes()
    before = {name: process.memory_info().rss for name, process in brokers.items()}
    put(ocean, *range(40, 600, 10), cells=CELLS)
    for name in run.holders("ocean"):
        assert brokers[name].memory_info().rss < before[name] + 20 * PIECE
        assert sum(file.stat().st_size for file in stored(run, name)) > 50 * PIECE
    run.kill_broker("b0")
    read(run.link("air", broker="b1", grid=LARGE), *range(0, 600, 10), cells=CELLS)
    wait_until(lambda: sum(b.disk_bytes for b in run.status().brokers[1:]) < 70 * PIECE)


@pytest.fixture
def stopped(story):
    """A run after `down`, which keeps three unread steps, and its producer's holders."""
    run = story(table("timeouts", lost=3) + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    put(ocean, 10, 20, 30)
    holders = run.holders("ocean")
    run.down()
    return run, holders


STEP_20 = (20 + np.arange(4) / 64).tobytes()


@pytest.mark.parametrize("holder", [0, 1])
def test_a_flipped_bit_in_one_copy_is_repaired_from_the_other(stopped, holder):
    run, holders = stopped
    damage(stored(run, holders[holder]), STEP_20)
    read(run.up().link("air"), 10, 20, 30)


def test_a_flipped_bit_in_both_copies_is_data_lost(stopped):
    run, _ = stopped
    damage(stored(run), STEP_20)
    air = run.up().link("air")
    read(air, 10)
    with blames(gridlink.DataLost, "ocean", 0, 20):
        air.get("ocean", 20)


@pytest.mark.parametrize("holder", [0, 1])
@pytest.mark.parametrize("harm", ["cut", "noise", "deleted"])
def test_one_holders_ruined_files_lose_nothing(stopped, holder, harm):
    run, holders = stopped
    for file in stored(run, holders[holder]):
        size = file.stat().st_size
        if harm == "deleted":
            file.unlink()
        elif harm == "cut":
            os.truncate(file, size // 2)
        else:
            file.write_bytes(np.random.default_rng(0).bytes(size))
    air = run.up().link("air")
    read(air, 10, 20, 30)
    exchange(run.link("ocean"), air, 40)


def test_all_disks_emptied_after_down_is_data_lost(stopped):
    run, _ = stopped
    for file in stored(run):
        file.unlink()
    run.up()
    with pytest.raises(gridlink.DataLost):
        run.link("air").get("ocean", 10)


def test_a_full_disk_with_no_spare_broker_is_not_saved_until_there_is_room(story, small_disk):  # noqa: F811
    text = table("timeouts", lost=3) + table("storage", durability="disk") + pair()
    run = story(text, brokers=2, up=False)
    small_disk(disk := run.folder.data_dir("b1"))
    ocean, air = run.up().link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20)
    time.sleep(0.5)
    fill(disk)
    with pytest.raises(gridlink.NotSaved, match="disk"):
        for t in range(30, 700, 10):  # A log has room set aside for 64 small puts at most.
            exchange(ocean, air, t)
    assert "No space" in run.status().brokers[1].disk_error
    with pytest.raises((gridlink.Timeout, gridlink.PeerLost)):
        air.get("ocean", t, timeout=1)
    (disk / "ballast").unlink()
    exchange(ocean, air, t, t + 10)


def test_what_a_full_disk_still_takes_is_on_it(story, small_disk):  # noqa: F811
    text = table("timeouts", lost=3) + table("storage", durability="disk") + pair(max_behind=99)
    run = story(text, brokers=2, up=False)
    small_disk(disk := run.folder.data_dir("b1"))
    put(ocean := run.up().link("ocean"), 0, 10, 20)
    time.sleep(0.5)
    fill(disk)
    with pytest.raises(gridlink.NotSaved, match="disk"):
        for t in range(30, 700, 10):
            put(ocean, t)
    cut_power(run, [ocean])
    shutil.rmtree(run.folder.data_dir("b0"))
    (disk / "ballast").unlink()
    read(run.up().link("air"), *range(0, t, 10))


def test_a_full_disk_is_left_for_a_spare_broker(story, small_disk):  # noqa: F811
    run = story(table("storage", durability="disk") + pair(), up=False)
    small_disk(disk := run.folder.data_dir("b0"))
    ocean, air = run.up().link("ocean", broker="b0"), run.link("air")
    exchange(ocean, air, 0, 10)
    time.sleep(0.5)
    fill(disk)
    exchange(ocean, air, *range(20, 200, 10))
    assert "b0" not in run.holders("ocean")


def test_a_run_that_could_outgrow_a_disk_is_refused_until_there_is_room(story, small_disk):  # noqa: F811
    run = story(table("storage", memory="16MiB") + pair(max_behind=64), brokers=2, up=False)
    small_disk(run.folder.data_dir("b0"))
    ocean, air = run.up().link("ocean", grid=LARGE), run.link("air", grid=LARGE)
    with pytest.raises(gridlink.ConfigError, match="max_behind"):
        air.get("ocean", 0)
    subprocess.run(["mount", "-o", "remount,size=4g", run.folder.data_dir("b0")], check=True)

    def accepted():
        with suppress(gridlink.ConfigError):
            put(ocean, 0, cells=CELLS)
            return True

    wait_until(accepted)
    wait_until(lambda: admin.plan(run.folder).inputs["air.ocean"])
    read(air, 0, cells=CELLS)


def test_memory_disk_and_descriptors_stay_flat_over_ten_thousand_steps(story):
    reads = {
        "ocean": {"delivery": "direct"},
        "bundled": {"source": "ocean", "delivery": "bundled"},
        "mean": {"source": "ocean", "reduce": "mean", "every": 70},
    }
    every = {"checkpoint_every": 500}
    run = story(model("ocean", puts=True, **every) + model("air", reads=reads, **every))
    grid = globe(64, 32)
    cells = np.asarray(grid.index)
    ocean, air = run.link("ocean", grid=grid), run.link("air", grid=grid)
    processes = [*run.broker_processes().values(), psutil.Process()]
    samples = []
    for t in range(0, 100_010, 10):
        if t % 500 == 0:
            ocean.checkpoint(t)
            air.checkpoint(t)
        exchange(ocean, air, t, cells=cells)
        read(air, t, input="bundled", cells=cells)
        if air.due("mean", t):
            check(air.get("mean", t), t - 30, cells)
        if t in (20_000, 100_000):
            time.sleep(1)
            disk = sum(file.stat().st_size for file in run.dir.rglob("*") if file.is_file())
            samples.append(([(p.memory_info().rss, p.num_fds()) for p in processes], disk))
    (early, early_disk), (late, late_disk) = samples
    assert late_disk < early_disk + 5e6
    for (rss, descriptors), (late_rss, late_descriptors) in zip(early, late, strict=True):
        assert late_rss < rss + 8e6
        assert late_descriptors <= descriptors + 2


def test_a_checkpoint_that_no_disk_can_take_is_not_saved_and_not_complete(story, small_disk):  # noqa: F811
    text = table("timeouts", lost=3) + pair(ocean={"checkpoint_every": 20})
    run = story(text, brokers=2, up=False)
    small_disk(disk := run.folder.data_dir("b1"))
    ocean = run.up().link("ocean")
    put(ocean, 0, 10)
    fill(disk)
    with pytest.raises(gridlink.NotSaved):
        ocean.checkpoint(20)
    assert ocean.restart_time == 0
    (disk / "ballast").unlink()
    ocean.checkpoint(20)
    assert ocean.restart_time == 20


@pytest.mark.parametrize("full", [["b0"], ["b0", "b1"]], ids=["one", "both"])
def test_down_onto_full_disks_fails_and_keeps_what_it_can(story, small_disk, full):  # noqa: F811
    run = story(table("timeouts", lost=3) + pair(), brokers=2, up=False)
    for name in full:
        small_disk(run.folder.data_dir(name))
    put(run.up().link("ocean"), 0, 10)
    for name in full:
        fill(run.folder.data_dir(name))
    down = cli("down", "--dir", run.dir)
    for name in full:
        (run.folder.data_dir(name) / "ballast").unlink()
    if len(full) == 1:
        assert down.returncode and "have one, on broker b1" in down.stderr
        read(run.up().link("air"), 0, 10)
    else:
        assert down.returncode and "disk" in down.stderr


def test_a_data_folder_deleted_under_a_live_broker_loses_nothing(story):
    run = story(table("storage", durability="disk") + pair())
    ocean, air = run.link("ocean", broker="b0"), run.link("air")
    put(ocean, 0, 10)
    # At one stroke, since the broker may be making a file in it.
    shutil.rmtree(run.folder.data_dir("b0").rename(run.path / "deleted"))
    put(ocean, 20, 30)
    ocean.abort()
    air.abort()
    run.kill_broker("b0", "b1", "b2")
    read(run.up().link("air"), 0, 10, 20, 30)


def test_a_spilled_step_that_rots_during_the_run_is_fetched_from_the_other_holder(story):
    run = story(table("storage", memory="16MiB") + pair(max_behind=64))
    put(run.link("ocean", broker="b0", grid=LARGE), *range(0, 150, 10), cells=CELLS)
    damage(stored(run, "b0"), STEP_20)
    read(run.link("air", grid=LARGE), *range(0, 150, 10), cells=CELLS)


def test_a_damaged_disk_is_mended_before_it_counts_as_a_copy(story):
    run, times = story(pair(max_behind=200)), range(0, 1000, 10)
    put(run.link("ocean", grid=LARGE), *times, cells=CELLS)
    near_holder, far_holder = run.holders("ocean")
    run.down()
    for file in stored(run, near_holder):
        content = bytearray(file.read_bytes())
        for at in range(2_000_000, len(content) - 2_000_000, 4_000_000):
            content[at] ^= 1
        file.write_bytes(content)
    assert sorted(run.up().holders("ocean")) == sorted([near_holder, far_holder])
    run.down()
    shutil.rmtree(run.dir / "data" / far_holder)
    read(run.up().link("air", grid=LARGE), *times, cells=CELLS)
