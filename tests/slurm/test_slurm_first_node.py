"""The loss of the node that runs a job's script requeues the job, and no `scancel` does."""

import shutil

import pytest

from gridlink.launch.slurm.job import tells_of_signal
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.first_node import VERDICT, terminate, was_requeued
from tests.support.slurm.losses import at_step_6, lose  # noqa: F401
from tests.support.slurm.spares import AT_STEP_6

FAILING_SSTAT = """#!/bin/sh
[ -e {run}/failures ] || {{ {sstat} "$@"; touch {run}/listed; exit; }}
echo "sstat: error: problem getting step_layout for StepId=1.batch: Socket timed out" >&2
echo >> {run}/failures
"""


def test_a_shutdown_requeues_the_job_though_each_srun_has_killed_its_step(at_step_6, submit):  # noqa: F811
    run, linger = at_step_6(lost="6s"), "sed -i '/^status=/a sleep 999' chain.sbatch;"
    steer = f"""{AT_STEP_6} {terminate("srun")}
        while squeue --steps --format=%j | grep -q gridlink.service; do sleep 0.1; done
        {lose("node1")} {VERDICT}
    """
    submit(run, no_kill=True, within=linger, steer=steer).result()
    assert was_requeued(run)


def test_so_does_one_that_has_ended_the_script_but_not_yet_all_else(at_step_6, submit):  # noqa: F811
    steer = f"""{AT_STEP_6}
        srun --jobid=1 --overlap -N1 -n1 -w node1 sh -c "trap '' TERM; touch slow; sleep 999" &
        until [ -e slow ]; do sleep 0.1; done
        {terminate("slurm_script", "srun")}
        while squeue --noheader --states=running | grep -q .; do sleep 0.1; done
        {lose("node1")} {VERDICT}
    """
    submit(run := at_step_6(), no_kill=True, steer=steer).result()
    assert was_requeued(run)


def test_so_does_a_loss_after_the_run_has_stopped(at_step_6, submit):  # noqa: F811
    linger = "sed -i '/^status=/a touch over; sleep 999' chain.sbatch; rm hold-*;"
    steer = f"until [ -e over ]; do sleep 0.1; done {lose('node1')} {VERDICT}"
    submit(run := at_step_6(lost="6s"), no_kill=True, within=linger, steer=steer).result()
    assert was_requeued(run)


def test_so_does_a_quick_reboot_which_leaves_only_slurmd(at_step_6, submit):  # noqa: F811
    """The witnesses are given five times `lost`."""
    steer = f"""{AT_STEP_6}
        for pid in $(ip netns pids node1); do
            grep -Eqsx 'slurmd|unshare|bash' /proc/$pid/comm || job="$job $pid"
        done
        kill -STOP $job; kill -KILL $job
        timeout 30 sh -c 'while scontrol show job 1 | grep -q Restarts=0; do sleep 0.5; done'
        scontrol show job 1 > verdict
        exit
    """
    submit(run := at_step_6(lost="6s"), no_kill=True, steer=steer).result()
    assert was_requeued(run)


def test_a_script_goes_on_though_its_run_was_killed(at_step_6, submit):  # noqa: F811
    """It works for over three times as long as the witnesses take to miss a script."""
    work = "sed -i '/^status=/a sleep 30; touch worked; exit 0' chain.sbatch;"
    steer = f"""{AT_STEP_6}
        for pid in $(ip netns pids node1); do
            tr '\\0' ' ' < /proc/$pid/cmdline | grep -q 'gridlink run ' && kill -KILL $pid
        done
        {VERDICT}
    """
    submit(run := at_step_6(lost="6s"), no_kill=True, within=work, steer=steer).result()
    assert (run.path / "worked").exists() and not was_requeued(run)


def test_so_does_one_that_has_moved_its_run_while_sstat_fails(at_step_6, submit):  # noqa: F811
    """The script waits until sstat has failed over three times as often as would miss it."""
    run = at_step_6(lost="6s")
    (sstat := run.path / "bin" / "sstat").parent.mkdir()
    sstat.write_text(FAILING_SSTAT.format(run=run.path, sstat=shutil.which("sstat")))
    sstat.chmod(0o755)
    work = "until [ -e listed ]; do sleep 0.1; done; mv run results; touch failures;"
    work += " until [ $(wc -l <failures) -ge 20 ]; do sleep 0.1; done"
    work = f"sed -i '/^status=/a {work}; touch worked; exit 0' chain.sbatch; rm hold-*;"
    submit(run, no_kill=True, within=f"PATH={sstat.parent}:$PATH; {work}", steer=VERDICT).result()
    assert (run.path / "worked").exists() and not was_requeued(run)


@pytest.mark.parametrize(
    "options",
    ["", "--full", "--batch", "-s TERM", "-s TERM --full", "-s TERM --batch", "-s KILL --batch"],
)
def test_no_scancel_requeues_a_job(at_step_6, submit, options):  # noqa: F811
    steer = f"{AT_STEP_6}\n scancel {options} 1 {VERDICT}"
    submit(run := at_step_6(), no_kill=True, steer=steer).result()
    assert not was_requeued(run)


def test_exit_codes_of_old_and_new_releases():
    assert all(map(tells_of_signal, ["15", "36608", "0:15", "143:0 RUNNING"]))
    assert not any(map(tells_of_signal, ["", "0", "256", "19200", "1:0", "75:0"]))
