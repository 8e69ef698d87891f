"""A machine with no broker as the run ends has the same exit status as the others."""

import os
import signal
from functools import partial

import psutil
import pytest

from gridlink.client import admin
from gridlink.launch.supervision.end_watch import EndWatch
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, cli, results, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import coupled, free_seeds, start_machine

_SLOW_START = """
import atexit, os, signal, sys, time

while "gridlink.launch.broker_config" in sys.orig_argv and (
    os.path.exists({!r}) or os.path.exists(sys.orig_argv[-2] + ".slow-start")
):
    time.sleep(0.1)

def outlast_the_seeds():
    "As a thread that is stuck in a write does, until the supervisor has made up its mind."
    while os.path.exists(sys.orig_argv[-2] + ".slow-exit") and signal.SIGTERM not in received:
        time.sleep(0.1)

def set_noting_handler(number, handler, set_handler=signal.signal):
    "The one SIGTERM may come before the broker begins to exit."
    def note(number, frame):
        received.add(number)
        handler(number, frame)
    return set_handler(number, note if callable(handler) else handler)

if "gridlink.launch.broker_config" in sys.orig_argv:
    received, signal.signal = set(), set_noting_handler
    atexit.register(outlast_the_seeds)
"""


@pytest.fixture
def held(start_run, tmp_path):
    """The last machine has no ranks."""
    etcd_or_skip()
    run, seeds = start_run(coupled(True, ranks=1).replace('"60s"', '"8s"'), up=False), free_seeds()
    (tmp_path / "sitecustomize.py").write_text(_SLOW_START.format(str(run.path / "slow-start")))
    run.start = partial(run.start, env={"PYTHONPATH": str(tmp_path)})
    (run.path / "hold-ocean-6").touch()
    machines = [start_machine(run, seeds, *m) for m in enumerate(["0/4", "1/4", "3/4", "2/4"])]
    wait_until((run.path / "ocean.0.held").exists)
    status = partial(admin.status, RunFolder(run.path / "disk0"), PATIENCE)
    wait_until(lambda: len(status().brokers) == 4)
    return run, seeds, machines


@pytest.mark.parametrize("end", ["finish", "down", "power cut"])
def test_a_spare_that_was_not_needed(held, end):
    run, seeds, machines = held
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: "Standing by" in spare.output)
    if end == "finish":
        (run.path / "hold-ocean-6").unlink()
    elif end == "down":
        cli("down", "--dir", run.path / "disk0")
    else:
        for machine in machines[:3]:
            machine.destroy()
    assert spare.wait() == {"finish": 0, "down": 1, "power cut": 75}[end], spare.output


def test_a_spare_that_comes_second_to_a_restarted_broker_stands_by_again(held):
    def has(disk):
        brokers = admin.status(RunFolder(run.path / "disk0"), PATIENCE).brokers
        return any(b.state == "up" and b.pid != first and disk in b.data_dir for b in brokers)

    run, seeds, machines = held
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: "Standing by" in spare.output)
    (run.path / "disk3.slow-start").touch(), (run.path / "disk4.slow-start").touch()
    os.kill(first := RunFolder(run.path / "disk3").card("m3").pid, signal.SIGKILL)
    wait_until(lambda: "Taking over" in spare.output)
    (run.path / "disk3.slow-start").unlink()
    wait_until(lambda: has("disk3"))
    (run.path / "disk4.slow-start").unlink()
    wait_until(lambda: spare.output.count("Standing by") == 2 or not spare.alive)
    assert spare.alive, spare.output
    machines[3].destroy()
    wait_until(lambda: has("disk4"))
    (run.path / "hold-ocean-6").unlink()
    assert [each.wait() for each in (*machines[:3], spare)] == [0] * 4, spare.output


def test_a_spare_that_loses_the_voters_as_it_takes_over_asks_for_a_next_job(held):
    run, seeds, machines = held
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: "Standing by" in spare.output)
    (run.path / "disk4.slow-start").touch()
    machines[2].destroy()
    wait_until(lambda: "Taking over" in spare.output)
    machines[1].destroy()
    (run.path / "disk4.slow-start").unlink()
    assert [each.wait() for each in (machines[0], machines[3], spare)] == [75] * 3, spare.output


def test_the_end_is_heard_beside_a_seed_that_is_frozen(held):
    run, _, machines = held
    folder = RunFolder(run.path / "disk3")
    psutil.Process(RunFolder(run.path / "disk1").card("m1").pid).suspend()
    watches = [EndWatch(folder) for _ in range(20)]
    for watch in watches:
        watch.start()
    wait_until(lambda: any(b.state == "down" for b in admin.status(folder, PATIENCE).brokers))
    cli("down", "--dir", run.path / "disk0")
    machines[0].wait(), machines[2].wait()
    assert all(watch.wait(PATIENCE / 10) is False for watch in watches)


