"""What Gridlink derives from a grid's file has the same bits on every kind of processor."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__

from gridlink import Grid
from tests.support.grids.portable import DIGESTS, derived

OLDER_PROCESSOR = {
    "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2",
    "OPENBLAS_CORETYPE": "Nehalem",
}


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
