"""Open bugs of recordings that lack what would tell two cases apart."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

import gridlink
from gridlink.wire.folder import RunFolder
from tests.harness import results, wait_until
from tests.support import stored
from tests.support.archive.adoption import asked, refused_rewind
from tests.support.archive.archiver import start_archiver
from tests.support.archive.edits import TWO_RANKS
from tests.support.archive.histories import NO_LAND, means, put_daily
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import even_job
from tests.support.copies.folders import copy, stopped
from tests.support.copies.recorded import recorded_job
from tests.support.recordings.tape import tape
from tests.support.stories import GRID, pair, put, read
from tests.support.verdict import open_bug, outcome, promised

__all__ = ["tape"]


@open_bug("known/15")
def test_frames_of_0_4_0_are_not_taken_for_those_of_another_input(tape):
    stored.unpack("experiment_0.4.0_recording.tar.gz", tape.path)

    def share_of_sea():
        return tape.replay().get("ground", 10).fraction("x", part="sea").tolist()

    recorded = share_of_sea()
    shutil.copy(next(tape.path.glob("ground.ice/*.frames")), tape.path / "ground.sea")
    got = outcome(share_of_sea)
    promised(isinstance(got, gridlink.DataLost) or got == recorded, f"{got} for {recorded}")


@open_bug("known/17")
def test_a_copy_whose_original_is_out_of_sight_is_another_run(story):
    run, branch = stopped(story), story(pair(), up=False)
    original = run.id
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        branch.dir = Path(place, "copy")
        branch.folder = RunFolder(branch.dir)
        copy(run.dir, branch.dir)
        (run.path / "far/away").mkdir(parents=True)
        run.dir = run.dir.rename(run.path / "far/away/elsewhere")
        run.folder = RunFolder(run.dir)
        found = branch.up().link("air").run_id
        branch.down()
    promised(found != original, "the copy has its original's run_id")


def test_a_copy_taken_during_a_job_moves_none_of_that_jobs_frames(story, tape):
    run, branch = story(pair()), story(pair(), up=False)
    recorded_job(tape, run, 0)
    ocean, air = run.up().link("ocean"), tape.record(run)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy_while_up(run, branch, place)
        put(ocean, 10, 20)
        read(air, 10, 20)
        hide(run)
        branch.up().link("ocean").put("out", 10, {"x": np.full(GRID.shape, -1.0)})
        with pytest.raises(gridlink.ConfigError, match="gridlink adopt"):
            tape.record(branch)
        branch.down()
    promised(not (tape.path / "rewound").exists(), "the original's frames were moved")


def test_a_copy_taken_during_a_job_moves_none_of_that_jobs_files(start_run, tmp_path):
    run = even_job(start_run(TWO_RANKS), range(4), out := tmp_path / "a")
    other, ocean = start_run(TWO_RANKS, up=False), run.up().join("ocean", grid=NO_LAND)
    ranks = [start_archiver(run, "--out", out, rank=rank) for rank in range(2)]
    wait_until(lambda: sum(f"t={4 * DAY}" in each.call for each in run.status().ranks) == 2)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        copy_while_up(run, other, place)
        with ocean:
            put_daily(ocean, [4])
        results(ranks)
        hide(run)
        refused_rewind(other, "2d", out), asked(other, out)
    promised(means(out) == list(range(5)), "the original's files were moved")


def copy_while_up(run, other, place):
    other.dir = Path(place, "copy")
    other.folder = RunFolder(other.dir)
    subprocess.run(["cp", "-a", run.dir, other.dir], check=False)  # Temporary files may vanish.


def hide(run):
    run.down()
    (far := run.dir.parent / "far/away").mkdir(parents=True)
    run.dir.rename(far / "elsewhere")