def test_a_spare_outwaits_seeds_that_are_frozen(held):
    run, seeds, _ = held
    spare = start_machine(run, seeds, 4, "spare")
    wait_until(lambda: "Standing by" in spare.output)
    frozen = [psutil.Process(RunFolder(run.path / f"disk{i}").card(f"m{i}").pid) for i in range(3)]
    for seed in frozen:
        seed.suspend()
    wait_until(lambda: "No coordinator" in spare.output or not spare.alive)
    for seed in frozen:
        seed.resume()
    admin.status(RunFolder(run.path / "disk0"), PATIENCE)
    assert spare.alive, spare.output


def test_a_machine_whose_broker_is_slow_to_start_again(held):
    run, _, machines = held
    (run.path / "slow-start").touch()
    os.kill(RunFolder(run.path / "disk3").card("m3").pid, signal.SIGKILL)
    (run.path / "hold-ocean-6").unlink()
    results(machines)


def freeze_a_seed(run):
    broker = psutil.Process(RunFolder(run.path / "disk0").card("m0").pid)
    broker.parent().suspend(), broker.suspend()
    status = partial(admin.status, RunFolder(run.path / "disk1"), PATIENCE)
    wait_until(lambda: any(broker.state == "down" for broker in status().brokers))


def test_a_spare_leaves_beside_a_seed_that_stays_frozen(held):
    run, seeds, _ = held
    spares = [start_machine(run, seeds, index, "spare") for index in (4, 5)]
    wait_until(lambda: all("Standing by" in spare.output for spare in spares))
    freeze_a_seed(run)
    cli("down", "--dir", run.path / "disk1")
    assert {spare.wait() for spare in spares if "Taking over" not in spare.output} == {1}


@pytest.mark.parametrize("end", ["finish", "down"])
def test_so_does_a_machine_whose_broker_missed_the_end(held, end):
    run, _, machines = held
    status = partial(admin.status, RunFolder(run.path / "disk1"), PATIENCE)
    wait_until(lambda: {b.name for b in status().brokers if b.unfinished} == {"m1", "m2"})
    freeze_a_seed(run)
    (run.path / "slow-start").touch()
    os.kill(RunFolder(run.path / "disk3").card("m3").pid, signal.SIGKILL)
    wait_until(lambda: "m3 died" in machines[3].output)
    if end == "down":
        cli("down", "--dir", run.path / "disk1")
    (run.path / "hold-ocean-6").unlink()
    statuses = [machine.wait() for machine in machines[1:3]]
    (run.path / "slow-start").unlink()
    assert [*statuses, machines[3].wait()] == [end == "down"] * 3, machines[3].output
    assert ("The run was stopped" in machines[3].output) == (end == "down")


def test_a_machine_whose_broker_has_heard_of_the_end_but_cannot_exit(held):
    run, _, machines = held
    (run.path / "disk3.slow-exit").touch()
    (run.path / "hold-ocean-6").unlink()
    results(machines)


def test_a_machine_whose_broker_is_away_as_the_run_finishes_exits_with_0(held):
    run, _, (*others, late) = held
    status = partial(admin.status, RunFolder(run.path / "disk0"), PATIENCE)
    wait_until(lambda: {b.name for b in status().brokers if b.unfinished} == {"m1", "m2"})
    late.pause(), os.kill(RunFolder(run.path / "disk3").card("m3").pid, signal.SIGKILL)
    (run.path / "hold-ocean-6").unlink()
    results(others)
    late.resume()
    assert late.wait() == 0, late.output


def test_the_seeds_of_a_finished_run_stay_for_a_machine_that_is_silent(start_run):
    etcd_or_skip()
    run, seeds = (
        start_run(coupled(True, ranks=1).replace('"60s"', '"600s"'), up=False),
        free_seeds(),
    )
    (run.path / "hold-ocean-6").touch()
    machines = [start_machine(run, seeds, *m) for m in enumerate(["0/4", "1/4", "3/4", "2/4"])]
    wait_until((run.path / "ocean.0.held").exists)
    status = partial(admin.status, first := RunFolder(run.path / "disk0"), PATIENCE)
    wait_until(lambda: {b.name for b in status().brokers if not b.unfinished} == {"m0", "m3"})
    machines[3].pause()
    (silent := psutil.Process(RunFolder(run.path / "disk3").card("m3").pid)).suspend()
    (run.path / "hold-ocean-6").unlink()
    logs = list(run.path.glob("disk*/logs/m?.log"))
    wait_until(lambda: any("waits to tell machine m3" in log.read_text() for log in logs))
    assert admin.await_end(first, seeds.split(",")[0], 1, PATIENCE).finished
    silent.resume(), machines[3].resume()
    results(machines)


def test_after_down_a_machine_ends_its_rank_that_hangs(held):
    run, _, machines = held
    cli("down", "--dir", run.path / "disk0")
    assert [machine.wait() for machine in machines] == [1] * 4
