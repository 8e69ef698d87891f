"""Who is held up by whom, and how each wait ends."""

import json
import os
import signal
import sys
import time

import numpy as np
import psutil
import pytest

import gridlink
from tests.harness import cli, wait_until
from tests.support.stories import (
    GRID,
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

LOST = 3
IMPATIENT = table("timeouts", lost=LOST, stalled=LOST)
SOON_LOST = table("timeouts", lost=LOST)
CHAIN = (
    model("ocean", puts=True)
    + model("ice", puts=True, reads={"ocean": {}})
    + model("air", reads={"ice": {}})
)


@pytest.mark.parametrize(
    ("input", "held"),
    [
        ({}, 40),
        ({"max_behind": 1}, 10),
        ({"max_behind": 2, "lag": 10}, 20),
        ({"max_behind": 2, "every": 30}, 60),
        ({"max_behind": 2, "every": 50, "reduce": "mean"}, 150),
    ],
    ids=["default", "one", "lagged", "sparse", "mean"],
)
def test_a_put_is_held_until_it_leaves_at_most_max_behind_unread_reads(story, input, held):
    run = story(pair(**input))
    ocean = run.link("ocean")
    Pending(put, ocean, *range(0, held, 10)).result()
    waiting = Pending(put, ocean, held).still_waits()
    air = run.link("air")
    waiting.still_waits(0.5)
    assert run.status().ranks[0].outputs == {"out": held}
    air.get("ocean", air.next_time("ocean"))
    waiting.result()


def test_a_frozen_viewer_blocks_puts_in_flat_memory_is_named_and_then_gets_every_step(story):
    run = story(SOON_LOST + model("ocean", puts=True) + model("viewer", reads={"ocean": {}}))
    fine = globe(1600, 800)

    def ocean():
        with gridlink.join("ocean", grid=fine) as link:
            for t in range(0, 300, 10):
                link.put("out", t, {"x": np.full(fine.shape, t + 1.0)})

    viewer, producer = run.puppet("viewer"), run.spawn(ocean)
    frames = [viewer.get("ocean", 0)]
    viewer.pause()
    behind = cause(run, "behind")
    assert (behind.component, behind.rank, behind.waiters) == ("viewer", 0, {"ocean": 1})
    processes = [*run.broker_processes().values(), psutil.Process(producer.pid)]
    before = [process.memory_info().rss for process in processes]
    time.sleep(30)
    for process, rss in zip(processes, before, strict=True):
        assert process.memory_info().rss < rss + 5e6
    assert "viewer rank 0" in cli("status", "--dir", run.dir).stdout
    assert "viewer rank 0" in producer.output
    assert run.status().ranks[0].outputs["out"] <= 50
    viewer.resume()
    frames += [viewer.get("ocean", t) for t in range(10, 300, 10)]
    for t, frame in zip(range(0, 300, 10), frames, strict=True):
        np.testing.assert_allclose(frame["x"].filled(0), t + 1, rtol=1e-11)
    producer.result()


def test_a_live_consumer_that_makes_no_call_is_waited_for_past_every_timeout(story):
    run = story(IMPATIENT + pair(max_behind=1))
    ocean, air = run.link("ocean"), run.link("air")
    waiting = Pending(put, ocean, 0, 10).still_waits(3 * LOST)
    read(air, 0, 10)
    waiting.result()


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_killed_producer_fails_exactly_its_dependants_and_replays_without_a_gap(story, delivery):
    run = story(SOON_LOST + pair(ocean={"ranks": 2}, air={"ranks": 2}, delivery=delivery))
    south, north = run.link("ocean", 0, cells=SOUTH), run.puppet("ocean", 1, cells=NORTH)
    over_south, over_north = run.link("air", 0, cells=SOUTH), run.link("air", 1, cells=NORTH)
    exchange(north, over_north, 0, 10, 20, cells=NORTH)
    put(north, 30, cells=NORTH)
    killed = time.monotonic()
    north.kill()
    read(over_north, 30, cells=NORTH)
    with blames(gridlink.PeerLost, "ocean", 1, 40):
        over_north.get("ocean", 40)
    assert time.monotonic() - killed >= LOST
    exchange(south, over_south, *range(0, 200, 10), cells=SOUTH)
    north = run.puppet("ocean", 1, cells=NORTH)
    put(north, 20, 30, cells=NORTH)
    exchange(north, over_north, *range(40, 200, 10), cells=NORTH)


def test_a_cell_that_spans_a_dead_rank_and_a_live_one_is_never_half_delivered(story):
    run = story(SOON_LOST + pair(ocean={"ranks": 2}))
    south, north = run.link("ocean", 0, cells=SOUTH), run.puppet("ocean", 1, cells=NORTH)
    air = run.link("air", grid=globe(2, 1))
    put(south, 0, cells=SOUTH)
    north.kill()
    for _ in range(2):
        with blames(gridlink.PeerLost, "ocean", 1, 0):
            air.get("ocean", 0)


def test_a_producer_back_within_lost_raises_nothing(story):
    run = story(pair())
    ocean, air = run.puppet("ocean"), run.link("air")
    exchange(ocean, air, 0, 10, 20)
    ocean.kill()
    waiting = Pending(read, air, 30).still_waits(2)
    put(run.link("ocean"), 30)
    waiting.result()


def test_lost_counts_from_the_death_and_not_from_the_call(story):
    run = story(table("timeouts", lost=12) + pair())
    ocean, air = run.puppet("ocean"), run.link("air")
    exchange(ocean, air, 0)
    ocean.kill()
    time.sleep(13)
    with blames(gridlink.PeerLost, "ocean"):
        air.get("ocean", 10, timeout=11)


def test_a_dead_consumer_fails_the_put_that_it_holds_which_can_be_tried_again(story):
    run = story(SOON_LOST + pair(max_behind=2))
    ocean, air = run.link("ocean"), run.puppet("air")
    exchange(ocean, air, 0)
    killed = time.monotonic()
    air.kill()
    with blames(gridlink.PeerLost, "air"):
        put(ocean, 10, 20, 30)
    assert time.monotonic() - killed >= LOST
    air = run.link("air")
    read(air, 10)
    put(ocean, *range(ocean.next_time("out"), 40, 10))
    read(air, 20, 30)


def test_a_producer_rank_that_never_joins_is_stalled(story):
    run = story(IMPATIENT + pair(ocean={"ranks": 2}))
    put(run.link("ocean", 0, cells=SOUTH), 0, cells=SOUTH)
    air = run.link("air")
    began = time.monotonic()
    with blames(gridlink.PeerStalled, "ocean", 1, 0):
        air.get("ocean", 0)
    assert time.monotonic() - began >= LOST
    put(run.link("ocean", 1, cells=NORTH), 0, cells=NORTH)
    read(air, 0)


def test_a_consumer_that_never_joins_is_stalled(story):
    ocean = story(IMPATIENT + pair()).link("ocean")
    put(ocean, 0, 10, 20, 30)
    with blames(gridlink.PeerStalled, "air"):
        put(ocean, 40)


@pytest.mark.parametrize("frozen", [False, True], ids=["idle", "frozen"])
def test_a_live_producer_that_makes_no_call_is_stalled_and_not_lost(story, frozen):
    run = story(table("timeouts", lost=2, stalled=6) + pair())
    ocean, air = run.puppet("ocean"), run.link("air")
    last_call = time.monotonic()
    exchange(ocean, air, 0)
    if frozen:
        ocean.pause()
    with blames(gridlink.PeerStalled, "ocean", 0, 10):
        air.get("ocean", 10)
    assert time.monotonic() - last_call >= 6
    ocean.resume()
    exchange(ocean, air, 10, 20)


def test_a_wait_that_ends_in_an_error_is_no_part_of_a_stall(story):
    mean = {"ocean": {"every": 200, "reduce": "mean"}}
    chain = model("ocean", puts=True) + model("post", puts=True, reads=mean)
    run = story(table("timeouts", lost=2, stalled=6) + chain + model("plot", reads={"post": {}}))
    ocean, post, plot = run.link("ocean"), run.link("post"), run.link("plot")
    window, result = Pending(post.get, "ocean", 200), Pending(plot.get, "post", 0)
    for t in range(0, 100, 10):
        put(ocean, t)
        time.sleep(0.4)
    before_the_end = time.monotonic()
    ocean.close()
    with pytest.raises(gridlink.EndOfStream):
        window.result()
    with blames(gridlink.PeerStalled, "post"):
        result.result()
    assert time.monotonic() - before_the_end >= 6


def test_a_producer_that_keeps_calling_is_not_stalled_however_long_the_window(story):
    run = story(IMPATIENT + pair(every=200, reduce="mean"))
    ocean, air = run.link("ocean"), run.link("air")
    waiting = Pending(air.get, "ocean", 200)
    for t in range(0, 210, 10):
        put(ocean, t)
        time.sleep(0.4)
    check(waiting.result(), 105)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
def test_a_closed_producer_leaves_its_steps_readable_and_then_ends_the_stream(story, delivery):
    run = story(pair(delivery=delivery))
    air = run.link("air")
    with run.link("ocean") as ocean:
        exchange(ocean, air, 0, 10, 20)
        put(ocean, 30, 40)
    read(air, 30, 40)
    for _ in range(2):
        with blames(gridlink.EndOfStream, "ocean", 0, 50):
            air.get("ocean", 50)
    exchange(run.link("ocean"), air, 50)


def test_a_close_ends_a_get_that_already_waits_and_never_gives_part_of_a_mean(story):
    run = story(pair(reduce="mean", every=40))
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0, 10, 20, 30)
    waiting = Pending(air.get, "ocean", 40).still_waits()
    ocean.close()
    with blames(gridlink.EndOfStream, "ocean"):
        waiting.result()


