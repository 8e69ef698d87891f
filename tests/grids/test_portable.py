"""What Gridlink derives from a grid's file has the same bits on every kind of processor."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__

from gridlink import Grid
from tests.grids.gridfiles import quads, write

OLDER_PROCESSOR = {
    "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2",
    "OPENBLAS_CORETYPE": "Nehalem",
}
EAST, NORTH, PLANE = {"units": "degrees_east"}, {"units": "degrees_north"}, "y x"
DIGESTS = {
    "centres": "04284bd93960",
    "rotated": "8da06cc9e7bb",
    "pop": "ebe0c445f63b",
    "pop_angle": "720a5586f98a",
    "nodes": "45f502f62298",
}
"""Stored runs and recordings have these. If one changes, `upgrade/` needs its earlier reading."""


def derived(kind, folder):
    """A file and its options. Its own numbers come of arithmetic alone."""
    path, (j, i) = folder / f"{kind}.nc", np.indices((60, 70))
    lon, lat = 10 + 1.3 * i - j / 7, -50 + 1.7 * j + i / 11
    if kind == "centres":
        data = PLANE, lon, {"coordinates": "lon lat"}
        variables = {"lon": (PLANE, lon, EAST), "lat": (PLANE, lat, NORTH), "v": data}
    elif kind == "rotated":
        pole = {"grid_north_pole_longitude": -162.0, "grid_north_pole_latitude": 39.25}
        variables = {
            "rlon": ("rlon", lon[0], {"units": "degrees"}),
            "rlat": ("rlat", lat[:, 0], {"units": "degrees"}),
            "pole": ("", 0, {"grid_mapping_name": "rotated_latitude_longitude", **pole}),
            "v": ("rlat rlon", lon, {"grid_mapping": "pole"}),
        }
    elif kind == "nodes":
        mesh = {"cf_role": "mesh_topology", "topology_dimension": 2}
        variables = {
            "mesh": ("", 0, mesh | {"node_coordinates": "lon lat", "face_node_connectivity": "f"}),
            "lon": ("node", lon.ravel(), EAST),
            "lat": ("node", lat.ravel(), NORTH),
            "f": ("face four", quads(70 * j + i).reshape(-1, 4), {"start_index": 0}),
        }
    else:
        angle = PLANE, (i - j) / 9, {"units": "degrees"}
        variables = {"ulon": (PLANE, lon, EAST), "ulat": (PLANE, lat, NORTH), "angle": angle}
    write(path, variables)
    options = {"nodes": {"location": "node"}, "pop_angle": {"angle": "angle"}}
    return str(path), options.get(kind, {"angle": True})


@pytest.mark.parametrize("kind", DIGESTS)
def test_a_derived_grid_is_the_same_grid_on_any_processor(kind, tmp_path):
    path, options = derived(kind, tmp_path)
    code = f"from gridlink import Grid; print(Grid.from_file({path!r}, **{options}).digest)"
    there = subprocess.check_output([sys.executable, "-c", code], env=os.environ | OLDER_PROCESSOR)
    assert there.decode().strip() == (here := Grid.from_file(path, **options).digest)
    assert here[:12] == DIGESTS[kind]


def test_the_arctangent_is_right_to_round_off():
    from gridlink.grids.portable import arctan2

    y, x = np.random.default_rng(0).normal(size=(2, 50_000)) ** 3
    exact = [math.degrees(math.atan2(*each)) for each in zip(y, x, strict=True)]
    np.testing.assert_allclose(arctan2(y, x), exact, rtol=1e-15)
    y, x = np.array([[0, 0, 1, 1, 0, -0.0, -1, np.nan], [0, 1, 1, 0, -1, -1, 0, 1]])
    with np.errstate(all="raise"):
        np.testing.assert_array_equal(arctan2(y, x), [0, 0, 45, 90, 180, -180, -90, np.nan])
