"""The library leaves a model's environment alone, and its forked children out of the run."""

import os
import subprocess
import sysconfig
import venv

import numpy as np
import pytest

from gridlink import Grid, PeerLost
from gridlink.apps.embedding.build import Library
from gridlink.errors import ConfigError
from tests.support.compiling import build
from tests.support.netcdf_files import dataset

RUN = """
timeouts.lost = "3s"
[components.model]
ranks = 1
outputs.out = { every = 60, fields.x = { dtype = "float32" } }
[components.partner]
ranks = 1
inputs.in = "model.out"
"""


def test_a_grid_file_that_needs_a_plugin_leaves_none_in_the_environment(
    start_run, tmp_path, monkeypatch
):
    data, path = dataset(np.zeros((2, 2))), tmp_path / "grid.nc"
    data.to_netcdf(path, encoding={name: {"compression": "zstd"} for name in data.variables})
    monkeypatch.delenv("HDF5_PLUGIN_PATH", raising=False)
    assert "plugins: unset" in start_run(RUN).start([build("forks.c", tmp_path), path]).result()


def test_a_child_does_not_keep_a_dead_rank_alive(start_run, tmp_path):
    program, path, stay = build("forks.c", tmp_path), tmp_path / "grid.nc", tmp_path / "stay"
    dataset(np.zeros((2, 2))).to_netcdf(path)
    run = start_run(RUN)
    stay.touch()
    try:
        with pytest.raises(PeerLost), run.join("partner", grid=Grid.from_file(path)) as link:
            model = run.start([program, path, stay])
            assert link.get("in", 0, timeout=60)["x"].tolist() == [[1, 2], [3, 4]]
            link.get("in", 60, timeout=60)
    finally:
        stay.unlink()
    assert "child: UsageError" in model.result() and "closed" in model.output


@pytest.mark.parametrize(
    ("variable", "is_editable"),
    [("PYTHONPATH", False), ("PYTHONHOME", False), ("PATH", False), ("PATH", True)],
)
def test_a_models_own_python_finds_its_modules_after_gridlink_has_started(
    tmp_path, variable, is_editable
):
    include, lib, version = sysconfig.get_config_vars("INCLUDEPY", "LIBDIR", "LDVERSION")
    program = build("own_python.c", tmp_path, f"-I{include}", f"-L{lib}", f"-lpython{version}")
    venv.create(home := tmp_path / "env", symlinks=True)
    [packages] = home.glob("lib/*/site-packages")
    if is_editable:
        (packages / "scheme.pth").write_text(str(tmp_path))
    ((tmp_path if is_editable else packages) / "scheme.py").write_text("INCREMENT = 1.5")
    folder = {"PYTHONPATH": packages, "PYTHONHOME": home, "PATH": home / "bin"}[variable]
    done = subprocess.run(program, env=os.environ | {variable: folder}, capture_output=True)
    assert done.stdout == b"1.5\n", done.stderr


@pytest.mark.parametrize("start", ["plain", "ex", "config", "unless running"])
def test_a_model_may_start_python_after_gridlink_has(tmp_path, start):
    include, lib, version = sysconfig.get_config_vars("INCLUDEPY", "LIBDIR", "LDVERSION")
    program = build("late_python.c", tmp_path, f"-I{include}", f"-L{lib}", f"-lpython{version}")
    done = subprocess.run([program, start], capture_output=True, text=True)
    assert done.stdout.startswith("2.5\nThe model has ended Python"), done.stderr


def test_a_python_with_no_library_is_refused(tmp_path, monkeypatch):
    for name in ("LIBDIR", "LIBPL"):
        monkeypatch.setitem(sysconfig.get_config_vars(), name, str(tmp_path))
    with pytest.raises(ConfigError, match="Install Python's library"):
        Library()


def test_gridlinks_later_imports_ignore_the_models_path(start_run, tmp_path):
    dataset(np.zeros((2, 2))).to_netcdf(path := tmp_path / "grid.nc")
    for name in ("netCDF4", "cftime", "scipy"):
        (tmp_path / f"{name}.py").write_text("raise ImportError('that of another Python')")
    model = start_run(RUN).start([build("forks.c", tmp_path), path], env={"PYTHONPATH": tmp_path})
    assert "plugins: " in model.result()
