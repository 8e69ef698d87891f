"""A job that loses a node goes on with a spare, whether or not Slurm has noticed."""

import pytest

from tests.support.launch.runs import EVERY_STEP, reads
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.launchers import hosts, launched
from tests.support.slurm.spares import AT_STEP_6, lose, restarted

FINISH = """
    rm hold-ocean-6
    while squeue --noheader --states=running | grep -q .; do sleep 0.1; done
    scontrol update nodename=node[3-4] state=down reason=test # or the job stays COMPLETING
"""


@pytest.mark.parametrize(
    ("launcher", "noticed"), [("", False), ("", True), ("mpirun -n 4", False), ("srun -n 4", True)]
)
def test_the_struck_component_restarts_on_each_spare_in_turn(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
    launcher,
    noticed,
):
    monkeypatch.setenv("NODES", "5")
    run = start_run(launched(launcher, monkeypatch, 4), up=False)
    (run.path / "hold-ocean-6").touch()
    two_copies = """
        until gridlink status --dir run | grep -q "Two copies for 8 of 8"; do sleep 0.1; done
    """
    steer = AT_STEP_6 + lose("node3", noticed) + restarted(2 * 2) + two_copies
    steer += lose("node4", noticed) + restarted(4 * 2) + FINISH
    submit(run, nodes=5, spares=2, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()
    assert hosts(run, "ocean", 4) == {"node1": 4, "node4": 2, "node5": 2}
    assert run.folder.card("b2").machine == "node5"
    assert all(reads(run, "atmosphere", rank) == EVERY_STEP for rank in range(4))


def test_a_node_that_is_only_cut_off_keeps_its_locks_and_holds_nobody_up(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
):
    run = start_run(launched("", monkeypatch, 4), up=False)
    (run.path / "hold-ocean-6").touch()
    steer = AT_STEP_6 + "ip -n node2 link set ib0 down" + restarted(4) + FINISH
    submit(run, nodes=4, spares=1, steer=steer).result()
    assert "All components finished" in (run.path / "slurm-1.out").read_text()
    assert hosts(run, "atmosphere", 4) == {"node4": 4}
    assert all(reads(run, "ocean", rank) == EVERY_STEP for rank in range(4))


def test_a_job_without_a_spare_does_not_wait_for_slurm_to_notice(
    start_run,
    submit,  # noqa: F811
    monkeypatch,
):
    run = start_run(launched("", monkeypatch, 4).replace('"60s"', '"10s"'), up=False)
    (run.path / "hold-ocean-6").touch()
    steer = AT_STEP_6 + lose("node2", noticed=False)
    steer += """
        until grep -q "Submitted batch job 2" slurm-1.out; do sleep 0.1; done
        rm hold-ocean-6
        scontrol update nodename=node2 state=down reason=test
    """
    submit(run, no_kill=True, full=True, steer=steer).result()
    assert "node2, that no spare can replace" in (run.path / "slurm-1.out").read_text()
    assert "All components finished" in (run.path / "slurm-2.out").read_text()
    assert all(reads(run, "atmosphere", rank) == [*range(6), *range(4, 12)] for rank in range(4))
