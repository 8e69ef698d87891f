import numpy as np
import pytest

import gridlink
from tests.support.compiling import build

RUN = """
run.end = 80
components.ocean = { ranks = 1, outputs.surface = { every = 40, fields = ["y"] } }
components.air.ranks = 1
components.air.inputs.ocean = { from = "ocean.surface", every = 10, between = "linear" }
"""


@pytest.mark.parametrize("source", ["extent.c", "extent.f90"])
def test_a_compiled_model_reads_between_puts(start_run, tmp_path, source):
    program, run = build(source, tmp_path), start_run(RUN)
    air = run.start([program])
    with run.join("ocean", grid=gridlink.Grid.rectilinear([0, 180, 360], [-90, 90])) as link:
        for t, values in {0: [1, 3], 40: [6, np.nan], 80: [np.nan, np.nan]}.items():
            link.put("surface", t, {"y": np.ma.masked_invalid(np.array([values], float))})
        assert air.wait() == 0, air.output
    wanted = [[0, 2, 1], [10, 3, 0.875], [20, 4, 0.75], [30, 5, 0.625], [40, 6, 0.5]]
    wanted += [[t, np.nan, 0] for t in (50, 60, 70)]
    np.testing.assert_allclose(np.loadtxt(air.output.splitlines()), wanted)
