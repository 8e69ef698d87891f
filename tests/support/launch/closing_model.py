"""A model that closes its link as it dies: `closing_model.py COMPONENT HABIT`.

The ocean puts as many steps as the file `steps` says. The others read until the end, or until the
count in `reads`. Files steer it as they do `model.py`.
With `linger-COMPONENT`, it stays after its close. `slow-COMPONENT` delays its join until the file
is removed.
"""

import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import gridlink

component, habit, rank = sys.argv[1], sys.argv[2], int(os.environ["GRIDLINK_RANK"])
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90])
ranks = gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).spec().components[component].ranks
index = np.arange(grid.size)
cells = index[rank::ranks] if component == "ocean" else np.array_split(index, ranks)[rank]


def stay_while(name):
    while Path(name).exists():
        Path(f"{component}.{rank}.held").touch()
        time.sleep(0.05)


def steps(link):
    first = link.next_time("sea") if not link.spec.checkpoint_every else link.restart_time
    for t in range(first, int(Path("steps" if component == "ocean" else "reads").read_text())):
        if link.spec.checkpoint_every and t and t % link.spec.checkpoint_every == 0:
            link.checkpoint(t)
        stay_while(f"hold-{component}-{t}")
        stay_while(f"hold-{component}.{rank}-{t}")
        if (crash := Path(f"crash-{component}-{rank}-{t}")).exists():
            crash.unlink()
            if habit == "plain":
                link.close()
                stay_while(f"linger-{component}")
            raise ArithmeticError("the model blew up")
        if component == "ocean":
            link.put("state", t, {"x": np.full(cells.shape, float(t))})
        else:
            assert (link.get("sea", t)["x"] == t).all()
            with open(f"{component}.{rank}.reads", "a") as reads:
                print(t, file=reads)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
stay_while(f"slow-{component}")
link = gridlink.join(component, grid=grid, cells=cells)
sys.stdout.write(f"{component} {rank} begins at {link.restart_time}\n")
try:
    with suppress(gridlink.EndOfStream):
        steps(link)
finally:
    link.close()
Path(f"{component}.{rank}.closed").touch()
stay_while(f"linger-{component}")
