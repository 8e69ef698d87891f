"""Another program takes the archiver's place, and the run file does not show it."""

import numpy as np

from gridlink.config.edits.earlier_fields import Progress, Reads, for_a_model
from gridlink.config.edits.effects import edited
from gridlink.config.runfile import parse
from tests.support.archive import by_hand
from tests.support.archive import edits as inherits
from tests.support.stories import GRID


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


def test_nor_after_a_second_edit():
    def run_file(field):
        return parse(f"""
            [components.ocean]
            ranks = 1
            outputs.out = {{ every = 1, fields.sst = "K" }}
            [components.diag]
            ranks = 1
            inputs.sea = {{ from = "ocean.out", fields.x = {field} }}
        """)

    run, square = run_file('{ from = "sst" }'), run_file('{ expr = "sst * sst", units = "K2" }')
    for archivers in {"diag"}, set():
        at = Progress({"ocean.out": 2}, {"diag.sea": Reads(0, 0, 0)}, range(0), archivers, {})
        run = edited(run, square, at)
    (saved,) = for_a_model(run, "diag").components["diag"].inputs["sea"].versions
    assert list(saved.fields) == ["x.archived"]
