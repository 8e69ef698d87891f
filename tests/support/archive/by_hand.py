"""Jobs whose archiver the user starts."""

import numpy as np

from gridlink.config.runfile import load
from tests.harness import gridlink_command
from tests.support.stories import GRID


def text(end, put='x = "K", y = "K"', more=""):
    return f"""
run.end = {end}
[components.ocean]
ranks = 1
checkpoint_every = 2
outputs.out = {{ every = 1, fields = {{ {put} }} }}
[components.archiver]
ranks = 1
inputs.sea = {{ from = "ocean.out", max_behind = 9{more} }}
"""


def job(run, new, archived=True):
    run.file.write_text(new)
    run.spec = load(run.file)
    with run.up().join("ocean", grid=GRID) as ocean:
        for t in ocean.times(1):
            fields = ocean.spec.outputs["out"].fields
            ocean.put("out", t, dict.fromkeys(fields, np.full(GRID.shape, 280.0)))
        ocean.checkpoint(run.spec.end)
        if archived:
            run.start(gridlink_command("archive", "--component", "archiver")).result()
    run.down()
