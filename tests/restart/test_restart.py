"""Ranks that come back: replays, reads made again, fencing and checkpoints."""

import time

import numpy as np
import pytest

import gridlink
from tests.harness import wait_until
from tests.support.stories import (
    INDEX,
    NORTH,
    SOUTH,
    Pending,
    blames,
    cause,
    check,
    exchange,
    globe,
    model,
    pair,
    put,
    read,
    table,
    values,
)

CHECKPOINTS = {"checkpoint_every": 40}


def test_a_first_put_may_be_any_step_up_to_the_first_unsaved(story):
    run = story(pair())
    ocean, air = run.puppet("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20, 30, 40, 50)
    ocean.kill()
    for first in (0, 30, 60):
        ocean = run.link("ocean")
        assert ocean.next_time("out") == 60
        with pytest.raises(gridlink.UsageError, match="t=60"):
            put(ocean, 70)
        put(ocean, *range(first, 60, 10))
    exchange(ocean, air, 60, 70)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_replay_that_differs_raises_and_the_first_bytes_stand(story, delivery):
    run = story(pair(delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    put(ocean, 20, 30, 40)
    ocean.abort()
    ocean = run.link("ocean")
    for t in (10, 20, 30, 40):
        with blames(gridlink.ReplayMismatch, "ocean", 0, t):
            ocean.put("out", t, {"x": -values(t)})
        if t > 10:
            read(air, t)
    exchange(ocean, air, 50, 60)


def test_keep_first_logs_a_replay_that_differs(story, caplog):
    run = story(pair(ocean={"replay": "keep-first"}))
    put(run.link("ocean"), 0)
    ocean = run.link("ocean")
    ocean.put("out", 0, {"x": -values(0)})
    assert 'ocean rank 0: put("out", t=0)' in caplog.text
    put(ocean, 10)
    read(run.link("air"), 0, 10)


def test_a_replay_may_differ_in_what_invalid_and_absent_cells_contain(story):
    run = story(pair())
    for junk in (np.nan, 7.0):
        field = np.ma.masked_array(np.where(INDEX < 3, junk, values(0)), INDEX < 2)
        run.link("ocean", grid=globe(6, 4, INDEX != 2)).put("out", 0, {"x": field})
    assert run.link("air").get("ocean", 0)["x"].count() == 21


def test_a_replay_is_checked_back_to_the_last_checkpoint_however_far_that_is(story):
    run = story(model("ocean", puts=True, checkpoint_every=100_000))
    put(run.link("ocean"), *range(0, 30_000, 10))
    with blames(gridlink.ReplayMismatch, "ocean", 0, 0):
        run.link("ocean").put("out", 0, {"x": -values(0)})


@pytest.mark.parametrize("first", [20, 0], ids=["resumed", "replayed"])
def test_a_mean_with_a_restart_in_its_window_is_delivered_once(story, first):
    run = story(pair(reduce="mean", every=40, lag=10))
    air = run.link("air")
    for steps in ((0, 10), range(first, 80, 10)):
        ocean = run.puppet("ocean")
        for t in steps:
            ocean.put("out", t, {"x": np.full((4, 6), t / 10 + 1)})
        ocean.kill()
    assert (air.get("ocean", 40)["x"] == 2.5).all()
    assert (air.get("ocean", 80)["x"] == 6.5).all()


def test_value_and_window_agree_with_and_without_a_lag_across_restarts(story):
    reads = {"ocean": {}, "old": {"source": "ocean", "lag": 20}}
    run = story(model("ocean", puts=True) + model("air", reads=reads))
    for start in (0, 40, 80):
        ocean, air = run.link("ocean"), run.link("air")
        for t in range(start, start + 50, 10):
            exchange(ocean, air, t)
            if air.due("old", t):
                frame = air.get("old", t)
                check(frame, t - 20)
                assert frame.window == (t - 20, t - 20)
        ocean.abort()
        air.abort()


def test_a_restarted_consumer_may_repeat_its_last_read_or_make_the_next(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.puppet("air", grid=globe(5, 3))
    put(ocean, 0, 10, 20, 30)
    before = [air.get("ocean", t) for t in (0, 10)][-1]
    air.kill()
    air = run.puppet("air", grid=globe(5, 3))
    with blames(gridlink.StepReleased, "air", 0, 0):
        air.get("ocean", 0)
    with pytest.raises(gridlink.UsageError, match="skip"):
        air.get("ocean", 30)
    assert air.get("ocean", 10)["x"].tobytes() == before["x"].tobytes()
    air.kill()
    assert run.link("air", grid=globe(5, 3)).get("ocean", 20).window == (20, 20)


def test_a_consumer_killed_while_it_waits_cannot_skip_the_read_that_it_never_got(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.puppet("air")
    exchange(ocean, air, 0)
    Pending(air.get, "ocean", 10).still_waits()
    air.kill()
    put(ocean, 10, 20)
    air = run.link("air")
    assert air.next_time("ocean") == 10
    read(air, 10, 20)


def test_a_frozen_producer_that_wakes_after_its_successor_joined_is_fenced_off(story):
    run = story(pair())
    zombie, air = run.puppet("ocean"), run.link("air")
    exchange(zombie, air, 0, 10, 20)
    zombie.pause()
    ocean = run.link("ocean")
    zombie.resume()
    with pytest.raises(gridlink.UsageError, match="another process has joined"):
        zombie.put("out", 30, {"x": -values(30)})
    zombie.kill()
    exchange(ocean, air, 30, 40, 50)


def test_a_fenced_life_can_neither_release_reads_nor_close_the_rank(story):
    run = story(pair())
    ocean, zombie = run.link("ocean"), run.link("air")
    exchange(ocean, zombie, 0, 10, 20)
    put(ocean, 30, 40)
    air = run.link("air")
    with pytest.raises(gridlink.UsageError, match="another process has joined"):
        zombie.get("ocean", 30)
    with pytest.raises(gridlink.UsageError):
        zombie.close()
    read(air, 20, 30, 40)


def test_joining_again_with_other_cells_is_refused_and_the_right_ones_still_work(story):
    run = story(pair())
    put(run.link("ocean"), 0)
    for changed in ({"cells": INDEX.T}, {"grid": globe(6, 4, west=1)}):
        with pytest.raises(gridlink.ConfigError, match="first joined with"):
            run.link("ocean", **changed)
    put(run.link("ocean"), 10)
    read(run.link("air"), 0, 10)


def test_a_rank_restarted_on_another_machine_carries_on(story):
    run = story(pair())
    air = run.link("air")
    for start, broker in ((0, "b0"), (30, "b1"), (60, "b2")):
        ocean = run.puppet("ocean", broker=broker)
        exchange(ocean, air, start, start + 10, start + 20)
        ocean.kill()


def test_a_checkpoint_needs_its_interval_and_the_calls_before_it(story):
    run = story(pair(air=CHECKPOINTS))
    ocean, air = run.link("ocean"), run.link("air")
    with pytest.raises(gridlink.UsageError, match="checkpoint_every"):
        ocean.checkpoint(0)
    exchange(ocean, air, 0, 10, 20)
    for wrong in (30, 40):
        with pytest.raises(gridlink.UsageError):
            air.checkpoint(wrong)
    exchange(ocean, air, 30, 40, 50)
    for t in (40, 40, 0):
        air.checkpoint(t)
        assert air.restart_time == 40


def test_reads_are_kept_back_to_the_last_checkpoint_that_every_rank_took(story):
    run = story(pair(air={"ranks": 2, **CHECKPOINTS}))
    ocean, ranks = run.link("ocean"), [run.link("air", 0, "b1"), run.link("air", 1, "b2")]
    for t in range(0, 100, 10):
        put(ocean, t)
        for link in ranks:
            if t == 40 or (t, link.rank) == (80, 0):
                link.checkpoint(t)
            read(link, t)
    for rank in (0, 1):
        link = run.link("air", rank)
        assert link.restart_time == 40
        with blames(gridlink.StepReleased, "air", rank, 30):
            link.get("ocean", 30)
        read(link, *range(40, 100, 10))


def test_joining_again_withdraws_an_incomplete_checkpoint(story):
    run = story(pair(air={"ranks": 2, **CHECKPOINTS}))
    ocean, first, second = run.link("ocean"), run.link("air", 0), run.link("air", 1)
    put(ocean, 0, 10, 20, 30)
    read(first, 0, 10, 20, 30)
    read(second, 0, 10, 20, 30)
    first.checkpoint(40)
    first = run.link("air", 0)
    second.checkpoint(40)
    assert (first.restart_time, second.restart_time) == (0, 0)
    read(first, 0, 10, 20, 30)
    first.checkpoint(40)
    assert first.restart_time == 40
    wait_until(lambda: second.restart_time == 40)


def test_a_checkpoint_two_intervals_overdue_holds_the_producers(story):
    run = story(pair(air=CHECKPOINTS))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, *range(0, 120, 10))
    waiting = Pending(put, ocean, 120, 130).still_waits()
    assert "overdue" in cause(run, "behind").text
    air.checkpoint(40)
    waiting.result()


def test_one_component_rolls_back_while_the_other_waits(story):
    run = story(
        model("ocean", 2, puts=True, reads={"air": {"lag": 10}}, **CHECKPOINTS)
        + model("air", puts=True, reads={"ocean": {"reduce": "mean", "every": 30}})
    )

    def ocean_loop(link, cells, end):
        for t in range(link.restart_time, end, 10):
            if t % 40 == 0:
                link.checkpoint(t)
            if link.due("air", t):
                check(link.get("air", t), t - 10, cells)
            put(link, t, cells=cells)

    def air_loop(link):
        for t in range(0, 200, 10):
            if link.due("ocean", t):
                check(link.get("ocean", t), t - 10)
            put(link, t)

    air = Pending(air_loop, run.link("air"))
    for restart, end in ((0, 80), (40, 110), (80, 200)):
        ranks = [(run.puppet("ocean", r, cells=c), c) for r, c in enumerate((SOUTH, NORTH))]
        assert [link.restart_time for link, _ in ranks] == [restart] * 2
        for loop in [Pending(ocean_loop, link, cells, end) for link, cells in ranks]:
            loop.result()
        if end < 200:
            air.still_waits(0.3)
            for link, _ in ranks:
                link.kill()
    air.result()


def test_a_consumer_that_rolled_back_is_named_while_it_holds_the_producer(story):
    run = story(table("timeouts", lost=2, stalled=2) + pair(air=CHECKPOINTS))
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, *range(0, 70, 10))
    air = run.link("air")
    waiting = Pending(put, ocean, *range(70, 120, 10))
    time.sleep(3)
    assert cause(run, "behind").component == "air"
    read(air, *range(0, 120, 10))
    waiting.result()


def test_a_consumer_that_closed_restarts_from_its_checkpoint_in_the_next_job(story):
    run = story(pair(air=CHECKPOINTS))
    ocean = run.link("ocean")
    with run.link("air") as air:
        exchange(ocean, air, *range(0, 70, 10))
        air.checkpoint(40)
    put(ocean, 70, 80)
    time.sleep(0.5)
    air = run.link("air")
    read(air, *range(air.restart_time, 90, 10))


def test_a_guests_rank_that_is_back_after_its_close_is_never_given_part_of_a_mean(story):
    run = story(model("ocean", puts=True))
    mean = {"ocean": {"from": "ocean.out", "reduce": "mean", "every": 50, "max_behind": 1}}
    ocean, _ = run.link("ocean"), run.guest("air", mean, rank=1, ranks=2, cells=SOUTH[:0])
    run.guest("air", mean, rank=0, ranks=2).close()
    put(ocean, *range(0, 230, 10))
    time.sleep(0.5)
    air = run.guest("air", mean, rank=0, ranks=2)
    first = air.next_time("ocean")
    assert 50 < first <= 300
    Pending(put, ocean, *range(230, 310, 10))
    for t in range(first, 310, 50):
        check(air.get("ocean", t), t - 20)


def test_a_consumer_that_closes_and_comes_back_under_load_gets_every_step(story):
    run = story(pair(ocean={"ranks": 2}))
    loads = [
        Pending(put, run.link("ocean", r, f"b{r}", cells=c), *range(0, 2000, 10), cells=c)
        for r, c in enumerate((SOUTH, NORTH))
    ]
    for first in range(0, 2000, 100):
        with run.link("air") as air:
            assert air.next_time("ocean") == first
            read(air, *range(first, first + 100, 10))
        time.sleep(0.02)
    for load in loads:
        load.result()


def test_a_producer_rank_that_closes_and_joins_again_is_waited_for(story):
    run = story(pair(delivery="bundled"))
    air = run.link("air")
    for t in range(0, 100, 10):
        with run.link("ocean") as ocean:
            waiting = Pending(read, air, t).still_waits(0.1)
            put(ocean, t)
            waiting.result()


def test_a_rank_killed_at_any_point_of_a_large_put_leaves_all_of_it_or_none(story):
    run = story(pair())
    grid = globe(1000, 1000)
    cells = np.asarray(grid.index)

    def ocean():
        with gridlink.join("ocean", grid=grid) as link:
            for t in range(link.next_time("out"), 100_000, 10):
                link.put("out", t, {"x": t + cells / 64})

    air, t = run.link("air", grid=grid), 0
    for life in range(6):
        process = run.spawn(ocean)
        read(air, *range(t, t + 60, 10), cells=cells)
        t += 60
        time.sleep(0.003 * life)
        process.kill()
