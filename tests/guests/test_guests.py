"""Consumers that attach to a live run, and the calls beyond the basic four."""

import time

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from tests.harness import wait_until
from tests.support.stories import (
    GRID,
    INDEX,
    NORTH,
    SOUTH,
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
    values,
)

SEA = {"ocean": {"from": "ocean.out"}}


@pytest.fixture
def live(story):
    run = story(table("timeouts", lost=3) + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20)
    return run, ocean, air


def test_a_guest_reads_every_step_from_its_first_and_holds_puts_until_it_closes(live):
    run, ocean, air = live
    guest = run.guest("probe", SEA)
    assert guest.next_time("ocean") == 30
    with pytest.raises(gridlink.StepReleased):
        guest.get("ocean", 0)
    waiting = Pending(exchange, ocean, air, *range(30, 1000, 10)).still_waits()
    read(guest, *range(30, 300, 10))
    waiting.still_waits()
    guest.close()
    waiting.result()


def test_a_guests_first_mean_is_a_whole_window(live):
    run, ocean, air = live
    guest = run.guest("probe", {"mean": {"from": "ocean.out", "reduce": "mean", "every": 50}})
    assert guest.next_time("mean") == 100
    exchange(ocean, air, *range(30, 110, 10))
    check(guest.get("mean", 100), 80)


def test_a_guest_that_dies_is_dropped_and_its_name_can_be_used_again(live):
    run, ocean, air = live
    guest = run.guest("probe", SEA)
    guest.next_time("ocean")
    guest.abort()
    exchange(ocean, air, *range(30, 500, 10))
    guest = run.guest("probe", SEA)
    assert guest.next_time("ocean") == 500
    exchange(ocean, air, 500)
    read(guest, 500)


def test_a_guest_of_two_ranks_attaches_under_load_and_stops_holding_when_both_close(live):
    run, ocean, air = live
    load = Pending(exchange, ocean, air, *range(30, 20_000, 10))

    def watch(link, cells):
        with link:
            first = link.next_time("ocean")
            read(link, *range(first, first + 200, 10), cells=cells)

    ranks = [
        Pending(watch, run.guest("probe", SEA, rank=rank, ranks=2, cells=cells), cells)
        for rank, cells in enumerate((SOUTH, NORTH))
    ]
    for pending in (*ranks, load):
        pending.result()


def test_a_guest_survives_a_failover_and_sees_the_end_of_the_stream(live):
    run, ocean, air = live
    guest = run.guest("probe", SEA)
    assert guest.next_time("ocean") == 30
    exchange(ocean, air, 30, 40)
    run.kill_broker(run.holders("probe")[0])
    read(guest, 30, 40)
    ocean.close()
    with blames(gridlink.EndOfStream, "ocean"):
        guest.get("ocean", 50)


def test_a_guest_of_the_last_job_does_not_end_the_next(live):
    run, _, _ = live
    run.guest("probe", SEA).next_time("ocean")
    run.down()
    Pending(exchange, run.up().link("ocean"), run.link("air"), *range(30, 300, 10)).result()


