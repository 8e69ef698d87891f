"""Builds C and Fortran programs against libgridlink, as a user would."""

import functools
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.harness import cli

PROGRAMS = Path(__file__).with_name("programs")
COMPILERS = {".c": "cc", ".cpp": "g++", ".f90": "gfortran"}


def need(*programs):
    for program in programs:
        if not shutil.which(program):
            pytest.skip(f"needs {program}")


@functools.cache
def config(*options):
    done = cli("config", *options)
    assert done.returncode == 0, done.stderr
    return done.stdout.split()


def build(name, folder, *flags, fc=""):
    """`fc` is another Fortran compiler than the default, with any flags."""
    source = PROGRAMS / name
    compiler, *options = fc.split() or [COMPILERS[source.suffix]]
    need(compiler)
    program = folder / name.replace(".", "_")
    options += ["-O2"] if fc else ["-O2", "-Wall", "-Werror"]
    library = config("--cflags", "--libs", *(["--fc", fc] if fc else []))
    command = [compiler, *options, "-o", program, source, *library, *flags]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return program
