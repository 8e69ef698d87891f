"""Runs that a release left without a clean end, which every later release must resume.

Never write an archive anew to make this pass. They were made, under that release, by

    python -m tests.upgrade.test_stored_unclean_ends tests/stored/killed_job_0.7.0.tar.gz
    python -m tests.upgrade.test_stored_unclean_ends tests/stored/power_cut_0.7.0.tar.gz

The killed job ran under a scheduler, so its puts were synced. The power cut came outside one: its
last puts were in memory, and its disks have only their digests and the traces of the gets.
"""

import os
import sys
import tempfile

import pytest

import gridlink
from tests.harness import PATIENCE, Run, wait_until
from tests.support import stored
from tests.support.mishaps import cut_power
from tests.support.stories import GRID, NORTH, SOUTH, blames, check, model, put, values

KILLED_JOB, POWER_CUT = "killed_job_0.7.0.tar.gz", "power_cut_0.7.0.tar.gz"
CHECKPOINT, STOP, END = 40, 70, 110
MEAN = {"source": "ocean", "reduce": "mean", "every": 80}
TEXT = (
    model("ocean", 2, puts=True, checkpoint_every=40)
    + model("air", reads={"ocean": {"lag": 10}, "mean": MEAN}, checkpoint_every=40)
    + model("watcher", reads={"ocean": {}})
)


def join(run):
    ocean = [run.join("ocean", r, grid=GRID, cells=c) for r, c in enumerate((SOUTH, NORTH))]
    return ocean, run.join("air", grid=GRID), run.join("watcher", grid=GRID)


def steps(ocean, air, watcher, times):
    """Put and check each step. Gives the times that the watcher, which has no checkpoints, read."""
    watched = []
    for t in times:
        for link, cells in zip(ocean, (SOUTH, NORTH), strict=True):
            put(link, t, cells=cells)
        if air.due("ocean", t):
            check(air.get("ocean", t), t - 10)
        if air.due("mean", t):
            check(air.get("mean", t), t - 35)
        while (due := watcher.next_time("ocean")) <= t:
            check(frame := watcher.get("ocean", due), due)
            watched.append((due, frame.repeated))
    return watched


def store(archive):
    """End a run in the middle of a mean, three steps past a checkpoint."""
    if "killed_job" in archive:
        os.environ["PBS_JOBID"] = "1"
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, TEXT).up()
        ocean, air, watcher = join(run)
        steps(ocean, air, watcher, range(0, CHECKPOINT, 10))
        for link in (*ocean, air):
            link.checkpoint(CHECKPOINT)
        wait_until(lambda: all(link.restart_time == CHECKPOINT for link in (*ocean, air)))
        steps(ocean, air, watcher, range(CHECKPOINT, STOP, 10))
        cut_power(run, (*ocean, air, watcher))
        stored.pack(run.dir, archive)


def resumed(story, archive):
    stored.unpack(archive, (run := story(TEXT, up=False)).dir)
    ocean, air, watcher = join(run.up())
    assert [link.restart_time for link in (*ocean, air)] == [CHECKPOINT] * 3
    return ocean, air, watcher


def test_a_killed_job_keeps_every_acknowledged_put(story):
    ocean, _, _ = resumed(story, KILLED_JOB)
    assert [link.next_time("out") for link in ocean] == [STOP] * 2
    with blames(gridlink.ReplayMismatch, "ocean", 0, STOP - 10):
        ocean[0].put("out", STOP - 10, {"x": -values(STOP - 10, SOUTH)})


@pytest.mark.parametrize("archive", [KILLED_JOB, POWER_CUT])
def test_it_goes_on_with_no_read_skipped_or_repeated_unmarked(story, archive):
    ocean, air, watcher = resumed(story, archive)
    first = watcher.next_time("ocean")
    assert first <= STOP
    watched = steps(ocean, air, watcher, range(CHECKPOINT, END, 10))
    assert [t for t, _ in watched] == [*range(first, END, 10)]
    assert all(is_marked for t, is_marked in watched if t < STOP)


def test_a_lost_step_is_still_compared_once_its_digest_files_are_gone(story):
    stored.unpack(POWER_CUT, (run := story(TEXT, up=False)).dir)
    assert list(run.dir.rglob("*.digests"))
    ocean, air, watcher = join(run.up())
    wait_until(lambda: not list(run.dir.rglob("*.digests")))
    cut_power(run, (*ocean, air, watcher))
    ocean, air, watcher = join(run.up())
    with blames(gridlink.ReplayMismatch, "ocean", 0, CHECKPOINT):
        ocean[0].put("out", CHECKPOINT, {"x": -values(CHECKPOINT, SOUTH)})
    assert steps(*join(run), range(CHECKPOINT, END, 10))[-1] == (END - 10, False)


def test_a_reader_without_checkpoints_is_refused_if_a_digest_file_may_have_lagged(story):
    stored.unpack(POWER_CUT, (run := story(TEXT, up=False)).dir)
    for file in {file.name.split(".")[0]: file for file in run.dir.rglob("*.digests")}.values():
        file.unlink()
    *_, watcher = join(run.up())
    with pytest.raises(gridlink.DataLost, match="watcher rank 0 may have read them"):
        watcher.get("ocean", watcher.next_time("ocean"), timeout=PATIENCE)


if __name__ == "__main__":
    store(sys.argv[1])
