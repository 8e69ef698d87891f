"""Fortran and C read merges, coverages, levels and scalars."""

import numpy as np
import pytest

from tests.support.compiling import build
from tests.support.meanings import band

RUN = """
[components.surfaces]
ranks = 1
outputs.sea = { every = 1, grid = "sea", fields.t = { units = "degC", levels.values = [5, 15] } }
outputs.land = { every = 1, grid = "land", fields.t = { units = "K", levels.values = [5, 15] } }
outputs.numbers = { every = 1, scalars = true, fields = ["co2"] }

[components.air]
ranks = 1
inputs.numbers = "surfaces.numbers"
inputs.surface.merge.sea = { from = "surfaces.sea", fields.t.units = "K" }
inputs.surface.merge.land = { from = "surfaces.land", rest = true }
"""


@pytest.mark.parametrize("source", ["merged.f90", "merged.c"])
def test_a_compiled_model_needs_no_coupling_code(start_run, tmp_path, source):
    program, run = build(source, tmp_path), start_run(RUN)
    air = run.start([program])
    with run.join("surfaces", grid={"sea": band(0, 3), "land": band(0, 4)}) as link:
        link.put("sea", 0, {"t": np.full((2, 1, 1), -3.15)})
        link.put("land", 0, {"t": np.full((2, 1, 1), 300)})
        link.put("numbers", 0, {"co2": 420})
    said = [float(word) for word in air.result().split()]
    assert said == pytest.approx([1, 0.5, 270, 285, 0, 0.5, 5, 15, 420], abs=1e-9)
