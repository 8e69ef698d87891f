"""Fortran and C can say and read what Python can, whichever compiler builds them."""

import os
import shutil
import subprocess

import numpy as np
import pytest
import xarray

from gridlink import ConfigError, Grid, PeerLost
from gridlink.apps.embedding import receipts
from gridlink.apps.embedding.build import SOURCES
from gridlink.apps.embedding.corners import fortran_polygons
from gridlink.apps.embedding.joined import Joined
from gridlink.errors import ReplayMismatch
from tests.support.compiling import build, need

WIND = """
timeouts.lost = "2s"

[components.wind]
ranks = 1
outputs.out = { every = 60, fields = ["u", "v"] }
inputs.in = { from = "sky.out", every = 60, reduce = "mean", budget = true, areas = "model" }

[components.twin]
ranks = 1
inputs.in = { from = "sky.out", every = 60, reduce = "mean", budget = true, areas = "model" }

[components.sky]
ranks = 1
outputs.out = { every = 30, fields.rain.levels = 2 }
inputs.wind = { from = "wind.out", vectors = [["u", "v"]], method = "nearest" }
"""
EAST, NORTH = np.array([[0, 1, 1, 0], [0, 0, 1, 1]])
FLANG = next(filter(shutil.which, ["flang-22", "flang-21", "flang-20"]), "flang-22")
MINUS_ONE = r"""#!/bin/bash
# gfortran, but with a .true. of all ones wherever its bits can be seen, as Intel's and NVIDIA's.
words=()
for word; do
    if [[ $word == *.f90 ]]; then
        copy=$(dirname "$0")/$(basename "$word")
        sed -E 's/transfer\(\.true\., 0\)/-1/
                s/^  sea = (.*)/  sea = reshape(transfer(merge(-1, 0, \1), sea), shape(sea))/' \
            "$word" >"$copy"
        word=$copy
    fi
    words+=("$word")
done
exec gfortran "${words[@]}"
"""


def said_by(output):
    lines = (line.partition(":") for line in output.splitlines())
    return {key: " ".join(rest.split()) for key, _, rest in lines}


def corners():
    j, i = np.indices((5, 6))[..., None]
    return 10.0 * (i + EAST), 10.0 * (j + 1 + NORTH)


@pytest.mark.parametrize("fc", ["", "gfortran", "gfortran -fdefault-integer-8", FLANG, "minus_one"])
def test_a_wind_along_the_grids_axes_arrives_as_east(fc, start_run, tmp_path):
    true = -1 if fc == "minus_one" else 1
    if fc == "minus_one":
        need("gfortran")
        (fc := tmp_path / fc).write_text(MINUS_ONE)
        fc.chmod(0o755)
    program = build("wind.f90", tmp_path, fc=str(fc)) if fc else build("wind.c", tmp_path)
    run = start_run(WIND)
    (lon, lat), (j, i) = corners(), np.indices((5, 6)) + 1
    given = {"centres": (lon[..., 0] + 4, lat[..., 0] + 3), "model_area": 0.02 + 1e-4 * i}
    same = Grid.polygons(lon, lat, np.arange(30) != 1, angle=7 * i + j, **given)
    sky = Grid.polygons(lon, lat, **given)
    model = run.start([program])
    with run.join("sky", grid=sky) as link, run.join("twin", grid=same) as twin:
        for t in (0, 30, 60):
            link.put("out", t, {"rain": np.stack([i + t, j])})
        for step in range(3):
            frame = link.get("wind", 60 * step)
            east, north = (frame[name][same.mask].filled(np.nan) for name in "uv")
            assert east == pytest.approx(10 + step) and north == pytest.approx(0, abs=1e-9)
        budget = np.ravel(twin.get("in", 60).budget("rain"))
        said = said_by(model.result())
        with pytest.raises(PeerLost, match="the wind has dropped"):
            link.get("wind", 180)
    assert [each.name for each in run.status().components if each.detached] == ["wind"]
    assert list(map(float, said.pop("budget").split())) == budget.tolist()
    assert sum(map(float, said.pop("timing").split()[:3])) > 0
    assert said == {
        "shape": "6 5",
        "who": "wind 0 1",
        "saved": "180",
        "none": "3",
        "guest": f"look {10 * np.cos(np.radians(8)):.4f}",
        "early": "3",
        "window": "30 60",
        "repeated": "F",
        "truths": "1 1 0",
        "bits": f"{true} 0 {true} 0",
    }


def test_no_logical_is_handed_to_c_as_a_bool():
    """C may take a byte that is neither 0 nor 1 for anything."""
    assert not [path for path in SOURCES.glob("*.f90") if "c_bool" in path.read_text()]


