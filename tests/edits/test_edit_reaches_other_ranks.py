"""An edit of an input's fields joins two ranks between which nothing had been kept."""

import numpy as np
import pytest

from gridlink import ConfigError
from tests.harness import wait_until
from tests.support.edits.kept_reads import first_kept
from tests.support.edits.redecompose import resume
from tests.support.stories import INDEX, NORTH, SOUTH, globe, pair, put

CUTS = {"checkpoint_every": 200}
FINE, SOUTH_SEA = globe(12, 8), globe(6, 4, INDEX < 12)
TIMINGS = pytest.mark.parametrize(
    "timing", [{"lag": 20}, {"every": 30, "reduce": "mean"}], ids=["lagged", "mean"]
)


def frames(link, first, end, timing):
    times = range(first, end, timing.get("every", 10))
    return [link.get("ocean", t, timeout=60)["x"].filled(-1) for t in times]


@TIMINGS
@pytest.mark.parametrize("air", [{}, CUTS], ids=["plain", "with checkpoints"])
def test_a_method_reaches_a_producer_rank_that_was_ahead(story, timing, air):
    def text(method):
        return pair({"ranks": 2}, air, method=method, max_behind=20, **timing)

    def job(run, *ends):
        reader = run.link("air", grid=FINE, cells=FINE.index[:4])
        for rank, (cells, end) in enumerate(zip((SOUTH, NORTH), ends, strict=True)):
            link = run.link("ocean", rank, cells=cells)
            put(link, *range(link.next_time("out"), end, 10), cells=cells)
        return reader

    first = timing.get("lag", 30)
    old, new = (
        frames(job(story(text(method)), 130, 130), first, 130, timing)
        for method in ("conservative", "bilinear")
    )
    job(run := story(text("conservative")), 40, 80).coverage("ocean")
    wait_until(lambda: first_kept(run, 1) > (90 if "lag" in timing else 60)), run.down()
    got = frames(job(resume(run, text("bilinear")), 130, 130), first, 130, timing)
    before = 8 if "lag" in timing else 3
    assert not np.allclose(old[-1], new[-1])
    np.testing.assert_array_equal(got, old[:before] + new[before:])


def over_land(story, timing, air, shares):
    """The last rank has no sources, and has made no read."""

    def text(**fill):
        return pair({}, {"ranks": len(shares), **air}, max_behind=20, **timing, **fill)

    def links():
        readers = [run.link("air", rank, cells=cells) for rank, cells in enumerate(shares)]
        return run.link("ocean", grid=SOUTH_SEA), readers

    run = story(text())
    ocean, readers = links()
    for t in range(0, 80, 10):
        put(ocean, t)
        for link in readers[:-1] if readers[0].due("ocean", t) else ():
            link.get("ocean", t)
    assert not readers[-1].has_sources("ocean")
    wait_until(lambda: first_kept(run) > 30), run.down()
    return run, text, links


@TIMINGS
@pytest.mark.parametrize(
    "air, shares",
    [({}, [SOUTH, NORTH]), ({}, [NORTH]), ({"checkpoint_every": 80}, [NORTH])],
    ids=["beside another", "alone", "with checkpoints"],
)
def test_a_fill_waits_for_a_consumer_rank_that_was_behind(story, timing, air, shares):
    run, text, links = over_land(story, timing, air, shares)
    with pytest.raises(ConfigError, match="gives sources to rank"):
        resume(run, text(fill="nearest"))
    resume(run, text())
    got = frames(reader := links()[1][-1], timing.get("lag", 30), 80, timing)
    reader.checkpoint(80) if air else reader.close()
    run.down(), resume(run, text(fill="nearest"))
    ocean, readers = links()
    put(ocean, *range(ocean.next_time("out"), 130, 10))
    got += frames(readers[-1], readers[-1].next_time("ocean"), 130, timing)
    before, after = (8, 3) if "lag" in timing else (3, 1)
    assert [(each >= 0).mean() for each in got] == [0] * before + [1] * after
