#!/usr/bin/env bash
# Builds a Fortran ocean and a C atmosphere, and couples them for a day, each under its own mpirun.
source "$(dirname "$0")/../scratch.sh"

mpif90 -O2 -o ocean "$here/ocean.f90" $(gridlink config --cflags --libs)
mpicc -O2 -o atmosphere "$here/atmosphere.c" $(gridlink config --cflags --libs)

gridlink up "$here/run.toml" --dir "$GRIDLINK_RUN"
TMPDIR=$PWD/ocean.tmp mpirun -n 4 ./ocean &
TMPDIR=$PWD/atmosphere.tmp mpirun -n 3 ./atmosphere
wait $!
