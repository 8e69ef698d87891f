"""The run on separate machines, rehearsed in namespaces."""

import subprocess
import sys

import pytest

from tests.harness import REPOSITORY


def test_every_promise_holds_through_faults_from_outside(tmp_path):
    command = [sys.executable, "-m", "tests.chaos.rehearsal", tmp_path, "--guests"]
    outcome = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    if outcome.returncode == 77:
        pytest.skip("it needs the right to make namespaces and mounts")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "brokers were started 11 times" in outcome.stdout and "power_cut 1" in outcome.stdout
