#!/bin/sh
# Installs Open MPI, mpi4py and YAC into an environment of their own. Needs micromamba.
set -eu
prefix=${PEERS:-$HOME/.cache/gridlink-peers}/envs/ompi
[ -d "$prefix" ] ||
    micromamba create -q -y -p "$prefix" -c conda-forge python=3.12 openmpi=5 mpi4py numpy scipy pip
"$prefix/bin/pip" install -q yac==3.21.0