def test_a_wrong_guest_is_refused_and_harms_nobody(live):
    run, ocean, air = live
    for name, inputs in [
        ("air", SEA),
        ("probe", {"sea": {"from": "ocean.surface"}}),
        ("probe", {"sea": {"from": "ocean.out", "every": 15}}),
    ]:
        with pytest.raises(gridlink.ConfigError):
            run.guest(name, inputs)
    with pytest.raises(gridlink.GridlinkError):
        run.guest("probe", SEA, cells=[GRID.size])
    exchange(ocean, air, *range(30, 300, 10))


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_get_that_times_out_changes_nothing(story, delivery):
    run = story(pair(delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 50, 10):
        for timeout in (0, 0.3):
            began = time.monotonic()
            with pytest.raises(gridlink.Timeout):
                air.get("ocean", t, timeout=timeout)
            assert time.monotonic() - began >= timeout
        assert air.next_time("ocean") == t
        exchange(ocean, air, t)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_polling_with_a_zero_timeout_finds_a_saved_step(story, delivery):
    run = story(pair(delivery=delivery))
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(0, 50, 10):
        put(ocean, t)
        for _ in range(200):
            try:
                check(air.get("ocean", t, timeout=0), t)
                break
            except gridlink.Timeout:
                time.sleep(0.05)
        assert air.next_time("ocean") == t + 10


def test_a_get_fills_the_callers_array_and_a_wrong_one_does_not_use_up_the_read(story):
    run = story(pair())
    ocean, air = run.link("ocean"), run.link("air")
    own = np.zeros((4, 6))
    for t in range(0, 50, 10):
        put(ocean, t)
        for wrong in ({"x": own.T}, {"x": own.astype(np.float32)}, {"y": own}):
            with pytest.raises(gridlink.UsageError):
                air.get("ocean", t, out=wrong)
        frame = air.get("ocean", t, out={"x": own})
        assert np.array_equal(frame["x"], own, equal_nan=True)
        assert not np.shares_memory(frame["x"], own)
        np.testing.assert_array_equal(own, values(t))


def test_a_put_that_does_not_wait_is_delivered_while_the_model_computes(story):
    run = story(pair())
    grid = globe(1500, 1000)
    cells = np.asarray(grid.index)
    ocean, air = run.link("ocean", grid=grid), run.link("air", grid=grid)
    for t in range(0, 50, 10):
        field = values(t, cells)
        receipt = ocean.put("out", t, {"x": field}, wait=False)
        field[:] = -1
        read(air, t, cells=cells)
    receipt.wait()
    receipt.wait()


def test_close_waits_for_a_put_that_did_not(story):
    run = story(pair())
    with run.link("ocean") as ocean:
        for t in (0, 10, 20):
            ocean.put("out", t, {"x": values(t)}, wait=False)
    run.kill_broker(run.holders("ocean")[0])
    read(run.link("air"), 0, 10, 20)


def test_a_receipt_raises_what_its_put_would_have(story):
    run = story(pair())
    put(run.link("ocean"), 0, 10)
    ocean = run.link("ocean")
    receipt = ocean.put("out", 0, {"x": -values(0)}, wait=False)
    with blames(gridlink.ReplayMismatch, "ocean", 0, 0):
        receipt.wait()
    ocean.put("out", 10, {"x": -values(10)}, wait=False)
    with blames(gridlink.ReplayMismatch, "ocean", 0, 10):
        ocean.close()


def test_a_get_that_was_given_up_is_no_longer_a_wait(story):
    run = story(pair())
    run.link("ocean")
    air = run.link("air", broker="b1")
    far_holder = run.holders("air")[1]
    run.pause_broker(far_holder)
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 0, timeout=0.1)
    run.resume_broker(far_holder)
    time.sleep(1.5)
    assert [rank.state for rank in run.status().ranks] == ["running", "running"]


def test_guests_that_come_and_go_leave_nothing_behind(live):
    run, ocean, air = live
    brokers, samples = run.broker_processes().values(), []
    for t in range(30, 430, 10):
        with run.guest("probe", SEA) as guest:
            assert guest.next_time("ocean") == t
            exchange(ocean, air, t)
            read(guest, t)
        if t in (70, 420):
            time.sleep(1.5)
            held = sum(broker.memory_bytes for broker in run.status().brokers)
            samples.append((held, sum(process.num_fds() for process in brokers)))
    assert samples[1][0] <= samples[0][0] + 2000
    assert samples[1][1] <= samples[0][1] + 3


def test_a_guest_that_attaches_again_takes_its_own_place(live):
    run, ocean, air = live
    forgotten = run.guest("notebook", SEA)
    assert forgotten.next_time("ocean") == 30
    exchange(ocean, air, 30, 40)
    read(forgotten, 30)
    guest = run.guest("notebook", SEA)
    load = Pending(exchange, ocean, air, *range(50, 400, 10))
    read(guest, *range(guest.next_time("ocean"), 200, 10))
    with run.guest("notebook", SEA, grid=globe(3, 2)) as other:
        assert (guest.component, other.component) == ("notebook", "notebook-2")
    read(guest, *range(200, 400, 10))
    load.result()


def test_a_guest_that_attaches_first_begins_at_zero(story):
    run = story(pair())
    waiting = Pending(read, run.guest("probe", SEA), 0).still_waits(0.5)
    put(run.link("ocean"), 0)
    waiting.result()


def test_a_guest_that_never_brings_its_other_rank_is_dropped(story):
    run = story(table("timeouts", lost=3, stalled=600) + pair())
    ocean, air = run.link("ocean"), run.link("air")
    run.guest("probe", SEA, ranks=2).abort()
    Pending(exchange, ocean, air, *range(0, 200, 10)).result()


def test_a_guest_whose_ranks_have_all_closed_is_gone_and_the_next_begins_whole(story):
    run = story(model("ocean", puts=True))
    ocean = run.link("ocean")
    for start, name in (0, "probe"), (30, "probe-2"):
        south = run.guest("probe", SEA, cells=SOUTH, rank=0, ranks=2)
        put(ocean, *(times := range(start, start + 30, 10)))
        north = run.guest("probe", SEA, cells=NORTH, rank=1, ranks=2)
        for rank, cells in (south, SOUTH), (north, NORTH):
            assert (rank.component, rank.next_time("ocean")) == (name, start)
            read(rank, *times, cells=cells)
            rank.close()


