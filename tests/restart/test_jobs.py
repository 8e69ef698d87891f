"""A run as a chain of jobs, each ended by `down` or by a power cut."""

import shutil
import time

import numpy as np
import pytest

import gridlink
from tests.harness import cli, gridlink_command, results, wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import (
    Pending,
    blames,
    check,
    exchange,
    globe,
    model,
    pair,
    put,
    read,
    table,
)

GRIDS = {"ocean": globe(24, 12), "air": globe(10, 7, west=13)}
EVERY = 60
COUPLED = (
    table("timeouts", lost=5)
    + model(
        "ocean",
        2,
        puts=True,
        checkpoint_every=EVERY,
        reads={"air": {"lag": 20, "reduce": "sum", "every": 40}},
    )
    + model(
        "air",
        2,
        puts=True,
        checkpoint_every=EVERY,
        reads={"ocean": {"lag": 10}, "mean": {"source": "ocean", "reduce": "mean", "every": 100}},
    )
)


def job(link, cells, states, end):
    """A model whose state depends on every bit it has read. `states` are its restart files."""
    start = link.restart_time
    state = states.get(start, np.cos(cells))
    for t in range(start, end, 10):
        if t % EVERY == 0:
            states[t] = state
            link.checkpoint(t)
        link.put("out", t, {"x": state})
        for input in link.couplings:
            if link.due(input, t):
                state = np.sin(3 * state + link.get(input, t)["x"].filled(np.nan))
    return start, state.tobytes()


def run_job(run, states, ends):
    links, jobs = [], []
    for name, grid in GRIDS.items():
        for rank in (0, 1):
            cells = np.arange(rank, grid.size, 2)
            links.append(run.link(name, rank, grid=grid, cells=cells))
    for link in links:
        cells = np.arange(link.rank, GRIDS[link.component].size, 2)
        own = states.setdefault((link.component, link.rank), {})
        jobs.append(Pending(job, link, cells, own, ends[link.component]))
    return links, results(jobs)


@pytest.mark.parametrize("stop", ["down", "down with a dead broker", "power cut"])
def test_a_run_stopped_in_mid_mean_resumes_to_the_same_bits(story, stop):
    _, unbroken = run_job(story(COUPLED), {}, {"ocean": 400, "air": 400})
    run, states, starts = story(COUPLED), {}, []
    for ocean, air in ((90, 90), (130, 120), (240, 250), (400, 400)):
        links, found = run_job(run.up(), states, {"ocean": ocean, "air": air})
        starts.append([start for start, _ in found[::2]])
        if stop == "power cut":
            cut_power(run, links)
            continue
        for link in links:
            link.close()
        if stop != "down":
            run.kill_broker(f"b{len(starts) % 3}")
        run.down()
        assert not run.broker_processes()
    assert starts == [[0, 0], [60, 60], [120, 60], [180, 240]]
    assert [state for _, state in found] == [state for _, state in unbroken]


def test_the_next_job_goes_on_without_checkpoints_and_down_clears_closes(story):
    reads = {"ocean": {"lag": 20}, "mean": {"source": "ocean", "reduce": "mean", "every": 50}}
    run = story(model("ocean", puts=True) + model("air", reads=reads))

    def consume(air, start):
        with air:
            for t in range(start, start + 70, 10):
                for input in reads:
                    if air.due(input, t):
                        check(air.get(input, t), t - 20)

    for start in (0, 70, 140):
        consumer = Pending(consume, run.up().link("air"), start).still_waits()
        with run.link("ocean") as ocean:
            put(ocean, *range(start, start + 70, 10))
        consumer.result()
        run.down()


def test_a_consumer_that_closed_in_the_last_job_holds_puts_in_the_next(story):
    run = story(pair())
    with run.link("ocean") as ocean, run.link("air") as air:
        exchange(ocean, air, 0)
    run.down()
    waiting = Pending(put, run.up().link("ocean"), *range(10, 100, 10)).still_waits(2)
    read(run.link("air"), *range(10, 100, 10))
    waiting.result()


def test_a_rank_of_the_last_job_cannot_write_into_the_next(story):
    run = story(pair())
    old = run.puppet("ocean")
    put(old, 0)
    old.pause()
    run.down()
    run.up()
    old.resume()
    with pytest.raises(gridlink.RunStopped):
        put(old, 10)
    assert run.link("ocean").next_time("out") == 10


def test_after_a_power_cut_a_first_get_begins_with_what_was_recovered(story):
    models = pair({"checkpoint_every": 40}, {"lost_reads": "accept"})
    run = story(table("timeouts", lost=5) + models)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20, 30)
    ocean.checkpoint(40)
    exchange(ocean, air, *range(40, 120, 10))
    cut_power(run, [ocean, air])
    ocean, air = run.up().link("ocean"), run.link("air")
    assert ocean.restart_time == 40
    with blames(gridlink.DataLost, "ocean"):
        put(ocean, 120)
    with pytest.raises(gridlink.UsageError, match="would skip the read"):
        air.get("ocean", 120)
    waiting = Pending(read, air, *range(air.next_time("ocean"), 140, 10)).still_waits()
    put(ocean, *range(40, 140, 10))
    waiting.result()


