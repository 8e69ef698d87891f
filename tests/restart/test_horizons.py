"""No get returns before a power cut would leave its horizon, or show that it has not.

The air has no checkpoints, so its `lost_reads` is "fail". Its shard is b2.
"""

import os
import shutil
import signal
from contextlib import suppress
from itertools import count, islice

import pytest

import gridlink
from gridlink.client import admin
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.mishaps import cut_power, stored
from tests.support.restart import horizons
from tests.support.restart.horizons import (  # noqa: F401
    _FAULTS,
    EVERY_BROKER,
    assert_refused,
    begin,
    mend,
    on_disk,
    restart,
    spoil,
    with_lost_reads,
)
from tests.support.restart.replays import put_other_values
from tests.support.stories import Pending, exchange, model, pair, put, read

ACCEPTS, CHECKPOINTS = {"lost_reads": "accept"}, {"checkpoint_every": 10_000}


@pytest.fixture
def saved(begin):  # noqa: F811
    """As `begin`, but all the steps so far are on disk. The next is at t=40."""

    def start(**settings):
        run, ocean, air = begin(**settings)
        exchange(ocean, air, 30), ocean.checkpoint(40)
        return run, ocean, air

    return start


def placement(run):
    return admin.browse(run.folder, PATIENCE).placements["b2"]


def horizon(run, broker):
    found = on_disk(run, broker)
    return found.horizons.last_reads().get("air 0 ocean", -1) if found.whole else -1


def is_late(run, broker):
    return any(each.disk == broker for each in placement(run).late_disks)


def assert_one_version(run, links, lost=()):
    """The air has read t=40. A shard that has left a bad disk may have written that step."""
    ocean = restart(run, links, lost)
    put(ocean, *range(ocean.restart_time, 40, 10))
    with suppress(gridlink.ReplayMismatch):
        put_other_values(ocean, 40)
        assert_refused(run.link("air", broker="b2"), 40)


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("reader", [None, ACCEPTS], ids=["fail", "accept"])
def test_a_get_returns_only_once_each_disk_has_its_horizon(begin, reader, holder):  # noqa: F811
    run, ocean, air = begin(air=reader)
    name = run.holders("air")[holder]
    spoil(run, "slow", name)
    for t in range(30, 1500 if reader else 60, 10):
        exchange(ocean, air, t)
        if not is_late(run, name):  # On a busy machine, it may be that slow.
            last = horizon(run, name)
            assert t <= last <= t + 640 * bool(reader) or name not in run.holders("air")


@pytest.mark.parametrize("network", ["", "network.tls = true\n"], ids=["plain", "TLS"])
def test_horizons_stay_ahead_of_usual_gets_and_again_after_a_failover(story, network):
    run, times = story(network + pair(air=ACCEPTS), brokers=4), count(0, 10)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, *islice(times, 150))
    run.kill_broker(run.holders("air")[1])
    exchange(ocean, air, *islice(times, 150))
    last, holders = next(times) - 10, run.holders("air")
    cut_power(run, [ocean, air])
    assert all(last <= horizon(run, name) <= last + 640 for name in holders)


@pytest.mark.parametrize("reader", [ACCEPTS, CHECKPOINTS], ids=["accept", "checkpoints"])
def test_with_checkpoints_or_accept_no_step_waits_for_a_disk(begin, reader):  # noqa: F811
    run, ocean, air = begin(air=reader)
    spoil(run, "stuck", *EVERY_BROKER)
    exchange(ocean, air, *range(30, 480, 10))


def test_but_no_get_passes_its_horizon(begin):  # noqa: F811
    run, ocean, air = begin(air=ACCEPTS)
    spoil(run, "stuck", *EVERY_BROKER)
    steps = Pending(exchange, ocean, air, *range(30, 700, 10))
    wait_until(lambda: "cannot write to its disk" in cli("status", "--dir", run.dir).stdout)
    assert not steps.done()
    mend(run)
    steps.result()


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("fault", ["full", "stuck", "broken", "lost"])
def test_beside_one_bad_disk_the_last_read_is_known(saved, fault, holder):
    run, ocean, air = saved()
    holders = run.holders("air")
    spoil(run, fault, holders[holder]), spoil(run, "slow", holders[1 - holder])
    exchange(ocean, air, 40)
    assert_one_version(run, [ocean, air], [holders[holder]] * (fault == "lost"))


@pytest.mark.parametrize("holder", [0, 1], ids=["near", "far"])
def test_one_disk_shows_that_no_lost_step_was_read(saved, holder):
    run, ocean, air = saved()
    put(ocean, 40)
    ocean, air = restart(run, [ocean, air], [run.holders("air")[holder]]), run.link("air")
    put(ocean, 40, 50)
    frames = [air.get("ocean", t) for t in range(air.next_time("ocean"), 60, 10)]
    assert [frame.time for frame in frames if not frame.repeated] == [40, 50]


@pytest.mark.parametrize("fault", ["stuck", "broken"])
def test_gets_go_on_elsewhere_when_neither_holder_s_disk_answers(saved, fault):
    run, ocean, air = saved()
    spoil(run, fault, *run.holders("air"))
    exchange(ocean, air, 40)
    assert_one_version(run, [ocean, air])


def test_after_a_power_cut_a_shard_gets_off_a_failing_disk_that_has_its_only_copy(saved):
    run, ocean, air = saved()
    exchange(ocean, air, 40)
    near, far = run.holders("air")
    cut_power(run, [ocean, air])
    spoil(run, "broken", near), shutil.rmtree(run.folder.data_dir(far))
    run.up().link("ocean", broker="b1")
    assert_refused(run.link("air"), 40)


