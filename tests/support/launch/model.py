"""A rank of any component of a run file: `model.py COMPONENT STEPS`, in the run file's folder.

It puts its time in every field, checks each read, and appends the read's time to
`COMPONENT.RANK.reads`. Files steer it: it crashes once at `crash-COMPONENT-RANK-STEP`, and waits
at `hold-COMPONENT-STEP` for as long as that file exists, having written `COMPONENT.RANK.held`.
"""

import os
import signal
import socket
import sys
import time
from pathlib import Path

import numpy as np

import gridlink
from gridlink.client.net.discovery import find_rank
from gridlink.wire.folder import RunFolder

component, steps = sys.argv[1], int(sys.argv[2])

ranks = RunFolder(os.environ["GRIDLINK_RUN"]).manifest().run.components[component].ranks
rank = find_rank(component, ranks)
signal.signal(signal.SIGUSR1, lambda *_: Path(f"{component}.{rank}.signalled").touch())
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 13), np.linspace(-90, 90, 7))
index = np.arange(grid.size)
cells = index[rank::ranks] if component == "ocean" else np.array_split(index, ranks)[rank]

with gridlink.join(component, grid=grid, cells=cells) as link:
    line = f"{component} {rank} begins at {link.restart_time} on {socket.gethostname()}\n"
    sys.stdout.write(line)  # In one write, since ranks may share a log.
    for t in range(link.restart_time, steps):
        if link.spec.checkpoint_every and t > 0 and t % link.spec.checkpoint_every == 0:
            link.checkpoint(t)
        if (crash := Path(f"crash-{component}-{rank}-{t}")).exists():
            crash.unlink()
            raise ArithmeticError("the model blew up")
        while Path(f"hold-{component}-{t}").exists():
            Path(f"{component}.{rank}.held").touch()
            time.sleep(0.05)
        for name, output in link.spec.outputs.items():
            link.put(name, t, {field: np.full(cells.shape, float(t)) for field in output.fields})
        for name, spec in link.spec.inputs.items():
            if link.spec.checkpoint_every or t >= link.next_time(name):
                frame = link.get(name, t)
                assert all(frame[field].tolist() == [t] * len(cells) for field in spec.fields)
                with open(f"{component}.{rank}.reads", "a") as reads:
                    print(t, file=reads)
