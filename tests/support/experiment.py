"""A model for long experiments, and the run that it is part of: `experiment.py COMPONENT DAYS`.

It works in the run file's folder. Its state depends on all that it has read, and it writes a
restart file before each checkpoint. Files steer it:

    blow-up             holds a time from which the ocean puts NaN, and crashes a day later
    round-off           each restart changes the last bits of the state
    hold-COMPONENT-T    it waits at that time, having written `held-COMPONENT-T`
"""

import os
import shlex
import sys
import time
from pathlib import Path

import numpy as np

import gridlink
from gridlink.client.net.discovery import find_rank
from gridlink.wire.folder import RunFolder

HOUR, DAY = 3600, 86400
STEP = 6 * HOUR
PROGRAM = f"python {shlex.quote(__file__)}"


def run_file(days, ocean="2d", air="1d", ranks=2, extra="", archiver=2, settings=""):
    """Daily means in the run's folder, from 29 January, so that a month ends early on."""
    return f"""
[run]
start = "2030-01-29"
{settings}

[components.ocean]
ranks = {ranks}
command = "{PROGRAM} ocean {days}"
checkpoint_every = "{ocean}"
{extra}
outputs.out = {{ every = "6h", fields = ["x", "y"] }}
inputs.partner = {{ from = "air.out", fields = ["x"], every = "12h", reduce = "mean", lag = "6h" }}

[components.air]
ranks = 2
command = "{PROGRAM} air {days}"
checkpoint_every = "{air}"
{extra}
outputs.out = {{ every = "6h", fields = ["x", "y"] }}
inputs.partner = {{ from = "ocean.out", fields = ["x"], lag = "12h" }}

[components.archiver]
ranks = {archiver}
command = "gridlink archive --monthly"
inputs.sea = {{ from = "ocean.out", fields = ["x"], every = "1d", reduce = "mean" }}
"""


def files(folder, pattern="**/*.nc"):
    """The archive's files by name, without those that were taken back."""
    archive = Path(folder) / "archive"
    found = {str(file.relative_to(archive)): file for file in archive.glob(pattern)}
    return {name: file.read_bytes() for name, file in found.items() if "rewound" not in name}


def main(component, days):
    folder = RunFolder(os.environ["GRIDLINK_RUN"])
    ranks = folder.manifest().run.components[component].ranks
    rank, columns = find_rank(component, ranks), 12 if component == "ocean" else 8
    grid = gridlink.Grid.rectilinear(np.linspace(0, 360, columns + 1), np.linspace(-90, 90, 7))
    cells = np.array_split(np.arange(grid.size), ranks)[rank]
    blow_up = int(Path("blow-up").read_text()) if Path("blow-up").exists() else np.inf
    with gridlink.join(component, grid=grid, cells=cells) as link:
        begin, state = link.restart_time, np.sin(cells)
        if begin > link.run.begin:
            state = np.array([np.load(f"restarts/{component}.{begin}.{c}.npy") for c in cells])
        if Path("round-off").exists():
            state *= 1 + 1e-11 * np.random.default_rng().random()
        for t in range(begin, days * DAY + STEP, STEP):
            if t > begin and t % link.spec.checkpoint_every == 0:
                Path("restarts").mkdir(exist_ok=True)
                for cell, value in zip(cells, state, strict=True) if t > link.restart_time else ():
                    np.save(f"restarts/{component}.{t}.{cell}.npy", value)
                link.checkpoint(t)
            while Path(f"hold-{component}-{t}").exists():
                Path(f"held-{component}-{t}").touch()
                time.sleep(0.02)
            if t == days * DAY:
                break
            if component == "ocean" and t >= blow_up:
                state *= np.nan
                if t >= blow_up + DAY + STEP:
                    raise ArithmeticError("the model blew up")
            for name, output in link.spec.outputs.items():
                link.put(name, t, {field: state + ord(field) - ord("x") for field in output.fields})
            note(component, rank, "put", t, state)
            for name in link.spec.inputs.keys() - {"partner"}:
                if link.due(name, t):
                    link.get(name, t)
            if link.due("partner", t):
                forcing = link.get("partner", t)["x"].filled(np.nan)
                note(component, rank, "get", t, forcing)
                state = 0.75 * state + 0.25 * np.cos(3 * forcing)


def note(component, rank, call, t, values):
    with open(f"{component}.{rank}.calls", "a") as file:
        print(call, t, *map(float.hex, values), file=file)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
