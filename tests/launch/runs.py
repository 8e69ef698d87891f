"""Run files for `model.py`."""

import shlex
from pathlib import Path

MODEL = f"python {shlex.quote(str(Path(__file__).with_name('model.py')))}"
STEPS = 12
EVERY_STEP = list(range(STEPS))


def coupled(checkpoints=False, ranks=2, viewer=False):
    """An ocean and an atmosphere that read each other at every second of model time."""
    text = '[timeouts]\nlost = "60s"\n'
    for name, other in [("ocean", "atmosphere"), ("atmosphere", "ocean")]:
        text += f"""
[components.{name}]
ranks = {ranks}
command = "{MODEL} {name} {STEPS}"
{"checkpoint_every = 4" if checkpoints else ""}
outputs.state = {{ every = 1, fields = ["x"] }}
inputs.partner = "{other}.state"
"""
    if viewer:
        text += f"""
[components.viewer]
ranks = 2
command = "{MODEL} viewer {STEPS}"
inputs.sea = "ocean.state"
"""
    return text


def reads(run, component, rank=0):
    return [int(t) for t in (run.path / f"{component}.{rank}.reads").read_text().split()]
