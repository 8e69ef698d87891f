"""A first node that is back so soon that neither Slurm nor the witnesses have missed it."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_slurm import submit  # noqa: F401
from tests.launch.test_slurm_first_node import was_requeued
from tests.launch.test_slurm_losses import at_step_6  # noqa: F401
from tests.launch.test_slurm_spares import AT_STEP_6


@open_bug("jobs41/07")
def test_a_job_whose_first_node_has_only_slurmd_left_is_requeued(at_step_6, submit):  # noqa: F811
    """That is all that such a reboot leaves. The witnesses are given five times `lost`."""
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
    assert was_requeued(run) or "JobState=RUNNING" in (run.path / "verdict").read_text()
    promised(was_requeued(run), "the job idles")
