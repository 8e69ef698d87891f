import sys
from pathlib import Path

import pytest

from gridlink.launch.slurm.job import node_counts, seconds_left
from gridlink.wire.folder import RunFolder
from tests.harness import wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import EVERY_STEP, coupled, reads, token_file
from tests.support.slurm.cluster import CLUSTER, submit  # noqa: F401


def test_squeue_times():
    times = ["4:59", "1:00:00", "2-00:00:01", "UNLIMITED"]
    assert list(map(seconds_left, times)) == [299, 3600, 172801, float("inf")]


def test_cpus_of_unlike_nodes():
    assert list(map(node_counts, ["8", "72(x2),36"])) == [[8], [72, 72, 36]]


def test_a_job_survives_a_crashed_rank_and_a_killed_broker(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=5), up=False)
    (run.path / "crash-ocean-3-5").touch()
    (run.path / "hold-atmosphere-9").touch()
    cluster = submit(run)
    wait_until(lambda: (run.path / "atmosphere.0.held").exists() or not cluster.alive)
    assert sorted(card.machine for card in run.folder.cards()) == ["node1", "node2", "node3"]
    run.kill_broker("b0")
    (run.path / "hold-atmosphere-9").unlink()
    cluster.result()
    output = (run.path / "slurm-1.out").read_text()
    assert "Restarting it (1 of 5)" in output
    assert "All components finished" in output
    assert all(reads(run, "atmosphere", rank) == EVERY_STEP for rank in range(5))


def test_a_job_stops_near_its_limit_and_the_next_resumes_on_other_nodes(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=3), up=False)
    (run.path / "hold-ocean-6").touch()
    steer = """
        until [ -e atmosphere.2.reads ] && grep -qx 5 atmosphere.2.reads; do sleep 0.1; done
        until [ $(ls ocean.*.held | wc -l) = 3 ]; do sleep 0.1; done
        scontrol update nodename=node1 state=drain reason=test
        scontrol update jobid=1 timelimit=3:00
        until [ -e run/stopped ]; do sleep 0.1; done
        rm hold-ocean-6
    """
    submit(run, steer=steer).result()
    assert "Stopping near the wall-time limit" in (run.path / "slurm-1.out").read_text()
    assert "ocean 0 begins at 4" in (run.path / "slurm-2.out").read_text()
    assert sorted(card.machine for card in run.folder.cards()) == ["node2", "node3", "node4"]
    assert reads(run, "ocean") == [*range(6), *range(4, 12)]


def test_the_next_job_may_have_other_rank_counts(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=2), up=False)
    (run.path / "hold-ocean-6").touch()
    steer = """
        until [ -e ocean.1.held ] && grep -qx 5 atmosphere.1.reads; do sleep 0.1; done
        sed -i 's/ranks = 2/ranks = 5/' run.toml
        scontrol update jobid=1 timelimit=3:00
        until [ -e run/stopped ]; do sleep 0.1; done
        rm hold-ocean-6
        while squeue --noheader | grep -q .; do sleep 0.2; done
        gridlink rewind --dir run
        sbatch chain.sbatch run.toml run
    """
    submit(run, steer=steer).result()
    assert "rewind, or finish the job" in (run.path / "slurm-2.out").read_text()
    assert "All components finished" in (run.path / "slurm-3.out").read_text()
    assert reads(run, "atmosphere", 4) == list(range(4, 12))
    assert not run.folder.inheritance_dir.exists()


_SIGNALLED_AT_ITS_START = """
import runpy, signal
from gridlink.launch import local

def await_brokers(*arguments, real=local.await_brokers):
    real(*arguments)
    signal.raise_signal(signal.SIGTERM)

local.await_brokers = await_brokers
runpy.run_module("gridlink", run_name="__main__")
"""


def test_a_later_job_that_is_cancelled_as_its_brokers_start_ends_with_down(start_run, submit):  # noqa: F811
    run = start_run(coupled())
    run.down()
    (run.path / "signalled.py").write_text(_SIGNALLED_AT_ITS_START)
    job = f"{sys.executable} signalled.py run run.toml --dir run"
    sbatch = ["sbatch", "--wait", "--nodes=3", "--ntasks-per-node=4", "--wrap", job]
    assert run.start([CLUSTER, run.path / "slurm", *sbatch]).wait() == 143
    assert run.folder.stopped_file.exists()


def test_a_task_of_an_array_runs_whatever_defaults_the_user_has_set(start_run, submit, monkeypatch):  # noqa: F811
    run = start_run(coupled(), up=False)
    monkeypatch.setenv("SBATCH_ARRAY_INX", "3")
    filters = "SQUEUE_STATES=PENDING,SINFO_PARTITION=other,SLURM_CLUSTERS=test"
    monkeypatch.setenv("SBATCH_EXPORT", f"ALL,{filters},SLURM_EXACT=1,SLURM_EXCLUSIVE=1")
    submit(run).result()
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_node_may_know_its_own_name_only_as_loopback(start_run, submit, monkeypatch):  # noqa: F811
    run = start_run(coupled(ranks=5), up=False)
    monkeypatch.setenv("OWN_ADDRESS", "127.0.1.1")
    submit(run).result()
    hosts = [card.address.partition(":")[0] for card in run.folder.cards()]
    assert hosts == ["10.3.0.1", "10.3.0.2", "10.3.0.3"]
    assert reads(run, "atmosphere") == EVERY_STEP