@pytest.mark.parametrize("fc", ["gfortran", FLANG])
def test_grids_are_taken_and_refused_in_fortrans_terms(fc, tmp_path):
    axes = {"lon": [5, 15], "lat": [15, 25, 35], "x": [1, 2, 3], "y": [1, 2]}
    units = dict(zip(axes, ["degrees_east", "degrees_north"] * 2, strict=True))
    xarray.Dataset(
        {"coarse": (("lat", "lon"), np.ones((3, 2))), "fine": (("y", "x"), np.ones((2, 3)))},
        {
            name: (name, np.array(axis, float), {"units": units[name]})
            for name, axis in axes.items()
        },
    ).to_netcdf(tmp_path / "two.nc")
    program = build("grids.f90", tmp_path, fc=fc)
    said = said_by(subprocess.check_output(program, cwd=tmp_path, text=True))
    area = f"{Grid.polygons(*corners()).area[0, 0]:.4f}"
    assert said["last"] == said["first"] == said["own"] == f"6 5 {area}"
    assert said["list"] == f"30 1 {area}"
    assert said["told"].startswith("5 4 ")
    assert "shape (2, 5, 2), but its first or its last dimension must" in said["few"]
    assert "angle has shape (5, 6), but the cells have (6, 5)" in said["turned"]
    assert "go together" in said["half"]
    assert "cell 9 at (3, 2) of the grid of shape (6, 5)" in said["place"]
    assert said["lines"] == "2 1 0.0294" and said["file"] == "2 3 0.0294"
    assert "element 2 is 24" in said["centre"]
    assert "lon_edges must hold 32- or 64-bit numbers" in said["complex"]
    assert "quotes round text" in said["unquoted"]


@pytest.mark.parametrize("south", [-80, -20, 0, 35])
@pytest.mark.parametrize("twist", [0, 0.3])
def test_no_small_grid_is_read_along_the_wrong_dimension(south, twist):
    """The arrays are as Python sees Fortran's, with their dimensions reversed."""
    refused = 0
    for rows, columns in np.ndindex(8, 8):
        j, i = np.indices((rows + 1, columns + 1))[..., None]
        x, y = 4.0 * (i + EAST), 3.0 * (j + NORTH)
        lon, lat = x - twist * y, south + y + twist * x
        for axis in (0, -1):
            try:
                given = np.moveaxis(lon, -1, axis), np.moveaxis(lat, -1, axis)
                grid = fortran_polygons(Grid.polygons, *given, None, 0)
            except ConfigError as error:
                assert "corner_dim" in str(error)
                refused += 1
            else:
                assert np.array_equal(grid.lon, lon.reshape(-1, 4))
    assert not refused or south == -80, "only thin cells near a pole may be in doubt"


def test_corners_that_make_as_good_cells_either_way_are_refused():
    ring = np.array([0, 1, 1 + 1j, 1j])
    points = (10 * ring[:, None] + 10 * ring)[:, None]
    with pytest.raises(ConfigError, match="corner_dim=1 or 3"):
        fortran_polygons(Grid.polygons, points.real, points.imag, None, 0)


def test_a_receipt_has_its_puts_error_and_saved_ones_are_not_kept(start_run):
    run = start_run('components.model = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }')
    grid, kept = Grid.rectilinear([0, 10], [0, 10]), len(receipts._unsaved)
    with run.join("model", grid=grid) as link:
        link.put("out", 0, {"x": [[1.0]]})
    joined, values = Joined(run.join("model", grid=grid), 0), np.full((1, 1), 2.0)
    layout = np.array([values.ctypes.data, 1 + (2 << 32), 1, 1, 0, 0, 8, 8, 0, 0]).tobytes()
    fields = [("x", layout, None, None, None)]
    with pytest.raises(ReplayMismatch):
        receipts.wait(joined.put("out", 0, fields, wait=False))
    for t in range(1, 20):
        joined.put("out", t, fields, wait=False)
    joined.close()
    assert len(receipts._unsaved) <= kept + 1


def test_a_get_that_cannot_commit_has_not_touched_the_values_that_it_converts(
    start_run, monkeypatch
):
    run = start_run("""
        components.a = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }
        components.b = { ranks = 1, inputs.in = "a.out" }
    """)
    grid, values = Grid.rectilinear([0, 10], [0, 10]), np.full((1, 1), 2, np.float32)
    layout = np.array([values.ctypes.data, 2 + (2 << 32), 1, 1, 0, 0, 4, 4, 0, 0]).tobytes()

    def commit(*_):
        assert values == 2
        raise PeerLost("the read could not be noted.")

    monkeypatch.setattr("gridlink.client.getting.input.Input.commit", commit)
    with run.join("a", grid=grid) as a, run.join("b", grid=grid) as b:
        a.put("out", 0, {"x": [[1.0]]})
        with pytest.raises(PeerLost):
            Joined(b, 0).get("in", 0, [("x", layout, None, None, None)], None)
    assert values == 2


def test_a_job_may_set_pythons_variables_for_another_python(tmp_path):
    program = build("relay.c", tmp_path)
    (tmp_path / "numpy.py").write_text("raise ImportError('the numpy of another Python')")
    others = {"PYTHONPATH": tmp_path, "PYTHONHOME": tmp_path, "PYTHONMALLOC": "none"}
    others |= {"PYTHONPLATLIBDIR": "elsewhere", "PYTHONWARNINGS": "error"}
    done = subprocess.run(program, env=os.environ | others, capture_output=True, text=True)
    assert done.stderr.startswith("gridlink: ConfigError: ") and "GRIDLINK_RUN" in done.stderr
