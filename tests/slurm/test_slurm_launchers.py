"""Under Slurm, every kind of command gets its own part of the job, on the fastest network."""

import sys
from collections import Counter
from pathlib import Path

import pytest

from gridlink.launch.slurm.layout import lay_out
from tests.support.launch.runs import EVERY_STEP, coupled, reads
from tests.support.slurm.cluster import CLUSTER, submit  # noqa: F401
from tests.support.slurm.launchers import hosts, launched


@pytest.mark.parametrize("launcher", ["mpirun -n 5", "srun -n 5", "cd . &&"])
def test_two_components_are_spread_and_outlive_a_request_for_a_checkpoint(
    start_run,
    submit,  # noqa: F811
    launcher,
    monkeypatch,
):
    run = start_run(launched(launcher, monkeypatch), up=False)
    (run.path / "hold-ocean-2").touch()
    steer = """
        until [ $(ls ocean.*.held atmosphere.*.reads | wc -l) = 10 ]; do sleep 0.1; done 2>/dev/null
        scancel --signal=USR1 1
        until [ $(ls *.signalled | wc -l) = 10 ]; do sleep 0.1; done 2>/dev/null
        rm hold-ocean-2
    """
    submit(run, nodes=4, steer=steer).result()
    assert hosts(run, "ocean") == {"node1": 3, "node2": 2}
    assert hosts(run, "atmosphere") == {"node3": 3, "node4": 2}
    assert "Restarting" not in (run.path / "slurm-1.out").read_text()
    assert "Restarting" not in run.folder.log_file("srun.brokers").read_text()
    assert all(card.address.startswith("10.3.0.") for card in run.folder.cards())
    assert all(reads(run, "atmosphere", rank) == EVERY_STEP for rank in range(5))


def test_a_command_that_places_itself_is_run_as_written(start_run, submit, monkeypatch):  # noqa: F811
    run = start_run(launched("srun --exact --mem=0 -n 2 -N 1 -w node3", monkeypatch, 2), up=False)
    submit(run).result()
    assert hosts(run, "ocean") == hosts(run, "atmosphere") == {"node3": 2}


def test_a_login_node_that_is_not_on_the_fast_network_runs_and_watches(start_run, submit):  # noqa: F811
    run = start_run(coupled(), up=False)
    session = f"PATH={Path(sys.executable).parent}:$PATH; "
    session += "salloc --nodes=3 --ntasks=6 gridlink run run.toml --dir run"
    output = run.start([CLUSTER, run.path / "slurm", "bash", "-c", session]).result()
    assert "talk over ib0" in output and "All components finished" in output
    assert "Cancelling" not in output and "one by one" not in output


def test_a_network_can_be_named(start_run, submit):  # noqa: F811
    run = start_run(coupled(), up=False)
    submit(run, "--network", "hsn0").result()
    assert 'no network "hsn0". It has eth0, ib0' in (run.path / "slurm-1.out").read_text()
    submit(run, "--network", "eth0").result()
    assert [card.address[:8] for card in run.folder.cards()] == ["10.2.0.1", "10.2.0.2", "10.2.0.3"]
    assert reads(run, "atmosphere") == EVERY_STEP


def test_large_components_get_nodes_of_their_own_and_small_ones_share():
    slots = dict.fromkeys("abcdefgh", 128)
    layout = lay_out({"viewer": 1, "ocean": 384, "atmosphere": 512, "ice": 64}, slots)
    assert Counter(layout["atmosphere"]) == dict.fromkeys("abcd", 128)
    assert Counter(layout["ocean"]) == dict.fromkeys("efg", 128)
    assert layout["ice"] + layout["viewer"] == ["h"] * 65