def test_a_cycle_of_gets_is_a_deadlock_for_its_ranks_and_for_those_behind_them(story):
    run = story(
        model("a", reads={"b": {}})
        + model("b", puts=True, reads={"c": {}})
        + model("c", puts=True, reads={"b": {}})
    )
    a, b, c = (run.link(name) for name in "abc")
    for waiting in [Pending(a.get, "b", 0), Pending(b.get, "c", 0), Pending(c.get, "b", 0)]:
        with pytest.raises(gridlink.Deadlock, match=r"deadlock: b rank 0 .* c rank 0 .* b rank 0"):
            waiting.result()
    put(b, 0)
    read(a, 0, input="b")
    read(c, 0, input="b")


def test_a_cycle_of_held_puts_is_a_deadlock(story):
    run = story(
        model("b", puts=True, reads={"c": {"max_behind": 1}})
        + model("c", puts=True, reads={"b": {"max_behind": 1}})
    )
    for waiting in [Pending(put, link, 0, 10) for link in (run.link("b"), run.link("c"))]:
        with pytest.raises(gridlink.Deadlock, match=r'put\("out", t=10\)'):
            waiting.result()


def test_a_rank_that_waits_for_its_own_put_is_a_deadlock(story):
    ocean = story(model("ocean", puts=True, reads={"ocean": {}})).link("ocean")
    with blames(gridlink.Deadlock, "ocean"):
        ocean.get("ocean", 0)
    exchange(ocean, ocean, 0, 10)


