"""Under Slurm, `run` goes by the job's nodes and the ranks themselves, and not by srun alone."""

import os
from contextlib import suppress

import psutil
import pytest

from gridlink.launch.slurm.job import Job
from tests.harness import wait_until
from tests.support.launch.runs import EVERY_STEP, STEPS, reads
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.held import ONE_WAY, held
from tests.support.slurm.spares import lose


def test_a_component_that_ends_with_its_node_has_not_finished(start_run, submit):  # noqa: F811
    run = start_run(ONE_WAY.replace('"10s"', '"60s"'), up=False)
    steer = held(run, STEPS - 1) + lose("node2", noticed=True) + f"rm hold-viewer-{STEPS - 1}"
    submit(run, spares=1, steer=steer).result()
    assert "node3 takes its place" in (run.path / "slurm-1.out").read_text()
    assert all(sorted(set(reads(run, "viewer", rank))) == EVERY_STEP for rank in range(4))


def test_a_node_whose_broker_was_drained_is_not_lost(start_run, submit):  # noqa: F811
    run = start_run(ONE_WAY.replace("ranks = 4", "ranks = 4\ncheckpoint_every = 4"), up=False)
    (run.path / "crash-viewer-0-2").touch()
    (run.path / "hold-viewer-6").touch()
    steer = (
        held(run, 1)
        + """
        gridlink drain b1 --dir run
        rm viewer.*.held hold-viewer-1
        until grep -q "Restarting it" slurm-1.out; do sleep 0.1; done
        timeout 15 sh -c 'until grep -q "lost a node" slurm-1.out; do sleep 0.1; done'
        rm hold-viewer-6
    """
    )
    submit(run, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()


@pytest.mark.parametrize("nodes", [2, 3])
def test_a_crash_while_a_node_is_missing_leaves_the_run_to_the_next_job(
    start_run,
    submit,  # noqa: F811
    nodes,
):
    run = start_run(ONE_WAY.replace("ranks = 4", "ranks = 4\ncheckpoint_every = 4"), up=False)
    steer = held(run, 1) + lose("node2", noticed=False)
    steer += """
        until grep -Eq "Submitted batch job 2|RunFailed|NotSaved" slurm-1.out; do sleep 0.1; done
        rm hold-viewer-1
        scontrol update nodename=node2 state=down reason=test
    """
    submit(run, "--restarts=0", no_kill=True, full=True, nodes=nodes, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-2.out").read_text()


def test_a_spare_takes_over_a_node_whose_tasks_were_killed(start_run, submit):  # noqa: F811
    """Slurm's own daemons live to report that, as they may for a moment on a dying node."""
    run = start_run(ONE_WAY.replace('"10s"', '"60s"'), up=False)
    steer = f"""
        {held(run, STEPS - 1)}
        for pid in $(ip netns pids node2); do
            if grep -qs gridlink.launch /proc/$pid/cmdline; then doomed="$doomed $pid"; fi
        done
        kill -KILL $doomed
        until grep -Eq "takes its place|RunFailed|Stopping" slurm-1.out; do sleep 0.1; done
        rm hold-viewer-{STEPS - 1}
    """
    submit(run, spares=1, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()


def test_a_spare_that_was_cut_off_for_a_moment_is_still_used(start_run, submit):  # noqa: F811
    run = start_run(ONE_WAY.replace('"10s"', '"30s"'), up=False)
    steer = f"""
        {held(run, STEPS - 1)}
        ip -n node3 link set ib0 down
        until grep -q "It ran no ranks" slurm-1.out; do sleep 0.1; done
        ip -n node3 link set ib0 up
        until gridlink status --dir run | grep -q "Two copies for 8 of 8" &&
            ! gridlink status --json --dir run | grep -q '"down"'; do sleep 0.1; done
        {lose("node2", noticed=True)}
        rm hold-viewer-{STEPS - 1}
    """
    submit(run, spares=1, steer=steer).result()
    assert "node3 takes its place" in (run.path / "slurm-1.out").read_text()


def test_the_loss_of_both_holders_leaves_the_run_to_the_next_job(start_run, submit):  # noqa: F811
    text = ONE_WAY.replace("ranks = 4", "ranks = 4\ncheckpoint_every = 4")
    run = start_run(text, up=False)
    cut = "ip -n node2 link set ib0 down & ip -n node3 link set ib0 down; wait"
    steer = f"""
        {held(run, 1)}
        {cut}
        until grep -Eq "Stopping since|RunFailed" slurm-1.out; do sleep 0.1; done
        scancel 1
    """
    submit(run, "--restarts=0", no_kill=True, steer=steer).result()
    assert "Stopping since the job has lost a node" in (run.path / "slurm-1.out").read_text()


def test_every_rank_has_time_to_handle_sigterm(start_run, submit):  # noqa: F811
    run = start_run('[components.a]\nranks = 2\ncommand = "sh rank"', up=False)
    (run.path / "rank").write_text("""
        trap 'sleep $GRIDLINK_RANK; touch $GRIDLINK_RANK.handled; exit' TERM
        touch $GRIDLINK_RANK.ready
        while :; do sleep 0.1; done
    """)
    cluster = submit(run)
    wait_until(lambda: len(list(run.path.glob("*.ready"))) == 2)
    for process in psutil.Process(cluster.pid).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if "gridlink run run.toml" in " ".join(process.cmdline()):
                process.terminate()
    cluster.result()
    assert len(list(run.path.glob("*.handled"))) == 2


_SQUEUE = """#!/bin/sh
case "$*" in *--jobs=7\\ *) ;; *) echo "Invalid job id" >&2; exit 1 ;; esac
own="$STATE 10:00 $LEFT"
other="$STATE 10:00 3 g"
case "$*" in *--sort=i*) echo "$own"; echo "$other" ;; *) echo "$other"; echo "$own" ;; esac
"""


@pytest.mark.parametrize(
    ("state", "left", "nodes"),
    [
        ("RUNNING", "2 a,b", ["a", "b"]),
        ("RUNNING", "1 a", ["a"]),
        ("COMPLETING", "1 a", ["a", "b"]),
    ],
)
def test_squeue_is_asked_about_this_job_alone(tmp_path, monkeypatch, state, left, nodes):
    """It was submitted from an array, and is the first component of a heterogeneous job."""
    scripts = {"squeue": _SQUEUE, "scontrol": '#!/bin/sh\necho "$3" | tr , " "\n'}
    for name, text in scripts.items():
        (tmp_path / name).touch(0o700)
        (tmp_path / name).write_text(text)
    job = {"JOB_ID": "7", "JOB_NODELIST": "a,b", "JOB_CPUS_PER_NODE": "4(x2)"}
    for name, value in (job | {"ARRAY_JOB_ID": "1", "ARRAY_TASK_ID": "0"}).items():
        monkeypatch.setenv(f"SLURM_{name}", value)
    for name, value in {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "STATE": state,
        "LEFT": left,
    }.items():
        monkeypatch.setenv(name, value)
    assert Job().what_is_left() == (600, nodes)
