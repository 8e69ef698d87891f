"""Submits jobs to a Slurm cluster in namespaces."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness import REPOSITORY

CLUSTER = Path(__file__).with_name("slurm_cluster.sh")


@pytest.fixture
def submit():
    """Runs the example's batch script on a cluster of its own, until the queue is empty."""
    if not all(map(shutil.which, ["slurmctld", "munged", "ip"])):
        pytest.skip("needs Debian's slurm-wlm, munge and iproute2")
    if subprocess.run(["unshare", "--net", "--mount", "--pid", "--fork", "true"]).returncode:
        pytest.skip("needs the right to make namespaces")

    def start(run, *options, steer="", within="", nodes=3, spares=0, no_kill=False, full=False):
        """If the nodes' memory is `full`, no ranks can double up."""
        script = (REPOSITORY / "examples/slurm/chain.sbatch").read_text()
        script = script.replace("--spares 1", f"--spares {spares}")
        script = script if spares or no_kill else script.replace("--no-kill ", "")
        script = script.replace("--requeue", "--requeue" + " --mem=50M" * full)
        for key, value in {"nodes": nodes, "ntasks-per-node": 4, "time": "10:00"}.items():
            script = re.sub(rf"--{key}=.*", f"--{key}={value}", script)
        (run.path / "chain.sbatch").write_text(script)
        session = f"""
            PATH={Path(sys.executable).parent}:$PATH
            {within} sbatch chain.sbatch run.toml run {" ".join(options)}
            {steer}
            while squeue --noheader | grep -q .; do sleep 0.2; done
        """
        return run.start([CLUSTER, run.path / "slurm", "bash", "-c", session])

    return start
