"""An MPI model gets one world, or is refused."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.harness import gridlink_command
from tests.support.compiling import config, need
from tests.support.slurm.cluster import submit  # noqa: F401

RUN = """
[components.ocean]
ranks = {ranks}
command = "{launcher} ./model"
inputs.air = "air.state"

[components.air]
ranks = 1
command = "python -c 'import gridlink as g; g.join(\\"air\\", grid=g.Grid.rectilinear([0, 9], [0, 9])).close()'"
outputs.state = {{ every = 1, fields = ["x"] }}
"""  # noqa: E501
ALONE = "alone in its MPI_COMM_WORLD"


@pytest.fixture
def model(start_run, tmp_path, monkeypatch):
    mpicc = os.environ.get("MPICC", "mpicc")
    need(mpicc)
    for name in ("OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"):
        monkeypatch.setenv(name, "1")
    monkeypatch.setenv("OMPI_MCA_rmaps_base_oversubscribe", "1")

    def make(ranks, launcher=""):
        run = start_run(RUN.format(ranks=ranks, launcher=launcher), up=False)
        flags = config("--cflags", "--libs", "--into", tmp_path / "library")
        source = Path(__file__).with_name("mpi_model.c")
        subprocess.run([mpicc, "-o", run.path / "model", source, *flags], check=True)
        return run

    return make


def run_here(run):
    process = run.start(gridlink_command("run", run.file, "--dir", run.folder.path))
    return process.wait(), process.output


def test_under_slurm_with_no_default_plugin_the_ranks_share_a_world(model, submit):  # noqa: F811
    run = model(6)
    submit(run).result()
    output = (run.path / "slurm-1.out").read_text()
    assert output.count("a world of 6") == 6 and "All components finished" in output


@pytest.mark.parametrize("launcher", ["", "srun --exact -n 3"])
def test_under_slurm_with_the_wrong_plugin_it_is_refused(model, submit, launcher, monkeypatch):  # noqa: F811
    """Open MPI 4 goes on alone, as MPICH does, only if it does not see Slurm."""
    run = model(3, f"{launcher} env -u SLURM_NODELIST -u SLURM_JOBID -u SLURM_STEP_ID")
    monkeypatch.setenv("SLURM_MPI_TYPE", "none")
    submit(run).result()
    output = (run.path / "slurm-1.out").read_text()
    assert ALONE in output and "SLURM_MPI_TYPE" in output and "a world of" not in output


def test_an_mpi_that_fails_for_its_plugin_is_told_how_to_name_one(model, submit):  # noqa: F811
    run = model(3, "echo 'unsupported PMI version PMIx. Aborting'; exit 16;")
    submit(run).result()
    output = (run.path / "slurm-1.out").read_text()
    assert "SLURM_MPI_TYPE" in output and "Restarting" not in output


def test_on_one_machine_a_command_without_a_launcher_is_refused(model):
    status, output = run_here(model(2))
    assert status and ALONE in output and "mpirun -n 2" in output and "a world of" not in output


def test_a_launcher_is_accepted(model):
    status, output = run_here(model(2, "mpirun -n 2"))
    assert status == 0 and output.count("a world of 2") == 2


def test_ranks_may_say_that_they_are_meant_to_be_apart(model):
    status, output = run_here(model(2, "GRIDLINK_SEPARATE_MPI=1"))
    assert status == 0 and output.count("a world of 1") == 2
