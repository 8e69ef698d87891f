"""An acknowledged put survives the loss of any one broker."""

import shutil
import time

import numpy as np
import pytest

import gridlink
from tests.harness import cli, wait_until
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

SOON_LOST = table("timeouts", lost=3)


def coordinator(run):
    return next(broker.name for broker in run.status().brokers if broker.coordinator)


def repaired(run, *gone):
    """Wait until every rank that has joined has two holders, and none of these."""

    def done():
        holders = [set(rank.holders) for rank in run.status().ranks if rank.life]
        return all(len(names) == 2 and names.isdisjoint(gone) for names in holders)

    wait_until(done)


def test_a_producer_and_its_broker_die_straight_after_an_acknowledgement(story):
    run = story(pair() + model("archiver", reads={"ocean": {"reduce": "mean", "every": 30}}))
    ocean, air = run.puppet("ocean", broker="b0"), run.link("air", broker="b1")
    exchange(ocean, air, 0, 10, 20)
    put(ocean, 30)
    run.kill_broker("b0")
    ocean.kill()
    read(air, 30)
    check(run.link("archiver", broker="b2").get("ocean", 30), 20)


@pytest.mark.parametrize("fault", ["kill_broker", "pause_broker"])
@pytest.mark.parametrize("victim", ["own", "partner", "consumers", "coordinator"])
def test_the_exchange_goes_on_through_the_loss_of_a_broker(story, fault, victim):
    reads = {"ocean": {}, "mean": {"source": "ocean", "reduce": "mean", "every": 50}}
    run = story(model("ocean", puts=True) + model("air", reads=reads), brokers=4)
    ocean, air = run.link("ocean", broker="b3"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10, 20)
    own, partner = run.holders("ocean")
    name = {"own": own, "partner": partner, "consumers": "b2", "coordinator": coordinator(run)}
    struck = False

    def consume():
        for t in range(30, 2000, 10):
            read(air, t)
            if air.due("mean", t):
                check(air.get("mean", t), t - 20)

    consumer = Pending(consume)
    for t in range(30, 2000, 10):
        if t == 530:
            struck = Pending(getattr(run, fault), name[victim])
        put(ocean, t)
    struck.result()
    consumer.result()
    repaired(run, name[victim])


def test_a_frozen_broker_that_wakes_after_its_replacement_does_no_harm(story):
    run = story(pair())
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    exchange(ocean, air, 0, 10)
    put(ocean, 20)
    run.pause_broker("b0")
    put(ocean, 30, 40)
    run.resume_broker("b0")
    read(air, 20, 30, 40)
    exchange(ocean, air, *range(50, 500, 10))
    wait_until(lambda: all(broker.state == "up" for broker in run.status().brokers))
    repaired(run)
    put(ocean, 500)
    run.kill_broker("b2")
    read(air, 500)


def test_once_two_copies_are_back_a_second_and_third_loss_are_survived(story):
    run = story(pair(), brokers=5)
    ocean = run.puppet("ocean", broker="b4")
    put(ocean, 0, 10, 20)
    ocean.kill()
    gone, seeds = [], {"b0", "b1", "b2"}
    while len(gone) < 3:
        gone.append(next(n for n in run.holders("ocean") if seeds - {n, *gone}))
        run.kill_broker(gone[-1])
        repaired(run, *gone)
    read(run.link("air"), 0, 10, 20)


@pytest.mark.parametrize("disk", ["old", "empty", "missing"])
def test_a_broker_that_returns_with_a_useless_disk_is_refilled(story, disk, tmp_path):
    run = story(table("storage", durability="disk") + pair())
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b1")
    exchange(ocean, air, 0, 10)
    data = run.folder.data_dir("b0")
    run.pause_broker("b0")
    shutil.copytree(data, tmp_path / "old")
    run.resume_broker("b0")
    exchange(ocean, air, 20, 30)
    put(ocean, 40, 50)
    run.kill_broker("b0")
    shutil.rmtree(data)
    if disk == "old":
        shutil.copytree(tmp_path / "old", data)
    elif disk == "empty":
        data.mkdir()
    run.up()
    put(ocean, 60)
    wait_until(lambda: "b0" in run.holders("ocean"))
    run.kill_broker(run.holders("ocean")[1])
    read(air, 40, 50, 60)


