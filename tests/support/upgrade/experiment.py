"""The experiment that each release stores, with cuts, an edit and a merge."""

import os
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from gridlink.config.runfile import load
from tests.harness import Run
from tests.support import stored
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, values

FIRST = """
[storage]
keep_checkpoints = 3
[components.ocean]
ranks = 2
checkpoint_every = 40
outputs.out = { every = 10, fields.x = { units = "degC", valid = [0, 1000] } }
[components.ice]
ranks = 1
checkpoint_every = 40
outputs.out = { every = 10, fields = { x = "K", cover = "1" } }
[components.air]
ranks = 1
checkpoint_every = 40
[components.air.inputs.mean]
from = "ocean.out"
reduce = "mean"
every = 60
fields.x = { expr = "(x + 1) / 2" }
[components.air.inputs.ground]
merge.sea = { from = "ocean.out", lag = 10, rest = true, fields.x = { units = "K" } }
merge.ice = { from = "ice.out", fields.x = { weight_by = "cover" } }
[components.air.inputs.late]
from = "ocean.out"
lag = 50
max_behind = 6
fields.x = { units = "K" }
"""
EDITED = FIRST + 'fields.y = { expr = "x + 7" }\n'
CARRIED = EDITED.replace("ranks = 2", "ranks = 3")
EDIT_AT, STOP_AT = 80, 120


def check_reads(air, t):
    """Against the arithmetic of the run file."""
    sea, share = values(t - 10) + 273.15, INDEX / 24
    expected = {
        "mean": {"x": (values(t - 25) + 1) / 2},
        "ground": {"x": share * values(-t) + (1 - share) * sea},
        "late": {"x": values(t - 50) + 273.15},
    }
    if t - 50 >= EDIT_AT:
        expected["late"]["y"] = values(t - 50) + 7
    for input, fields in expected.items():
        if air.due(input, t):
            frame = air.get(input, t)
            assert frame.keys() >= fields.keys()
            for name, field in fields.items():
                np.testing.assert_allclose(frame[name].filled(np.nan), field, rtol=1e-13)
            if input == "ground":
                np.testing.assert_allclose(frame.fraction("x", part="ice"), share, rtol=1e-13)


def job(run, first, last, recording=""):
    cells = (SOUTH, NORTH) if run.spec.components["ocean"].ranks == 2 else INDEX.reshape(3, -1)
    ocean = [run.join("ocean", rank, grid=GRID, cells=own) for rank, own in enumerate(cells)]
    ice = run.join("ice", grid=GRID)
    with patch.dict(os.environ, GRIDLINK_RECORD=str(recording)):
        air = run.join("air", grid=GRID)
    links = *ocean, ice, air
    assert {link.restart_time for link in links} == {first}
    for t in range(first, last, 10):
        for link, own in zip(ocean, cells, strict=True):
            link.put("out", t, {"x": values(t, own)})
        ice.put("out", t, {"x": values(-t), "cover": INDEX / 24})
        check_reads(air, t)
        for link in links if (t + 10) % 40 == 0 else ():
            link.checkpoint(t + 10)
    assert (air.coverage("ground", part="ice") > 0.999).all()
    for link in links:
        link.close()
    run.down()


def under(run, text):
    run.file.write_text(text)
    run.spec = load(run.file)
    return run.up()


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        if "recording" in str(archive):
            job(Run(scratch, EDITED).up(), 0, STOP_AT, recording := Path(scratch, "recording"))
            return stored.pack(recording, archive, ["*"])
        run = Run(scratch, FIRST)
        job(run.up(), 0, EDIT_AT)
        job(under(run, EDITED), EDIT_AT, STOP_AT)
        if "carried" in str(archive):
            under(run, CARRIED).down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "inheritance", "before-edit-*"))
