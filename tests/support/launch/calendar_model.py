"""A rank of any component of `calendar_run.py`. Its state depends on every read that it has made.

It crashes once at `crash-COMPONENT-RANK-DAY`, and waits at `hold-COMPONENT-DAY` while that exists.
"""

import os
import signal
import time
import tomllib
from itertools import pairwise
from pathlib import Path

import numpy as np

import gridlink
from tests.support.almanac import DAY, Almanac

name, text = os.environ["GRIDLINK_COMPONENT"], tomllib.loads(Path("run.toml").read_text())
almanac, own = Almanac(text["run"]["start"], text["run"]["calendar"]), text["components"][name]
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, len(name) + 1), [-90, 0, 90])
rank = gridlink.find_rank(name, own["ranks"])
cells = np.arange(grid.size)[rank :: own["ranks"]]


def expected_day(read, t):
    producer, output = read["from"].split(".")
    period = text["components"][producer]["outputs"][output]["every"]
    reduce = read.get("reduce", "instant")
    window = almanac.window(t, period, read.get("every", period), read.get("lag", 0), reduce)
    if reduce == "mean":
        return np.average([*window], weights=[*window.values()]) / DAY
    return {"sum": sum, "min": min}.get(reduce, max)(window) / DAY


with gridlink.join(name, grid=grid, cells=cells) as link:
    begin, end = link.restart_time, link.run.end
    state = np.load(f"{name}.{rank}.{begin}.npy") if begin else 1.0 + cells
    times = [*link.times(own["env"]["STEP"]), end]
    for t, after in pairwise(times):
        if (crash := Path(f"crash-{name}-{rank}-{t // DAY}")).exists():
            crash.unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        while Path(f"hold-{name}-{t // DAY}").exists():
            Path(f"held-{name}-{t // DAY}").touch()
            time.sleep(0.05)
        for output in own["outputs"]:
            if link.due(output, t):
                link.put(output, t, {"x": state, "day": np.full(len(cells), t / DAY)})
        for input, read in own["inputs"].items():
            if link.due(input, t):
                frame = link.get(input, t)
                np.testing.assert_allclose(frame["day"].filled(), expected_day(read, t), 1e-12)
                state = state + np.sin(frame["x"].filled())
        if link.checkpoint_due(after):
            np.save(f"{name}.{rank}.{after}.npy", state)
            link.checkpoint(after)
