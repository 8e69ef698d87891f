"""The rank that takes over the cells of a rank over land finishes what that one had begun."""

import shutil

import numpy as np
import pytest

from tests.harness import cli, results
from tests.support import stored
from tests.support.archive.archiver import dataset, start_archiver
from tests.support.stories import globe

HALF_LAND = """
run = { start = "2030-01-01", end = "33d" }
storage.keep_checkpoints = 4
[components.ocean]
ranks = 1
checkpoint_every = "4d"
outputs.s = { every = "12h", fields.a = "1" }
[components.archiver]
ranks = 2
inputs.sea = { from = "ocean.s", every = "1d", reduce = "mean" }
"""


def left_by_0_4_0(start_run, moved):
    """That release ran this file to 12d. Its first archiver rank was frozen as day 7 appeared.

    Gives the run and that day's draft, of which it had removed the marks.
    """
    run = start_run(HALF_LAND, up=False)
    stored.unpack("land_rank_0.4.0.tar.gz", run.dir)
    for day in moved:
        (run.dir / f"archive/sea_2030-01-0{day}.nc").unlink()
    return run, *run.dir.glob("archive/.gridlink/*/steps/sea_2030-01-07.nc.draft")


def go_on(run):
    assert not cli("rewind", "--dir", run.dir, "--to", "8d").returncode
    ranks = [start_archiver(run.up(), "--monthly", rank=rank) for rank in range(2)]
    with run.join("ocean", grid=globe(8, 4, np.arange(32).reshape(4, 8) >= 16)) as link:
        for t in link.times("12h"):
            t % 345600 or link.checkpoint(t)
            link.put("s", t, {"a": np.ones((4, 8))})
    return ranks


@pytest.mark.parametrize(
    ("moved", "has_draft"),
    [((), True), (range(2, 8), False), (range(2, 8), True)],
    ids=["files stay", "files are moved", "and a draft was half removed"],
)
def test_a_month_outlives_a_land_rank_of_0_4_0_that_died_before_its_totals(
    start_run, moved, has_draft
):
    run, draft = left_by_0_4_0(start_run, moved)
    if not has_draft:  # As if that rank had lived a moment longer.
        shutil.rmtree(draft)
    results(go_on(run))
    assert len(list(run.dir.glob("archive/sea_2030-01-*.nc"))) == 31 - len(moved)
    month = dataset(run.dir / "archive/monthly").a[0]
    assert month[:2].isnull().all() and (month[2:] == 1).all()
