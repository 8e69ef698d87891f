"""Two falling edges of longitude may mean a box across a jump, or all the rest of the circle."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.apps.archive.target import bare
from gridlink.apps.viewer.regions import _around
from tests.support.stories import keep_old_grid

RUN = """
[components.ocean]
ranks = 1
outputs.out = { every = 1, fields = ["x"] }
[components.index]
ranks = 1
inputs.in = "ocean.out"
"""
OCEAN, IN_THE_BOX = Grid.rectilinear([0, 160, 210, 360], [-5, 5]), np.array([[0.0, 1.0, 0.0]])


def read(run, t, box):
    with run.join("index", grid=box) as index, run.join("ocean", grid=OCEAN) as ocean:
        ocean.put("out", t, {"x": IN_THE_BOX})
        return index.get("in", t)["x"].item()


def test_they_are_refused_and_the_advice_is_right(start_run):
    run = start_run(RUN)
    with pytest.raises(ConfigError, match=r"rising: \[160, 210\]"):
        read(run, 0, Grid.rectilinear([160, -150], [-5, 5]))
    with pytest.raises(ConfigError, match=r"rising: \[100, 290\]"):
        read(run, 0, Grid.rectilinear([100, -70], [-5, 5]))
    assert read(run, 0, Grid.rectilinear([160, 210], [-5, 5])) == 1


def test_a_run_that_was_begun_on_them_goes_on_at_the_users_word(start_run, caplog):
    run, unchecked = start_run(RUN), Grid.rectilinear([160, -150], [-5, 5])
    unchecked.refusal = ""
    assert read(run, 0, unchecked) == 0
    run.down()
    with pytest.raises(ConfigError, match="--keep-old-grid"):
        read(run.up(), 1, Grid.rectilinear([160, -150], [-5, 5]))
    keep_old_grid(run)
    assert read(run, 1, Grid.rectilinear([160, -150], [-5, 5])) == 0
    assert "across a jump" in caplog.text


@pytest.mark.parametrize("edges", [[180, -180], [5, 355], [350, 150, 100]])
def test_edges_with_one_reading_are_taken(edges):
    assert not Grid.rectilinear(edges, [-5, 5]).refusal


@pytest.mark.parametrize("copied", [bare, lambda grid: _around([grid], None)])
def test_a_tools_copy_of_a_column_that_its_centre_settles_may_join(start_run, copied):
    westward = Grid.rectilinear([210, 160], [-5, 5], centres=([185], [0]))
    assert read(start_run(RUN), 0, copied(westward)) == 1
