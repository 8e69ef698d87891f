import shutil
import stat
import subprocess
import sys

import numpy as np
import pytest

import gridlink
from gridlink.launch import local
from gridlink.launch.local import is_alive
from tests.harness import cli, gridlink_command, results, wait_until

RUN = """
[timeouts]
lost = "60s"

[components.ocean]
ranks = 1
outputs.surface = { every = 10, fields = ["sst", "u"] }

[components.viewer]
ranks = 1
inputs.sea = "ocean.surface"
"""
GRID = gridlink.Grid.rectilinear([0, 180, 360], [-90, 90])


def pids(run):
    return {name: process.pid for name, process in run.broker_processes().items()}


def put(link, t):
    link.put("surface", t, {"sst": np.full((1, 2), 280.0 + t), "u": np.zeros((1, 2))})


def test_up_returns_when_all_serve_and_down_leaves_no_process(start_run):
    run = start_run(RUN, up=False)
    assert cli("up", run.file, "--dir", run.dir, "--brokers", 4).returncode == 0
    assert {b.name: b.pid for b in run.status().brokers if b.state == "up"} == pids(run)
    assert len(pids(run)) == 4
    assert stat.S_IMODE(run.folder.token_file.stat().st_mode) == 0o600
    brokers = list(run.broker_processes().values())
    family = brokers + [child for broker in brokers for child in broker.children()]
    family.append(brokers[0].parent())
    assert cli("down", "--dir", run.dir).returncode == 0
    assert not any(map(is_alive, family))
    assert not any(broker.is_running() for broker in brokers)
    assert cli("down", "--dir", run.dir).returncode == 0


def test_up_again_starts_only_the_missing_broker_even_with_its_data_gone(start_run):
    run = start_run(RUN)
    before = pids(run)
    run.kill_broker("b1")
    shutil.rmtree(run.folder.data_dir("b1"), ignore_errors=True)
    run.up()
    after = pids(run)
    assert [name for name in after if after[name] != before[name]] == ["b1"]


def test_two_ups_at_once_start_one_set_of_brokers(start_run):
    run = start_run(RUN, up=False)
    results([run.start(gridlink_command("up", run.file, "--dir", run.dir)) for _ in range(2)])
    assert {b.name: b.pid for b in run.status().brokers} == pids(run)
    assert not any("already running" in log.read_text() for log in run.dir.glob("logs/*"))


def test_the_next_job_reads_what_the_last_one_put(start_run):
    run = start_run(RUN)
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 0)
        put(ocean, 10)
    run.down()
    run.file.write_text(RUN.replace("60s", "90s").replace('"sst", "u"', '"u", "sst"'))
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    assert run.folder.manifest().run.lost == 90
    with run.join("viewer", grid=GRID) as viewer:
        assert [viewer.get("sea", t)["sst"].max() for t in (0, 10)] == [280, 290]


@pytest.mark.parametrize("dead", [["b0"], ["b0", "b1", "b2"]])
def test_down_succeeds_with_brokers_dead(start_run, dead):
    run = start_run(RUN)
    run.kill_broker(*dead)
    assert cli("down", "--dir", run.dir).returncode == 0
    assert not pids(run)
    assert run.folder.stopped_file.exists()


def test_down_wakes_a_frozen_broker_to_stop_it(start_run):
    run = start_run(RUN)
    run.pause_broker("b2")
    run.down()
    assert not pids(run)


def test_down_spares_a_stranger_whose_pid_is_on_a_card(start_run):
    run = start_run(RUN)
    stranger = run.start([sys.executable, "-c", "import time; time.sleep(600)"])
    old = pids(run)["b2"]
    run.kill_broker("b2")
    card = run.dir / "brokers/b2.json"
    card.write_text(card.read_text().replace(f'"pid":{old}', f'"pid":{stranger.pid}'))
    assert run.folder.card("b2").pid == stranger.pid
    run.down()
    assert stranger.alive


REUSES_A_PID = """
import os, shutil, subprocess, sys
from pathlib import Path
from gridlink.launch import local, strays
from gridlink.launch.launcher import LocalLauncher
from tests.harness import Run, wait_until

def echo_with_pid(pid):
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
    echo = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0)
    assert echo.pid == pid
    return echo
"""
STOPS_BESIDE_A_STRANGER = """
def await_a_slow_writer(folder, running, real=local.await_writers):
    global stranger
    real(folder, running)
    wait_until(lambda: not first.is_running() and not running())
    stranger = echo_with_pid(first.pid)
    if sys.argv[1] == "removed":
        shutil.rmtree(run.dir)

run = Run(os.getcwd(), Path("run.toml").read_text())
(launcher := LocalLauncher(run.spec, run.folder)).start()
run.folder.hold()
first, local.await_writers = launcher._brokers["b0"], await_a_slow_writer
try:
    launcher.stop(failed=False)
except local.NotSaved:
    assert run.folder.removed
assert stranger.communicate(b"alive")[0]
"""
ENDS_TWO_STRAYS = """
import time
os.setpgid(0, 0)
for life in range(2):
    stray = echo_with_pid(500)
    strays.Strays({os.getpid(): False}).kill()
    assert not stray.communicate(b"alive")[0], life
    time.sleep(0.02)  # Start times are in hundredths of a second.
"""


