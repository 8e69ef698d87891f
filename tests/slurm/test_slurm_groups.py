"""Heterogeneous jobs, and jobs as a centre's habits leave them."""

import os
import shutil
import sys
from pathlib import Path

import pytest

from gridlink.errors import ConfigError
from tests.support.launch.runs import EVERY_STEP, MODEL, STEPS, coupled, reads
from tests.support.slurm.cluster import CLUSTER, submit  # noqa: F401
from tests.support.slurm.launchers import hosts, launched
from tests.support.slurm.spares import AT_STEP_6, lose, restarted

pytestmark = pytest.mark.usefixtures("submit")

GROUPS = "--nodelist=node[3-4] --ntasks-per-node=2 --cpus-per-task=2", "hetjob"
WITH_GPUS = "--nodelist=node[1-2] --ntasks-per-node=4 --gres=gpu:1"
RUN = "gridlink run run.toml --dir run"


def in_group(number, text):
    return text.replace("[components.ocean]", f"[components.ocean]\nhet_group = {number}")


def job(run, *options, body=RUN, steer=""):
    """Gives what the first job has written."""
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    setting = f"export PATH={path} SLURM_CONF={run.path}/slurm/slurm.conf"
    lines = "#!/bin/bash", *(f"#SBATCH {option}" for option in options), setting, body, ""
    (run.path / "job.sbatch").write_text("\n".join(lines))
    session = f"""{setting}
        sbatch job.sbatch || exit
        {steer}
        while squeue --noheader --states=pending,running | grep -q .; do sleep 0.1; done
    """
    run.start([CLUSTER, run.path / "slurm", "bash", "-c", session]).result()
    return (run.path / "slurm-1.out").read_text()


@pytest.mark.parametrize(
    "launcher",
    ["", "mpirun -n 4", f"{shutil.which('srun')} -n 4", "srun --exact -N 2 -n 4 -m cyclic"],
)
def test_each_component_runs_in_its_group(start_run, monkeypatch, launcher):
    run = start_run(in_group(1, launched(launcher, monkeypatch, 4)), up=False)
    assert "All components finished" in job(run, *GROUPS, WITH_GPUS)
    assert hosts(run, "ocean") == {"node1": 2, "node2": 2}
    assert hosts(run, "atmosphere") == {"node3": 2, "node4": 2}
    places = {card.machine: card.share for card in run.folder.cards()}
    assert places == {"node3": "", "node4": "1/4", "node1": "2/4", "node2": "3/4"}
    assert all(reads(run, "atmosphere", rank) == EVERY_STEP for rank in range(4))


@pytest.mark.parametrize("noticed", [False, True])
def test_a_lost_node_is_replaced_by_the_spare_of_its_group(start_run, noticed):
    run = start_run(in_group(1, coupled(checkpoints=True, ranks=4)), up=False)
    (run.path / "hold-ocean-6").touch()
    steer = AT_STEP_6 + lose("node3", noticed) + restarted(4) + "rm hold-ocean-6"
    group = "--nodes=2 --ntasks-per-node=4 --no-kill"
    said = job(run, group, "hetjob", group, body=f"{RUN} --spares 1", steer=steer)
    assert "All components finished" in said
    assert hosts(run, "ocean", 4) == {"node4": 4}
    assert all(reads(run, "atmosphere", rank) == EVERY_STEP for rank in range(4))


def test_a_group_that_the_job_lacks_is_refused(start_run):
    run = start_run(in_group(2, coupled()), up=False)
    assert "the job's last group is 1" in job(run, *GROUPS, WITH_GPUS)
    assert not run.folder.brokers()


@pytest.mark.parametrize("number", ["-1", "true", '"gpu"'])
def test_a_group_is_named_by_its_number(start_run, number):
    with pytest.raises(ConfigError, match="count from 0"):
        start_run(in_group(number, coupled()), up=False)


def test_the_doctor_visits_every_group(start_run):
    said = job(start_run(coupled(), up=False), *GROUPS, WITH_GPUS, body="gridlink doctor --dir run")
    assert "ib0" in said and "could not start" not in said and "Traceback" not in said


def test_a_job_may_export_nothing_and_inherit_a_count_of_requeues(start_run, monkeypatch):
    launcher = "echo requeues: $SLURM_RESTART_COUNT.; srun -n 2"
    run = start_run(launched(launcher, monkeypatch, 2), up=False)
    said = job(run, "--nodes=2 --ntasks=4 --export=NONE", body=f"SLURM_RESTART_COUNT=1 {RUN}")
    assert "All components finished" in said and "requeues: ." in said


def test_with_no_commands_the_brokers_serve_the_script_s_own_steps(start_run):
    run = start_run(coupled().replace("command =", "#"), up=False)
    body = f"""{RUN} & brokers=$!
        until [ -e run/logs/srun.brokers.log ] && gridlink status --dir run; do sleep 0.1; done
        export GRIDLINK_RUN=$PWD/run
        srun -N 1 -n 2 -w node2 {MODEL} ocean {STEPS} &
        srun -N 1 -n 2 -w node3 {MODEL} atmosphere {STEPS} && wait $!
        gridlink down --dir run
        wait $brokers; echo "status $?"
    """
    assert "status 0" in job(run, "--nodes=3 --ntasks-per-node=2", body=body)
    assert reads(run, "ocean") == EVERY_STEP