@pytest.mark.parametrize("holders", [[0], [1], [0, 1]], ids=["near", "far", "both"])
@pytest.mark.parametrize("reader", [None, ACCEPTS], ids=["fail", "accept"])
def test_a_long_run_goes_on_beside_stuck_disks(begin, reader, holders):  # noqa: F811
    run, ocean, air = begin(air=reader)
    names = run.holders("air")
    spoil(run, "stuck", *(names[each] for each in holders))
    exchange(ocean, air, *range(30, 2000, 10))


def test_a_get_that_waits_for_the_disks_is_no_part_of_a_deadlock(story, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    text = model("ocean", puts=True, reads={"air": {}})
    run = story(text + model("air", puts=True, reads={"ocean": {}}), brokers=4)
    ocean, air = run.link("ocean"), run.link("air")
    put(ocean, 0), put(air, 0), read(air, 0), read(ocean, 0, input="air")
    spoil(run, "stuck", *EVERY_BROKER)
    put(ocean, 10)
    steps = Pending(ocean.get, "air", 10), Pending(lambda: (air.get("ocean", 10), put(air, 10)))
    wait_until(lambda: "cannot write to its disk" in cli("status", "--dir", run.dir).stdout)
    assert not any(step.done() for step in steps)
    mend(run)
    for step in steps:
        step.result()


def test_a_get_that_times_out_on_a_disk_says_so_and_is_unread(begin):  # noqa: F811
    run, ocean, air = begin()
    spoil(run, "stuck", *EVERY_BROKER)
    put(ocean, 30)

    def why():
        with pytest.raises(gridlink.Timeout) as error:
            air.get("ocean", 30, timeout=1)
        return str(error.value)

    wait_until(lambda: "to take a record of this read" in why())
    mend(run)
    read(air, 30)


def test_a_get_that_a_move_finds_on_stuck_disks_is_not_forgotten(saved):
    run, ocean, air = saved()
    spoil(run, "stuck", *run.holders("air"))
    put(ocean, 40)
    held = Pending(read, air, 40)
    run.kill_broker("b2")
    held.result()
    assert_one_version(run, [ocean, air])


@pytest.mark.parametrize("fault", ["stuck", "full"])
def test_a_former_holder_s_disk_does_not_displace_the_one_with_the_horizon(saved, fault):
    run, ocean, air = saved()
    former = run.holders("air")[1]
    os.kill(run.folder.card(former).pid, signal.SIGTERM)
    wait_until(lambda: stored(run, former) and former not in run.holders("air"))
    spoil(run, fault, "b2")
    exchange(ocean, air, 40)
    assert_one_version(run, [ocean, air])


@pytest.mark.parametrize("leaver", [0, 1], ids=["near leaves", "far leaves"])
@pytest.mark.parametrize("lost", [None, 0, 1], ids=["none lost", "near lost", "far lost"])
def test_after_a_power_cut_inside_a_move_the_last_read_is_known(saved, monkeypatch, leaver, lost):
    """The move stays open, between the next holder's write of the shard and of its horizons."""
    patient = "from gridlink.broker.storage import horizon_log; horizon_log.PATIENCE = 1000"
    monkeypatch.setattr(horizons, "_FAULTS", _FAULTS + patient)
    run, ocean, air = saved()
    exchange(ocean, air, 40)
    others = set(EVERY_BROKER) - set(holders := run.holders("air"))
    spoil(run, "stuck", *others)
    drain = run.start(gridlink_command("drain", holders[leaver], "--dir", run.dir))
    wait_until(lambda: [f for name in others for f in run.dir.glob(f"data/{name}/b2.*.horizons")])
    drain.kill()
    assert_one_version(run, [ocean, air], [] if lost is None else [holders[lost]])


def test_steps_go_on_when_every_disk_is_full(story, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(_FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    spoil(run := story(pair(max_behind=20)), "full", *EVERY_BROKER)
    exchange(run.link("ocean"), run.link("air"), *range(0, 2000, 10))


@pytest.fixture
def unknown(saved):
    run, ocean, air = saved()
    spoil(run, "full", *EVERY_BROKER)
    exchange(ocean, air, 40)
    restart(run, [ocean, air]).abort()
    assert_refused(air := run.link("air"), 40)
    air.abort()
    return run


def test_a_reader_whose_horizon_no_disk_has_is_refused_until_it_accepts(unknown):
    restart(unknown, [])
    assert_refused(unknown.link("air"), 40)
    unknown.down()
    put(with_lost_reads(unknown, "accept").up().link("ocean"), 40)
    air = unknown.link("air")
    assert all(air.get("ocean", t).repeated for t in range(air.next_time("ocean"), 50, 10))


def test_or_until_a_rewind(unknown):
    wait_until(lambda: cli("rewind", "--dir", unknown.dir).returncode == 0)
    put(unknown.link("ocean"), 40)
    read(air := unknown.link("air"), *range(air.next_time("ocean"), 50, 10))


def test_disks_that_have_room_again_catch_up(saved):
    run, ocean, air = saved()
    spoil(run, "full", *EVERY_BROKER)
    exchange(ocean, air, 40)
    mend(run)
    wait_until(lambda: all(horizon(run, name) == 40 for name in run.holders("air")))


@pytest.mark.parametrize("holder", [0, 1], ids=["near is stuck", "far is stuck"])
def test_a_stuck_disk_beside_a_full_one_hides_no_read(saved, holder):
    run, ocean, air = saved()
    holders = run.holders("air")
    spoil(run, "stuck", holders[holder]), spoil(run, "full", holders[1 - holder])
    exchange(ocean, air, 40)
    assert_one_version(run, [ocean, air])
