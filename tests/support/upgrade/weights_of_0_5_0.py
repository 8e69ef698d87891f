"""The runs that 0.5.0 stopped with a read half made."""

from pathlib import Path

import numpy as np

from gridlink import Grid
from tests.support.plan.maps import saved
from tests.support.upgrade.choice_of_weights import join

TEXT = """
[components.land]
ranks = 1
outputs.out = { every = 1, fields = { x = "K", q.extensive = true } }
[components.sea]
ranks = 2
[components.sea.inputs.in]
from = "land.out"
max_behind = 8
"""
EDGES = np.array([0, 0.8, 2])
DOUBLE, SINGLE = (Grid.rectilinear(EDGES.astype(kind), [0, 1]) for kind in ("f8", "f4"))


def text(case, folder):
    if case == "merged_with_a_lag":
        return 'storage.durability = "disk"' + text("merged", "").replace("b = {", "b = { lag = 1,")
    if case == "unplanned_replay":
        replays = 'ranks = 2\ncheckpoint_every = 4\noutputs.back = { every = 1, fields = ["x"] }'
        return text("unplanned_edit", folder).replace("ranks = 2", replays)
    if case.startswith("unplanned"):
        return text("", folder) + 'delivery = "bundled"\n'
    if case == "forgotten":
        return text("", folder).replace("ranks = 1", "ranks = 1\ncheckpoint_every = 4")
    if case == "merged":
        part = '{ from = "land.out", fields = ["x"] }'
        return TEXT.replace('from = "land.out"', f"merge = {{ a = {part}, b = {part} }}")
    mapped = f'fields = ["q"]\nweights = "{folder}/map.nc"\n'
    return TEXT + (mapped if case == "lossy_map" else 'fields = ["x"]\n')


def read(run, grid, *ends, field="x"):
    """Both ranks have a shard of their own. The second has the cell whose source is invalid."""
    links = [join(run, "sea", r, r, grid=grid, cells=np.array([1 - r])) for r in (0, 1)]
    with links[0], links[1]:
        return [
            [
                round(float(link.get("in", t, timeout=60)[field].filled(-1)[0]), 2)
                for t in range(link.next_time("in"), end)
            ]
            for link, end in zip(links, ends, strict=True)
            if end
        ]


def write_lossy_map(folder):
    """It names no method, and loses half of the second source."""
    Path(saved(folder, np.diag([1, 0.5]), DOUBLE, DOUBLE)).rename(folder / "map.nc")
