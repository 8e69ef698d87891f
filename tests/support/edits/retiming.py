"""Jobs whose periods, lags and producers can be edited."""

import numpy as np

from tests.support.stories import GRID, model, table

MEAN = {"reduce": "mean"}


def text(period, reads, cuts=60, recover="alone", head=""):
    inputs = {name: {"source": "ocean", "max_behind": 99, **read} for name, read in reads.items()}
    ocean = model("ocean", checkpoint_every=cuts)
    ocean += table("components.ocean.outputs.out", every=period, fields=["x"])
    air = model("air", reads=inputs, checkpoint_every=cuts)
    return head + table("storage", recover=recover) + ocean + air


def job(run, end, step=5, checkpoint=True):
    """Each put has its own time as its value. Gives each read's time, window and value."""
    with run.link("ocean") as ocean, run.link("air") as air:
        got = {name: [] for name in air.couplings}
        for t in range(ocean.restart_time, end, step):
            if ocean.due("out", t):
                ocean.put("out", t, {"x": np.full(GRID.shape, t)})
            for name in (name for name in got if air.due(name, t)):
                frame = air.get(name, t)
                np.testing.assert_allclose(frame.fraction("x"), 1, rtol=1e-14)
                got[name].append((t, *frame.window, round(frame["x"][0, 0], 6)))
        for link in (ocean, air) if checkpoint else ():
            link.checkpoint(end)
    return got
