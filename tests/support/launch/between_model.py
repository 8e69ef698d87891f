"""`air` puts seldom, and `sea` prints what it gets between those puts.

With the argument "early", `air` puts each step a period ahead, as an emulator does.
"""

import json
import os
import sys
import tomllib
from pathlib import Path

import numpy as np

import gridlink


def value(t, history=0):
    return (t / 3600) ** 2 + 1e4 * history


def air(link, early):
    def put(t):
        values = np.full(link.cell_shapes[""], value(t, len(link.rewinds)))
        link.put("state", t, dict.fromkeys(link.spec.outputs["state"].fields, values))

    period = link.spec.outputs["state"].every
    if early and not link.restart_time:
        put(0)
    for t in link.times(3600):
        if link.due("state", t):
            put(t + period if early else t)
        last = link.next_time("state")
        if t + 3600 == link.run.end < last and link.due("state", last):
            put(last)  # After the checkpoint, it would be taken for a guess.
        yield t
    if not early and link.due("state", link.run.end):
        put(link.run.end)


def sea(link, _):
    first = link.restart_time if link.spec.checkpoint_every else link.next_time("air")
    for t in range(first, link.run.end, 3600):
        if link.due("air", t):
            frame = link.get("air", t)
            got = {name: float(field.filled(np.nan).mean()) for name, field in frame.items()}
            os.write(1, f"got {json.dumps([t, frame.window, got])}\n".encode())
            for field in frame.values():
                field[...] = -1
        yield t


if __name__ == "__main__":
    name = os.environ["GRIDLINK_COMPONENT"]
    rank, ranks = 0, 1
    if "alone" not in sys.argv:
        rank = int(os.environ["GRIDLINK_RANK"])
        ranks = tomllib.loads(Path("run.toml").read_text())["components"][name]["ranks"]
    grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 5 if name == "air" else 7), [-90, 0, 90])
    cells = np.array_split(np.arange(grid.size), ranks)[rank]
    with gridlink.join(name, grid=grid, cells=cells) as link:
        for t in {"air": air, "sea": sea}[name](link, "early" in sys.argv):
            if link.checkpoint_due(t + 3600):
                link.checkpoint(t + 3600)
