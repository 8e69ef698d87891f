"""A node that is lost while a job starts. srun would wait for it until Slurm has noticed."""

import pytest

from tests.launch.runs import coupled
from tests.launch.test_slurm import submit  # noqa: F401
from tests.launch.test_slurm_losses import lose, output, said

HELD_ON_NODE_3 = """
import pathlib, signal, socket, sys
if socket.gethostname() == "node3" and "gridlink.launch.slurm.{}" in sys.orig_argv:
    pathlib.Path("starting").touch()
    signal.pause()
"""


@pytest.mark.timeout(400)
@pytest.mark.parametrize("step", ["networks", "node"])
def test_the_chain_goes_on_if_a_node_dies_as_a_step_starts(start_run, submit, step):  # noqa: F811
    run = start_run(coupled(True, 4).replace("60s", "5s"), up=False)
    (run.path / "sitecustomize.py").write_text(HELD_ON_NODE_3.format(step))
    steer = f"until [ -e starting ]; do sleep 0.1; done {lose('node3')}"
    steer += said("Submitted batch job 2") + "exit"
    submit(run, spares=1, within=f"PYTHONPATH={run.path}", steer=steer).result(280)
    assert "may have lost a node" in output(run) and "Submitted batch job 2" in output(run)