def test_a_deadlock_comes_before_a_dead_rank_on_another_chain(story):
    run = story(
        table("timeouts", lost=60)
        + model("b", 2, puts=True, reads={"c": {}})
        + model("c", puts=True, reads={"b": {}})
    )
    b, dead, c = run.link("b", 0, cells=SOUTH), run.link("b", 1, cells=NORTH), run.link("c")
    dead.abort()
    for waiting in [Pending(b.get, "c", 0), Pending(c.get, "b", 0)]:
        with pytest.raises(gridlink.Deadlock):
            waiting.result()


def test_a_chain_of_waits_is_judged_by_the_dead_rank_at_its_end(story):
    run = story(IMPATIENT + CHAIN)
    ocean, ice, air = run.puppet("ocean"), run.link("ice"), run.link("air")
    exchange(ocean, ice, 0)
    ocean.kill()
    for waiting in [Pending(ice.get, "ocean", 10), Pending(air.get, "ice", 0)]:
        with blames(gridlink.PeerLost, "ocean", 0, 10):
            waiting.result()


def test_a_chain_that_ends_at_a_slow_consumer_waits_without_limit(story):
    run = story(IMPATIENT + pair() + model("viewer", reads={"ocean": {"max_behind": 1}}))
    viewer, ocean, air = run.link("viewer"), run.link("ocean"), run.link("air")
    waits = [Pending(put, ocean, 0, 10), Pending(read, air, 0, 10)]
    waits[1].still_waits(3 * LOST)
    assert cause(run, "behind").waiters == {"ocean": 1, "air": 1}
    read(viewer, 0)
    for waiting in waits:
        waiting.result()