def test_with_one_broker_a_put_is_not_saved_nor_seen_and_can_be_tried_again(story):
    run = story(SOON_LOST + pair(), brokers=2)
    ocean, air = run.link("ocean", broker="b0"), run.link("air", broker="b0")
    exchange(ocean, air, 0, 10, 20)
    killed = time.monotonic()
    run.kill_broker("b1")
    with pytest.raises(gridlink.NotSaved, match=r'ocean rank 0: put\("out", t=30\)'):
        put(ocean, 30)
    assert time.monotonic() - killed >= 3
    with pytest.raises((gridlink.Timeout, gridlink.PeerLost)):
        air.get("ocean", 30, timeout=1)
    run.up()
    exchange(ocean, air, 30, 40)


def test_with_every_broker_dead_a_put_is_not_saved_and_a_get_fails(story):
    run = story(SOON_LOST + pair())
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    run.kill_broker("b0", "b1", "b2")
    waiting = Pending(air.get, "ocean", 10)
    with pytest.raises(gridlink.NotSaved):
        put(ocean, 10)
    with pytest.raises(gridlink.PeerLost):
        waiting.result()


def test_both_copies_gone_is_data_lost_and_never_a_wrong_value(story):
    run = story(SOON_LOST + pair(), brokers=6)
    ocean, air = run.link("ocean", broker="b4"), run.link("air", broker="b3")
    exchange(ocean, air, 0)
    put(ocean, 10)
    ocean.abort()
    holders = run.holders("ocean")
    assert set(holders).isdisjoint(run.holders("air"))
    for name in holders:
        run.pause_broker(name)
    run.kill_broker(*holders)
    air = run.link("air")
    with blames(gridlink.PeerLost, "ocean"):
        air.get("ocean", 10)
    run.up()
    with blames(gridlink.DataLost, "ocean"):
        air.get("ocean", 10)
    with pytest.raises(gridlink.DataLost):
        put(run.link("ocean"), 20)


@pytest.mark.parametrize("durability", ["auto", "disk"])
def test_synced_puts_survive_the_crash_of_every_broker(story, durability):
    run = story(
        table("storage", durability=durability) + pair(), simulate_machines=durability == "disk"
    )
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    put(ocean, 20, 30, 40)
    ocean.abort()
    air.abort()
    run.kill_broker("b0", "b1", "b2")
    run.up()
    ocean, air = run.link("ocean"), run.link("air")
    assert air.next_time("ocean") in (10, 20)  # The disks may not know that the last get returned.
    read(air, *range(air.next_time("ocean"), 50, 10))
    exchange(ocean, air, 50)


def test_memory_only_is_refused_when_all_brokers_share_a_machine(story):
    with pytest.raises(gridlink.ConfigError, match="memory"):
        story(table("storage", durability="memory") + pair(), simulate_machines=False)


def test_an_added_broker_takes_over_from_one_that_is_drained_under_load(story):
    run = story(pair(), brokers=2)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    refusal = cli("drain", "b0", "--dir", run.dir)
    assert refusal.returncode and "fewer than two" in refusal.stderr
    run.brokers = 3
    change = Pending(lambda: run.up() and cli("drain", "b0", "--dir", run.dir))
    t = 10
    while not change.done():
        put(ocean, t)
        time.sleep(0.01)
        read(air, t)
        t += 10
    assert change.result().returncode == 0
    assert set(run.holders("ocean")) == set(run.holders("air")) == {"b1", "b2"}
    wait_until(lambda: "b0" not in run.broker_processes())
    exchange(ocean, air, t, t + 10)


