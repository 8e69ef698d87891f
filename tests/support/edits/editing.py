"""Edits a run file between jobs."""

import netCDF4

from gridlink.config.runfile import load
from tests.support.experiment import files
from tests.support.stories import values


def variables(folder):
    found = {}
    for name in files(folder):
        with netCDF4.Dataset(folder / "archive" / name) as file:
            found[name] = {k: file[k][:] for k in ("a", "x", "y") if k in file.variables}
    return found


def text(output='["x", "y"]', fields='["x"]', rest="", more="", every=10):
    return f"""
[components.ocean]
ranks = 1
checkpoint_every = 40
outputs.out = {{ every = {every}, fields = {output} }}
[components.air]
ranks = 1
inputs.ocean = {{ from = "ocean.out", fields = {fields}, lag = 20, max_behind = 8 {rest} }}
{more}
"""


def edit(run, new):
    run.file.write_text(new)
    run.spec = load(run.file)
    return run


def lenient(text):
    """Its ocean may then be edited between checkpoints."""
    return text.replace("[components.ocean]\n", '[components.ocean]\nreplay = "keep-first"\n')


def steps(ocean, *times):
    for t in times:
        if t % 40 == 0:
            ocean.checkpoint(t)
        fields = ocean.spec.outputs["out"].fields
        ocean.put("out", t, {name: values(t + ord(name) - ord("x")) for name in fields})
