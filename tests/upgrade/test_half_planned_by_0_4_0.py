"""A job of 0.4.0 has ended while one shard of a consumer was still planning.

Never write the archives anew to make this pass. They are what `store` wrote under 0.4.0.
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.wire.folder import FORMAT
from tests.harness import Run, cli
from tests.support import stored
from tests.support.edits.editing import edit
from tests.support.stories import globe
from tests.support.upgrade import choice_of_weights as choice
from tests.support.upgrade.half_planned import STILL_PLANNING, TEXT, apart, unpacked  # noqa: F401
from tests.support.upgrade.weights_of_0_4_0 import OVERRUN

EDITED = TEXT.replace("max_behind = 8", 'max_behind = 8, delivery = "bundled"')


def store(archive, grid):
    """The job ends before the second rank's shard has its plan. The first has made a read."""
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "sitecustomize.py").write_text(STILL_PLANNING)
        os.environ["PYTHONPATH"] = scratch
        run = Run(scratch, TEXT).up()
        with run.join("land", grid=grid) as link:
            for t in range(3):
                link.put("out", t, {"x": np.ones(grid.shape)})
        first, second = (
            choice.join(run, "sea", r, r, grid=globe(1, 2), cells=np.array([r])) for r in (0, 1)
        )
        with first, second:
            first.get("in", 0)
        run.down()
        stored.pack(run.dir, archive)


def store_edited(archive):
    """The first rank has made a read. The job of an edit ends before the readers join."""
    with tempfile.TemporaryDirectory() as scratch:
        with (run := Run(scratch, TEXT).up()).join("land", grid=OVERRUN) as link:
            link.put("out", 0, {"x": np.ones(OVERRUN.shape)})
        assert choice.read(run, "sea", 1, 0) == [[25.71], []]
        run.down()
        edit(run, EDITED).up().join("land", grid=OVERRUN).close()
        run.down()
        stored.pack(run.dir, archive, (*stored.RUN_FOLDER, "inheritance"))


def test_it_is_left_to_that_release_if_the_read_would_have_both_weights(start_run):
    run = unpacked(start_run)
    manifest = run.folder.manifest_file.read_bytes()
    for command in "check", "up":
        done = cli(command, run.file, "--dir", run.dir)
        assert done.returncode and "planned sea.in for only some ranks" in done.stderr
    assert run.folder.manifest_file.read_bytes() == manifest
    run.file.write_text(TEXT.replace("inputs.in", "inputs.new"))
    assert cli("up", run.file, "--dir", run.dir).returncode == 0


def test_so_is_a_half_made_read_of_which_an_edit_has_left_no_plan(start_run):
    run = edit(unpacked(start_run, "unplanned_edit"), EDITED)
    manifest = run.folder.manifest_file.read_bytes()
    with pytest.raises(ConfigError, match=r"planned sea\.in for no rank.* would have both"):
        run.up()
    assert run.folder.manifest_file.read_bytes() == manifest
    assert cli("rewind", "--dir", run.dir, "--to", "0").returncode == 0
    with run.up().join("land", grid=OVERRUN) as link:
        link.put("out", 0, {"x": np.ones(OVERRUN.shape)})
    assert choice.read(run, "sea", 1, 1) == [[26], [26]]


def test_it_goes_on_if_its_weights_were_right(start_run):
    assert choice.read(unpacked(start_run, "half_planned_well").up(), "sea", 1, 1) == [[], [12]]


def test_brokers_refuse_its_gets_in_each_job_and_leave_the_format(start_run, apart):  # noqa: F811
    run = unpacked(start_run)
    for ends in (2, 0), (1, 1):
        with pytest.raises(
            ConfigError, match=r"no stored plan for the ranks on b1.* at t=0 would have both"
        ):
            choice.read(run.up(), "sea", *ends)
        run.down()
        assert run.folder.manifest().format == 3


def test_brokers_raise_the_format_once_they_have_agreed(start_run, apart):  # noqa: F811
    run = unpacked(start_run, "half_planned_well")
    assert choice.read(run.up(), "sea", 1, 1) == [[], [12]]
    run.down()
    assert run.folder.manifest().format == FORMAT


if __name__ == "__main__":
    if "edit" in sys.argv[1]:
        store_edited(sys.argv[1])
    else:
        store(sys.argv[1], globe(6, 4) if "well" in sys.argv[1] else OVERRUN)