def test_a_rank_rather_completes_a_guest_than_replaces_a_rank_of_a_whole_one(story):
    run = story(model("ocean", puts=True))
    order = (0, INDEX[0]), (1, INDEX[1]), (1, INDEX[2]), (0, INDEX[0])
    links = [run.guest("probe", SEA, cells=cells, rank=rank, ranks=2) for rank, cells in order]
    assert [link.component for link in links] == ["probe", "probe", "probe-2", "probe-2"]


def test_the_closes_of_two_runs_of_a_guest_do_not_add_up(story):
    run = story(model("ocean", puts=True))

    def attach(rank):
        return run.guest("probe", SEA, cells=[SOUTH, NORTH][rank], rank=rank, ranks=2)

    attach(0).close(), attach(1).abort(), attach(1).close()
    assert attach(0).component == "probe"


def test_nor_do_they_once_one_rank_has_been_restarted_alone(story):
    run = story(model("ocean", puts=True))

    def attach(rank):
        return run.guest("probe", SEA, cells=[SOUTH, NORTH][rank], rank=rank, ranks=2)

    attach(0).abort(), attach(0).close(), attach(1).close(), attach(1).close()
    assert attach(0).component == "probe"


def test_but_it_is_gone_once_all_have_stayed_closed_for_lost(story):
    run = story(table("timeouts", lost=3) + model("ocean", puts=True))

    def attach(rank):
        return run.guest("probe", SEA, cells=[SOUTH, NORTH][rank], rank=rank, ranks=2)

    attach(0).abort(), attach(0).close(), attach(1).close()
    wait_until(lambda: admin.browse(run.folder, 20).components["probe"].detached, 20)
    assert attach(0).component == "probe-2"


def closed_after_a_restart(run):
    """Gives the producer, which has gone on without that guest, and a way to attach again."""
    ocean = run.link("ocean")

    def attach(rank):
        return run.guest("probe", SEA, cells=[SOUTH, NORTH][rank], rank=rank, ranks=2)

    attach(1).abort(), attach(0).close(), attach(1).close()
    put(ocean, *range(0, 100, 10))
    return ocean, attach


def test_if_it_is_run_again_before_that_its_late_rank_misses_no_step(story):
    ocean, attach = closed_after_a_restart(run := story(model("ocean", puts=True)))
    south, times = attach(0), range(100, 200, 10)
    begin = south.next_time("ocean")
    puts = Pending(put, ocean, *times)
    reads = Pending(read, south, *range(begin, 200, 10), cells=SOUTH)

    def is_held_by_the_late_rank():
        return any((c.kind, c.component) == ("closed", "probe") for c in run.status().causes)

    wait_until(lambda: puts.done() or is_held_by_the_late_rank())
    north = attach(1)
    assert north.next_time("ocean") == begin <= 100
    read(north, *range(begin, 200, 10), cells=NORTH)
    puts.result(), reads.result()


def test_a_closed_rank_that_does_not_come_back_is_awaited_only_for_lost(story):
    run = story(table("timeouts", lost=3) + model("ocean", puts=True))
    ocean = run.link("ocean")
    run.guest("probe", SEA, cells=SOUTH, rank=0, ranks=2)
    run.guest("probe", SEA, cells=NORTH, rank=1, ranks=2).close()
    south = run.guest("probe", SEA, cells=SOUTH, rank=0, ranks=2)
    puts = Pending(put, ocean, *range(0, 200, 10))
    read(south, *range(0, 200, 10), cells=SOUTH)
    puts.result()


def test_nor_for_longer_if_the_other_rank_attaches_again_after_each_timeout(story):
    run = story(table("timeouts", lost=3) + model("ocean", puts=True))
    ocean = run.link("ocean")
    run.guest("probe", SEA, cells=SOUTH, rank=0, ranks=2)
    run.guest("probe", SEA, cells=NORTH, rank=1, ranks=2).close()
    puts = Pending(put, ocean, *range(0, 200, 10))

    def has_read_all_in_this_life():
        south = run.guest("probe", SEA, cells=SOUTH, rank=0, ranks=2)
        with pytest.raises(gridlink.Timeout):
            while True:
                south.get("ocean", south.next_time("ocean"), timeout=0.5)
        return south.next_time("ocean") == 200

    wait_until(has_read_all_in_this_life)
    puts.result()
    has_read_all_in_this_life()
    assert admin.browse(run.folder, 20).components["probe"].reruns == 1