def test_so_may_a_seed_that_is_started_by_hand(start_run, submit, monkeypatch):  # noqa: F811
    """Slurm only stands in for ssh here."""
    etcd_or_skip()
    run = start_run(coupled(), up=False)
    monkeypatch.setenv("OWN_ADDRESS", "127.0.1.1")
    machine = (
        f"{Path(sys.executable).parent}/gridlink broker run.toml --dir disk$SLURM_PROCID "
        f"--token-file {token_file(run)} --seeds node1:7700,node2:7700,node3:7700 "
        "--listen 0.0.0.0 --share $SLURM_PROCID/4"
    )
    run.start([CLUSTER, run.path / "slurm", "srun", "--nodes=4", "sh", "-c", machine]).result()
    cards = [card for index in range(4) for card in RunFolder(run.path / f"disk{index}").cards()]
    assert [card.address.partition(":")[0] for card in cards] == [f"10.2.0.{n}" for n in "1234"]
    assert reads(run, "atmosphere") == EVERY_STEP


def losing(node, log="run/logs/ocean.all.log"):
    """Words that cut a node off, end its processes and tell Slurm, once the ocean is at step 6.

    It is held there until `log` shows its restart, since Slurm takes a while to end the old ranks.
    """
    return f"""
        until [ $(ls ocean.*.held | wc -l) = 5 ]; do sleep 0.1; done 2>/dev/null
        ip -n {node} link set eth0 down
        ip -n {node} link set ib0 down
        kill -KILL $(ip netns pids {node})
        scontrol update nodename={node} state=down reason=test
        until [ "$(grep -sc "ocean . begins at 4" {log})" = 5 ]; do sleep 0.1; done
        rm hold-ocean-6
    """


@pytest.mark.parametrize("no_kill", [False, True])
def test_a_job_that_loses_the_seeds_node_is_requeued_and_resumes(start_run, submit, no_kill):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=5), up=False)
    (run.path / "hold-ocean-6").touch()
    submit(run, steer=losing("node1"), no_kill=no_kill).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()
    assert sorted(card.machine for card in run.folder.cards()) == ["node2", "node3", "node4"]
    assert all(reads(run, "ocean", rank) == [*range(6), *range(4, 12)] for rank in range(5))


def test_so_does_one_that_was_given_redecompose(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=5), up=False)
    (run.path / "hold-ocean-6").touch()
    submit(run, "--redecompose", steer=losing("node1")).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()


def test_a_job_that_outlives_a_node_leaves_the_rest_to_the_next(start_run, submit):  # noqa: F811
    run = start_run(coupled(checkpoints=True, ranks=5), up=False)
    (run.path / "hold-ocean-6").touch()
    submit(run, steer=losing("node2", "slurm-2.out"), no_kill=True, full=True).result()
    assert "Stopping since the job has lost a node" in (run.path / "slurm-1.out").read_text()
    assert "All components finished" in (run.path / "slurm-2.out").read_text()
    assert all(reads(run, "ocean", rank) == [*range(6), *range(4, 12)] for rank in range(5))


def test_a_job_that_was_submitted_from_a_step_uses_all_its_nodes(start_run, submit):  # noqa: F811
    run = start_run(coupled(), up=False)
    submit(run, within="srun").result()
    assert sorted(card.machine for card in run.folder.cards()) == ["node1", "node2", "node3"]
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_job_whose_gpus_only_one_component_would_get_is_refused(start_run, submit, monkeypatch):  # noqa: F811
    run = start_run(coupled(ranks=5), up=False)
    monkeypatch.setenv("SBATCH_GRES", "gpu:1")
    submit(run).result()
    assert "SLURM_STEP_GRES=none" in (run.path / "slurm-1.out").read_text()
    monkeypatch.setenv("SLURM_STEP_GRES", "none")
    submit(run).result()
    assert reads(run, "atmosphere") == EVERY_STEP


def test_components_with_nodes_of_their_own_have_their_gpus(start_run, submit, monkeypatch):  # noqa: F811
    run = start_run(coupled(ranks=3), up=False)
    monkeypatch.setenv("SBATCH_GRES", "gpu:1")
    submit(run).result()
    assert reads(run, "atmosphere") == EVERY_STEP


def test_a_total_of_gpus_is_refused_even_if_the_components_share_no_node(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
):
    run = start_run(coupled(ranks=1), up=False)
    monkeypatch.setenv("SBATCH_GPUS", "3")
    submit(run).result()
    assert "--gpus-per-task" in (run.path / "slurm-1.out").read_text()


def test_components_may_share_a_core_unless_slurm_must_place_them(start_run, submit, monkeypatch):  # noqa: F811
    """The job has 12 CPUs in 6 cores. Seven ranks take four of those, and five need three."""
    text = coupled(checkpoints=True, ranks=5).replace("ranks = 5", "ranks = 7", 1)
    run = start_run(text.replace('"60s"', '"10s"'), up=False)
    monkeypatch.setenv("THREADS_A_CORE", "2")
    monkeypatch.setenv("SBATCH_GRES", "gpu:1")
    monkeypatch.setenv("SLURM_STEP_GRES", "none")
    submit(run).result()
    output = (run.path / "slurm-1.out").read_text()
    assert "left no room for it" in output and "Restarting" not in output
    monkeypatch.delenv("SBATCH_GRES")
    submit(run).result()
    assert reads(run, "atmosphere") == EVERY_STEP