def test_a_consumers_checkpoint_keeps_its_lagged_steps_through_a_power_cut(story):
    text = pair(ocean={"checkpoint_every": 40}, air={"checkpoint_every": 40}, lag=20)
    run = story(table("timeouts", lost=5) + text)
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20, 30)
    ocean.checkpoint(40)
    for t in (20, 30):
        air.get("ocean", t)
    air.checkpoint(40)
    cut_power(run, [ocean, air])
    air = run.up().link("air")
    assert air.restart_time == 40
    for t in (40, 50):
        check(air.get("ocean", t), t - 20)


def test_a_power_cut_before_any_checkpoint_restarts_from_zero(story):
    run = story(table("timeouts", lost=5) + pair(air={"lost_reads": "accept"}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20)
    cut_power(run, [ocean, air])
    exchange(run.up().link("ocean"), run.link("air"), 0, 10, 20, 30)


def test_jobs_in_which_no_rank_runs_lose_nothing(story):
    run = story(table("timeouts", lost=5) + pair())
    put(run.link("ocean"), 0, 10, 20)
    run.down()
    run.up().down()
    cut_power(run.up(), [])
    cut_power(run.up(), [])
    read(run.up().link("air"), 0, 10, 20)


@pytest.mark.parametrize("loss", ["a broker before", "a disk with it"])
def test_a_checkpoint_survives_a_power_cut_and_one_more_loss(story, loss):
    every = {"checkpoint_every": 40}
    run = story(table("timeouts", lost=5) + pair(every, every, reduce="mean", every=60))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20, 30)
    ocean.checkpoint(40)
    air.checkpoint(40)
    put(ocean, 40)
    first, second = run.holders("ocean")
    if loss == "a broker before":
        run.kill_broker(first)
        put(ocean, 50)
    cut_power(run, [ocean, air])
    shutil.rmtree(run.folder.data_dir(second if loss == "a broker before" else first))
    ocean, air = run.up().link("ocean"), run.link("air")
    put(ocean, *range(ocean.restart_time, 70, 10))
    check(air.get("ocean", 60), 35)


def test_after_a_power_cut_a_producer_without_checkpoints_catches_up_from_zero(story):
    run = story(table("timeouts", lost=5) + pair(air={"checkpoint_every": 100}))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, *range(0, 120, 10))
    air.checkpoint(100)
    cut_power(run, [ocean, air])
    ocean, air = run.up().link("ocean"), run.link("air")
    waiting = Pending(put, ocean, *range(0, 150, 10))
    read(air, *range(air.restart_time, 150, 10))
    waiting.result()


def test_disks_older_than_the_last_checkpoint_are_data_lost(story, tmp_path):
    every = {"checkpoint_every": 20}
    run = story(table("timeouts", lost=3) + pair(every, every))
    ocean, air = run.link("ocean"), run.link("air")
    for t in (20, 40):
        exchange(ocean, air, t - 20, t - 10)
        ocean.checkpoint(t)
        air.checkpoint(t)
        if t == 20:
            time.sleep(0.5)
            shutil.copytree(run.dir / "data", tmp_path / "old")
    cut_power(run, [ocean, air])
    shutil.rmtree(run.dir / "data")
    shutil.copytree(tmp_path / "old", run.dir / "data")
    with pytest.raises(gridlink.DataLost):
        put(run.up().link("ocean"), 40)


def test_down_with_a_frozen_broker_and_puts_in_flight_keeps_all_that_was_acknowledged(story):
    run = story(pair(max_behind=100_000))
    ocean, saved = run.link("ocean"), []

    def produce():
        for t in range(0, 1_000_000, 10):
            put(ocean, t)
            saved.append(t)
            time.sleep(0.002)

    producer = Pending(produce).still_waits(0.5)
    run.pause_broker(run.holders("ocean")[1])
    run.down()
    with pytest.raises(gridlink.RunStopped):
        producer.result()
    read(run.up().link("air"), *saved)


def test_synced_steps_wait_for_a_holder_that_stays_away_until_it_is_replaced(story):
    run = story(table("timeouts", lost=2) + table("storage", durability="disk") + pair())
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10)
    missing = run.holders("ocean")[1]
    cut_power(run, [ocean, air])
    shutil.rmtree(run.folder.data_dir(missing))

    def start(name):
        words = ["broker", run.file, "--dir", run.dir, "--name", name, "--machine", name]
        run.start(gridlink_command(*words))

    for name in {"b0", "b1", "b2"} - {missing}:
        start(name)
    wait_until(lambda: f"broker {missing} has not" in cli("status", "--dir", run.dir).stdout)
    start(missing)
    read(run.link("air"), 0, 10)
