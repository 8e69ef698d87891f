"""A compiled rank's exit runs no Python, and still leaves its status for the supervisor."""

import numpy as np
import pytest

from tests.support.compiling import build
from tests.support.launch.scripts import job
from tests.support.netcdf_files import dataset
from tests.support.stories import model


@pytest.mark.parametrize("status", [0, 3])
def test_a_pipe_hides_no_failure_after_a_close(start_run, tmp_path, status):
    dataset(np.zeros((2, 2))).to_netcdf(path := tmp_path / "grid.nc")
    command = f"{build('gives_up.c', tmp_path)} {path} {status} | cat"
    done = job(start_run(model("model", puts=True, command=command), up=False))
    assert done.wait() == bool(status), done.output
    assert ("had itself exited with 3" in done.output) == bool(status)
