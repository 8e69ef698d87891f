"""`max_behind` is raised between two jobs, to more than the disks could hold."""

import numpy as np
import pytest

import gridlink
from tests.harness import cli
from tests.support.stories import globe, pair

GRID = globe(720, 360)
LEVELS = 'fields.x = { units = "1", levels = 20 }'


def text(max_behind):
    return pair(max_behind=max_behind).replace('fields.x = { units = "1" }', LEVELS)


def test_it_is_refused_as_in_a_first_job_until_it_is_lowered(story):
    run, fields = story(text(4)), {"x": np.ones((20, *GRID.shape))}

    def job(max_behind):
        run.down()
        run.file.write_text(text(max_behind))
        assert cli("up", run.file, "--dir", run.dir).returncode == 0
        return run.link("ocean", grid=GRID)

    run.link("ocean", grid=GRID).put("out", 0, fields)
    with pytest.raises(gridlink.ConfigError, match="Lower max_behind"):
        job(1_000_000).put("out", 10, fields)
    job(8).put("out", 10, fields)
    air = run.link("air", grid=GRID)
    assert all(np.allclose(air.get("ocean", t, timeout=60)["x"], 1) for t in (0, 10))
