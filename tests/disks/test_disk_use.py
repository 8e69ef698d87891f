"""A holder's files stay within what `gridlink plan` says, and a synced put only appends."""

from contextlib import suppress

import numpy as np

from gridlink.client import admin
from gridlink.plan.disk_use import LOGGED_STEPS
from tests.harness import wait_until
from tests.support.mishaps import cut_power, stored
from tests.support.stories import exchange, globe, model, pair, put, read, table

SYNCED = table("storage", durability="disk")


def on_disk(run, broker):
    total = 0
    for file in stored(run, broker):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def assert_within_plan(run):
    for broker, most in admin.plan(run.folder).storage.items():
        wait_until(lambda broker=broker, most=most: on_disk(run, broker) <= most, 5)


def test_small_pieces_that_are_kept_for_long_take_room_in_proportion(story):
    steps, grid = 400, globe(32, 4)
    air = model("air", reads={"ocean": {}}, checkpoint_every=10 * steps)
    run = story(SYNCED + model("ocean", 4, puts=True) + air)
    rows = np.asarray(grid.index)
    oceans = [run.link("ocean", rank, "b0", grid=grid, cells=row) for rank, row in enumerate(rows)]
    air = run.link("air", broker="b0", grid=grid)
    for step in range(steps):
        for ocean, row in zip(oceans, rows, strict=True):
            put(ocean, 10 * step, cells=row)
        read(air, 10 * step, cells=rows)
        if step % 50 == 49:
            assert_within_plan(run)
            assert on_disk(run, "b0") < 3 * 1024 * step + 3e6
    cut_power(run, [*oceans, air])
    read(run.up().link("air", grid=grid), *range(0, 10 * steps, 10), cells=rows)


def test_a_small_kept_output_does_not_pin_a_large_released_one(story):
    steps, large = 300, globe(200, 100)
    cells = np.asarray(large.index)
    slow = model("ice", puts=True) + model("land", reads={"ice": {"max_behind": steps}})
    run = story(SYNCED + pair() + slow)
    ocean, air = (run.link(name, broker="b0", grid=large) for name in ("ocean", "air"))
    ice, land = run.link("ice", broker="b0"), run.link("land", broker="b0")
    for t in range(0, 10 * steps, 10):
        put(ice, t)
        exchange(ocean, air, t, cells=cells)
    assert_within_plan(run)
    assert on_disk(run, "b0") < steps * 8 * large.size / 4
    assert len(stored(run, "b0")) < 25
    cut_power(run, [ocean, air, ice, land])
    read(run.up().link("land"), *range(0, 10 * steps, 10), input="ice")


def test_a_live_plan_counts_a_jobs_logs_of_puts(story, monkeypatch):
    large = globe(200, 100)

    def planned():
        run = story(pair())
        ocean, air = (run.link(name, broker="b0", grid=large) for name in ("ocean", "air"))
        exchange(ocean, air, 0, cells=np.asarray(large.index))
        return admin.plan(run.folder).storage["b0"]

    outside = planned()
    monkeypatch.setenv("PBS_JOBID", "17.server")
    assert planned() - outside >= LOGGED_STEPS * 8 * large.size


def test_the_usual_synced_put_makes_no_file_and_changes_no_earlier_byte(story):
    run = story(SYNCED + pair(max_behind=40))
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b0")
    exchange(ocean, air, 0, 10)
    before = {file: file.read_bytes().rstrip(b"\0") for file in stored(run)}
    put(ocean, *range(20, 300, 10))
    assert set(stored(run)) <= before.keys()
    assert all(file.read_bytes().startswith(before[file]) for file in stored(run))


def test_a_checkpoint_writes_only_the_steps_that_the_disk_lacks(story):
    grid = globe(500, 250)
    cells, piece = np.asarray(grid.index), 8 * grid.size
    run = story(pair(ocean={"checkpoint_every": 100}, max_behind=40))
    ocean = run.link("ocean", broker="b0", grid=grid)
    run.link("air", broker="b1", grid=grid)
    broker, written = run.broker_processes()["b0"], []
    for checkpoint in (100, 200, 300):
        put(ocean, *range(checkpoint - 100, checkpoint, 10), cells=cells)
        ocean.checkpoint(checkpoint)
        written.append(broker.io_counters().write_chars)
    assert all(10 * piece <= more < 13 * piece for more in np.diff(written))
