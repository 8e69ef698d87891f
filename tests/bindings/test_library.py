import os
import re
import shutil
import subprocess

import numpy as np
import pytest

from gridlink import Grid, GridlinkError, errors
from gridlink.apps.embedding.build import SOURCES
from tests.harness import cli, wait_until
from tests.support.compiled_runs import RELAY
from tests.support.compiling import PROGRAMS, build, config, need
from tests.support.netcdf_files import dataset, grid_of

DUMP = np.dtype(
    [
        ("ice", "f8", (2, 7, 9)),
        ("share", "f8", (2, 5, 7)),
        ("w", "f8", 3),
        ("u", "f4", (5, 7)),
        ("valid", "i4", (2, 5, 7)),
    ]
)
MODEL = """
[components.model]
ranks = 1
outputs.out = { every = 60, fields.x = { dtype = "float32" } }
inputs.in = { from = "partner.out" }

[components.partner]
ranks = 1
outputs.out = { every = 60, fields.y = {} }
inputs.in = { from = "model.out" }
"""


@pytest.mark.parametrize("source", ["relay.f90", "relay.c", "relay.cpp"])
def test_a_compiled_model_gets_and_puts_the_same_bits_as_python(source, start_run, tmp_path):
    program = build(source, tmp_path)
    run = start_run(RELAY)
    relay = run.start([program])
    random = np.random.default_rng(1)
    with run.join("source", grid=Grid.rectilinear(range(0, 361, 20), range(-90, 91, 15))) as link:
        for t in (0, 60):
            ice = np.ma.masked_less(random.random((2, 12, 18)), 0.3)
            ice[1, :5, t // 10 :] = np.ma.masked
            link.put("out", t, {"ice": ice, "u": random.random((12, 18))})
    relay.result()

    main = Grid.rectilinear(360 * np.arange(8) / 7, range(-90, 91, 36), np.arange(35) != 22)
    other = Grid.polygons(
        [[0, 9, 9], [9, 30, 30], [40, 50, 45]], [[0, 0, 20], [20, 20, 50], [0, 0, 9]]
    )
    grids, cells = {"": main, "other": other}, {"": main.index[::-1, ::-1], "other": [2, 0, 1]}
    with run.join("python", grid=grids, cells=cells) as link:
        for t, dump in zip((0, 60), np.fromfile(run.path / "dump", DUMP), strict=True):
            frame, points, back = (link.get(name, t) for name in ("in", "points", "back"))
            ice = frame["ice"]
            assert 2 < np.ma.count_masked(ice) < ice.size / 2
            with_halo = np.pad(ice.filled(-9), [(0, 0), (1, 1), (1, 1)], constant_values=-1)
            assert dump["ice"].tobytes() == with_halo.tobytes()
            assert dump["share"].tobytes() == frame.fraction("ice").tobytes()
            assert dump["u"].tobytes() == frame["u"].filled(np.nan).tobytes()
            assert dump["w"].tolist() == points["u"].tolist()
            assert np.array_equal(dump["valid"], ~ice.mask)
            assert back["ice"].tolist() == ice.tolist()
            assert back["u"].tolist() == frame["u"].tolist()


def test_mistakes_give_a_status_and_a_message_in_fortrans_terms(start_run, tmp_path):
    program = build("mistakes.f90", tmp_path)
    run = start_run('timeouts.lost = "5s"' + MODEL)
    with run.join("partner", grid=grid_of(4)) as link:
        link.put("out", 0, {"y": np.full((2, 4), 7.0)})
        model = run.start([program])
        assert model.wait() == 1
        link.get("in", 0)
        with pytest.raises(errors.PeerLost, match="t=61"):
            link.get("in", 60)
    said = dict(line.partition(": ")[::2] for line in model.output.splitlines())
    assert "wrong status" not in model.output and "still running" not in model.output
    assert "has not joined" in said["unjoined"]
    assert "past a pole" in said["pole"]
    assert "cells include 0, but this grid's run from 1 to 8" in said["from zero"]
    assert 'no component "modle"' in said["typo"]
    assert said["octant"] == "1.5708 of 9"
    assert said["turned"] == (
        'UsageError: model rank 0: put("out", t=0): field "x" has shape (2, 4), '
        "but this rank's cells make it (4, 2)."
    )
    assert 'field "x" has no' in said["null"]
    assert "given twice" in said["twice"]
    assert 'no field "z"' in said["unknown"]
    assert said["retried"] == "7.0"
    assert said["late"].startswith("Timeout: ")
    assert said["gridlink"].startswith("UsageError: model rank 0") and "61" in said["gridlink"]


def test_the_models_signals_traps_threads_and_netcdf_survive_a_dead_broker(start_run, tmp_path):
    need("nc-config")
    program = build("host.c", tmp_path, "-fopenmp", "-lnetcdf")
    dataset(np.zeros((2, 2))).to_netcdf(tmp_path / "grid.nc")
    run = start_run(MODEL)
    model = run.start([program, tmp_path / "grid.nc"], env={"LC_ALL": "C.UTF-8"})
    with run.join("partner", grid=Grid.from_file(tmp_path / "grid.nc")) as link:
        for step in range(3):
            (run.path / f"go{step}").touch()
            wait_until(lambda step=step: not (run.path / f"go{step}").exists() or not model.alive)
            assert model.alive or model.wait() == 0, model.output
            assert link.get("in", step * 60)["x"].tolist() == [[np.float32(0.7), np.inf], [1, 2]]
            if step == 0:
                run.kill_broker(run.holders("model")[0])
    assert "untouched" in model.result()


def test_every_error_has_the_same_code_in_all_three_languages():
    from gridlink.apps.embedding.calls import STATUS

    assert set(STATUS) == {e for e in vars(errors).values() if e in GridlinkError.__subclasses__()}
    codes = {re.sub("(?=[A-Z])", "_", e.__name__).upper(): str(n) for e, n in STATUS.items()}
    for file in ("gridlink.h", "gridlink.f90"):
        found = dict(re.findall(r"GRIDLINK(_\w+) = (\d+)", (SOURCES / file).read_text()))
        assert codes.items() <= found.items()


def test_pkg_config_gives_flags_that_link(tmp_path):
    need("pkg-config")
    script = f"cc -o relay {PROGRAMS}/relay.c $(pkg-config --cflags --libs gridlink) && ./relay"
    env = {**os.environ, "PKG_CONFIG_PATH": config("--pkg-config-path")[0]}
    done = subprocess.run(script, shell=True, cwd=tmp_path, env=env, capture_output=True, text=True)
    assert done.stderr.startswith("gridlink: ConfigError: ") and "GRIDLINK_RUN" in done.stderr


def test_a_model_needs_no_build_folder_and_searches_none_of_pythons(tmp_path):
    flags = config("--cflags", "--libs", "--into", tmp_path / "built")
    subprocess.run(["cc", "-o", "relay", PROGRAMS / "relay.c", *flags], cwd=tmp_path, check=True)
    shutil.rmtree(tmp_path / "built")
    assert "PATH" not in subprocess.check_output(["readelf", "-d", tmp_path / "relay"], text=True)
    done = subprocess.run(tmp_path / "relay", env={}, capture_output=True, text=True)
    assert "GRIDLINK_RUN" in done.stderr


def test_a_missing_compiler_is_named():
    done = cli("config", "--libs", "--fc", "no-such-fortran")
    assert done.returncode == 1 and not done.stdout
    assert "Cannot run no-such-fortran" in done.stderr
