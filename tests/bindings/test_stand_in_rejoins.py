"""A stand-in's later jobs keep the mask of its first, whatever files they are given."""

import numpy as np
import pytest

from tests.bindings.forced import DAY, run_file, saved
from tests.bindings.netcdf_files import dataset, grid_of
from tests.harness import gridlink_command


@pytest.mark.parametrize(("then", "hides"), [(0, True), (2, False)])
def test_files_with_other_missing_cells_do_not_lock_it_out(then, hides, start_run, tmp_path):
    def job(missing, until):
        values = np.multiply.outer([1.0, 2.0], np.ones((2, 4)))
        values[:, 0, :missing] = np.nan
        paths = saved([dataset(values, days=[0, 1])], tmp_path)
        return run.start(gridlink_command("stand-in", "files", *paths, "--until", until))

    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(1, "0").result()
        link.get("in", 0, timeout=60)
        assert ("keeps the mask" in job(then, "1d").result()) == hides
        missing = max(then, 1)
        assert link.get("in", DAY, timeout=60)["x"][0].tolist() == pytest.approx(
            [None] * missing + [2] * (4 - missing)
        )
