"""A supervisor takes a run with `recover = "together"` back to its last cut by itself."""

import signal

import numpy as np
import psutil
import pytest
import xarray

from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support import experiment
from tests.support.experiment import DAY
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.rewind.inexact import require_one_version
from tests.support.slurm.cluster import submit  # noqa: F401

TEXT = experiment.run_file(8, settings='[storage]\nrecover = "together"')


def supervise(run, *options):
    return run.start(gridlink_command("run", run.file, "--dir", run.dir, *options))


def days(run):
    return np.array([xarray.load_dataset(f).x for f in sorted(run.dir.glob("archive/*.nc"))])


def kill_rank(run, component):
    rank = next(r for r in run.status().ranks if r.component == component)
    psutil.Process(rank.pid).kill()


def kill_at_once(run, brokers):
    for name in brokers:  # So that none outlives the other for long enough to be copied.
        run.pause_broker(name)
    run.kill_broker(*brokers)


@pytest.mark.parametrize("fault", ["model", "both copies", "all brokers", "stop", "archiver"])
def test_the_archive_is_that_of_an_unbroken_run(start_run, fault):
    unbroken, run = start_run(TEXT, up=False), start_run(TEXT, up=False)
    supervise(unbroken).result()
    (hold := run.path / f"hold-ocean-{5 * DAY}").touch()
    supervisor = supervise(run)
    wait_until((run.path / f"held-ocean-{5 * DAY}").exists)
    wait_until(lambda: run.status().components[0].restart_time == 4 * DAY)
    wait_until(lambda: len([*run.dir.glob("archive/*.nc")]) == 4)
    if fault == "stop":
        supervisor.popen.send_signal(signal.SIGTERM)
        supervisor.wait()
        supervisor = supervise(run)
    elif fault in ("model", "archiver"):
        kill_rank(run, "ocean" if fault == "model" else fault)
    else:
        kill_at_once(run, run.holders("ocean") if "copies" in fault else [*run.broker_processes()])
    hold.unlink()
    said = supervisor.result()
    assert ("Rewound to t=345600" in said) == (fault != "archiver")
    assert fault != "stop" or "exited" not in said
    assert len(days(unbroken)) == 7
    np.testing.assert_array_equal(days(run), days(unbroken))


def test_losses_of_both_copies_use_up_no_restarts_while_cuts_complete(start_run):
    text = TEXT.replace('"python', '"GRIDLINK_BROKER=b0 python')
    text = text.replace('2\ncommand = "gridlink', '1\ncommand = "GRIDLINK_BROKER=b4 gridlink')
    run = start_run(text, up=False)
    holds = [run.path / f"hold-ocean-{day * DAY}" for day in (3, 5, 7)]
    for hold in holds:
        hold.touch()
    supervisor = supervise(run, "--restarts", 2, "--brokers", 6)
    for losses, hold in enumerate(holds):
        wait_until((run.path / hold.name.replace("hold", "held")).exists)
        wait_until(lambda n=2 * losses + 2: len([*run.dir.glob("archive/*.nc")]) == n)
        wait_until(lambda n=2 * losses + 2: run.status().components[0].restart_time == n * DAY)
        kill_at_once(run, run.holders("archiver"))
        wait_until(
            lambda n=losses: supervisor.output.count("Rewound to") > n or not supervisor.alive
        )
        assert supervisor.alive, supervisor.output
        hold.unlink()
    supervisor.result()
    require_one_version(run, 8, run.dir)


_NOTING_ITS_END = """
import gridlink, os, pathlib, signal
if not (note := pathlib.Path("history")).exists():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    note.touch()
    signal.sigwait([signal.SIGTERM])
    note.write_text(str(len(gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).status().rewinds)))
    raise SystemExit(1)
"""


def test_a_rank_that_is_still_starting_is_ended_before_it_could_join_the_new_history(start_run):
    text = TEXT.replace('ranks = 2\ncommand = "', 'ranks = 1\ncommand = "python start.py && ', 1)
    run = start_run(text, up=False)
    (run.path / "start.py").write_text(_NOTING_ITS_END)
    (hold := run.path / "hold-air-0").touch()
    supervisor = supervise(run)
    wait_until(lambda: (run.path / "history").exists() and (run.path / "held-air-0").exists())
    wait_until(lambda: run.status().components[1].joined == 2)
    kill_rank(run, "air")
    hold.unlink()
    assert supervisor.result().count("Rewound to") == 1
    assert (run.path / "history").read_text() == "0"


