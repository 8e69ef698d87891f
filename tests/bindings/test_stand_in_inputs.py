"""A stand-in throws its inputs away, so their settings should not matter."""

import numpy as np
import pytest

from gridlink import GridlinkError
from tests.bindings.forced import saved
from tests.bindings.netcdf_files import dataset, grid_of
from tests.harness import gridlink_command

RUN = """
    [components.files]
    ranks = 1
    outputs.out = { every = "1d", fields = ["x"] }
    inputs.air = { from = "model.air", areas = "model" }
    [components.model]
    ranks = 1
    outputs.air = { every = "1d", fields = ["heat"] }
    inputs.in = "files.out"
"""


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, GridlinkError), reason="Its inputs are planned in full."
)
def test_it_replaces_a_model_that_had_areas_of_its_own(start_run, tmp_path):
    run, paths = start_run(RUN), saved([dataset(np.ones((2, 4)))], tmp_path)
    with run.join("model", grid=grid_of(4)) as link:
        stand_in = run.start(gridlink_command("stand-in", "files", *paths, "--until", "0"))
        link.put("air", 0, {"heat": np.ones((2, 4))})
        assert not stand_in.wait(), stand_in.output
