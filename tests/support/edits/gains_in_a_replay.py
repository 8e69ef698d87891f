"""Jobs in which a field gains a meaning before a replay."""

import numpy as np

from tests.support.stories import globe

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
