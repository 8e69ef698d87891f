"""Catches an MPI model whose ranks were started apart, so that each has a world of its own.

MPI makes no complaint when it finds no launcher that it understands. Every reduction and halo
exchange then sees one rank, and the run goes on with wrong numbers.
"""

import ctypes
import os
import re
from pathlib import Path

from gridlink.errors import ConfigError

SEPARATE = "GRIDLINK_SEPARATE_MPI"
"""Set by a model whose ranks each use MPI alone, on purpose."""
NAME_A_PLUGIN = (
    "Set SLURM_MPI_TYPE to the plugin that it needs: pmix for Open MPI, and usually pmi2 for others"
)

_LIBRARY = re.compile(rb"/.*/libmpi(?:ch|_cray|_(?:gnu|intel|nvidia|aocc)\w*)?\.so[.\d]*$", re.M)
_LIKE_MPICH = re.compile(rb"MPICH|Intel\(R\) MPI")
"""In the version strings of MPICH and its kin, MVAPICH among them, which share their handles."""
_MPICH_WORLD = 0x44000000
_LONGEST_VERSION = 8192


def check_world(component: str, ranks: int) -> None:
    """Ranks that the user starts by hand are left alone."""
    by_slurm = int(os.environ.get("SLURM_STEP_NUM_TASKS", "1")) > 1
    by_gridlink = "GRIDLINK_COMPONENT" in os.environ
    if ranks == 1 or os.environ.get(SEPARATE) or not (by_slurm or by_gridlink):
        return
    libraries = set(_LIBRARY.findall(Path("/proc/self/maps").read_bytes()))
    if 1 in (_world_size(ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD)) for path in libraries):
        launch = f"Begin its command with your MPI's launcher, as in `mpirun -n {ranks}`"
        remedy = NAME_A_PLUGIN if by_slurm else launch
        raise ConfigError(
            f"{component} has {ranks} ranks, but this one is alone in its MPI_COMM_WORLD. {remedy}."
        )


def _world_size(mpi: ctypes.CDLL) -> int | None:
    """None unless the model has started MPI. An MPI whose handles we don't know is not asked."""
    started, ended, size = ctypes.c_int(), ctypes.c_int(), ctypes.c_int()
    if not hasattr(mpi, "MPI_Get_library_version"):
        return None
    mpi.MPI_Initialized(ctypes.byref(started))
    mpi.MPI_Finalized(ctypes.byref(ended))
    if not started or ended:
        return None
    version = ctypes.create_string_buffer(_LONGEST_VERSION)
    mpi.MPI_Get_library_version(version, ctypes.byref(size))
    if version.value.startswith(b"Open MPI"):
        # A C program has its own copy of this variable, which the library then uses too.
        home = program if hasattr(program := ctypes.CDLL(None), "ompi_mpi_comm_world") else mpi
        mpi.MPI_Comm_size(home.ompi_mpi_comm_world, ctypes.byref(size))
    elif _LIKE_MPICH.search(version.value):
        mpi.MPI_Comm_size(_MPICH_WORLD, ctypes.byref(size))
    else:
        return None
    return size.value
