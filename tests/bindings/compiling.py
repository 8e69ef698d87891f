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


def build(name, folder, *flags):
    source = PROGRAMS / name
    compiler = COMPILERS[source.suffix]
    need(compiler)
    program = folder / name.replace(".", "_")
    strict = ["-O2", "-Wall", "-Werror"]
    command = [compiler, *strict, "-o", program, source, *config("--cflags", "--libs"), *flags]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return program
