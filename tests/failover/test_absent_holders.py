"""No timeout gives up a broker that may only be cut off, and `down` says what has one copy."""

import os
import resource
import shutil
import time

import pytest

import gridlink
from gridlink.client import admin
from tests.harness import cli, gridlink_command, wait_until
from tests.support.mishaps import cut_power
from tests.support.stories import exchange, pair, put, read, table

LOST = 2
NAMES = {"b0", "b1", "b2"}
RUN = table("timeouts", lost=LOST) + pair(max_behind=10)
STEPS = 0, 10, 20, 30


def start(run, *names, env=None):
    for name in names:
        words = ["broker", run.file, "--dir", run.dir, "--name", name, "--machine", name]
        run.start(gridlink_command(*words), env=env)


def awaited(run):
    return [broker.name for broker in run.status().brokers if broker.awaited]


def restart_all_but_a_frozen_holder(story, text=RUN):
    run = story(text)
    ocean = run.link("ocean", broker="b0")
    put(ocean, *STEPS)
    frozen = run.holders("ocean")[1]
    run.pause_broker(frozen)
    for name in NAMES - {frozen}:
        run.pause_broker(name)
    run.kill_broker(*NAMES - {frozen})
    start(run, *NAMES - {frozen})
    assert wait_until(lambda: awaited(run)) == [frozen]
    return run, ocean, frozen


def test_acknowledged_puts_wait_for_a_holder_that_is_silent_while_two_brokers_restart(story):
    run, ocean, frozen = restart_all_but_a_frozen_holder(story)
    with pytest.raises((gridlink.NotSaved, gridlink.PeerLost), match=f"drain {frozen} --lost"):
        put(ocean, 40)
    with pytest.raises(gridlink.PeerLost, match=f"drain {frozen} --lost"):
        run.link("air")
    time.sleep(LOST)
    assert f"broker {frozen} has not" in cli("status", "--dir", run.dir).stdout
    run.resume_broker(frozen)
    wait_until(lambda: not awaited(run))
    put(ocean, 40)
    read(run.link("air"), *STEPS, 40)


@pytest.mark.parametrize("durability", ["auto", "disk"])
def test_an_operator_gives_up_a_silent_holder(story, durability):
    text = table("storage", durability=durability) + RUN
    run, _, frozen = restart_all_but_a_frozen_holder(story, text)
    refused = cli("drain", "b0", "--lost", "--dir", run.dir)
    assert refused.returncode and "b0 answers" in refused.stderr
    assert cli("drain", frozen, "--lost", "--dir", run.dir).returncode == 0
    ocean, air = run.link("ocean"), run.link("air")
    assert ocean.next_time("out") == (40 if durability == "disk" else 0)
    run.resume_broker(frozen)
    wait_until(lambda: frozen not in run.broker_processes())
    exchange(ocean, air, *STEPS, 40)


def test_a_run_goes_on_when_brokers_wake_that_were_frozen_while_the_coordinator_restarted(story):
    run = story(RUN)
    leader = next(broker.name for broker in run.status().brokers if broker.coordinator)
    home = min(NAMES - {leader})
    ocean, air = run.link("ocean", broker=home), run.link("air", broker=home)
    put(ocean, *STEPS)
    for name in NAMES - {leader}:
        run.pause_broker(name)
    run.kill_broker(leader)
    start(run, leader)
    wait_until(lambda: awaited(run))
    time.sleep(2 * LOST)
    for name in NAMES - {leader}:
        run.resume_broker(name)
    wait_until(lambda: not awaited(run))
    put(ocean, 40)
    read(air, *STEPS, 40)
    assert run.status().generation == 1


def test_a_holder_whose_lock_is_free_is_known_to_be_dead(story):
    run = story(RUN)
    ocean = run.link("ocean")
    put(ocean, *STEPS)
    missing = run.holders("ocean")[1]
    cut_power(run, [ocean])
    start(run, *NAMES - {missing})
    exchange(run.link("ocean"), run.link("air"), *STEPS)


def test_a_holder_whose_slurm_job_has_ended_is_known_to_be_dead(story, tmp_path, monkeypatch):
    """It is frozen, and so keeps its lock, as it would seem to on another node."""
    squeue, state = tmp_path / "bin" / "squeue", tmp_path / "state"
    squeue.parent.mkdir()
    squeue.write_text(f'#!/bin/sh\ncase "$*" in *--jobs=41*) cat {state};; esac\n')
    squeue.chmod(0o755)
    state.write_text("COMPLETING\n")
    monkeypatch.setenv("PATH", f"{squeue.parent}:{os.environ['PATH']}")
    monkeypatch.setenv("SLURM_JOB_ID", "41")
    every = {"checkpoint_every": 100}  # Only such a run keeps a job's puts in memory.
    settings = table("storage", recover="together") + table("timeouts", lost=LOST)
    run = story(settings + pair(every, every, max_behind=10))
    ocean = run.link("ocean", broker="b0")
    put(ocean, *STEPS)
    missing = run.holders("ocean")[1]
    for name in NAMES:
        run.pause_broker(name)
    run.kill_broker(*NAMES - {missing})
    start(run, *NAMES - {missing}, env={"SLURM_JOB_ID": "42"})
    wait_until(lambda: awaited(run))
    time.sleep(2 * LOST)
    assert awaited(run) == [missing]
    state.write_text("TIMEOUT\n")
    wait_until(lambda: not awaited(run))
    assert cli("rewind", "--dir", run.dir).returncode == 0
    exchange(run.link("ocean"), run.link("air"), *STEPS)


def fill_disk(run, name):
    run.broker_processes()[name].rlimit(resource.RLIMIT_FSIZE, (0, 0))


def kill(run, name):
    run.kill_broker(name)


@pytest.mark.parametrize("mishap", [fill_disk, kill])
def test_down_makes_the_second_copy_elsewhere(story, mishap):
    run = story(RUN, brokers=5)
    put(run.link("ocean", broker="b3"), *STEPS)
    other = run.holders("ocean")[1]
    mishap(run, "b3")
    assert cli("down", "--dir", run.dir).returncode == 0
    shutil.rmtree(run.folder.data_dir(other))
    read(run.up().link("air"), *STEPS)


def test_down_makes_the_second_copy_elsewhere_while_a_holder_is_silent(story):
    """`gridlink down` would wake a broker of its own machine."""
    run = story(RUN, brokers=5)
    put(run.link("ocean", broker="b3"), *STEPS)
    other = run.holders("ocean")[1]
    run.pause_broker("b3")
    admin.stop(run.folder, keep_status=False)
    run.kill_broker("b3")
    run.down()
    shutil.rmtree(run.folder.data_dir(other))
    read(run.up().link("air"), *STEPS)


@pytest.mark.parametrize("mishap", [fill_disk, kill])
def test_down_fails_and_names_the_only_copy_if_no_other_broker_can_take_one(story, mishap):
    run = story(RUN, brokers=2)
    put(run.link("ocean"), *STEPS)
    run.holders("ocean")
    leader = next(broker.name for broker in run.status().brokers if broker.coordinator)
    mishap(run, victim := "b1" if leader == "b0" else "b0")
    down = cli("down", "--dir", run.dir)
    assert down.returncode and f"have one, on broker {leader}, since {victim}" in down.stderr
    assert not run.broker_processes()
    read(run.up().link("air"), *STEPS)