def with_pids_of_its_own(run, script, *arguments):
    apart = "unshare", "--pid", "--kill-child", "--mount-proc"
    probe = *apart, "sh", "-c", "echo 9 > /proc/sys/kernel/ns_last_pid"
    if not shutil.which("unshare") or subprocess.run(probe).returncode:
        pytest.skip("needs the right to make namespaces")
    run.start([*apart, sys.executable, "-c", REUSES_A_PID + script, *arguments]).result()


@pytest.mark.parametrize("folder", ["kept", "removed"])
def test_a_stop_spares_a_stranger_that_gets_the_pid_of_a_broker_meanwhile(start_run, folder):
    with_pids_of_its_own(start_run(RUN, up=False), STOPS_BESIDE_A_STRANGER, folder)


def test_a_stray_is_ended_though_an_earlier_process_had_its_pid(start_run):
    with_pids_of_its_own(start_run(RUN, up=False), ENDS_TWO_STRAYS)


def test_a_resumed_run_may_not_change_its_beginning_or_lose_brokers(start_run):
    run = start_run(RUN)
    run.file.write_text(RUN.replace("60s", "5s"))
    assert "gridlink down" in cli("up", run.file, "--dir", run.dir).stderr
    run.down()
    assert "data of 3 brokers" in cli("up", run.file, "--dir", run.dir, "--brokers", 2).stderr
    run.file.write_text("run.begin = 20\n" + RUN)
    refused = cli("up", run.file, "--dir", run.dir)
    assert "run.begin was 0 and is now 20" in refused.stderr
    assert refused.returncode == 1
    assert not pids(run)


def test_memory_only_copies_are_refused_on_one_machine(start_run):
    with pytest.raises(gridlink.ConfigError, match="needs brokers on two machines"):
        start_run(RUN + '[storage]\ndurability = "memory"', simulate_machines=False)


@pytest.mark.parametrize("victims", [["b0"], ["b0", "b1", "b2"]], ids=len)
def test_brokers_that_are_killed_before_up_has_seen_them_start_again(
    start_run, victims, monkeypatch
):
    def after_a_kill(*arguments, real=local.await_brokers):
        real(*arguments)
        run.kill_broker(*victims)
        real(*arguments)

    run = start_run(RUN, up=False)
    monkeypatch.setattr(local, "await_brokers", after_a_kill)
    assert len(pids(run.up())) == 3
    run.join("ocean", grid=GRID).close()


def test_a_broker_that_cannot_start_is_named_and_the_others_are_stopped(start_run):
    run = start_run(RUN, up=False)
    (run.dir / "brokers/b1.json").mkdir(parents=True)
    with pytest.raises(gridlink.GridlinkError, match=r"(?s)Broker b1 did not start.*b1\.json"):
        run.up()
    assert not pids(run)


def test_detach_frees_a_producer_from_a_consumer_that_never_came(start_run):
    run = start_run(RUN)

    def ocean():
        with gridlink.join("ocean", rank=0, grid=GRID) as link:
            for t in range(0, 100, 10):
                put(link, t)
        return t

    producer = run.spawn(ocean)
    wait_until(lambda: any(rank.state == "waiting" for rank in run.status().ranks))
    assert cli("detach", "viewr", "--dir", run.dir).returncode == 1
    assert "ocean has no inputs" in cli("detach", "ocean", "--dir", run.dir).stderr
    assert cli("detach", "viewer", "--dir", run.dir).returncode == 0
    assert producer.result() == 90


def test_a_broker_added_and_another_drained_lose_no_step(start_run):
    run = start_run(RUN)
    with run.join("ocean", grid=GRID) as ocean:
        put(ocean, 0)
        run.start(gridlink_command("broker", run.file, "--dir", run.dir, "--name", "spare"))
        wait_until(lambda: "spare" in [b.name for b in run.status().brokers if b.state == "up"])
        leaving = run.holders("ocean")[1]
        assert cli("drain", leaving, "--dir", run.dir).returncode == 0
        assert leaving not in run.holders("ocean")
        put(ocean, 10)
    with run.join("viewer", grid=GRID) as viewer:
        assert [viewer.get("sea", t)["sst"].max() for t in (0, 10)] == [280, 290]


def test_drain_does_not_wait_for_a_run_that_has_stopped(start_run):
    run = start_run(RUN)
    run.down()
    drain = cli("drain", "b1", "--dir", run.dir)
    assert drain.returncode == 1 and "has stopped" in drain.stderr