def test_a_rank_that_exits_on_an_error_passes_its_cause_and_deadline_on(story):
    run = story(table("timeouts", lost=12) + CHAIN)
    ocean, air = run.puppet("ocean"), run.link("air")
    with blames(gridlink.PeerLost, "ocean"), run.link("ice") as ice:
        ocean.kill()
        ice.get("ocean", 0)
    with blames(gridlink.PeerLost, "ocean", 0, 0):
        air.get("ice", 0, timeout=11)


def test_a_rank_that_dies_of_an_error_outside_a_with_block_passes_its_cause_on(story):
    run = story(SOON_LOST + CHAIN)
    ocean, air = run.link("ocean"), run.link("air")
    ice = run.script(
        "import gridlink; from tests.support.stories import GRID\n"
        "link = gridlink.join('ice', grid=GRID); link.get('ocean', 0)"
    )
    ocean.abort()
    assert ice.wait() == 1 and "PeerLost" in ice.output
    with blames(gridlink.PeerLost, "ocean"):
        air.get("ice", 0)


def test_a_rank_that_got_over_an_error_and_is_then_killed_is_blamed_itself(story):
    run = story(SOON_LOST + CHAIN)
    ice, air = run.puppet("ice"), run.link("air")
    run.link("ocean").abort()
    with blames(gridlink.PeerLost, "ocean"):
        ice.get("ocean", 0)
    put(ice, 0)
    ice.kill()
    with blames(gridlink.PeerLost, "ice"):
        read(air, 0, 10, input="ice")


def test_a_model_that_raises_exits_with_its_own_traceback_and_its_partner_names_it(story):
    run = story(SOON_LOST + pair())

    def ocean():
        with gridlink.join("ocean", grid=GRID) as link:
            link.put("out", 0, {"x": values(0)})
            raise FloatingPointError("the CFL limit")

    waiting = Pending(read, run.link("air"), 0, 10)
    with pytest.raises(FloatingPointError):
        run.spawn(ocean).result()
    with blames(gridlink.PeerLost, "ocean", 0, 10) as caught:
        waiting.result()
    assert "the CFL limit" in str(caught.value)


def test_a_rank_that_nobody_needs_holds_nobody_up(story):
    run = story(pair(ocean={"ranks": 2}, air={"ranks": 3}, max_behind=1))
    nothing = np.array([], int)
    ocean, air = run.link("ocean"), run.link("air")
    run.link("ocean", 1, cells=nothing).abort()
    run.link("air", 1, cells=nothing).abort()
    idle = run.link("air", 2, cells=nothing)
    exchange(ocean, air, *range(0, 100, 10))
    read(idle, 0, 10, cells=nothing)


def test_an_absent_viewer_delays_no_other_consumer(story):
    run = story(pair() + model("viewer", reads={"ocean": {}}))
    exchange(run.link("ocean"), run.link("air"), 0, 10, 20, 30)


def test_a_closed_consumers_steps_are_kept_for_its_next_job(story):
    run = story(pair())
    ocean = run.link("ocean")
    with run.link("air") as air:
        exchange(ocean, air, 0, 10)
    put(ocean, 20, 30, 40, 50)
    time.sleep(1)
    air = run.link("air")
    assert air.next_time("ocean") == 20
    read(air, 20, 30, 40, 50)


def test_a_put_that_has_no_room_beside_a_closed_consumer_fails_and_drops_nothing(story):
    run = story(table("timeouts", lost=LOST) + pair())
    ocean = run.link("ocean")
    with run.link("air") as air:
        exchange(ocean, air, 0)
    with blames(gridlink.PeerLost, "air", 0, 50) as caught:
        put(ocean, *range(10, 300, 10))
    assert "gridlink detach air" in str(caught.value)
    air = run.link("air")
    assert air.next_time("ocean") == 10
    read(air, 10, 20, 30, 40), exchange(ocean, air, *range(50, 150, 10))


def test_detach_frees_the_producers_of_a_frozen_consumer(story):
    run = story(pair(max_behind=1))
    ocean, air = run.link("ocean"), run.puppet("air")
    exchange(ocean, air, 0, 10, 20)
    air.pause()
    waiting = Pending(put, ocean, *range(30, 300, 10)).still_waits()
    assert cli("detach", "air", "--dir", run.dir).returncode == 0
    waiting.result()
    air.resume()
    with pytest.raises(gridlink.StepReleased, match="detached"):
        read(air, 30, 40)
    air.close()


