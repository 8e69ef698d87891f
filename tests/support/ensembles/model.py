"""The models of `jobs.py`. What they put depends only on their member, the time and their reads.

Each rank appends what it gets to `reads/`, and each start to `starts/`. A file `faults/M.KIND`
holds the time at which rank 0 of member M's ocean meets that fault. `quitR` is rank R's.
"""

import json
import os
import sys
from pathlib import Path

import numpy as np

import gridlink

STEP = 21600
GRID = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), np.linspace(-90, 90, 3))


def sst(member, t):
    return 280 + member**1.5 + t / 86400 + np.arange(8).reshape(2, 4) / 10


def fault_time(member, kind):
    file = Path(f"faults/{member}.{kind}")
    return int(file.read_text()) if file.exists() else np.inf


def note(folder, name, entry):
    with open(f"{folder}/{name}", "a") as file:
        print(json.dumps(entry), file=file)


def get(link, input, t):
    frame = link.get(input, t)
    values = {name: field.filled(np.nan).tolist() for name, field in frame.items()}
    note("reads", f"{link.component}.{link.rank}.{input}", [t, values])
    return frame


def ocean(link, t, row):
    member, values = link.member, sst(link.member, t)[row]
    if link.rank == 0 and t >= fault_time(member, "drift"):  # Its third wrong put is refused.
        values = values + 14 * (1 + (t - fault_time(member, "drift")) // STEP)
    link.put("surface", t, {"sst": values})
    for input in (name for name in link.couplings if link.due(name, t)):
        get(link, input, t)
    if link.rank == 0 and t == fault_time(member, "kill"):
        Path(f"faults/{member}.kill").unlink()
        os.kill(os.getpid(), 9)


def main():
    name, member = os.environ["GRIDLINK_COMPONENT"], os.environ.get("GRIDLINK_MEMBER")
    if name == "ocean" and fault_time(member, "unborn") == 0:
        sys.exit("This member's restart file is missing.")
    row = gridlink.find_rank(name, 2) if name == "ocean" else slice(None)
    with gridlink.join(name, grid=GRID, cells=np.asarray(GRID.index)[row]) as link:
        note("starts", f"{link.component}.{link.rank}", link.restart_time)
        for t in link.times(STEP):
            if name == "ocean" and t >= fault_time(member, f"quit{row}"):
                break
            if name == "ocean":
                ocean(link, t, row)
            elif name == "weather":
                link.put("air", t, {"tair": np.full(GRID.shape, float(t))})
            else:
                prior = get(link, "prior", t)
                if "late" in link.couplings and link.due("late", t):
                    get(link, "late", t)
                link.put("analysis", t, {"increment": prior["mean"] - prior["sst"]})
            if link.checkpoint_due(t + STEP):
                link.checkpoint(t + STEP)


if __name__ == "__main__":
    main()
