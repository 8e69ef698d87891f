"""model COMPONENT COLUMNS ROWS RANK RANKS STEPS: trades 20 fields, and saves each step's time."""

import sys
import time

import numpy as np

import gridlink

component, (columns, rows, rank, ranks, steps) = sys.argv[1], map(int, sys.argv[2:])
grid = gridlink.Grid.rectilinear(
    360 * np.arange(columns + 1) / columns, 180 * np.arange(rows + 1) / rows - 90
)
cells = np.arange(grid.size * rank // ranks, grid.size * (rank + 1) // ranks)
fields = {f"f{k:02}": (cells + k) / 7 for k in range(20)}
times = [time.perf_counter()]

with gridlink.join(component, rank=rank, grid=grid, cells=cells) as link:
    for t in range(steps):
        fields["f00"][0] = t
        receipt = link.put("out", t, fields, wait=t % 4 < 2)
        frame = link.get("in", t)
        if receipt:
            receipt.wait()
        times.append(time.perf_counter())

np.stack([frame[name].data for name in fields]).tofile(f"{component}.{rank}.frame")
np.diff(times).tofile(f"{component}.{rank}.times")