def test_detach_frees_the_producers_of_a_consumer_that_never_joined(story):
    run = story(pair())
    waiting = Pending(put, run.link("ocean"), *range(0, 300, 10)).still_waits()
    assert cli("detach", "air", "--dir", run.dir).returncode == 0
    waiting.result()


def test_down_ends_every_wait_and_every_later_call(story):
    run = story(pair(max_behind=1) + model("ice", puts=True) + model("land", reads={"ice": {}}))
    ocean, ice, land = run.link("ocean"), run.link("ice"), run.link("land")
    waits = [Pending(put, ocean, 0, 10), Pending(land.get, "ice", 0).still_waits()]
    run.down()
    for call in [*(w.result for w in waits), lambda: put(ice, 0), lambda: run.link("air")]:
        with pytest.raises(gridlink.RunStopped):
            call()
    ice.close()


def test_status_gives_programs_the_brokers_and_each_ranks_holders(story):
    run = story(pair())
    exchange(run.link("ocean"), run.link("air"), 0)
    wait_until(lambda: run.holders("ocean") and run.holders("air"))
    status = json.loads(cli("status", "--json", "--dir", run.dir).stdout)
    pids = {name: process.pid for name, process in run.broker_processes().items()}
    assert {broker["name"]: broker["pid"] for broker in status["brokers"]} == pids
    for broker in status["brokers"]:
        assert broker["state"] == "up" and broker["data_dir"].startswith(f"{run.dir}/")
    assert [(r["component"], r["rank"]) for r in status["ranks"]] == [("ocean", 0), ("air", 0)]
    assert all(len(set(rank["holders"]) & set(pids)) == 2 for rank in status["ranks"])


def test_the_end_of_a_stream_passes_down_a_chain(story):
    run = story(CHAIN)
    waiting = Pending(run.link("air").get, "ice", 0)
    run.link("ocean").close()
    with pytest.raises(gridlink.EndOfStream), run.link("ice") as ice:
        ice.get("ocean", 0)
    with blames(gridlink.EndOfStream, "ocean", 0, 0):
        waiting.result()


def test_a_rank_that_detached_before_the_producer_joined_holds_nothing(story):
    run = story(pair(air={"ranks": 2}))
    with run.link("air", 0) as done:
        done.detach()
    air = run.link("air", 1)
    Pending(exchange, run.link("ocean"), air, *range(0, 300, 10)).result()


def test_a_killed_rank_is_lost_although_a_child_that_it_forked_lives(story):
    run = story(table("timeouts", lost=LOST, stalled=20) + pair())

    def ocean():
        with gridlink.join("ocean", grid=GRID) as link:
            link.put("out", 0, {"x": values(0)})
            if os.fork() == 0:
                time.sleep(30)
            os.kill(os.getpid(), signal.SIGKILL)

    air, process = run.link("air"), run.spawn(ocean)
    try:
        with blames(gridlink.PeerLost, "ocean"):
            read(air, 0, 10)
    finally:
        os.killpg(process.pid, signal.SIGKILL)


def test_a_forked_child_that_leaves_the_with_block_does_not_disturb_its_parent(story):
    run = story(SOON_LOST + pair())

    def ocean():
        with gridlink.join("ocean", grid=GRID) as link:
            for t in range(0, 50, 10):
                link.put("out", t, {"x": values(t)})
                if os.fork() == 0:
                    sys.exit(0)
                os.wait()

    air, process = run.link("air"), run.spawn(ocean)
    read(air, *range(0, 50, 10))
    process.result()


def test_an_interrupted_get_can_be_made_again(story):
    run = story(pair())

    def air():
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with gridlink.join("air", grid=GRID) as link:
            signal.alarm(1)
            try:
                link.get("ocean", 0)
            except KeyboardInterrupt:
                print("interrupted")
            return link.get("ocean", 0)

    ocean, process = run.link("ocean"), run.spawn(air)
    wait_until(lambda: "interrupted" in process.output)
    put(ocean, 0)
    check(process.result(), 0)


def test_status_never_blames_the_brokers_of_a_healthy_run(story):
    run = story(pair(delivery="bundled"))
    load = Pending(exchange, run.link("ocean"), run.link("air"), *range(0, 10_000, 10))
    while not load.done():
        assert "brokers" not in [cause.kind for cause in run.status().causes]
    load.result()
