"""A node that is lost while a job starts. srun would wait for it until Slurm has noticed."""

import pytest

from tests.support.launch.runs import coupled
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.losses import REBOOT, lose, output, said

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


_NOTICED = {
    "down": "scontrol update nodename=node3 state=down reason=health\n",
    "reboot": REBOOT.replace("6", "3").rpartition("until grep")[0],
}


@pytest.mark.timeout(400)
@pytest.mark.parametrize(
    ("step", "fate"), [("networks", "reboot"), ("node", "reboot"), ("node", "down")]
)
def test_so_it_does_if_srun_notices(start_run, submit, monkeypatch, step, fate):  # noqa: F811
    monkeypatch.setenv("RETURN_TO_SERVICE", "2")
    run = start_run(coupled(True, 4).replace("60s", "5s"), up=False)
    (run.path / "sitecustomize.py").write_text(HELD_ON_NODE_3.format(step))
    steer = f"until [ -e starting ]; do sleep 0.1; done {lose('node3')} {_NOTICED[fate]}"
    steer += said("Submitted batch job 2") + "exit"
    submit(run, spares=1, within=f"PYTHONPATH={run.path}", steer=steer).result(280)
    assert "lost a node" in output(run) and "Submitted batch job 2" in output(run)


LOCKS_OF_ITS_OWN = """
import fcntl, socket, struct
def ask(file, command, argument=0, real=fcntl.fcntl):
    is_blind = command == fcntl.F_GETLK and socket.gethostname() != "node1"
    answer = real(file, command, argument)
    return struct.pack("h", fcntl.F_UNLCK) + answer[2:] if is_blind else answer
fcntl.fcntl = ask
"""


def test_a_folder_whose_locks_reach_no_other_node_is_refused(start_run, submit):  # noqa: F811
    """No mount option shows that of BeeGFS."""
    run = start_run(coupled(), up=False)
    (run.path / "sitecustomize.py").write_text(LOCKS_OF_ITS_OWN)
    submit(run, within=f"PYTHONPATH={run.path}").result()
    assert "node3 does not see the locks that other nodes hold" in output(run)
    assert not run.folder.manifest_file.exists() and "job 2" not in output(run)