def with_a_stand_in(start_run):
    """It takes no checkpoints, and has ranks on several machines."""
    text = TEXT.replace("--monthly", "--out archive").replace(
        "[components.air]",
        """inputs.sun = "sun.out"
[components.sun]
ranks = 5
command = "gridlink stand-in sun sun.nc --stamped instant"
outputs.out = { every = "1d", fields = ["x"] }
[components.air]""",
    )
    run = start_run(text, up=False)
    axes = {
        "time": ("time", np.arange(9.0), {"units": "days since 2030-01-29"}),
        "lat": ("lat", np.arange(-75.0, 90, 30), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(30.0, 360, 60), {"units": "degrees_east"}),
    }
    xarray.Dataset({"x": ([*axes], np.ones((9, 6, 6)))}, axes).to_netcdf(run.path / "sun.nc")
    for name in ("round-off", f"hold-ocean-{5 * DAY}"):
        (run.path / name).touch()
    return run, run.path / f"hold-ocean-{5 * DAY}"


def test_a_spare_takes_over_a_share_that_has_a_stand_in(start_run):
    (run, hold), seeds = with_a_stand_in(start_run), free_seeds()
    shares = "0/3", "1/3", "2/3", "spare"
    machines = [start_machine(run, seeds, index, share) for index, share in enumerate(shares)]
    wait_until(lambda: len([*run.path.glob("archive/*.nc")]) == 4)
    wait_until(lambda: "Standing by" in machines[3].output)
    assert "can be replaced" not in machines[3].output
    machines.pop(2).destroy()
    wait_until(lambda: "ewound to" in machines[0].output)
    hold.unlink()
    assert [machine.wait() for machine in machines] == [0] * 3, [m.output for m in machines]
    require_one_version(run, 8, run.path)


def test_a_lost_node_costs_a_slurm_job_one_rewind_and_no_refused_start(start_run, submit):  # noqa: F811
    run, hold = with_a_stand_in(start_run)
    steer = f"""
        until [ -e held-ocean-{5 * DAY} ]; do sleep 0.1; done
        ip -n node2 link set eth0 down
        ip -n node2 link set ib0 down
        kill -KILL $(ip netns pids node2)
        scontrol update nodename=node2 state=down reason=test
        until grep -qE 'Rewound to|Stopping' slurm-1.out; do sleep 0.1; done
        rm {hold.name}
    """
    submit(run, steer=steer, nodes=4, spares=1).result()
    said = (run.path / "slurm-1.out").read_text()
    assert said.count("Rewound to") == 1 and "All components finished" in said, said
    assert "ReplayMismatch" not in said
    require_one_version(run, 8, run.path)


_NODE2_AND_ITS_FAR_HOLDER = """
import gridlink
status = gridlink.RunHandle("run").status()
nodes = {broker.name: broker.machine for broker in status.brokers}
near, far = next(rank.holders for rank in status.ranks if nodes[rank.holders[0]] == "node2")
print(nodes[near], nodes[far])
"""


@pytest.mark.parametrize("full", [True, False], ids=["no room", "another spare"])
def test_a_chain_goes_on_when_a_node_is_lost_with_the_spare_that_held_its_copy(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
    full,
):
    monkeypatch.setenv("NODES", "6")
    run = start_run(TEXT, up=False)
    for name in ("round-off", hold := f"hold-ocean-{5 * DAY}"):
        (run.path / name).touch()
    steer = f"""
        until [ -s pair.py ] && python pair.py > victims; do sleep 0.1; done
        for node in $(cat victims); do ip netns pids $node; done > pids
        kill -STOP $(cat pids); kill -KILL $(cat pids)
        scontrol update nodename=$(tr ' ' , < victims) state=down reason=test
        rm {hold}
    """
    cluster = submit(run, steer=steer, nodes=4, spares=1 if full else 2, full=full)
    wait_until((run.path / hold.replace("hold", "held")).exists)
    (run.path / "pair.py").write_text(_NODE2_AND_ITS_FAR_HOLDER)
    cluster.result(3 * PATIENCE)
    assert ("that no spare can replace" in (run.path / "slurm-1.out").read_text()) == full
    assert "All components finished" in (run.path / f"slurm-{1 + full}.out").read_text()
    require_one_version(run, 8, run.dir)