def test_the_first_brokers_follow_an_added_seed_that_becomes_the_coordinator(story):
    run = story(pair(), brokers=2)
    run.brokers = 3
    run.up()
    for name in ("b0", "b1"):
        run.pause_broker(name)
    wait_until(lambda: run.status().brokers[2].coordinator)
    for name in ("b0", "b1"):
        run.resume_broker(name)
    wait_until(lambda: all(broker.state == "up" for broker in run.status().brokers), timeout=30)
    exchange(run.link("ocean"), run.link("air"), 0)


def test_on_one_machine_too_the_exchange_survives_a_broker(story):
    run = story(pair(), simulate_machines=False)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0, 10)
    put(ocean, 20)
    run.kill_broker(run.holders("ocean")[0])
    read(air, 20)
    exchange(ocean, air, 30, 40)


def test_a_wait_is_still_judged_after_the_coordinator_dies(story):
    run = story(table("timeouts", lost=5) + pair(), brokers=4)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    ocean.abort()
    waiting = Pending(air.get, "ocean", 10)
    run.kill_broker(coordinator(run))
    with blames(gridlink.PeerLost, "ocean", 0, 10):
        waiting.result()


def test_ranks_join_and_checkpoint_while_the_coordinator_is_being_replaced(story):
    run = story(pair(air={"checkpoint_every": 20}), brokers=4)
    ocean = run.link("ocean")
    run.pause_broker(first := coordinator(run))
    air = run.link("air", broker=first)
    exchange(ocean, air, 0, 10)
    repaired(run, first)
    run.kill_broker(coordinator(run))
    air.checkpoint(20)
    assert run.link("air").restart_time == 20


def test_a_frozen_consumer_is_not_taken_for_dead_when_its_broker_dies(story):
    run = story(SOON_LOST + pair(max_behind=1))
    ocean, air = run.link("ocean", broker="b0"), run.puppet("air", broker="b2")
    exchange(ocean, air, 0)
    air.pause()
    run.kill_broker("b2")
    waiting = Pending(put, ocean, 10, 20).still_waits(8)
    air.resume()
    read(air, 10, 20)
    waiting.result()


def test_a_consumer_frozen_in_a_large_read_over_tcp_is_not_taken_for_dead(story):
    run = story(SOON_LOST + pair(max_behind=1, delivery="bundled"))
    grid = globe(1500, 1000)
    cells = np.asarray(grid.index)
    ocean, air = run.link("ocean", grid=grid), run.puppet("air", broker="b2", grid=grid)
    run.kill_broker("b2")
    exchange(ocean, air, 0, cells=cells)
    reading = Pending(read, air, 10, 20, cells=cells).still_waits()
    air.pause()
    waiting = Pending(put, ocean, 10, 20, cells=cells).still_waits(10)
    run.kill_broker(run.up().holders("air")[0])
    waiting.still_waits(6)
    air.resume()
    reading.result()
    waiting.result()


def test_two_brokers_that_can_be_the_coordinator_are_always_left_by_draining(story):
    run = story(pair(), brokers=5)
    ocean, air = run.link("ocean"), run.link("air")
    exchange(ocean, air, 0)
    assert [cli("drain", n, "--dir", run.dir).returncode for n in ("b0", "b3")] == [0, 0]
    refusal = cli("drain", "b2", "--dir", run.dir)
    assert refusal.returncode and "coordinator" in refusal.stderr
    exchange(ocean, run.link("air"), 10)


def test_a_drained_broker_serves_again_after_up(story):
    run = story(pair())
    ocean = run.link("ocean", broker="b2")
    put(ocean, 0, 10)
    assert cli("drain", "b2", "--dir", run.dir).returncode == 0
    wait_until(lambda: "b2" not in run.broker_processes())
    run.up()
    wait_until(lambda: "b2" in run.holders("ocean"))
    read(run.link("air"), 0, 10)


@pytest.mark.parametrize("dead", ["b1", "b2", "b3"])
def test_a_rank_joins_although_its_own_broker_is_frozen_and_another_is_dead(story, dead):
    run = story(table("timeouts", lost=20) + pair(), brokers=4)
    run.kill_broker(dead)
    run.pause_broker("b0")
    exchange(run.link("ocean", broker="b0"), run.link("air", broker="b0"), 0)
