"""The library is built rightly for a compiler, or not at all."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import gridlink
from tests.harness import cli
from tests.support.compiling import PROGRAMS, need


def foreign_header(folder):
    """gfortran's, but with other numbers for its types, as another compiler has."""
    need("gfortran")
    ask = ["gfortran", "-print-file-name=include/ISO_Fortran_binding.h"]
    own = subprocess.check_output(ask, text=True).strip()
    (folder / "ISO_Fortran_binding.h").write_text(
        f'#include "{own}"\n#undef CFI_type_double\n#define CFI_type_double 27\n'
    )


def test_the_fortran_compilers_own_header_is_found_when_c_finds_anothers(tmp_path):
    foreign_header(tmp_path)
    done = cli("config", "--libs", "--cc", f"cc -isystem {tmp_path}")
    assert done.returncode == 0, done.stderr


def test_a_build_that_would_misread_arrays_is_refused(tmp_path):
    foreign_header(tmp_path)
    done = cli("config", "--libs", "--cc", f"cc -include {tmp_path}/ISO_Fortran_binding.h")
    assert done.returncode == 1 and not done.stdout
    assert "Found no ISO_Fortran_binding.h" in done.stderr and "misread" in done.stderr


def test_flang_19_is_told_which_version_is_needed():
    need("flang-new-19")
    done = cli("config", "--libs", "--fc", "flang-new-19")
    assert done.returncode == 1 and "flang 22" in done.stderr


def test_a_gridlink_that_is_found_through_pythonpath_is_found_by_its_models_too(tmp_path):
    package = shutil.copytree(Path(gridlink.__file__).parent, tmp_path / "site/gridlink")
    with open(package / "__init__.py", "a") as file:
        file.write("import sys; print('the copy', file=sys.stderr)")
    config = [sys.executable, "-m", "gridlink", "config", "--cflags", "--libs"]
    env = os.environ | {"PYTHONPATH": str(package.parent)}
    flags = subprocess.check_output(config, env=env, text=True).split()
    subprocess.run(["cc", "-o", "relay", PROGRAMS / "relay.c", *flags], cwd=tmp_path, check=True)
    done = subprocess.run(tmp_path / "relay", env={}, capture_output=True, text=True)
    assert done.stderr.startswith("the copy") and "GRIDLINK_RUN" in done.stderr
