"""Fixtures that build a Fortran model written for OASIS, and run jobs of it."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from tests.harness import cli
from tests.support.compiling import need
from tests.support.oasis.jobs import Job

_OPEN_MPI = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_btl": "self,tcp",
    "OMPI_MCA_btl_tcp_if_include": "lo",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",
    "PRTE_MCA_hwloc_default_binding_policy": "none",
}


@pytest.fixture(scope="session")
def puppet(tmp_path_factory):
    """Built once for all workers, with the flags of a build script that was written for OASIS."""
    need("gfortran", "mpif90", "mpirun")
    base = tmp_path_factory.getbasetemp()
    folder = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / "oasis"
    folder.mkdir(exist_ok=True)
    with (folder / "lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "puppet").exists():
            done = cli("oasis", "install", folder)
            assert done.returncode == 0, done.stderr
            source = Path(__file__).with_name("puppet.f90")
            flags = "-fdefault-real-8", "-ffpe-trap=invalid,zero", "-Ibuild/lib/psmile.MPI1"
            libraries = "-Llib", "-lpsmile.MPI1", "-lmct", "-lmpeu", "-lscrip"
            command = "mpif90", *flags, "-o", "puppet", source, *libraries
            subprocess.run(command, cwd=folder, check=True)
    return folder / "puppet"


@pytest.fixture
def new_job(puppet, tmp_path, monkeypatch):
    """`new_job(runtime, *entries)` gives a `Job`. All a test's jobs share its folder."""
    for name, value in _OPEN_MPI.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("TMPDIR", str(tmp_path))  # Two mpiruns would race for one folder there.
    jobs = []

    def make(*arguments, **options):
        jobs.append(Job(puppet, tmp_path, *arguments, **options))
        return jobs[-1]

    yield make
    for job in jobs:
        job.close()
