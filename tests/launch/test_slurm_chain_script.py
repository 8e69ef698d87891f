"""The example's batch script, with stubs for the two commands that it calls."""

import subprocess

from tests.harness import REPOSITORY


def test_only_the_first_job_of_a_chain_redecomposes():
    stubs = """
        gridlink() { printf '%s|' "$@"; echo; return 75; }
        exec() { printf '%s|' "${@:4}"; }
        . "$0" "$@"
    """
    words = REPOSITORY / "examples/slurm/chain.sbatch", "a b.toml", "d", "--redecompose", "--more"
    said = subprocess.run(["bash", "-c", stubs, *words], capture_output=True, text=True).stdout
    first, second = said.splitlines()
    assert first.endswith("|--redecompose|--more|") and second == "a b.toml|d|--more|"
