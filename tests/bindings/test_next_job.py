"""Fortran and C go on to a `run.end` that was raised, and read a field that an edit has added."""

import numpy as np
import pytest

from tests.support.compiling import build
from tests.support.edits.editing import edit
from tests.support.stories import globe

GRID = globe(1, 1)


def text(end, fields):
    return f"""
[run]
end = {end}
[components.ocean]
ranks = 1
outputs.out = {{ every = 10, fields = ["x", "y"] }}
[components.air]
ranks = 1
checkpoint_every = 40
inputs.ocean = {{ from = "ocean.out", fields = {fields}, lag = 20 }}
"""


def put_to_the_end(run):
    with run.join("ocean", grid=GRID) as ocean:
        for t in range(ocean.next_time("out"), ocean.run.end, 10):
            ocean.put("out", t, {"x": np.zeros((1, 1)), "y": np.full((1, 1), t)})


@pytest.mark.parametrize("source", ["extent.f90", "extent.c"])
def test_the_new_field_is_missing_in_the_frames_from_before(start_run, tmp_path, source):
    program, run = build(source, tmp_path), start_run(text(40, '["x"]'))
    with run.join("air", grid=GRID) as air:
        put_to_the_end(run)
        air.get("ocean", 20), air.get("ocean", 30), air.checkpoint(40)
    run.down()
    air = edit(run, text(80, '["x", "y"]')).up().start([program])
    put_to_the_end(run)
    said = [float(word) for word in air.result().split()]
    wanted = [40, np.nan, 0, 50, np.nan, 0, 60, 40, 1, 70, 50, 1]
    assert said == pytest.approx(wanted, nan_ok=True)
