"""Another program takes the archiver's place, and the run file does not show it."""

import numpy as np

from tests.apps import test_archiver_started_by_hand as by_hand
from tests.apps import test_what_an_edit_inherits as inherits
from tests.runs.stories import GRID


def first_read_after(start_run, edit):
    by_hand.job(run := start_run(by_hand.text(2), up=False), by_hand.text(2))
    by_hand.job(run, by_hand.text(4), archived=False)
    inherits.edit(run, by_hand.text(6, more=edit))
    with run.up().join("ocean", grid=GRID), run.join("archiver", grid=GRID) as model:
        return model.get("sea", 2)


def test_it_gets_the_saved_steps_in_its_own_units(start_run):
    np.testing.assert_allclose(first_read_after(start_run, ', fields.x.units = "degC"')["x"], 6.85)


def test_it_gets_no_other_quantity_under_its_own_name(start_run):
    frame = first_read_after(start_run, ', fields.x = { expr = "x * x", units = "K2" }')
    assert "x" not in frame
    np.testing.assert_allclose(frame["x.archived"], 280)
