#!/usr/bin/env bash
# Builds an ocean that calls OASIS, and couples it for a day to an atmosphere in Python.
source "$(dirname "$0")/../scratch.sh"
cp "$here"/{namcouple,run.toml,atmosphere.py} .

gridlink oasis install oasis
mpif90 -O2 -o ocean "$here/ocean.f90" -Ioasis/include -Loasis/lib -lpsmile.MPI1 -lmct -lmpeu -lscrip

gridlink run run.toml --dir "$GRIDLINK_RUN"
