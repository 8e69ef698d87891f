"""A consumer that has a rank with no cells."""

import numpy as np
import pytest

from tests.bindings.forced import DAY, run_file
from tests.bindings.netcdf_files import grid_of
from tests.bindings.test_stand_in_rejoins import spreading_ice, up_anew
from tests.harness import gridlink_command
from tests.known_issues.verdict import promised


@pytest.mark.parametrize("readers", [1, 2])
def test_a_mask_widens_however_far_behind_that_rank_is(start_run, tmp_path, readers):
    def counts(days):
        with (
            run.join("model", rank=0, grid=grid, cells=grid.index) as busy,
            run.join("model", rank=1, grid=grid, cells=np.arange(0)) as idle,
        ):
            links = (idle, busy)[-readers:]
            return [r.get("in", d * DAY, timeout=60)["x"].count() for d in days for r in links]

    text = "ranks = 2".join(run_file('["x"]', read="max_behind = 2").rsplit("ranks = 1", 1))
    run, grid, (old, new) = start_run(text), grid_of(4), spreading_ice(tmp_path)
    first = run.start(gridlink_command("stand-in", "files", old))
    counts(range(4)), first.result(), up_anew(run)
    later = run.start(gridlink_command("stand-in", "files", old, new, "--until", "4d"))
    promised(later.wait() == 0, later.output)
    assert counts([4])[-1] == 6
