"""A Gregorian chain of monthly jobs on Slurm. CHAIN_MONTHS=36 gives the long form."""

import os

import pytest

from tests.harness import PATIENCE
from tests.support.launch.calendar_run import assert_same_bits, job, run_file
from tests.support.slurm.cluster import submit  # noqa: F401
from tests.support.slurm.spares import lose

MONTHS = int(os.environ.get("CHAIN_MONTHS", 3))


@pytest.mark.timeout(PATIENCE * MONTHS)
@pytest.mark.parametrize("recover", ["alone", "together"])
def test_killed_models_and_a_lost_node_change_no_bit(start_run, submit, monkeypatch, recover):  # noqa: F811
    monkeypatch.setenv("NODES", "5")
    text = run_file(MONTHS, recover, ranks=4)
    run, unbroken = start_run(text, up=False), start_run(text, up=False)
    whole, day = job(unbroken), 15 * MONTHS
    for number, when in enumerate(range(17, 30 * MONTHS, 58)):
        (run.path / f"crash-{('ocean', 'atmosphere')[number % 2]}-{number % 4}-{when}").touch()
    (run.path / f"crash-ice-0-{366 if MONTHS > 12 else 60}").touch()
    (run.path / f"hold-ocean-{day}").touch()
    steer = f"""
        until [ -e held-ocean-{day} ]; do sleep 0.1; done
        {lose("node2", noticed=True)}
        rm hold-ocean-{day}
    """
    submit(run, "--for", "1month", nodes=4, spares=1, steer=steer).result(PATIENCE * MONTHS)
    said = [(run.path / f"slurm-{n + 1}.out").read_text() for n in range(MONTHS)]
    assert all("The job has finished" in each for each in said[:-1]), said
    assert "All components finished" in said[-1]
    assert "node2 is lost" in "".join(said)
    whole.result()
    assert_same_bits(run, unbroken)
