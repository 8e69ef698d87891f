"""A field gains a meaning, or units, while an exact model has reads and puts to repeat."""

import numpy as np
import pytest

from gridlink import ConfigError
from tests.runs.stories import globe
from tests.runs.test_edits import edit

TEXT = """
[components.land]
ranks = 1
checkpoint_every = 2
outputs.out = { every = 1, fields = { x = { units = "m" }, u = "m/s", v = "m/s" } }
[components.sea]
ranks = 1
checkpoint_every = 2
inputs.in = { from = "land.out", fields = { x = {}, u = {}, v = {} } }
outputs.out = { every = 1, fields = ["x", "u", "v"] }
"""
EDITS = {
    "extensive": TEXT.replace('units = "m"', 'units = "m", extensive = true'),
    "vectors": TEXT.replace('"land.out",', '"land.out", vectors = [["u", "v"]],'),
    "units": TEXT.replace("x = {}", 'x = { units = "cm" }'),
}


def job(run, end, shape=(3, 5)):
    """The sea puts what it gets."""
    run.up()
    try:
        with run.join("land", grid=globe(4, 8)) as land, run.join("sea", grid=globe(*shape)) as sea:
            for t in range(sea.restart_time, end):
                land.put("out", t, dict.fromkeys("xuv", np.ones((8, 4))))
                sea.put("out", t, dict(sea.get("in", t).items()))
                if t % 2:
                    land.checkpoint(t + 1), sea.checkpoint(t + 1)
            return sea.next_time("out")
    finally:
        run.down()


@pytest.mark.parametrize("key", EDITS)
def test_it_is_taken_at_a_checkpoint(start_run, key):
    job(run := start_run(TEXT, up=False), 4)
    assert job(edit(run, EDITS[key]), 5) == 5


@pytest.mark.parametrize("key", EDITS)
def test_elsewhere_only_if_the_models_keep_their_first_puts(start_run, key):
    job(run := start_run(TEXT, up=False), 3)
    with pytest.raises(ConfigError, match="rewind, or finish the job"):
        job(edit(run, EDITS[key]), 3)
    lenient = EDITS[key].replace("ranks = 1", 'ranks = 1\nreplay = "keep-first"')
    assert job(edit(run, lenient), 5) == 5
    assert job(edit(run, EDITS[key]), 7) == 7
