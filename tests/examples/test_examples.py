import math
import os
import shutil
import sys
from pathlib import Path

import pytest

from tests.harness import REPOSITORY
from tests.support.compiling import need
from tests.support.pages import follow, shell

EXAMPLES = REPOSITORY / "examples"


@pytest.mark.parametrize(
    "page",
    [
        *("tutorial.md", "regional.md", "record-and-replay.md", "from-oasis-or-yac.md"),
        *("levels.md", "stations.md", "logbook.md", "emulators.md", "nests.md", "ensembles.md"),
        "concepts.md",
    ],
)
def test_a_page_does_what_it_says(page, tmp_path):
    assert follow(page, tmp_path) > 0


def test_a_chain_of_jobs_goes_on_with_a_new_coast(tmp_path):
    assert follow("chains.md", tmp_path) > 0
    assert follow("changing-a-run.md", tmp_path) > 0


def test_the_python_pair(tmp_path):
    output = shell(f"gridlink run '{EXAMPLES}/pair/run.toml'", tmp_path)
    assert "t = 7200: sst is 290.00 K on (48, 96) cells" in output


def test_a_fortran_ocean_and_a_c_atmosphere_under_mpi(tmp_path):
    need("gfortran", "mpif90", "mpirun")
    output = shell(f"'{EXAMPLES}/fortran/run.sh'", tmp_path)
    assert "ocean: 24 heat fluxes read, 0 wrong values" in output
    assert "atmosphere: 48 temperatures read, 0 wrong values" in output


def test_an_oasis_ocean_and_a_python_atmosphere(tmp_path):
    need("gfortran", "mpif90", "mpirun")
    air = 250 + 50 * math.cos(math.radians(85))
    sea = air + (285 - air) * (1 - 40 * 3600 / 4e7) ** 24
    assert f"South Pole has {sea:.2f} K" in shell(f"'{EXAMPLES}/oasis/run.sh'", tmp_path)


def test_the_energy_budget_closes_through_a_killed_rank_and_a_killed_broker(tmp_path):
    need("gfortran", "mpif90", "mpirun")
    output = shell(f"'{EXAMPLES}/energy/run.sh'", tmp_path)
    for event in ("signal 9", "killed a broker", "restarting from day 10", "The budget closes"):
        assert event in output


def test_cmake_finds_the_library_for_both_languages(tmp_path):
    need("cmake", "gfortran", "mpif90")
    shell(f"cmake '{EXAMPLES}/fortran' -DCMAKE_PREFIX_PATH=$(gridlink config --prefix)", tmp_path)
    shell("cmake --build .", tmp_path)
    assert "GRIDLINK_RUN" in shell("! mpirun -n 1 ./ocean", tmp_path)


def test_fortran_and_c_build_from_a_wheel_whose_sources_are_gone(tmp_path, monkeypatch):
    need("gfortran")
    clone, env, work = tmp_path / "clone", tmp_path / "env", tmp_path / "work"
    litter = shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info")
    for folder in ("src", "bindings"):
        shutil.copytree(REPOSITORY / folder, clone / folder, symlinks=True, ignore=litter)
    for file in ("pyproject.toml", "setup.py", "README.md", "LICENSE"):
        shutil.copy(REPOSITORY / file, clone)
    pip = f"'{sys.executable}' -m pip"
    shell(f"{pip} wheel -q --no-index --no-deps --no-build-isolation ./clone", tmp_path)
    shutil.rmtree(clone)
    shell(f"'{sys.executable}' -m venv --without-pip env", tmp_path)
    shell(f"{pip} --python env/bin/python install -q --no-index --no-deps *.whl", tmp_path)
    # The dependencies are borrowed, so that the test needs no network.
    (next(env.glob("lib/*/site-packages")) / "borrowed.pth").write_text(
        str(Path(pytest.__file__).parents[1])
    )
    monkeypatch.setenv("PATH", str(env / "bin"), prepend=os.pathsep)
    work.mkdir()
    assert str(env) in shell("python -c 'import gridlink; print(gridlink.__file__)'", work)
    assert follow("fortran-and-c.md", work) > 0
    assert list(env.glob("lib/*/site-packages/gridlink/**/sources/oasis/mod_oasis.f90"))
