"""A supervised job that rewinds by itself."""

import sys

from tests.harness import cli

PRELUDE = """
import os, signal, sys, time
from pathlib import Path
import numpy as np, gridlink

DAY, NAME = 86400, os.environ["GRIDLINK_COMPONENT"]
GRID = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), [-90, 0, 90])

def wait_for(pattern, count=1):
    while len([*Path().glob(pattern)]) < count:
        time.sleep(0.02)

def crash_once():
    if not Path("crashed").exists():
        Path("crashed").touch()
        os.kill(os.getpid(), signal.SIGKILL)

def days(link):
    for t in link.times(DAY):
        if "out" in link.spec.outputs:
            link.put("out", t, {"x": np.full((2, 4), t / DAY + 100 * len(link.rewinds))})
        yield t // DAY
        if link.checkpoint_due(t + DAY):
            link.checkpoint(t + DAY)

print(NAME, file=open("starts", "a"), flush=True)
"""


def component(name, keys, every="4d", log=""):
    command = f'command = "exec {sys.executable} {name}.py {log}"'
    return f'[components.{name}]\nranks = 1\n{command}\ncheckpoint_every = "{every}"\n{keys}'


def prepare(start_run, text, **models):
    run = start_run(text, up=False)
    for name, body in models.items():
        program = f"{PRELUDE}with gridlink.join(NAME, grid=GRID) as link:{body}"
        (run.path / f"{name}.py").write_text(program)
    return run


def job(run, *options):
    return cli("run", run.file, "--dir", run.dir, *options, cwd=run.path)
