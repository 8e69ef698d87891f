"""A first node whose slurmd outlives the job's processes as it shuts down."""

from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.first_node import VERDICT, terminate, was_requeued
from tests.support.slurm.losses import at_step_6, lose  # noqa: F401
from tests.support.slurm.spares import AT_STEP_6
from tests.support.verdict import open_bug, promised


@open_bug("record3/04")
def test_a_slow_shutdown_of_the_first_node_requeues_the_job(at_step_6, submit):  # noqa: F811
    """The brokers' steps end first, since a task that outlived the script might requeue the job."""
    linger = "sed -i '/^status=/a sleep 999' chain.sbatch;"
    steer = f"""{AT_STEP_6} {terminate("srun")}
        while squeue --steps --format=%j | grep -q gridlink.service; do sleep 0.1; done
        {terminate("slurm_script")}
        while squeue --noheader --states=running,completing | grep -q .; do sleep 0.1; done
        {lose("node1")} {VERDICT}
    """
    submit(run := at_step_6(), no_kill=True, within=linger, steer=steer).result()
    promised(was_requeued(run), "the job has failed")
