import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulator import mutations, unclean, variety
from tests.simulator.clock import Breach
from tests.simulator.nemesis import simulate

_HISTORIES = """
from tests.simulator.nemesis import simulate
print([simulate(seed).network.history.hexdigest() for seed in range(8)])
"""


@pytest.mark.parametrize("first", range(0, 140, 10))
def test_random_faults_break_no_promise(first):
    harsh = first >= 120
    for seed in range(first, first + 10):
        try:
            simulate(seed, harsh=harsh)
        except Breach as breach:
            options = f"--first {seed} --trace" + " --harsh" * harsh
            breach.add_note(f"See it with: python -m tests.simulator {options}")
            raise


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_models_that_do_rarer_things_break_no_promise(first):
    for seed in range(first, first + 10):
        try:
            variety.simulate(seed)
        except Breach as breach:
            breach.add_note(
                f"See it with: python -m tests.simulator --first {seed} --trace --varied"
            )
            raise


@pytest.mark.parametrize("seed", [*range(8), 7310159])
def test_dense_schedules_break_no_promise(seed):
    """See one with: python -m tests.simulator --first SEED --trace --varied --dense"""
    variety.simulate(seed, dense=True)


def test_a_holder_whose_disk_rots_while_it_copies_counts_as_no_sound_copy():
    variety.simulate(517376, harsh=True)


def test_a_get_past_the_end_may_wait_while_its_producer_waits_to_close():
    variety.simulate(9101939, harsh=True, dense=True)


def test_a_seed_sends_the_same_messages_at_the_same_times_in_any_process():
    def histories(hash_seed):
        return subprocess.run(
            [sys.executable, "-c", _HISTORIES],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            check=True,
        ).stdout

    assert histories("1") == histories("2")


@pytest.mark.parametrize(
    ("mutation", "faults"),
    [("unpinned_slots", simulate), ("checkpoints_are_not_synced", unclean.simulate)],
    ids=["unpinned_slots", "checkpoints_are_not_synced"],
)
def test_random_faults_alone_find_a_missing_rule(mutation, faults, monkeypatch):
    """Only an unclean end shows a missing sync, and few of the plain seeds have one in time."""
    with monkeypatch.context() as patched, pytest.raises(Breach):
        getattr(mutations, mutation)(patched)
        for seed in range(200):
            faults(seed)
    faults(seed)  # With the rule, that seed holds.
