"""Nothing holds back a producer rank that nobody reads, so it lets go of cuts that others keep."""

import numpy as np
import pytest
from scipy.sparse import csr_array

from gridlink import Grid
from tests.harness import PATIENCE, wait_until
from tests.support.edits.kept_reads import first_kept
from tests.support.edits.redecompose import refused, resume
from tests.support.plan.maps import saved
from tests.support.rewind.jobs import rewind
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, pair, put

AIR, UNDER_IT = Grid.rectilinear([0, 10], [50, 60]), 18
CUTS = {"checkpoint_every": 20}
LAGGED, MEAN = {"lag": 10}, {"every": 20, "reduce": "mean"}


def text(ranks=2, **read):
    return "storage.keep_checkpoints = 20\n" + pair(CUTS | {"ranks": ranks}, CUTS, **read)


def with_the_south_far_ahead(story, read):
    run = story(text(**read))
    air = run.link("air", grid=AIR)
    south, north = run.link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    put(north, 0, 10, cells=NORTH), put(south, 0, 10, cells=SOUTH), air.coverage("ocean")
    if read is LAGGED:
        air.get("ocean", 10, timeout=PATIENCE)
    south.checkpoint(20), put(south, *range(20, 300, 10), cells=SOUTH)
    north.checkpoint(20), air.checkpoint(20)
    wait_until(lambda: first_kept(run) > 210), run.down()
    return run


def job(run, parts=(SOUTH, NORTH), reads=True):
    """Gives the read at the cut."""
    air, got = run.link("air", grid=AIR), None
    oceans = [run.link("ocean", rank, cells=cells) for rank, cells in enumerate(parts)]
    air.coverage("ocean")
    if reads:
        for link, cells in zip(oceans, parts, strict=True):
            put(link, 20, cells=cells)
        got = air.get("ocean", 20, timeout=PATIENCE)["x"].filled(np.nan).item()
    for link in air, *oceans:
        link.close()
    run.down()
    return got


@pytest.fixture
def from_the_south(tmp_path):
    file = saved(tmp_path, csr_array(np.eye(1, GRID.size)), GRID, AIR, areas=False)
    return text(**LAGGED, weights=file)


@pytest.mark.parametrize("read, value", [(LAGGED, 10), (MEAN, 15)], ids=["lagged", "mean"])
@pytest.mark.parametrize("parts", [(SOUTH, NORTH), (INDEX,)], ids=["same ranks", "one rank"])
def test_the_cut_outlives_edits(story, read, value, parts):
    run = with_the_south_far_ahead(story, read)
    for delivery in "bundled", "direct":
        job(resume(run, text(len(parts), **read, delivery=delivery)), parts)
        rewind(run, "--to", "20")
    assert job(resume(run), parts) == pytest.approx(value + UNDER_IT / 64)


@pytest.mark.parametrize("first", [{}, {"delivery": "bundled"}], ids=["at once", "as the second"])
def test_an_edit_that_needs_the_other_cells_is_not_made_there(story, from_the_south, first):
    run = resume(with_the_south_far_ahead(story, LAGGED), text(**LAGGED, **first))
    air = run.link("air", grid=AIR)
    south, north = run.link("ocean", 0, cells=SOUTH), run.link("ocean", 1, cells=NORTH)
    for t in range(20, 320, 10):
        put(south, t, cells=SOUTH), put(north, t, cells=NORTH), air.get("ocean", t)
        for link in (south, north, air) if t % 20 else ():
            link.checkpoint(t + 10)
    run.down(), resume(run, from_the_south).down()
    assert "earlier run file" not in rewind(run, "--to", "300")
    assert "earlier run file" in rewind(run, "--to", "20")
    refused(run, from_the_south, "needs values of ocean that were not kept")


@pytest.mark.parametrize("joins", [False, True], ids=["before a join", "after one"])
def test_after_a_rewind_such_an_edit_is_refused(story, from_the_south, joins):
    run = with_the_south_far_ahead(story, LAGGED)
    resume(run, text(**LAGGED, delivery="bundled")).down()
    rewind(run, "--to", "20")
    if joins:
        job(resume(run), reads=False)
    refused(run, from_the_south, "needs values of ocean that were not kept")
