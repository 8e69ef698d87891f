"""The example's batch script, with stubs for the two commands that it calls."""

import subprocess

import pytest

from tests.harness import REPOSITORY


@pytest.mark.parametrize("requeues", ["0", "1"])
def test_only_the_first_job_of_a_chain_redecomposes(monkeypatch, requeues):
    """A requeue may come before the cells have changed."""
    monkeypatch.setenv("SLURM_RESTART_COUNT", requeues)
    stubs = """
        gridlink() { printf '%s|' "$@"; echo; return 75; }
        exec() { printf '%s|' "${@:4}"; }
        . "$0" "$@"
    """
    words = REPOSITORY / "examples/slurm/chain.sbatch", "a b.toml", "d", "--redecompose", "--more"
    said = subprocess.run(["bash", "-c", stubs, *words], capture_output=True, text=True).stdout
    first, second = said.splitlines()
    assert first.endswith("|1|--redecompose|--more|") and second == "a b.toml|d|--more|"
