"""An experiment with cuts, an edit and a merge as each release left it, which every later one must
resume, rewind and branch.

Never write an archive anew to make this pass. They were made, under that release, by

    python -m tests.runs.test_stored_experiment tests/runs/experiment_0.4.0.tar.gz

One whose name ends in `_carried` has been carried over to other ranks, which have yet to join.
One that ends in `_recording` has only what the air has read.
"""

import os
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

import gridlink
from gridlink.config.runfile import load
from tests.harness import Run, cli
from tests.runs import stored
from tests.runs.stories import GRID, INDEX, NORTH, SOUTH, values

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
RELEASES = "0.4.0", "0.5.0", "0.6.0", "0.7.0"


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


@pytest.fixture(
    params=[f"experiment_{r}{end}.tar.gz" for r in RELEASES for end in ("", "_carried")]
)
def run(start_run, request):
    run = start_run(CARRIED if "carried" in request.param else EDITED, up=False)
    stored.unpack(request.param, run.dir)
    return run


def test_it_goes_on_with_its_lagged_steps_and_part_filled_mean(run):
    job(run.up(), STOP_AT, 200)


def test_it_goes_back_to_an_earlier_cut(run):
    done = cli("rewind", "--dir", run.dir, "--to", 80)
    assert done.returncode == 0, done.stderr
    job(run.up(), 80, 200)


def test_it_branches_before_its_edit(run):
    branch = Run(run.path / "branch", run.file.read_text())
    done = cli("branch", branch.dir, "--dir", run.dir, "--to", 40)
    assert done.returncode == 0, done.stderr
    try:
        job(branch.up(), 40, 200)
    finally:
        branch.close()


@pytest.mark.parametrize("release", RELEASES)
def test_its_recording_replays_with_the_parts_of_its_merge(release, tmp_path, monkeypatch):
    stored.unpack(f"experiment_{release}_recording.tar.gz", tmp_path)
    monkeypatch.setenv("GRIDLINK_REPLAY", str(tmp_path))
    with gridlink.join("air", rank=0, grid=GRID) as air:
        for t in range(0, STOP_AT, 10):
            check_reads(air, t)
        np.testing.assert_allclose(air.coverage("ground", part="ice"), 1)


if __name__ == "__main__":
    store(sys.argv[1])
