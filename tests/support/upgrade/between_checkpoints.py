"""The run that 0.4.0 left between two checkpoints."""

import numpy as np

from gridlink import Grid
from tests.support import stored
from tests.support.stories import globe

TEXT = """
[components.land]
ranks = 1
checkpoint_every = 2
outputs.out = { every = 1, fields.x = { units = "m3 s-1", extensive = true } }
[components.sea]
ranks = 1
checkpoint_every = 2
inputs.in = "land.out"
outputs.out = { every = 1, fields = ["x"] }
"""


def job(run, end):
    """The sea puts what it gets."""
    overrun, got = Grid.rectilinear(np.arange(0, 365, 7), [-90, 90]), []
    with run.up().join("land", grid=overrun) as land, run.join("sea", grid=globe(1, 2)) as sea:
        for t in range(sea.restart_time, end):
            land.put("out", t, {"x": np.ones(overrun.shape)})
            sea.put("out", t, {"x": (x := sea.get("in", t)["x"])})
            got.append(round(x[0, 0], 2))
            if t % 2:
                land.checkpoint(t + 1), sea.checkpoint(t + 1)
    run.down()
    return got


def unpacked(start_run):
    stored.unpack("between_checkpoints_0.4.0.tar.gz", (run := start_run(TEXT, up=False)).dir)
    return run
