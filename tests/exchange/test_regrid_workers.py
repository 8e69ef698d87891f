"""A coarse reader of a large grid, whose cells are summed by the producer's shards.

Never write the archive anew to make its test pass. It was made by

    python -m tests.exchange.test_regrid_workers tests/stored/deputies.tar.gz
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np

from gridlink.client import admin
from tests.harness import PATIENCE, Run
from tests.support import stored
from tests.support.stories import GRID, INDEX, globe, model, put, values

RANKS = 5
READS = {
    "deputed": {"source": "ocean", "delivery": "bundled"},
    "direct": {"source": "ocean", "delivery": "direct"},
}
TEXT = model("ocean", RANKS, puts=True) + model("viewer", reads=READS)
_AS_IF_LARGE = """
from gridlink.plan.sums import offload
from gridlink.plan.tiling import tiles

tiles.SOURCES = offload.SOURCES = offload.COARSER = 2
"""


def join(link, source, target):
    """Each ocean rank has a broker of its own, and every fifth cell."""
    cells = [np.arange(rank, source.size, RANKS) for rank in range(RANKS)]
    ocean = [link("ocean", r, f"b{r}", grid=source, cells=cells[r]) for r in range(RANKS)]
    return list(zip(ocean, cells, strict=True)), link("viewer", 0, "b0", grid=target)


def step(ocean, viewer, t):
    for link, cells in ocean:
        put(link, t, cells=cells)
    deputed, direct = (viewer.get(name, t, timeout=PATIENCE)["x"] for name in READS)
    assert not deputed.mask.any() and deputed.tobytes() == direct.tobytes()
    return deputed


def workers(run):
    """Each is sent a bundle by every shard, and sends one."""
    return admin.plan(run.folder, PATIENCE).inputs["viewer.deputed"].messages // (RANKS + 1)


def test_workers_give_the_bits_of_a_direct_read_through_a_failover_and_the_next_job(story):
    run, grids = story(TEXT, brokers=RANKS + 1), (globe(720, 480), globe(35, 17))
    ocean, viewer = join(run.link, *grids)
    first = step(ocean, viewer, 0)
    assert workers(run) == RANKS - 1
    run.kill_broker("b3")
    np.testing.assert_allclose(step(ocean, viewer, 10), first + 10, rtol=1e-13)
    for link in (*dict(ocean), viewer):
        link.close()
    run.down()
    run.up()
    np.testing.assert_allclose(step(*join(run.link, *grids), 20), first + 20, rtol=1e-13)


def test_a_stored_run_resumes_with_its_workers(story, tmp_path, monkeypatch):
    """Its plan is an earlier release's, and is made again."""
    (tmp_path / "sitecustomize.py").write_text(_AS_IF_LARGE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    run = story(TEXT, brokers=RANKS + 1, up=False)
    stored.unpack("deputies.tar.gz", run.dir)
    run.up()
    found = step(*join(run.link, GRID, globe(1, 4)), 10)
    np.testing.assert_allclose(found.ravel(), values(10, INDEX).mean(axis=1), rtol=1e-14)
    assert workers(run) == 3


def store(archive):
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "sitecustomize.py").write_text(_AS_IF_LARGE)
        os.environ["PYTHONPATH"] = scratch
        run = Run(scratch, TEXT, RANKS + 1).up()

        def link(component, rank, broker, **options):
            os.environ["GRIDLINK_BROKER"] = broker
            return run.join(component, rank, **options)

        ocean, viewer = join(link, GRID, globe(1, 4))
        step(ocean, viewer, 0)
        for each in (*dict(ocean), viewer):
            each.close()
        run.down()
        stored.pack(run.dir, archive)


if __name__ == "__main__":
    store(sys.argv[1])
