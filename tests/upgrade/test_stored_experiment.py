"""An experiment with cuts, an edit and a merge as each release left it, which every later one must
resume, rewind and branch.

Never write an archive anew to make this pass. They were made, under that release, by

    python -m tests.upgrade.test_stored_experiment tests/stored/experiment_0.4.0.tar.gz

One whose name ends in `_carried` has been carried over to other ranks, which have yet to join.
One that ends in `_recording` has only what the air has read.
"""

import sys

import numpy as np
import pytest

import gridlink
from tests.harness import Run, cli
from tests.support import stored
from tests.support.stories import GRID
from tests.support.upgrade.experiment import CARRIED, EDITED, STOP_AT, check_reads, job, store

RELEASES = "0.4.0", "0.5.0", "0.6.0", "0.7.0"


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
